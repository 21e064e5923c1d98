#include "server/services/pull_service.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "protocol/training_clocks.h"
#include "server/replication/apply_round.h"

namespace spotps::server {
namespace {

// A pull of a job with windows waits for the slowest of its threads, which compete with the
// updates for the cores. So a further thread takes this many times the usual bytes.
constexpr uint64_t kUrgentThreadCostFactor = 8;

struct ReadBound {
  protocol::Clock required_min_clock = 0;
  protocol::LogIndex required_index = 0;
};

bool meets_bound(const AppliedPrefix& prefix, const ReadBound& bound) {
  return prefix.index >= bound.required_index && prefix.min_clock >= bound.required_min_clock;
}

}  // namespace

// The replicas that serve pulls, as they were at one moment. A read that is queued later follows
// the batches of the replica's prefix. Immutable, and may outlive the service.
struct PullService::ReadView {
  struct ServiceHandle {
    PullService* service = nullptr;  // Only for the tasks of loop_runner.
    TaskRunner loop_runner;
  };

  struct Shard {
    std::shared_ptr<ShardExecutor> executor;
    AppliedPrefix prefix;
  };

  const Shard* find_shard(protocol::ShardId shard) const {
    const auto entry = shards.find(shard);
    return entry == shards.end() ? nullptr : &entry->second;
  }

  std::shared_ptr<const ServiceHandle> handle;
  ComputePool compute_pool;
  std::shared_ptr<ReplyBudget> reply_budget;
  std::shared_ptr<const table::TableSchema> schema;
  absl::flat_hash_map<protocol::ShardId, Shard> shards;
  AppliedPrefix longest_prefix;
  bool has_unready_replica = false;
};

// One thread uses a pull at a time, until its reads start.
class PullService::Pull final : public SweepTask, public std::enable_shared_from_this<Pull> {
 public:
  Pull(const Request& request, const protocol::JobState& state)
      : connection_(request.connection),
        reply_(protocol::make_reply(request.message)),
        payload_(request.payload),
        retaining_attempt_id_(request.message.pull_request().attempt_id()),
        deadline_(request.arrival_time + kRequestTimeout) {
    const pb::PullRequest& header = request.message.pull_request();
    const pb::JobSpec& spec = state.get_spec();
    bound_.required_min_clock = protocol::get_required_min_clock(
        header.clock(), spec.staleness_bound(), protocol::get_training_clock_count(spec));
    bound_.required_index = header.min_log_index();
  }

  net::ConnectionId get_connection() const { return connection_; }

  // True for an attempt's first large pull.
  bool requests_retention() const { return retaining_attempt_id_ != 0; }

  void add_group_delay(base::Duration delay) {
    pb::PullReply& reply = *reply_.mutable_pull_reply();
    reply.set_group_delay_us(reply.group_delay_us() + delay / std::chrono::microseconds(1));
  }

  // Takes constant time, and may therefore return false for a pull that has to wait.
  bool must_wait(const ReadView& view) const {
    if (reply_bytes_ > 0 && !view.reply_budget->has_space(reply_bytes_)) return true;
    if (lagging_shard_) {
      const ReadView::Shard* const shard = view.find_shard(*lagging_shard_);
      return shard != nullptr && !meets_bound(shard->prefix, bound_);
    }
    return !view.shards.empty() && !view.has_unready_replica &&
           !meets_bound(view.longest_prefix, bound_);
  }

  // Returns false if it has refused the pull or returned it to the service. Otherwise the caller
  // queues the read of each slice, and calls finish_part once. Call it on a compute thread.
  bool prepare_reads(const ReadView& view, base::TimePoint now) {
    handle_ = view.handle;
    if (const Status status = decode_payload(view); !status.ok()) {
      send_reply(protocol::make_refusal(reply_, status));
      return false;
    }
    check_replicas(view, now);
    if (reply_.pull_reply().outcome() == pb::PullReply::NOT_READY) {
      send_reply(reply_);
      return false;
    }
    if (lagging_shard_ || !view.reply_budget->try_allocate(reply_bytes_)) {
      handle_->loop_runner([service = handle_->service, self = shared_from_this()] {
        service->add_pull(self);
        service->start_due_group();
      });
      return false;
    }
    values_ = base::Buffer(reply_bytes_);
    unfinished_count_ = reads_.size() + 1;
    return true;
  }

