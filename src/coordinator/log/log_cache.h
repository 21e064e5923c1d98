#pragma once

#include <deque>
#include <optional>
#include <string>

#include "coordinator/log/stored_log.pb.h"
#include "protocol/job_state.h"

namespace spotps::coordinator {

// The durable log in memory: the state at the truncation point, the batches after it, and the
// state after them. A LogFollower maintains it on a standby and a LogWriter on the active node.
class LogCache {
 public:
  const protocol::JobState& get_state() const { return state_; }
  const protocol::JobState& get_base_state() const { return base_state_; }
  protocol::LogIndex get_base_index() const { return base_state_.get_log_index(); }
  protocol::LogIndex get_tail_index() const { return state_.get_log_index(); }

  // Requires get_base_index() < index <= get_tail_index().
  const std::string& get_batch(protocol::LogIndex index) const { return get_entry(index).batch; }

  // Returns the committed unit count after batch index, which must be in the range of get_batch.
  uint64_t get_committed_unit_count(protocol::LogIndex index) const {
    return get_entry(index).committed_unit_count;
  }

  // Returns the total size of the batches.
  uint64_t get_batch_bytes() const { return appended_bytes_ - truncated_bytes_; }

  // Returns the first batch at which those from first_index reach byte_count, or the tail index
  // + 1. Requires get_base_index() < first_index.
  protocol::LogIndex find_batch_by_size(protocol::LogIndex first_index, uint64_t byte_count) const;

  // Returns the log hash after batch index, unless it is truncated or beyond the tail.
  std::optional<uint64_t> find_hash(protocol::LogIndex index) const;

  // Advances state, which is the base state or a later one of this log, to batch index. Requires
  // index <= get_tail_index(). See LogOptions::max_replay_bytes.
  void replay_batches(protocol::LogIndex index, protocol::JobState& state) const;

  // Returns kDataLoss unless batch follows the tail.
  Status append_batch(std::string batch);

  // Drops the batches that base_state includes. A state beyond the tail replaces the whole log.
  void set_base_state(protocol::JobState base_state);

  // The last known value of the store's tail key; empty for an empty store.
  const std::string& get_tail_value() const { return tail_value_; }
  const pb::LogTail& get_tail() const { return tail_; }
  void set_tail(pb::LogTail tail, std::string tail_value);

 private:
  struct Entry {
    std::string batch;
    uint64_t hash = 0;
    uint64_t committed_unit_count = 0;
    uint64_t end_offset = 0;  // appended_bytes_ after this batch.
  };

  const Entry& get_entry(protocol::LogIndex index) const {
    return entries_.at(index - get_base_index() - 1);
  }

  protocol::JobState base_state_;
  protocol::JobState state_;
  std::deque<Entry> entries_;
  uint64_t appended_bytes_ = 0;
  uint64_t truncated_bytes_ = 0;
  pb::LogTail tail_;
  std::string tail_value_;
};

}  // namespace spotps::coordinator
