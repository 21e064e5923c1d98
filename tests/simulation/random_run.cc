#include "simulation/random_run.h"

#include "simulation/combined_faults.h"
#include "simulation/random_faults.h"

namespace spotps::simulation {
namespace {

constexpr uint64_t kSufficientDiskBytes = uint64_t{8} << 20;

// Thresholds are tiny, so that a short job checkpoints, truncates and splits many times.
void draw_thresholds(Simulator& simulator, ClusterShape& shape) {
  const auto draw_power_of_two = [&simulator](int low_exponent, int high_exponent) {
    return uint64_t{1} << simulator.draw_integer(low_exponent, high_exponent);
  };
  server::ServerOptions& server = shape.server_options;
  server.checkpoint_batch_count = draw_power_of_two(1, 8);
  server.checkpoint_wal_bytes = draw_power_of_two(15, 20);
  server.wal_segment_bytes = draw_power_of_two(13, 15);
  server.wal_backlog_bytes = draw_power_of_two(0, 10);
  server.staged_bytes_budget = draw_power_of_two(9, 20);
  server.scan_chunk_bytes = draw_power_of_two(7, 12);
  server.table_segment_bytes = 1024;
  server.apply_quantum_bytes = draw_power_of_two(6, 14);
  server.compute_pool.thread_count = simulator.draw_integer(1, 4);
  server.compute_pool.bytes_per_thread = draw_power_of_two(4, 12);
  server.max_transfer_count = simulator.draw_integer(1, 4);
  coordinator::LogOptions& log = shape.coordinator_options.log;
  log.min_truncated_batch_count = draw_power_of_two(0, 6);
  log.history_page_unit_count = draw_power_of_two(1, 6);
  log.group_fraction *= draw_power_of_two(0, 3);
  server.pull_group_fraction = log.group_fraction;
  log.max_batch_bytes = draw_power_of_two(5, 16);
  shape.disk_capacity_bytes = draw_power_of_two(12, 28);
  server.disk_margin_bytes = 32 << 10;
}

ClusterShape draw_shape(Simulator& simulator, bool is_workers_only, uint64_t job_count) {
  const uint64_t fleet_scale = simulator.draw_boolean(0.1) ? 8 : 1;
  ClusterShape shape;
  shape.server_count = simulator.draw_integer(2, 5);
  shape.worker_count = simulator.draw_integer(is_workers_only ? 2 : 1, 4 * fleet_scale);
  shape.shard_count = simulator.draw_integer(1, 6);
  shape.partition_count = simulator.draw_integer(1, 6 * fleet_scale);
  shape.clock_count = static_cast<protocol::Clock>(
      std::max<uint64_t>(2, simulator.draw_integer(20, 80) / shape.partition_count / job_count));
  shape.staleness_bound = simulator.draw_integer(0, 3);
  shape.load_unit_count = !is_workers_only && simulator.draw_boolean(0.2) ? 3 : 0;
  shape.compute_time = simulator.draw_duration(30ms, is_workers_only ? 400ms : 800ms);
  if (simulator.draw_boolean(0.3)) {
    shape.max_run_length = simulator.draw_integer(2, 8);
    shape.partition_count = simulator.draw_integer(12, 30);
    shape.clock_count = static_cast<protocol::Clock>(simulator.draw_integer(3, 5));
    shape.coordinator_options.scheduler.run_time = shape.max_run_length * shape.compute_time;
  }
  draw_thresholds(simulator, shape);
  // P4 is checked, and does not hold while a job is paused for disk space.
  if (is_workers_only)
    shape.disk_capacity_bytes = std::max(shape.disk_capacity_bytes, kSufficientDiskBytes);
  return shape;
}

void draw_replication(Simulator& simulator, ClusterShape& shape) {
  shape.replica_count = simulator.draw_integer(2, 3);
  shape.server_count = simulator.draw_integer(shape.replica_count, 6);
  // A server has a few kilobytes of rows.
  if (simulator.draw_boolean(0.8)) {
    shape.coordinator_options.placement.restart_wait_bytes_per_second =
        1 << simulator.draw_integer(0, 8);
  }
  shape.zone_count = simulator.draw_boolean(0.6) ? simulator.draw_integer(2, 3) : 0;
}

// Doubles each disk until it suffices. A file takes a page for each chunk of about 128 bytes.
void schedule_disk_growth(SimulatedCluster& cluster, Host& server) {
  if (server.disk->get_capacity_bytes() >= kSufficientDiskBytes) return;
  cluster.submitter.accepts_shortage = true;
  cluster.simulator.schedule(cluster.simulator.draw_duration(100ms, 5s), [&] {
    server.disk->add_capacity(server.disk->get_capacity_bytes());
    schedule_disk_growth(cluster, server);
  });
}

// As check_export, and restores the job each time that the operator has chosen to replace it.
bool check_export_after_restores(SimulatedCluster& cluster) {
  constexpr size_t kMaxRestoreCount = 3;
  SimulatedOperator& submitter = cluster.submitter;
  while (true) {
    submitter.restore_probability = submitter.replaced_job_ids.size() < kMaxRestoreCount ? 0.05 : 0;
    if (!cluster.check_export()) return false;
    if (!submitter.replaced_job_ids.contains(cluster.spec.job_id())) return true;
    if (!cluster.restore_job()) return false;
  }
}

// Returns once the last job has been exported. Any other may be cancelled.
bool run_jobs(SimulatedCluster& cluster, uint64_t job_count) {
  if (!cluster.start_job()) return false;
  for (uint64_t index = 1; index < job_count; ++index) {
    cluster.submitter.cancel_probability = cluster.simulator.draw_boolean(0.4) ? 0.1 : 0;
    if (!check_export_after_restores(cluster) || !cluster.start_next_job()) return false;
  }
  cluster.submitter.cancel_probability = 0;
  return check_export_after_restores(cluster);
}

RunResult summarize_run(SimulatedCluster& cluster, base::TimePoint start_time) {
  const Simulator& simulator = cluster.simulator;
  return {.violation = simulator.get_violation(),
          .event_hash = simulator.get_event_hash(),
          .job_count = 1,
          .pause_count = cluster.submitter.pause_count,
          .cancel_count = cluster.submitter.cancelled_job_ids.size(),
          .snapshot_count = cluster.submitter.snapshot_count,
          .restore_count = cluster.submitter.replaced_job_ids.size(),
          .rejected_push_count = cluster.get_checker().count_outcomes(PushOutcome::kRejected),
          .term_count = cluster.get_job_state().get_term().term(),
          .map_version_count = cluster.get_job_state().get_shard_map().version(),
          .log_only_replica_count = cluster.log_only_replica_count,
          .slice_reply_count = cluster.slice_reply_count,
          .simulated_seconds = base::to_seconds(simulator.now() - start_time)};
}

}  // namespace

RunResult run_random_job(uint64_t seed, bool is_tracing, bool takes_snapshots) {
  Simulator simulator(seed);
  simulator.is_tracing = is_tracing;
  const base::TimePoint start_time = simulator.now();
  const bool is_workers_only = simulator.draw_boolean(0.1) && !takes_snapshots;
  const uint64_t job_count =
      !is_workers_only && simulator.draw_boolean(0.4) ? simulator.draw_integer(2, 4) : 1;
  ClusterShape shape = draw_shape(simulator, is_workers_only, job_count);
  shape.has_window_table = seed % 2 == 1;
  shape.has_narrow_weights = seed % 3 == 0;
  shape.window_unit_count = seed % 4 == 3 ? 3 : 0;
  shape.validation_clock_count = seed % 4 == 1 ? 1 : 0;
  // Every second thousand seeds have input.
  if ((seed - 1) / 1000 % 2 == 1) shape.split_length = 4 * simulator.draw_integer(0, 4);
  // Every second four thousand seeds vary the zones and replicas, and wait for restarts.
  if ((seed - 1) / 4000 % 2 == 1) draw_replication(simulator, shape);
  shape.takes_snapshots = takes_snapshots;
  SimulatedCluster cluster(simulator, shape);
  cluster.submitter.snapshot_probability = takes_snapshots ? 0.2 : 0;
  RandomFaults faults(cluster, is_workers_only);
  // Every second two thousand seeds change the servers' addresses and names.
  if ((seed - 1) / 2000 % 2 == 1 && !is_workers_only) {
    faults.enable_identity_faults(/*renames_servers=*/job_count == 1 && !takes_snapshots);
  }
  if (!is_workers_only && simulator.draw_boolean(0.3)) cluster.submitter.pause_probability = 0.05;
  simulator.trace(fmt::format("each disk has {} bytes", cluster.shape.disk_capacity_bytes));
  for (Host& server : cluster.servers) schedule_disk_growth(cluster, server);
  if (run_jobs(cluster, job_count) &&
      simulator.run_until([&faults] { return faults.has_stopped(); }, 1h)) {
    cluster.check_completion();
  }
  RunResult result = summarize_run(cluster, start_time);
  result.job_count = job_count;
  result.fault_count = faults.get_fault_count();
  result.disk_loss_count = faults.get_disk_loss_count();
  return result;
}

RunResult run_job_with_combined_faults(uint64_t seed, bool is_tracing) {
  Simulator simulator(seed);
  simulator.is_tracing = is_tracing;
  const base::TimePoint start_time = simulator.now();
  ClusterShape shape{.shard_count = static_cast<uint32_t>(simulator.draw_integer(1, 4)),
                     .partition_count = 3,
                     .clock_count = 50,
                     .staleness_bound = static_cast<uint32_t>(simulator.draw_integer(0, 3)),
                     .takes_snapshots = true,
                     .has_window_table = seed % 2 == 1,
                     .has_narrow_weights = seed % 3 == 0,
                     .window_unit_count = seed % 4 == 3 ? 2U : 0U,
                     .compute_time = 500ms};
  draw_thresholds(simulator, shape);
  draw_replication(simulator, shape);
  // It has more units than other jobs, and few shards.
  shape.disk_capacity_bytes = std::max(shape.disk_capacity_bytes, 4 * kSufficientDiskBytes);
  SimulatedCluster cluster(simulator, shape);
  cluster.submitter.snapshot_probability = 0.1;
  CombinedFaults faults(cluster);
  // A restore would hide the loss of a shard, so most seeds have none.
  const bool is_exported =
      seed % 5 == 0 ? run_jobs(cluster, 1) : cluster.start_job() && cluster.check_export();
  if (is_exported && simulator.run_until([&faults] { return faults.has_stopped(); }, 1h))
    cluster.check_completion();
  RunResult result = summarize_run(cluster, start_time);
  result.combined_fault_counts = faults.get_fault_counts();
  for (const auto& [name, count] : faults.get_fault_counts()) {
    result.fault_count += count;
    result.disk_loss_count += name.starts_with("power") ? 0 : count;
  }
  return result;
}

}  // namespace spotps::simulation