  size_t get_read_count() const { return reads_.size(); }
  protocol::ShardId get_shard(size_t index) const { return slices_[index].shard; }
  uint64_t get_byte_count() const { return payload_.size() + reply_bytes_; }

  // Returns whether the read of a slice meets its bound without the updates that its replica has
  // queued, and then lowers the reply's progress. Call it before any read starts.
  bool try_overtake_updates(size_t index, const ReadView& view) {
    const auto prefix = view.find_shard(get_shard(index))->executor->get_swept_prefix();
    if (!prefix || !meets_bound(*prefix, bound_)) return false;
    pb::PullReply& reply = *reply_.mutable_pull_reply();
    reply.set_progress(std::min(reply.progress(), prefix->progress));
    return true;
  }

  void validate_keys(size_t index, const table::TableSchema& schema) {
    reads_[index].status = schema.validate_keys(slices_[index], &reads_[index].are_keys_distinct);
  }

  void add_to_sweep(size_t index, table::Sweep& sweep) override {
    const Read& read = reads_[index];
    if (read.status.ok()) sweep.add_read(slices_[index], values_.data() + read.reply_offset);
  }

  void finish_part() override {
    if (--unfinished_count_ > 0) return;
    const auto invalid_read = std::ranges::find_if_not(reads_, &Status::ok, &Read::status);
    if (invalid_read != reads_.end()) {
      return send_reply(protocol::make_refusal(reply_, invalid_read->status));
    }
    handle_->loop_runner([self = shared_from_this()] { self->send_values(); });
  }

 private:
  struct Read {
    uint64_t reply_offset = 0;
    Status status;
    bool are_keys_distinct = true;
  };

  // Does nothing the second time.
  Status decode_payload(const ReadView& view) {
    if (!slices_.empty()) return {};
    ASSIGN_OR_RETURN(slices_, protocol::decode_slices(payload_));
    reads_.reserve(slices_.size());
    for (const protocol::Slice& slice : slices_) {
      ASSIGN_OR_RETURN(const uint64_t slice_reply_bytes, view.schema->validate_read(slice));
      reads_.push_back({.reply_offset = reply_bytes_});
      reply_bytes_ += slice_reply_bytes;
    }
    if (reply_bytes_ <= net::kMaxFramePayloadBytes) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "a pull asks one server for {} bytes; the limit is {}", reply_bytes_,
                      net::kMaxFramePayloadBytes);
  }

  // Sets lagging_shard_, and the outcome and progress of the reply.
  void check_replicas(const ReadView& view, base::TimePoint now) {
    pb::PullReply& reply = *reply_.mutable_pull_reply();
    AppliedPrefix shortest_prefix = view.longest_prefix;
    lagging_shard_.reset();
    for (size_t index = 0; index < slices_.size(); ++index) {
      const ReadView::Shard* const shard = view.find_shard(slices_[index].shard);
      if (shard != nullptr && meets_bound(shard->prefix, bound_)) {
        if (shard->prefix.index < shortest_prefix.index) shortest_prefix = shard->prefix;
      } else if (shard != nullptr && now < deadline_) {
        lagging_shard_ = slices_[index].shard;
      } else {
        reply.set_outcome(pb::PullReply::NOT_READY);
        reply.add_unready_shards(slices_[index].shard);
      }
    }
    reply.set_progress(shortest_prefix.progress);
  }

  // Call it on the event loop.
  void send_values() {
    PullService& service = *handle_->service;
    reply_.mutable_pull_reply()->set_max_log_index(service.replicas_.get_log().get_last_index());
    reply_.mutable_pull_reply()->set_is_retained(
        retaining_attempt_id_ != 0 && std::ranges::all_of(reads_, &Read::are_keys_distinct) &&
        service.retained_pulls_.add_slices(retaining_attempt_id_, std::move(slices_)));
    protocol::send_message(service.transport_, connection_, reply_, {std::move(values_)});
  }

