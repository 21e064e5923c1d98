#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <vector>

#include "protocol/job_state.h"

namespace spotps::server {

// What a replica needs of one log batch.
struct LogEntry {
  struct Commit {
    protocol::AttemptId attempt_id = 0;
    float staleness_fraction = 0;
    uint8_t admission_epoch = 0;
    uint64_t rounding_seed = 0;  // A function of the job's seed and the first unit.
  };

  protocol::LogPosition position;
  protocol::Clock min_clock = 0;      // After the batch.
  int64_t window_number = 0;          // After the batch.
  uint64_t progress = 0;              // After the batch.
  double reported_example_count = 0;  // See WindowOptimizer::take_step. After the batch.
  std::vector<Commit> commits;
};

// The server's copy of the commit log: the job's state at the last batch received, and the batches
// after a base index, which some replica may not have applied yet.
class RetainedLog {
 public:
  RetainedLog() { reset_entries(); }

  const protocol::JobState& get_state() const { return state_; }
  protocol::LogIndex get_base_index() const { return entries_.front().position.index; }
  protocol::LogIndex get_last_index() const { return state_.get_log_index(); }

  // Requires an index in [get_base_index(), get_last_index()]. The base entry has no commits.
  const LogEntry& get_entry(protocol::LogIndex index) const {
    return entries_[index - get_base_index()];
  }

  // Finds an attempt that was committed after the base index.
  std::optional<protocol::LogIndex> find_commit_index(protocol::AttemptId attempt_id) const;

  // Returns whether position is not in this log. One below the base cannot be checked.
  bool conflicts_with(protocol::LogPosition position) const {
    return position.index >= get_base_index() &&
           (position.index > get_last_index() ||
            get_entry(position.index).position.hash != position.hash);
  }

  // Returns whether the log has been in that term since the job's start or the last base state.
  bool has_term(uint64_t term_nonce) const { return term_nonces_.contains(term_nonce); }

  bool is_decided(protocol::AttemptId attempt_id) const {
    return state_.get_attempt_outcome(attempt_id) != protocol::AttemptOutcome::kUndecided;
  }

  // Returns the total size of the batches since the job's start or the last base state.
  uint64_t get_received_bytes() const { return received_bytes_; }

  Status install_base_state(const pb::EncodedJobState& encoded);

  // Returns kDataLoss, and changes nothing, unless the batch continues this log.
  Result<pb::LogBatch> append_batch(std::string_view serialized_batch);

  // Raises the base to index, if that is higher. Requires index <= get_last_index().
  void advance_base(protocol::LogIndex index);

 private:
  LogEntry make_entry() const;
  void reset_entries();

  protocol::JobState state_;
  std::deque<LogEntry> entries_;
  absl::flat_hash_map<protocol::AttemptId, protocol::LogIndex> commit_indexes_;
  absl::flat_hash_set<uint64_t> term_nonces_;
  uint64_t received_bytes_ = 0;
};

}  // namespace spotps::server
