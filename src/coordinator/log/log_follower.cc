#include "coordinator/log/log_follower.h"

namespace spotps::coordinator {
namespace {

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
  read_range(keys_.get_suffix_range(cache_.get_tail_index() + 1), &LogFollower::apply_suffix);
}

void LogFollower::read_range(etcd::KeyRange range, ApplyFunction apply) {
  const base::TimePoint read_time = context_.get_running_time();
  next_read_time_ = read_time + kStoreRepeatInterval;
  auto handle_entries = [this, apply, read_time, tail_index = cache_.get_tail_index()](
                            Result<std::vector<etcd::KeyValue>> entries) {
    if (tail_index != cache_.get_tail_index()) return;  // A repeated read returned first.
    next_read_time_ = context_.get_running_time() + rpc::kHeartbeatInterval / 2;
    if (entries.ok()) continue_after((this->*apply)(*entries), read_time);
  };
  context_.store.read_range(std::move(range), kMaxReadEntryCount, guard_.wrap(handle_entries));
}

void LogFollower::continue_after(const Result<Progress>& progress, base::TimePoint read_time) {
  const Callbacks callbacks = callbacks_;  // Outlives this follower.
  if (!progress.ok()) {
    callbacks.on_corruption(progress.status());
  } else if (*progress == Progress::kCaughtUp) {
    callbacks.on_caught_up(read_time);
  } else if (*progress == Progress::kMoreBatches) {
    read_suffix();
  } else if (*progress == Progress::kNeedsBase) {
    read_range(keys_.get_base_range(), &LogFollower::apply_base);
  }
}

Result<LogFollower::Progress> LogFollower::apply_suffix(std::vector<etcd::KeyValue>& entries) {
  for (etcd::KeyValue& entry : entries) {
    if (entry.key == keys_.get_tail_key()) return apply_tail(std::move(entry.value));
    if (entry.key != keys_.get_batch_key(cache_.get_tail_index() + 1)) return Progress::kNeedsBase;
    RETURN_IF_ERROR(cache_.append_batch(std::move(entry.value)));
  }
  if (!entries.empty()) return Progress::kMoreBatches;
  if (cache_.get_tail_index() == 0) return Progress::kCaughtUp;
  return make_error(ErrorCode::kDataLoss, "etcd has lost key {} of a log of {} batches",
                    keys_.get_tail_key(), cache_.get_tail_index());
}

Result<LogFollower::Progress> LogFollower::apply_tail(std::string tail_value) {
  pb::LogTail tail;
  if (!tail.ParseFromString(tail_value) || tail.format_version() < 1 ||
      tail.format_version() > kStoreFormatVersion) {
    return make_error(ErrorCode::kDataLoss, "etcd key {} has format_version {}; expected 1 to {}",
                      keys_.get_tail_key(), tail.format_version(), kStoreFormatVersion);
  }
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
    cache_.set_base_state(cache_.compute_state(tail.base_index()));
  }
  cache_.set_tail(std::move(tail), std::move(tail_value));
  return Progress::kCaughtUp;
}

Result<LogFollower::Progress> LogFollower::apply_base(std::vector<etcd::KeyValue>& entries) {
  pb::JobSnapshot snapshot;
  if (entries.empty() || !snapshot.ParseFromString(entries.front().value) ||
      snapshot.log_index() <= cache_.get_tail_index()) {
    return make_error(ErrorCode::kDataLoss,
                      "etcd has neither log batch {} nor a snapshot that includes it",
                      cache_.get_tail_index() + 1);
  }
  ASSIGN_OR_RETURN(protocol::JobState base_state, protocol::JobState::restore(snapshot));
  cache_.set_base_state(std::move(base_state));
  return Progress::kMoreBatches;
}

}  // namespace spotps::coordinator
