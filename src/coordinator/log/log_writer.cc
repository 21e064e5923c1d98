#include "coordinator/log/log_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/job/job_phase.h"
#include "coordinator/log/history.h"
#include "coordinator/log/stored_values.h"
#include "etcd/value_checksum.h"
#include "protocol/messaging.h"
#include "protocol/restored_job.h"

namespace spotps::coordinator {
namespace {

// The size of a batch's key, and of etcd's own data for it.
constexpr uint64_t kBatchOverheadBytes = 128;
constexpr uint64_t kBytesPerUnitUpToFormat3 = 3;

uint64_t estimate_history_bytes(const pb::LogTail& tail, const protocol::JobState& base_state) {
  if (tail.format_version() > 3 || !has_unfinished_job(base_state)) return tail.history_bytes();
  return kBytesPerUnitUpToFormat3 * base_state.get_committed_unit_count();
}

}  // namespace

LogWriter::LogWriter(CoordinatorContext& context, LogCache& cache, Callbacks callbacks)
    : context_(context),
      cache_(cache),
      keys_(context.options.key_prefix),
      callbacks_(std::move(callbacks)),
      pending_state_(cache.get_state()) {
  start_term();
}

void LogWriter::start_term() {
  pb::LogRecord record;
  auto& term = *record.mutable_term_started();
  term.set_term(pending_state_.get_term().term() + 1);
  term.set_nonce(context_.executor.generate_random());
  term.set_coordinator_address(context_.options.address);
  const uint64_t cluster_id = pending_state_.get_term().cluster_id();
  term.set_cluster_id(cluster_id != 0 ? cluster_id : term.nonce());
  append(std::move(record));
}

bool LogWriter::is_job_open() const {
  return has_unfinished_job(get_durable_state()) && has_unfinished_job(get_pending_state());
}

bool LogWriter::is_job_running() const {
  return get_durable_state().get_phase() == pb::PHASE_RUNNING &&
         get_pending_state().get_phase() == pb::PHASE_RUNNING &&
         get_durable_state().get_term().term() == pending_state_.get_term().term();
}

void LogWriter::append(pb::LogRecord record) {
  const size_t record_bytes = record.ByteSizeLong();
  if (record_bytes > context_.max_transaction_bytes / 2 && !open_batch_.records().empty()) {
    close_write();
  }
  pending_state_.apply_record(record);
  open_batch_bytes_ += record_bytes;
  *open_batch_.add_records() = std::move(record);
  if (open_batch_bytes_ >=
      std::min(context_.options.log.max_batch_bytes, context_.max_transaction_bytes / 2)) {
    close_write();
  }
  schedule_write();
}

Status LogWriter::check_size(std::string_view subject, size_t byte_count) const {
  if (byte_count <= context_.max_transaction_bytes) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} has {} bytes, and etcd has refused a request of about that size. Use fewer "
                    "files, tables or shards, or set etcd's --max-request-bytes to its default and "
                    "restart the coordinators",
                    subject, byte_count);
}

Status LogWriter::check_base_state_size(const pb::LogRecord& record) const {
  protocol::JobState state = pending_state_;
  state.apply_record(record);
  return check_size("the job's state", encode_base_state(state).size());
}

Status LogWriter::create_job(const pb::JobSpec& spec) {
  const bool replaces_job = is_job_open();
  SPOTPS_CHECK(replaces_job ? protocol::is_successor_of(spec, pending_state_.get_spec().job_id())
                            : !has_unfinished_job(get_durable_state()) &&
                                  !has_unfinished_job(pending_state_));
  pb::LogRecord record;
  *record.mutable_job_created() = spec;
  RETURN_IF_ERROR(check_base_state_size(record));
  if (replaces_job) {
    pb::LogRecord cancellation;
    cancellation.mutable_job_cancelled();
    replaced_state_.emplace(pending_state_).apply_record(cancellation);
  }
  append_and_replace_log(std::move(record));
  if (replaces_job) call_when_durable([this] { context_.store.compact(); });
  return {};
}

void LogWriter::end_job(pb::LogRecord record) {
  SPOTPS_CHECK(is_job_open());
  if (!check_base_state_size(record).ok()) return append(std::move(record));
  append_and_replace_log(std::move(record));
  call_when_durable([this] { context_.store.compact(); });
}

void LogWriter::append_and_replace_log(pb::LogRecord record) {
  append(std::move(record));
  if (!open_batch_.records().empty()) close_write();
  closed_writes_.back().replaces_log = true;
  closed_writes_.back().base_state = pending_state_;
  truncation_limit_ = 0;
}

