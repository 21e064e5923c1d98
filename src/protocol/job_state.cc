#include "protocol/job_state.h"

#include <algorithm>

#include "protocol/loss_trend.h"
#include "protocol/quality.h"
#include "protocol/restored_job.h"
#include "protocol/shard_map.h"
#include "protocol/spec_version.h"
#include "protocol/training_clocks.h"
#include "protocol/weighted_metrics.h"
#include "protocol/worker_usage.h"

namespace spotps::protocol {
namespace {

constexpr uint32_t kStateFormatVersion = 3;  // Earlier versions are subsets.
constexpr int kMaxEndedJobCount = 4096;
constexpr size_t kMaxCommittedIntervalCount = 32768;

void add_metrics(const pb::UnitMetrics& metrics, pb::UnitMetrics& totals) {
  totals.set_example_count(totals.example_count() + metrics.example_count());
  totals.set_loss_sum(totals.loss_sum() + metrics.loss_sum());
  totals.set_label_sum(totals.label_sum() + metrics.label_sum());
  totals.set_bad_row_count(totals.bad_row_count() + metrics.bad_row_count());
  totals.set_zero_weight_example_count(totals.zero_weight_example_count() +
                                       metrics.zero_weight_example_count());
  totals.set_zero_weight_label_sum(totals.zero_weight_label_sum() +
                                   metrics.zero_weight_label_sum());
}

}  // namespace

void add_counters(const pb::JobCounters& added, pb::JobCounters& totals) {
  totals.set_reassignment_count(totals.reassignment_count() + added.reassignment_count());
  totals.set_rejected_push_count(totals.rejected_push_count() + added.rejected_push_count());
  totals.set_backup_attempt_count(totals.backup_attempt_count() + added.backup_attempt_count());
  totals.set_repeated_attempt_count(totals.repeated_attempt_count() +
                                    added.repeated_attempt_count());
  totals.set_revocation_count(totals.revocation_count() + added.revocation_count());
  totals.set_worker_seconds(totals.worker_seconds() + added.worker_seconds());
  totals.set_training_seconds(totals.training_seconds() + added.training_seconds());
  totals.set_max_reassignment_seconds(
      std::max(totals.max_reassignment_seconds(), added.max_reassignment_seconds()));
  totals.set_max_clock_stall_seconds(
      std::max(totals.max_clock_stall_seconds(), added.max_clock_stall_seconds()));
  if (added.has_worker_usage()) add_usage(added.worker_usage(), *totals.mutable_worker_usage());
}

Result<JobState> JobState::restore(const pb::EncodedJobState& encoded) {
  if (encoded.format_version() < 1 || encoded.format_version() > kStateFormatVersion) {
    return make_error(ErrorCode::kDataLoss, "the job state has format_version {}; expected 1 to {}",
                      encoded.format_version(), kStateFormatVersion);
  }
  JobState state;
  state.fields_ = encoded;
  state.fields_.clear_open_clocks();
  state.fields_.clear_decided_attempts();
  state.fields_.clear_committed_attempts();
  state.decided_attempts_ = IntervalSet::decode(encoded.decided_attempts());
  state.committed_attempts_ = IntervalSet::decode(encoded.committed_attempts());
  for (const auto& open_clock : encoded.open_clocks()) {
    for (const uint32_t partition : open_clock.partitions()) {
      state.mark_committed({.clock = open_clock.clock(), .partition = partition});
    }
  }
  const pb::JobPhase phase = encoded.phase();
  if (encoded.format_version() == 1 && (phase == pb::PHASE_EXPORTED || phase == pb::PHASE_FAILED)) {
    state.end_job(phase, encoded.failure_reason());
  }
  return state;
}

pb::EncodedJobState JobState::encode_state() const {
  pb::EncodedJobState encoded = fields_;
  encoded.set_format_version(kStateFormatVersion);
  for (const uint64_t length : decided_attempts_.encode()) encoded.add_decided_attempts(length);
  for (const uint64_t length : committed_attempts_.encode()) {
    encoded.add_committed_attempts(length);
  }
  for (const auto& [clock, open_clock] : open_clocks_) {
    auto& entry = *encoded.add_open_clocks();
    entry.set_clock(clock);
    for (uint32_t partition = 0; partition < open_clock.is_committed.size(); ++partition) {
      if (open_clock.is_committed[partition]) entry.add_partitions(partition);
    }
  }
  return encoded;
}

Result<pb::LogBatch> JobState::apply_batch(std::string_view serialized_batch) {
  pb::LogBatch batch;
  if (!batch.ParseFromArray(serialized_batch.data(), static_cast<int>(serialized_batch.size()))) {
    return make_error(ErrorCode::kDataLoss, "log batch {} does not parse", get_log_index() + 1);
  }
  if (batch.index() != get_log_index() + 1 || batch.previous_hash() != get_log_hash()) {
    return make_error(
        ErrorCode::kDataLoss,
        "log batch {} with previous_hash {:x} does not follow batch {} with hash {:x}",
        batch.index(), batch.previous_hash(), get_log_index(), get_log_hash());
  }
  for (const auto& record : batch.records()) apply_record(record);
  finish_batch(serialized_batch);
  return batch;
}

void JobState::apply_record(const pb::LogRecord& record) {
  const LogIndex log_index = get_log_index() + 1;
  switch (record.body_case()) {
    case pb::LogRecord::kJobCreated:
      create_job(record.job_created());
      break;
    case pb::LogRecord::kTermStarted:
      *fields_.mutable_term() = record.term_started();
      decided_attempts_.insert(0, make_attempt_id(get_term().term(), 1));
      break;
    case pb::LogRecord::kUnitCommitted:
      commit_unit(record.unit_committed());
      break;
    case pb::LogRecord::kAttemptsAborted:
      for (const AttemptId attempt_id : record.attempts_aborted().attempt_ids()) {
        decided_attempts_.insert(attempt_id, attempt_id + 1);
      }
      break;
    case pb::LogRecord::kServerJoined:
      add_known_server(record.server_joined().name());
      break;
    case pb::LogRecord::kServerStarted:
      add_known_server(record.server_started().name());
      apply_server_started(record.server_started(), log_index, *fields_.mutable_shard_map());
      break;
    case pb::LogRecord::kShardMapChanged:
      apply_shard_map_changed(record.shard_map_changed(), log_index, get_spec().shard_count(),
                              *fields_.mutable_shard_map());
      break;
    case pb::LogRecord::kReplicasSynced:
      apply_replicas_synced(record.replicas_synced(), *fields_.mutable_shard_map());
      break;
    case pb::LogRecord::kServerDraining:
      drain_server(record.server_draining().server_id());
      break;
    case pb::LogRecord::kCountersAdded:
      add_counters(record.counters_added(), *fields_.mutable_counters());
      if (record.counters_added().has_scheduler_checkpoint() && get_phase() == pb::PHASE_RUNNING) {
        *fields_.mutable_scheduler_checkpoint() = record.counters_added().scheduler_checkpoint();
      }
      if (record.counters_added().has_health_checkpoint())
        *fields_.mutable_health_checkpoint() = record.counters_added().health_checkpoint();
      break;
    case pb::LogRecord::kJobSealed:
      fields_.set_phase(pb::PHASE_SEALED);
      fields_.set_sealed_index(log_index);
      fields_.set_failure_reason(record.job_sealed().stop_reason());
      break;
    case pb::LogRecord::kJobPaused:
      fields_.set_phase(pb::PHASE_PAUSED);
      fields_.set_pause_change_index(log_index);
      fields_.set_failure_reason(record.job_paused().reason());
      fields_.clear_scheduler_checkpoint();
      break;
    case pb::LogRecord::kJobResumed:
      resume_job(record.job_resumed());
      break;
    case pb::LogRecord::kPublishingStarted:
      fields_.set_is_publishing(true);
      break;
    case pb::LogRecord::kModelExported:
      end_job(pb::PHASE_EXPORTED, "");
      break;
    case pb::LogRecord::kJobFailed:
      end_job(pb::PHASE_FAILED, record.job_failed().reason());
      break;
    case pb::LogRecord::kJobCancelled:
      end_job(pb::PHASE_CANCELLED, record.job_cancelled().is_replaced()
                                       ? kReplacedJobReason
                                       : "an operator cancelled the job");
      break;
    case pb::LogRecord::kSnapshotStarted:
      *fields_.mutable_latest_snapshot()->mutable_request() = record.snapshot_started();
      fields_.mutable_latest_snapshot()->set_log_index(log_index);
      break;
    case pb::LogRecord::BODY_NOT_SET:
      SPOTPS_CHECK(false && "the log has a record of a newer release");
  }
}

void JobState::finish_batch(std::string_view serialized_batch) {
  fields_.set_log_index(get_log_index() + 1);
  fields_.set_log_hash(base::hash_bytes(serialized_batch));
  if (get_log_index() == get_sealed_index()) fields_.set_sealed_hash(get_log_hash());
  if (get_log_index() == get_latest_snapshot().log_index()) record_snapshot_point();
}

void JobState::record_snapshot_point() {
  pb::SnapshotPoint& snapshot = *fields_.mutable_latest_snapshot();
  snapshot.set_log_hash(get_log_hash());
  snapshot.set_committed_unit_count(get_committed_unit_count());
  pb::JobTotals& totals = *snapshot.mutable_totals();
  *totals.mutable_training() = get_totals();
  *totals.mutable_validation() = get_validation_totals();
  *totals.mutable_loss_trend() = get_loss_trend();
  *totals.mutable_counters() = get_counters();
  *totals.mutable_init_model() = fields_.init_model_totals();
  *totals.mutable_progressive_quality() = fields_.progressive_quality();
}

int64_t JobState::get_window_number() const {
  // The rows of a snapshot have the sums of a window that is still open after the load.
  const Clock clock = get_spec().has_restore()
                          ? std::max(get_min_clock(), get_first_clock(get_spec()))
                          : get_min_clock();
  return protocol::get_window_number(get_spec(), clock, get_committed_unit_count());
}

bool JobState::is_server_known(const std::string& name) const {
  return std::ranges::count(fields_.known_server_names(), name) > 0;
}

bool JobState::has_job_ended(uint64_t job_id) const {
  return std::ranges::count(fields_.ended_job_ids(), job_id) > 0;
}

pb::JobPhase JobState::get_ended_job_phase(uint64_t job_id) const {
  const auto& job_ids = fields_.ended_job_ids();
  const int index = fields_.ended_job_phases_size() -
                    static_cast<int>(job_ids.end() - std::ranges::find(job_ids, job_id));
  return index >= 0 && index < fields_.ended_job_phases_size() ? fields_.ended_job_phases(index)
                                                               : pb::PHASE_NO_JOB;
}

uint64_t JobState::get_progress() const {
  const uint64_t example_count = get_totals().example_count();
  return get_spec().initial_example_count() +
         (example_count > 0 ? example_count : get_committed_unit_count());
}

uint32_t JobState::get_unit_count(Clock clock) const {
  return clock == kLoadClock ? get_spec().load_unit_count() : get_spec().partition_count();
}

bool JobState::is_committed(UnitId unit) const {
  if (unit.clock < get_min_clock()) return true;
  if (unit.clock != kLoadClock && unit.clock < get_first_clock(get_spec())) return true;
  const auto entry = open_clocks_.find(unit.clock);
  return entry != open_clocks_.end() && entry->second.is_committed.at(unit.partition);
}

AttemptOutcome JobState::get_attempt_outcome(AttemptId attempt_id) const {
  if (!decided_attempts_.contains(attempt_id)) return AttemptOutcome::kUndecided;
  if (committed_attempts_.contains(attempt_id)) return AttemptOutcome::kCommitted;
  return attempt_id < fields_.first_remembered_attempt_id() ? AttemptOutcome::kForgotten
                                                            : AttemptOutcome::kAborted;
}

uint32_t JobState::count_under_replicated_shards() const {
  return std::ranges::count_if(get_shard_map().shards(), [&](const pb::ShardMap::Shard& shard) {
    return !is_fully_synced(get_shard_map(), shard);
  });
}

void JobState::create_job(const pb::JobSpec& spec) {
  if (has_unfinished_job(*this) && is_successor_of(spec, get_spec().job_id())) {
    end_job(pb::PHASE_CANCELLED, "");
  }
  JobState created;
  created.fields_.set_log_index(get_log_index());
  created.fields_.set_log_hash(get_log_hash());
  *created.fields_.mutable_term() = get_term();
  *created.fields_.mutable_ended_job_ids() = fields_.ended_job_ids();
  *created.fields_.mutable_ended_job_phases() = fields_.ended_job_phases();
  *created.fields_.mutable_known_server_names() = fields_.known_server_names();
  *created.fields_.mutable_drained_process_nonces() = fields_.drained_process_nonces();
  *created.fields_.mutable_spec() = spec;
  created.fields_.set_phase(pb::PHASE_RUNNING);
  created.fields_.set_created_index(get_log_index() + 1);
  created.fields_.set_min_clock(spec.load_unit_count() > 0 ? kLoadClock : get_first_clock(spec));
  created.decided_attempts_.insert(0, make_attempt_id(get_term().term(), 1));
  *this = std::move(created);
  if (spec.has_restore()) restore_progress();
}

void JobState::restore_progress() {
  const pb::JobSpec& spec = get_spec();
  pb::JobTotals totals;
  SPOTPS_CHECK(totals.ParseFromString(spec.restore().totals()));
  // A second copy could keep the state from fitting one transaction.
  fields_.mutable_spec()->mutable_restore()->clear_totals();
  *fields_.mutable_totals() = totals.training();
  *fields_.mutable_validation_totals() = totals.validation();
  *fields_.mutable_loss_trend() = totals.loss_trend();
  *fields_.mutable_counters() = totals.counters();
  *fields_.mutable_init_model_totals() = totals.init_model();
  *fields_.mutable_progressive_quality() = totals.progressive_quality();
  fields_.set_committed_unit_count(count_restored_units(spec));
  visit_restored_units(spec, get_first_clock(spec), [this](UnitId unit) { mark_committed(unit); });
}

void JobState::drain_server(ServerId server_id) {
  auto& server = *fields_.mutable_shard_map()->mutable_servers(static_cast<int>(server_id));
  server.set_draining(true);
  auto& nonces = *fields_.mutable_drained_process_nonces();
  if (std::cmp_equal(nonces.size(), kMaxServerCount)) nonces.erase(nonces.begin());
  nonces.Add(server.process_nonce());
}

bool JobState::is_process_drained(uint64_t process_nonce) const {
  return std::ranges::count(fields_.drained_process_nonces(), process_nonce) > 0;
}

void JobState::add_known_server(const std::string& name) {
  if (is_server_known(name)) return;
  auto& names = *fields_.mutable_known_server_names();
  if (get_known_server_count() == kMaxServerCount) names.erase(names.begin());
  *names.Add() = name;
}

void JobState::resume_job(const pb::JobResumed& record) {
  if (get_phase() == pb::PHASE_PAUSED) {
    fields_.set_phase(get_sealed_index() == 0 ? pb::PHASE_RUNNING : pb::PHASE_SEALED);
    // A job that was sealed early keeps a reason, so that it is not taken for a complete one.
    if (get_sealed_index() == 0 || get_min_clock() >= get_spec().clock_count()) {
      fields_.clear_failure_reason();
    }
  }
  fields_.set_pause_change_index(get_log_index() + 1);
  if (!record.has_spec()) return;
  pb::JobSpec& spec = *fields_.mutable_spec();
  spec.set_workload(record.spec().workload());
  *spec.mutable_settings() = record.spec().settings();
  if (record.spec().has_submission()) *spec.mutable_submission() = record.spec().submission();
  spec.set_max_bad_row_count(record.spec().max_bad_row_count());
  if (!needs_conversion(spec) || needs_conversion(record.spec())) return;
  spec.set_format_version(record.spec().format_version());
  *spec.mutable_tables() = record.spec().tables();
  *spec.mutable_legacy_tables() = record.spec().legacy_tables();
  *spec.mutable_scheduling() = record.spec().scheduling();
}

void JobState::end_job(pb::JobPhase phase, const std::string& failure_reason) {
  fields_.set_phase(phase);
  fields_.set_failure_reason(failure_reason);
  auto& job_ids = *fields_.mutable_ended_job_ids();
  if (job_ids.size() == kMaxEndedJobCount) job_ids.erase(job_ids.begin());
  job_ids.Add(get_spec().job_id());
  auto& phases = *fields_.mutable_ended_job_phases();
  if (phases.size() == kMaxEndedJobCount) phases.erase(phases.begin());
  phases.Add(phase);
}

void JobState::commit_unit(const pb::UnitCommitted& commit) {
  const AttemptId attempt_id = commit.attempt_id();
  SPOTPS_CHECK(!decided_attempts_.contains(attempt_id));
  const uint32_t unit_count = 1 + commit.further_unit_count();
  for (uint32_t index = 0; index < unit_count; ++index) {
    mark_committed({.clock = commit.clock(), .partition = commit.partition() + index});
  }
  decided_attempts_.insert(attempt_id, attempt_id + 1);
  committed_attempts_.insert(attempt_id, attempt_id + 1);
  if (committed_attempts_.get_interval_count() > kMaxCommittedIntervalCount) {
    fields_.set_first_remembered_attempt_id(std::max(fields_.first_remembered_attempt_id(),
                                                     committed_attempts_.remove_first_interval()));
  }
  if (commit.clock() == kLoadClock) return;
  fields_.set_committed_unit_count(get_committed_unit_count() + unit_count);
  if (commit.clock() >= get_training_clock_count(get_spec())) {
    pb::UnitMetrics& totals = commit.clock() < get_first_init_model_clock(get_spec())
                                  ? *fields_.mutable_validation_totals()
                                  : *fields_.mutable_init_model_totals();
    add_weighted_metrics(commit.metrics(), totals);
    if (commit.metrics().has_quality())
      add_logged_quality(commit.metrics().quality(), *totals.mutable_quality());
    return add_metrics(commit.metrics(), totals);
  }
  if (commit.metrics().has_quality()) {
    const double job_unit_count =
        static_cast<double>(get_spec().clock_count()) * get_spec().partition_count();
    update_progressive_quality(commit.metrics().quality(),
                               static_cast<double>(get_committed_unit_count()) / job_unit_count,
                               *fields_.mutable_progressive_quality());
  }
  add_metrics(commit.metrics(), *fields_.mutable_totals());
  if (commit.metrics().bad_row_count() > 0) {
    fields_.mutable_totals()->set_first_bad_unit(commit.clock() * get_spec().partition_count() +
                                                 commit.partition());
    fields_.mutable_totals()->set_bad_unit_count(unit_count);
  }
  update_loss_trend(commit.metrics(), *fields_.mutable_loss_trend());
}

void JobState::mark_committed(UnitId unit) {
  SPOTPS_CHECK(unit.partition < get_unit_count(unit.clock) && !is_committed(unit));
  OpenClock& open_clock = open_clocks_[unit.clock];
  open_clock.is_committed.resize(get_unit_count(unit.clock));
  open_clock.is_committed[unit.partition] = true;
  ++open_clock.committed_count;
  while (!open_clocks_.empty()) {
    const auto& [clock, lowest] = *open_clocks_.begin();
    if (clock != get_min_clock() || lowest.committed_count < lowest.is_committed.size()) break;
    fields_.set_min_clock(clock == kLoadClock ? get_first_clock(get_spec()) : clock + 1);
    open_clocks_.erase(open_clocks_.begin());
  }
}

}  // namespace spotps::protocol