  void send_reply(const pb::Message& reply) const {
    handle_->loop_runner([service = handle_->service, connection = connection_, reply] {
      protocol::send_message(service->transport_, connection, reply);
    });
  }

  const net::ConnectionId connection_;
  pb::Message reply_;
  const base::Buffer payload_;
  const protocol::AttemptId retaining_attempt_id_;
  const base::TimePoint deadline_;
  ReadBound bound_;
  std::optional<protocol::ShardId> lagging_shard_;  // One that missed bound_ in the last check.

  // Not the view, whose executors own the queued reads: that would be a reference cycle.
  std::shared_ptr<const ReadView::ServiceHandle> handle_;
  std::vector<protocol::Slice> slices_;
  std::vector<Read> reads_;  // One for each slice.
  uint64_t reply_bytes_ = 0;
  base::Buffer values_;
  std::atomic<size_t> unfinished_count_ = 0;
};

// Pulls that share one sweep of each replica. Its threads take one replica at a time.
class PullService::PullGroup {
 public:
  // Call it on a compute thread.
  static void answer_pulls(std::span<const std::shared_ptr<Pull>> pulls,
                           const std::shared_ptr<const ReadView>& view, base::TimePoint now) {
    const auto group = std::make_shared<PullGroup>();
    uint64_t byte_count = 0;
    for (const std::shared_ptr<Pull>& pull : pulls) {
      if (!pull->prepare_reads(*view, now)) continue;
      byte_count += pull->get_byte_count();
      for (size_t index = 0; index < pull->get_read_count(); ++index) {
        group->reads_.push_back(
            {pull->get_shard(index), pull, index,
             view->schema->has_windowed_table() && pull->try_overtake_updates(index, *view)});
      }
      pull->finish_part();
    }
    group->partition_reads();
    if (view->schema->has_windowed_table()) byte_count /= kUrgentThreadCostFactor;
    const size_t thread_count =
        view->compute_pool.count_threads(byte_count, group->shard_reads_.size());
    for (size_t count = 1; count < thread_count; ++count) {
      view->compute_pool.submit_task([group, view] { group->read_shards(*view); });
    }
    group->read_shards(*view);
  }

 private:
  struct Read {
    protocol::ShardId shard = 0;
    std::shared_ptr<Pull> pull;
    size_t index = 0;
    bool overtakes_updates = false;
  };

  void partition_reads() {
    std::ranges::stable_sort(reads_, {}, &Read::shard);
    for (auto begin = reads_.begin(); begin != reads_.end();) {
      const auto end =
          std::ranges::upper_bound(begin, reads_.end(), begin->shard, {}, &Read::shard);
      shard_reads_.emplace_back(std::exchange(begin, end), end);
    }
  }

  void read_shards(const ReadView& view) {
    for (size_t index = 0; (index = next_shard_index_++) < shard_reads_.size();) {
      const std::span<Read> reads = shard_reads_[index];
      ShardExecutor& executor = *view.find_shard(reads.front().shard)->executor;
      for (const Read& read : reads) read.pull->validate_keys(read.index, *view.schema);
      if (view.schema->has_windowed_table()) {
        for (Read& read : reads) start_urgent_read(std::move(read), executor);
        continue;
      }
      for (Read& read : reads) executor.queue_task(std::move(read.pull), read.index);
      executor.run_queued_tasks();
    }
  }

  // This thread may serve sockets, whose stages would wait, so it applies no updates.
  static void start_urgent_read(Read read, ShardExecutor& executor) {
    if (read.overtakes_updates)
      return executor.run_overtaking_read(std::move(read.pull), read.index);
    executor.queue_task(std::move(read.pull), read.index);
    executor.schedule_queued_tasks();
  }

  std::vector<Read> reads_;
  std::vector<std::span<Read>> shard_reads_;
  std::atomic<size_t> next_shard_index_ = 0;
};

PullService::PullService(NodeContext& context, net::Transport& transport,
                         const ReplicaSet& replicas, RetainedPulls& retained_pulls)
    : context_(context),
      transport_(transport),
      replicas_(replicas),
      retained_pulls_(retained_pulls) {}