// The new term also keeps the attempt IDs after a resume apart from those before the pause.
void LogWriter::pause_job(const std::string& reason) {
  if (!is_job_open() || pending_state_.get_phase() == pb::PHASE_PAUSED) return;
  spdlog::error("job {} pauses: {}", pending_state_.get_spec().job_id(), reason);
  pb::LogRecord record;
  record.mutable_job_paused()->set_reason(protocol::sanitize_failure_reason(reason));
  append(std::move(record));
  start_term();
}

void LogWriter::seal_job(const std::string& stop_reason) {
  if (!is_job_running()) return;
  pb::LogRecord record;
  record.mutable_job_sealed()->set_stop_reason(protocol::sanitize_failure_reason(stop_reason));
  append(std::move(record));
}

void LogWriter::call_when_durable(base::Task task) {
  open_tasks_.push_back(std::move(task));
  schedule_write();
}

Status LogWriter::check_progress(base::Duration timeout) const {
  const base::Duration elapsed_time = context_.get_time_since(write_start_time_);
  if (!is_writing_ || elapsed_time < timeout) return {};
  return make_error(ErrorCode::kUnavailable, "etcd has confirmed no write for {:.0f} s{}{}",
                    base::to_seconds(elapsed_time), last_error_.ok() ? "" : ": ",
                    last_error_.message());
}

base::Duration LogWriter::measure_paused_time() const {
  return context_.executor.now() - context_.get_running_time();
}

bool LogWriter::may_have_missed_takeover() const {
  return measure_paused_time() - confirmed_paused_time_ >= rpc::kLateHeartbeatDelay;
}

// Beyond its quota, etcd would refuse the pause and the cancellation too.
void LogWriter::pause_job_if_store_is_full() {
  const uint64_t byte_count =
      cache_.get_tail().history_bytes() + cache_.get_batch_bytes() +
      kBatchOverheadBytes * (cache_.get_tail_index() - cache_.get_base_index());
  if (byte_count <= context_.options.log.max_stored_bytes || !is_job_running() ||
      is_awaiting_truncation()) {
    return;
  }
  pause_job(fmt::format(
      "its commit log has {} bytes, {} of them for the history of {} units, and at most {} fit "
      "etcd's quota. Restore any under-replicated shard, or cancel the job and use larger units",
      byte_count, cache_.get_tail().history_bytes(), get_durable_state().get_committed_unit_count(),
      context_.options.log.max_stored_bytes));
}

bool LogWriter::is_awaiting_truncation() const {
  return cache_.get_batch_bytes() > context_.options.log.max_retained_bytes &&
         context_.get_time_since(truncation_time_) < context_.options.log.truncation_timeout;
}

void LogWriter::tick() {
  if (cache_.get_batch_bytes() <= context_.options.log.max_retained_bytes || !is_job_running())
    truncation_time_ = context_.get_running_time();
  pause_job_if_store_is_full();
  if (is_writing_) {
    if (context_.get_running_time() >= repeat_time_) send_transaction();
  } else if (context_.get_time_since(write_start_time_) >= rpc::kPollInterval) {
    start_write();  // The standbys take it as a heartbeat.
  }
}

void LogWriter::close_write() {
  Write& write = closed_writes_.emplace_back();
  if (!open_batch_.records().empty()) {
    open_batch_.set_index(pending_state_.get_log_index() + 1);
    open_batch_.set_previous_hash(pending_state_.get_log_hash());
    write.batch = open_batch_.SerializeAsString();
    pending_state_.finish_batch(write.batch);
    open_batch_.Clear();
    open_batch_bytes_ = 0;
  }
  write.tail.set_log_index(pending_state_.get_log_index());
  write.tail.set_log_hash(pending_state_.get_log_hash());
  write.tasks = std::exchange(open_tasks_, {});
}

// Posting lets the requests that have already arrived join the batch.
void LogWriter::schedule_write() {
  if (is_writing_ || std::exchange(is_write_scheduled_, true)) return;
  context_.executor.post(guard_.wrap([this] {
    is_write_scheduled_ = false;
    start_due_write();
  }));
}

