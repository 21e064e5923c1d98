#pragma once

#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "protocol/identifiers.h"
#include "protocol/interval_set.h"
#include "protocol/log.pb.h"

namespace spotps::protocol {

enum class AttemptOutcome { kUndecided, kCommitted, kAborted, kForgotten };

// Adds the sums in added to totals, and keeps the larger of each maximum.
void add_counters(const pb::JobCounters& added, pb::JobCounters& totals);

// The deterministic fold of the commit log. Coordinators and servers each keep one.
class JobState {
 public:
  static Result<JobState> restore(const pb::EncodedJobState& encoded);
  pb::EncodedJobState encode_state() const;

  // Applies a serialized LogBatch and returns it parsed. Returns kDataLoss, and changes nothing,
  // unless it parses and follows get_log_index() and get_log_hash().
  Result<pb::LogBatch> apply_batch(std::string_view serialized_batch);

  // Applies one record of the batch get_log_index() + 1. With finish_batch, it lets the active
  // coordinator validate each request against the records before it in the same batch.
  void apply_record(const pb::LogRecord& record);
  void finish_batch(std::string_view serialized_batch);

  // The cluster's state, which outlives jobs.
  LogIndex get_log_index() const { return fields_.log_index(); }
  uint64_t get_log_hash() const { return fields_.log_hash(); }
  const pb::TermStarted& get_term() const { return fields_.term(); }
  // False for an unfinished job and for an unknown one.
  bool has_job_ended(uint64_t job_id) const;
  // PHASE_NO_JOB unless the job has ended and its final phase is recorded.
  pb::JobPhase get_ended_job_phase(uint64_t job_id) const;
  std::span<const uint64_t> get_ended_job_ids() const {
    return {fields_.ended_job_ids().data(), static_cast<size_t>(fields_.ended_job_ids_size())};
  }
  bool is_server_known(const std::string& name) const;
  // Returns whether the server process has been drained, in this job or an earlier one.
  bool is_process_drained(uint64_t process_nonce) const;
  // Includes the servers that are down.
  uint32_t get_known_server_count() const { return fields_.known_server_names_size(); }

  // The latest job's state, which the next job replaces.
  pb::JobPhase get_phase() const { return fields_.phase(); }
  const pb::JobSpec& get_spec() const { return fields_.spec(); }
  LogIndex get_created_index() const { return fields_.created_index(); }
  LogIndex get_pause_change_index() const { return fields_.pause_change_index(); }
  LogIndex get_sealed_index() const { return fields_.sealed_index(); }
  uint64_t get_sealed_hash() const { return fields_.sealed_hash(); }
  const std::string& get_failure_reason() const { return fields_.failure_reason(); }
  const pb::ShardMap& get_shard_map() const { return fields_.shard_map(); }
  const pb::UnitMetrics& get_totals() const { return fields_.totals(); }
  const pb::UnitMetrics& get_validation_totals() const { return fields_.validation_totals(); }
  const pb::UnitMetrics& get_init_model_totals() const { return fields_.init_model_totals(); }
  const pb::ProgressiveQuality& get_progressive_quality() const {
    return fields_.progressive_quality();
  }
  const pb::LossTrend& get_loss_trend() const { return fields_.loss_trend(); }
  bool is_publishing() const { return fields_.is_publishing(); }
  const pb::JobCounters& get_counters() const { return fields_.counters(); }
  const pb::HealthCheckpoint& get_health_checkpoint() const { return fields_.health_checkpoint(); }
  const pb::SchedulerCheckpoint& get_scheduler_checkpoint() const {
    return fields_.scheduler_checkpoint();
  }

  const pb::SnapshotPoint& get_latest_snapshot() const { return fields_.latest_snapshot(); }

  // The lowest incomplete clock: kLoadClock during a warm start, clock_count at the end.
  Clock get_min_clock() const { return fields_.min_clock(); }

  // Grows whenever the windowed optimizers take a step.
  int64_t get_window_number() const;

  // Includes restored units, and excludes load units.
  uint64_t get_committed_unit_count() const { return fields_.committed_unit_count(); }

  // The n of the delay-tolerant optimizer: examples trained on, or units if they report none.
  uint64_t get_progress() const;

  // Returns load_unit_count for kLoadClock, else partition_count.
  uint32_t get_unit_count(Clock clock) const;
  bool is_committed(UnitId unit) const;

  // An attempt is decided by its commit, by AttemptsAborted, or by a later term. The coordinator
  // must log every attempt that it grants as committed or aborted, or memory grows.
  AttemptOutcome get_attempt_outcome(AttemptId attempt_id) const;

  // Counts the shards that are not fully synced.
  uint32_t count_under_replicated_shards() const;

 private:
  struct OpenClock {
    std::vector<bool> is_committed;
    uint32_t committed_count = 0;
  };

  void create_job(const pb::JobSpec& spec);
  void restore_progress();
  void record_snapshot_point();
  void drain_server(ServerId server_id);
  void add_known_server(const std::string& name);
  void resume_job(const pb::JobResumed& record);
  void end_job(pb::JobPhase phase, const std::string& failure_reason);
  void commit_unit(const pb::UnitCommitted& commit);
  void mark_committed(UnitId unit);

  // Every field of the encoded state except those that the members below hold.
  pb::EncodedJobState fields_;
  std::map<Clock, OpenClock> open_clocks_;
  IntervalSet decided_attempts_;
  IntervalSet committed_attempts_;
};

inline bool is_unfinished(pb::JobPhase phase) {
  return phase == pb::PHASE_RUNNING || phase == pb::PHASE_SEALED || phase == pb::PHASE_PAUSED;
}

inline bool has_unfinished_job(const JobState& state) { return is_unfinished(state.get_phase()); }

inline bool has_finished_job(const JobState& state) {
  return state.get_phase() != pb::PHASE_NO_JOB && !has_unfinished_job(state);
}

}  // namespace spotps::protocol