void PullService::handle_request(const Request& request) {
  const uint64_t term_nonce = request.message.pull_request().term_nonce();
  if (term_nonce != 0 && !replicas_.get_log().has_term(term_nonce)) {
    pb::Message reply = protocol::make_reply(request.message);
    reply.mutable_pull_reply()->set_outcome(pb::PullReply::NOT_READY);
    return protocol::send_message(transport_, request.connection, reply);
  }
  add_pull(std::make_shared<Pull>(request, replicas_.get_log().get_state()));
  start_due_group();
}

void PullService::answer_ready_pulls() {
  view_.reset();
  for (auto& pull : std::exchange(waiting_pulls_, {})) add_pull(std::move(pull));
  start_due_group();
}

void PullService::check_all_pulls() {
  view_.reset();
  if (!waiting_pulls_.empty()) start_pulls(std::exchange(waiting_pulls_, {}));
}

void PullService::handle_close(net::ConnectionId connection) {
  std::erase_if(waiting_pulls_,
                [&](const auto& pull) { return pull->get_connection() == connection; });
}

const std::shared_ptr<const PullService::ReadView>& PullService::get_view() {
  if (view_) return view_;
  const RetainedLog& log = replicas_.get_log();
  ReadView view{.handle = std::make_shared<ReadView::ServiceHandle>(
                    ReadView::ServiceHandle{this, context_.get_loop_runner()}),
                .compute_pool = context_.get_compute_pool(),
                .reply_budget = replicas_.get_memory().get_reply_budget(),
                .schema = replicas_.get_schema(),
                .longest_prefix = make_prefix(log.get_entry(log.get_base_index()))};
  view.shards.reserve(replicas_.get_replicas().size());
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replica->can_serve_pulls()) {
      view.has_unready_replica |= replica->is_current();
      continue;
    }
    const AppliedPrefix prefix = make_prefix(log.get_entry(replica->get_applied_index()));
    view.shards[shard] = {replica->get_executor(), prefix};
    if (prefix.index > view.longest_prefix.index) view.longest_prefix = prefix;
  }
  return view_ = std::make_shared<const ReadView>(std::move(view));
}

void PullService::add_pull(std::shared_ptr<Pull> pull) {
  if (pull->must_wait(*get_view())) return waiting_pulls_.push_back(std::move(pull));
  // The quality of a model with windows depends on the delay from pull to commit.
  is_group_urgent_ |= !pull->requests_retention() || view_->schema->has_windowed_table();
  open_group_.emplace_back(std::move(pull), context_.now());
}

// At most pull_group_fraction of the attempts wait, so a job that is bound by latency loses at most
// that fraction of its rate.
void PullService::start_due_group() {
  if (open_group_.empty()) return;
  const ServerOptions& options = context_.get_options();
  const size_t attempt_count = open_group_.size() + retained_pulls_.get_attempt_count() +
                               replicas_.get_staged_updates().get_attempts().size();
  const bool is_complete = open_group_.size() + 1 > options.pull_group_fraction * attempt_count;
  const base::TimePoint now = context_.now();
  if (!is_group_urgent_ && !is_complete && now < next_group_time_) {
    if (std::exchange(is_group_timer_set_, true)) return;
    return context_.post_after(next_group_time_ - now, [this] {
      is_group_timer_set_ = false;
      start_due_group();
    });
  }
  is_group_urgent_ = false;
  next_group_time_ = now + options.max_pull_group_interval;
  std::vector<std::shared_ptr<Pull>> pulls;
  for (auto& [pull, ready_time] : std::exchange(open_group_, {})) {
    pulls.emplace_back(std::move(pull))->add_group_delay(now - ready_time);
  }
  start_pulls(std::move(pulls));
}

void PullService::start_pulls(std::vector<std::shared_ptr<Pull>> pulls) {
  context_.get_compute_pool().submit_task(
      [pulls = std::move(pulls), view = get_view(), now = context_.now()] {
        PullGroup::answer_pulls(pulls, view, now);
      });
}

}  // namespace spotps::server