void LogWriter::start_due_write() {
  if (is_writing_) return;
  if (provisional_write_ && !provisional_write_->batch.empty()) {
    // A flush that carried an incomplete group would need a flush too, and so on without a pause.
    if (is_group_incomplete()) closed_writes_.emplace_back().tail = provisional_write_->tail;
    return start_write();
  }
  if (closed_writes_.empty() && open_batch_.records().empty() && open_tasks_.empty() &&
      !(is_awaiting_truncation() && is_truncation_due())) {
    return;
  }
  const base::Duration delay =
      context_.options.log.max_group_interval - context_.get_time_since(write_start_time_);
  if (delay <= base::Duration::zero() || !is_group_incomplete()) return start_write();
  if (std::exchange(is_group_timer_set_, true)) return;
  context_.executor.post_after(delay, guard_.wrap([this] {
    is_group_timer_set_ = false;
    start_due_write();
  }));
}

bool LogWriter::is_group_incomplete() const {
  const auto& records = open_batch_.records();
  return closed_writes_.empty() && !records.empty() &&
         records.size() + 1 <= context_.options.log.group_fraction * in_flight_unit_count_ &&
         std::all_of(records.begin(), records.end(),
                     std::mem_fn(&pb::LogRecord::has_unit_committed));
}

void LogWriter::start_write() {
  if (closed_writes_.empty()) close_write();
  if (closed_writes_.front().transaction.puts.empty()) build_transaction(closed_writes_.front());
  is_writing_ = true;
  write_start_time_ = context_.get_running_time();
  write_paused_time_ = measure_paused_time();
  last_error_ = {};
  send_transaction();
}

void LogWriter::build_transaction(Write& write) {
  etcd::Transaction& transaction = write.transaction;
  transaction.is_provisional = true;
  transaction.condition = provisional_write_
                              ? provisional_write_->transaction.puts.back()
                              : etcd::KeyValue{keys_.get_tail_key(), cache_.get_tail_value()};
  const pb::LogTail& previous_tail =
      provisional_write_ ? provisional_write_->tail : cache_.get_tail();
  if (write.replaces_log) {
    transaction.puts.push_back({keys_.get_base_key(), encode_base_state(*write.base_state)});
    transaction.deletions.push_back(keys_.get_history_range(0));
  } else {
    write.tail.set_history_bytes(estimate_history_bytes(previous_tail, cache_.get_base_state()));
    if (previous_tail.base_index() <= cache_.get_base_index()) plan_truncation(write);
    if (!write.batch.empty()) {
      transaction.puts.push_back({keys_.get_batch_key(write.tail.log_index()), write.batch});
    }
  }
  const protocol::LogIndex base_index =
      write.base_state ? write.base_state->get_log_index() : previous_tail.base_index();
  if (write.base_state) {
    transaction.deletions.push_back({keys_.get_batch_key(0), keys_.get_batch_key(base_index + 1)});
  }
  write.tail.set_format_version(kStoreFormatVersion);
  write.tail.set_base_index(base_index);
  write.tail.set_write_count(previous_tail.write_count() + 1);
  transaction.puts.push_back({keys_.get_tail_key(), etcd::serialize_with_checksum(write.tail)});
}

bool LogWriter::is_truncation_due() const {
  const LogOptions& options = context_.options.log;
  const protocol::LogIndex index =
      oversized_replay_ ? oversized_replay_->state.get_log_index() : cache_.get_base_index();
  const protocol::LogIndex limit = std::min(truncation_limit_, cache_.get_tail_index());
  return limit >= std::min(index + std::max<size_t>(options.min_truncated_batch_count, 1),
                           cache_.find_batch_by_size(index + 1, options.max_replay_bytes));
}

void LogWriter::plan_truncation(Write& write) {
  if (!is_truncation_due()) return;
  const LogOptions& options = context_.options.log;
  Replay replay = oversized_replay_ ? *std::exchange(oversized_replay_, std::nullopt)
                                    : Replay{.state = cache_.get_base_state()};
  const uint64_t unit_count = replay.state.get_committed_unit_count();
  const protocol::LogIndex index = std::min(
      {truncation_limit_, cache_.get_tail_index(),
       cache_.find_batch_by_size(replay.state.get_log_index() + 1, options.max_replay_bytes),
       find_batch_by_unit_count(cache_, unit_count + options.history_page_unit_count)});
  protocol::JobState& base_state = replay.state;
  cache_.replay_batches(index, base_state);
  replay.units.MergeFrom(list_cached_units(cache_, unit_count, index));
  std::string encoded_state = encode_base_state(base_state);
  const size_t byte_count = encoded_state.size() + write.batch.size();
  std::string page =
      byte_count > context_.max_transaction_bytes ? "" : encode_history_page(replay.units);
  if (byte_count + page.size() > context_.max_transaction_bytes) {
    spdlog::warn("the log is not truncated at batch {}: its base state has {} bytes", index,
                 encoded_state.size());
    truncation_limit_ = 0;
    oversized_replay_ = std::move(replay);
    return;
  }
  write.transaction.puts.push_back({keys_.get_base_key(), std::move(encoded_state)});
  if (!page.empty()) {
    write.tail.set_history_bytes(write.tail.history_bytes() + page.size());
    write.transaction.puts.push_back(
        {keys_.get_history_key(base_state.get_committed_unit_count()), std::move(page)});
  }
  write.base_state = std::move(base_state);
}

