#include "server/replication/retained_log.h"

#include "base/hash.h"
#include "protocol/training_clocks.h"

namespace spotps::server {
namespace {

double extrapolate_example_count(const protocol::JobState& state) {
  if (state.get_committed_unit_count() == 0) return 0;
  const pb::JobSpec& spec = state.get_spec();
  return static_cast<double>(state.get_totals().example_count()) /
         static_cast<double>(state.get_committed_unit_count()) *
         static_cast<double>(protocol::get_training_clock_count(spec)) * spec.partition_count();
}

}  // namespace

std::optional<protocol::LogIndex> RetainedLog::find_commit_index(
    protocol::AttemptId attempt_id) const {
  const auto found = commit_indexes_.find(attempt_id);
  if (found == commit_indexes_.end()) return std::nullopt;
  return found->second;
}

Status RetainedLog::install_base_state(const pb::EncodedJobState& encoded) {
  ASSIGN_OR_RETURN(state_, protocol::JobState::restore(encoded));
  reset_entries();
  return {};
}

Result<pb::LogBatch> RetainedLog::append_batch(std::string_view serialized_batch) {
  ASSIGN_OR_RETURN(pb::LogBatch batch, state_.apply_batch(serialized_batch));
  received_bytes_ += serialized_batch.size();
  if (state_.get_phase() == pb::PHASE_NO_JOB || state_.get_created_index() == batch.index()) {
    reset_entries();
    return batch;
  }
  term_nonces_.insert(state_.get_term().nonce());
  LogEntry& entry = entries_.emplace_back(make_entry());
  for (const pb::LogRecord& record : batch.records()) {
    if (!record.has_unit_committed()) continue;
    const pb::UnitCommitted& commit = record.unit_committed();
    const uint64_t clock_seed = base::mix64(base::mix64(state_.get_spec().seed()) + commit.clock());
    entry.commits.push_back({commit.attempt_id(), commit.staleness_fraction(),
                             protocol::get_admission_epoch(state_.get_spec(), commit.clock()),
                             base::mix64(clock_seed + commit.partition())});
    commit_indexes_[commit.attempt_id()] = batch.index();
  }
  return batch;
}

void RetainedLog::advance_base(protocol::LogIndex index) {
  while (get_base_index() < index) {
    entries_.pop_front();
    for (const auto& commit : entries_.front().commits) commit_indexes_.erase(commit.attempt_id);
    entries_.front().commits.clear();
  }
}

LogEntry RetainedLog::make_entry() const {
  return {.position = {state_.get_log_index(), state_.get_log_hash()},
          .min_clock = state_.get_min_clock(),
          .window_number = state_.get_window_number(),
          .progress = state_.get_progress(),
          .reported_example_count = extrapolate_example_count(state_)};
}

void RetainedLog::reset_entries() {
  received_bytes_ = 0;
  entries_.assign(1, make_entry());
  commit_indexes_.clear();
  term_nonces_ = {state_.get_term().nonce()};
}

}  // namespace spotps::server
