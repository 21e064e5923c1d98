#include "coordinator/log/log_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/log/stored_values.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMinReadEntryCount = 2;  // The second batch confirms the hash of the first.
constexpr size_t kMaxReadEntryCount = 256;

}  // namespace

LogFollower::LogFollower(CoordinatorContext& context, LogCache& cache, Callbacks callbacks)
    : context_(context),
      cache_(cache),
      keys_(context.options.key_prefix),
      callbacks_(std::move(callbacks)) {
  read_suffix();
}

void LogFollower::tick() {
  if (context_.get_running_time() >= next_read_time_) read_suffix();
}

void LogFollower::read_suffix() {
  // The latest batch predicts the size of the next ones.
  const size_t batch_bytes = cache_.get_tail_index() > cache_.get_base_index()
                                 ? cache_.get_batch(cache_.get_tail_index()).size()
                                 : context_.options.log.max_batch_bytes;
  const size_t batch_count = std::clamp(context_.options.log.max_replay_bytes / batch_bytes,
                                        kMinReadEntryCount, kMaxReadEntryCount);
  read_ranges(keys_.get_suffix_ranges(cache_.get_tail_index() + 1, batch_count),
              [this, batch_count](auto& entries) { return apply_suffix(entries, batch_count); });
}

void LogFollower::read_ranges(std::vector<etcd::KeyRange> ranges, const ApplyFunction& apply) {
  const base::TimePoint read_time = context_.get_running_time();
  next_read_time_ = read_time + kStoreRepeatInterval;
  auto handle_entries = [this, apply, read_time, tail_index = cache_.get_tail_index()](
                            Result<std::vector<etcd::KeyValue>> entries) {
    if (tail_index != cache_.get_tail_index()) return;  // A repeated read returned first.
    next_read_time_ = context_.get_running_time() + rpc::kHeartbeatInterval / 2;
    if (entries.ok()) continue_after(apply(*entries), read_time);
  };
  context_.store.read_ranges(std::move(ranges), kMaxReadEntryCount, guard_.wrap(handle_entries));
}

void LogFollower::continue_after(const Result<Progress>& progress, base::TimePoint read_time) {
  const Callbacks callbacks = callbacks_;  // Outlives this follower.
  if (!progress.ok()) {
    callbacks.on_corruption(progress.status());
  } else if (*progress == Progress::kCaughtUp) {
    damage_time_.reset();
    callbacks.on_caught_up(read_time);
  } else if (*progress == Progress::kMoreBatches) {
    read_suffix();
  } else if (*progress == Progress::kNeedsBase) {
    read_ranges({keys_.get_base_range()}, std::bind_front(&LogFollower::apply_base, this));
  }
}

// The next read goes to another member of etcd.
Result<LogFollower::Progress> LogFollower::retry_damaged_read(const Status& error) {
  if (error.code() != ErrorCode::kDataLoss) return error;
  context_.store.report_damaged_read();
  if (!damage_time_) {
    spdlog::warn("{}; reading it again", error.message());
    damage_time_ = context_.get_running_time();
  }
  if (context_.get_time_since(*damage_time_) < rpc::kRecoveryTimeout)
    return Progress::kOutdatedRead;
  return error;
}

Result<LogFollower::Progress> LogFollower::apply_suffix(std::vector<etcd::KeyValue>& entries,
                                                        size_t batch_count) {
  if (entries.empty() && cache_.get_tail_index() == 0) return Progress::kCaughtUp;
  if (entries.empty() || entries.back().key != keys_.get_tail_key()) {
    const Status error =
        make_error(ErrorCode::kDataLoss, "etcd has lost key {} of a log of {} batches",
                   keys_.get_tail_key(), cache_.get_tail_index() + entries.size());
    // An empty store has been replaced.
    return entries.empty() ? Result<Progress>(error) : retry_damaged_read(error);
  }
  Result<pb::LogTail> tail = decode_tail(keys_, entries.back().value);
  if (!tail.ok()) return retry_damaged_read(tail.status());
  std::span batches = std::span(entries).first(entries.size() - 1);
  if (batches.empty()) return apply_tail(*std::move(tail), std::move(entries.back().value));
  const protocol::LogIndex first_index = cache_.get_tail_index() + 1;
  if (batches.front().key != keys_.get_batch_key(first_index)) return Progress::kNeedsBase;
  // A batch is applied only once its successor or the tail has confirmed its hash.
  const bool has_more =
      batches.size() == batch_count && first_index + batches.size() <= tail->log_index();
  const Status error = verify_hash_chain(keys_, batches, first_index, has_more ? nullptr : &*tail);
  if (!error.ok()) return retry_damaged_read(error);
  for (etcd::KeyValue& batch : batches.first(batches.size() - (has_more ? 1 : 0))) {
    RETURN_IF_ERROR(cache_.append_batch(std::move(batch.value)));
  }
  if (has_more) return Progress::kMoreBatches;
  return apply_tail(*std::move(tail), std::move(entries.back().value));
}

Result<LogFollower::Progress> LogFollower::apply_tail(pb::LogTail tail, std::string tail_value) {
  const protocol::JobState& state = cache_.get_state();
  if (tail.log_index() > state.get_log_index()) return Progress::kNeedsBase;
  if (tail.log_index() < state.get_log_index() || tail.log_hash() != state.get_log_hash()) {
    return make_error(ErrorCode::kDataLoss,
                      "the log in etcd ends at batch {} with hash {:x}, but batch {} with hash "
                      "{:x} was durable: etcd was rolled back or replaced",
                      tail.log_index(), tail.log_hash(), state.get_log_index(),
                      state.get_log_hash());
  }
  if (tail.write_count() < cache_.get_tail().write_count()) return Progress::kOutdatedRead;
  if (tail.base_index() > cache_.get_base_index()) {
    protocol::JobState base_state = cache_.get_base_state();
    const protocol::LogIndex step_end_index = cache_.find_batch_by_size(
        cache_.get_base_index() + 1, context_.options.log.max_replay_bytes);
    cache_.replay_batches(std::min(tail.base_index(), step_end_index), base_state);
    cache_.set_base_state(std::move(base_state));
    if (tail.base_index() > cache_.get_base_index()) return Progress::kMoreBatches;
  }
  cache_.set_tail(std::move(tail), std::move(tail_value));
  return Progress::kCaughtUp;
}

Result<LogFollower::Progress> LogFollower::apply_base(std::vector<etcd::KeyValue>& entries) {
  const auto encoded = decode_base_state(keys_, entries.empty() ? "" : entries.front().value);
  if (!encoded.ok()) return retry_damaged_read(encoded.status());
  if (encoded->log_index() <= cache_.get_tail_index()) {
    return retry_damaged_read(make_error(
        ErrorCode::kDataLoss, "etcd has neither log batch {} nor a base state that includes it",
        cache_.get_tail_index() + 1));
  }
  ASSIGN_OR_RETURN(protocol::JobState base_state, protocol::JobState::restore(*encoded));
  cache_.set_base_state(std::move(base_state));
  return Progress::kMoreBatches;
}

}  // namespace spotps::coordinator