// At most one copy of a transaction applies, because each changes the value that it requires.
void LogWriter::send_transaction() {
  repeat_time_ = context_.get_running_time() + kStoreRepeatInterval;
  const Write& write = closed_writes_.front();
  context_.store.execute_transaction(
      write.transaction, guard_.wrap([this, write_count = write.tail.write_count()](
                                         const Result<etcd::TransactionResult>& result) {
        if (is_writing_ && write_count == closed_writes_.front().tail.write_count()) {
          handle_result(result);
        }
      }));
}

void LogWriter::handle_result(const Result<etcd::TransactionResult>& result) {
  if (etcd::is_request_too_large(result.status())) {
    // No repetition can succeed. The next term starts from the stored log, with a lower limit.
    size_t byte_count = 0;
    for (const auto& put : closed_writes_.front().transaction.puts) byte_count += put.value.size();
    spdlog::error("etcd refuses a transaction of {} bytes: {}", byte_count,
                  result.status().message());
    context_.max_transaction_bytes = std::min(context_.max_transaction_bytes, byte_count * 7 / 8);
    const auto on_conflict = callbacks_.on_conflict;  // Outlives this writer.
    on_conflict();
  } else if (!result.ok()) {
    last_error_ = result.status();
    repeat_time_ =
        std::min(repeat_time_, context_.get_running_time() + rpc::kHeartbeatInterval / 2);
  } else if (result->applied ||
             result->current_value == closed_writes_.front().transaction.puts.back().value) {
    finish_write();
  } else if (provisional_write_ && result->current_value == cache_.get_tail_value()) {
    // A recovery of the store has undone the previous transaction.
    closed_writes_.push_front(*std::move(provisional_write_));
    provisional_write_.reset();
    start_write();
  } else {
    const auto on_conflict = callbacks_.on_conflict;  // Outlives this writer.
    on_conflict();
  }
}

void LogWriter::finish_write() {
  std::optional<Write> durable_write = std::exchange(provisional_write_, std::nullopt);
  Write& write = provisional_write_.emplace(std::move(closed_writes_.front()));
  closed_writes_.pop_front();
  is_writing_ = false;
  confirmed_paused_time_ = write_paused_time_;
  const bool has_batch = durable_write && !durable_write->batch.empty();
  std::vector<base::Task> tasks;
  if (durable_write) {
    cache_write(*durable_write);
    tasks = std::move(durable_write->tasks);
  }
  // A proof of leadership need not be durable.
  if (write.batch.empty())
    std::ranges::move(std::exchange(write.tasks, {}), std::back_inserter(tasks));

  // The next transaction overlaps with the replies to this one.
  start_due_write();
  if (has_batch) callbacks_.on_batch_durable();
  for (base::Task& task : tasks) task();
}

void LogWriter::cache_write(Write& write) {
  if (!write.batch.empty()) SPOTPS_CHECK(cache_.append_batch(std::move(write.batch)).ok());
  if (write.base_state) {
    const uint64_t previous_bytes = cache_.get_batch_bytes();
    cache_.set_base_state(*std::move(write.base_state));
    uncompacted_bytes_ += previous_bytes - cache_.get_batch_bytes();
    truncation_time_ = context_.get_running_time();
    oversized_replay_.reset();
  }
  if (get_durable_state().get_created_index() == pending_state_.get_created_index()) {
    replaced_state_.reset();
  }
  if (write.tail.write_count() % context_.options.log.compaction_write_count == 0 ||
      uncompacted_bytes_ >= context_.options.log.max_retained_bytes) {
    uncompacted_bytes_ = 0;
    context_.store.compact();
  }
  cache_.set_tail(std::move(write.tail), std::move(write.transaction.puts.back().value));
}

}  // namespace spotps::coordinator
