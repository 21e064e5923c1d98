#include "coordinator/job/job_status.h"

#include "coordinator/job/job_phase.h"
#include "protocol/loss_trend.h"
#include "protocol/quality.h"
#include "protocol/shard_map.h"
#include "protocol/spec_version.h"

namespace spotps::coordinator {
namespace {

void add_servers(const pb::ShardMap& map, pb::JobStatus& status) {
  for (const auto& registered : map.servers()) {
    pb::ServerStatus& server = *status.add_servers();
    server.set_name(registered.name());
    server.set_address(registered.address());
    server.set_machine(registered.machine());
    server.set_zone(registered.zone());
    server.set_state(registered.draining() ? "drained" : "live");
  }
  const auto mark_holder = [&](protocol::ServerId server_id) -> pb::ServerStatus& {
    pb::ServerStatus& server = *status.mutable_servers(server_id);
    if (map.servers(server_id).draining()) server.set_state("draining");
    return server;
  };
  for (const auto& shard : map.shards()) {
    for (const protocol::ServerId server_id : shard.retired_server_ids()) mark_holder(server_id);
    for (const auto& replica : shard.replicas()) {
      pb::ServerStatus& server = mark_holder(replica.server_id());
      server.set_replica_count(server.replica_count() + 1);
      server.set_synced_replica_count(server.synced_replica_count() + (replica.synced() ? 1 : 0));
    }
  }
}

void add_quality(const protocol::JobState& state, pb::JobStatus& status) {
  *status.mutable_label_names() = state.get_spec().label_names();
  const pb::ProgressiveQuality& progressive = state.get_progressive_quality();
  protocol::append_figures({&progressive.total()}, *status.mutable_progressive_quality());
  protocol::append_figures({&progressive.previous_period(), &progressive.current_period()},
                           *status.mutable_recent_quality());
  if (state.get_spec().validation_clock_count() == 0) return;
  protocol::append_figures({&state.get_validation_totals().quality()},
                           *status.mutable_validation_quality());
  *status.mutable_validation_totals() = state.get_validation_totals();
  if (state.get_phase() != pb::PHASE_SEALED) {
    status.mutable_validation_totals()->clear_quality();
  } else if (state.get_spec().validates_init_model()) {
    *status.mutable_init_model_totals() = state.get_init_model_totals();
  }
}

}  // namespace

pb::JobStatus make_job_status(const protocol::JobState& state) {
  const pb::JobSpec& spec = state.get_spec();
  pb::JobStatus status;
  status.set_job_id(spec.job_id());
  status.set_phase(state.get_phase());
  status.set_failure_reason(state.get_failure_reason());
  status.set_model(spec.model());
  status.set_term(state.get_term().term());
  status.set_active_coordinator(state.get_term().coordinator_address());
  status.set_min_clock(state.get_min_clock());
  status.set_clock_count(spec.clock_count());
  status.set_partition_count(spec.partition_count());
  status.set_staleness_bound(spec.staleness_bound());
  status.set_committed_unit_count(state.get_committed_unit_count());
  *status.mutable_totals() = state.get_totals();
  status.mutable_totals()->set_bad_row_count(count_distinct_bad_rows(state));
  add_quality(state, status);
  status.set_initial_loss(protocol::get_initial_loss(state.get_loss_trend()));
  status.set_smoothed_loss(protocol::get_recent_loss(state.get_loss_trend()));
  *status.mutable_counters() = state.get_counters();
  status.set_shard_count(spec.shard_count());
  status.set_replica_count(protocol::get_replica_count(spec));
  status.set_under_replicated_shard_count(state.count_under_replicated_shards());
  status.set_log_index(state.get_log_index());
  status.set_estimated_example_count(spec.estimated_example_count());
  if (spec.has_prices()) *status.mutable_prices() = spec.prices();
  if (state.get_phase() == pb::PHASE_NO_JOB) status.set_wait_reason("waiting for a job");
  if (state.get_phase() == pb::PHASE_PAUSED) {
    status.set_wait_reason("waiting for the job to be resumed or cancelled");
  }
  if (state.get_phase() == pb::PHASE_SEALED) {
    status.set_wait_reason("waiting for the submitter to export the model");
  }
  if (has_unfinished_job(state) && protocol::needs_conversion(spec)) {
    status.set_wait_reason("an earlier release started the job; repeat its submit command");
  }
  add_servers(state.get_shard_map(), status);
  return status;
}

}  // namespace spotps::coordinator
