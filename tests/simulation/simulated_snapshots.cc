#include "simulation/simulated_snapshots.h"

#include "protocol/interval_set.h"
#include "simulation/simulated_operator.h"

namespace spotps::simulation {
namespace {

constexpr uint32_t kRestoredLoadUnitCount = 2;

}  // namespace

pb::JobSpec make_restored_spec(const SimulatedSnapshot& snapshot, uint64_t job_id,
                               uint32_t shard_count) {
  pb::JobSpec spec = snapshot.spec;
  spec.set_job_id(job_id);
  spec.set_shard_count(shard_count);
  spec.set_load_unit_count(kRestoredLoadUnitCount);
  pb::Restore& restore = *spec.mutable_restore() = pb::Restore();
  restore.set_totals(snapshot.point.totals().SerializeAsString());
  protocol::IntervalSet units;
  for (const auto& [unit, attempt_id] : snapshot.history) {
    const uint64_t index = unit.clock * spec.partition_count() + unit.partition;
    units.insert(index, index + 1);
  }
  for (const uint64_t length : units.encode()) restore.add_committed_unit_runs(length);
  return spec;
}

void add_restored_rows(const SimulatedSnapshot& snapshot, uint32_t partition,
                       client::UpdateBatch& batch) {
  for (TableId table = 0; table < snapshot.rows.size(); ++table) {
    for (const auto& [key, row] : snapshot.rows[table]) {
      if (key % kRestoredLoadUnitCount != partition) continue;
      SPOTPS_CHECK(batch.add_assignments(table, {&key, 1}, std::as_bytes(std::span(row))).ok());
    }
  }
}

// It may name any replica, and be late or give up, as a submitter with outdated knowledge would.
void SimulatedOperator::take_snapshot(const pb::JobReply& previous_job) {
  if (previous_job.shard_map().shards().empty()) return;
  pb::Message request;
  request.mutable_control_request()->set_action(pb::ControlRequest::START_SNAPSHOT);
  pb::SnapshotStarted& started = *request.mutable_control_request()->mutable_snapshot();
  started.set_snapshot_id(simulator_.generate_random());
  for (const pb::ShardMap::Shard& shard : previous_job.shard_map().shards()) {
    const auto index = static_cast<int>(simulator_.draw_integer(0, shard.replicas_size() - 1));
    started.add_server_ids(shard.replicas(index).server_id());
  }
  const std::optional<pb::Message> reply = call_coordinator(request);
  if (!reply) return;
  pb::JobReply job = reply->job_reply();
  SimulatedSnapshot snapshot{job.spec(), job.latest_snapshot()};
  if (snapshot.point.request().snapshot_id() != started.snapshot_id()) return;
  job.set_sealed_index(snapshot.point.log_index());
  job.set_sealed_hash(snapshot.point.log_hash());
  if (simulator_.draw_boolean(0.3)) simulator_.run_for(simulator_.draw_duration(1ms, 1s));
  for (protocol::ShardId shard = 0; shard < job.spec().shard_count(); ++shard) {
    const protocol::ServerId server_id = started.server_ids(static_cast<int>(shard));
    std::optional<Model> rows;
    for (int try_count = 0; !rows; ++try_count) {
      if (try_count == 3 || (try_count > 0 && !wait_before_retry("a scan"))) return;
      rows = simulator_.draw_boolean(0.2) ? upload_shard(job, shard, server_id, true)
                                          : read_shard(job, shard, server_id, true);
    }
    for (size_t table = 0; table < rows->size(); ++table)
      snapshot.rows[table].merge((*rows)[table]);
  }
  std::optional<CommitHistory> history = read_history();
  if (!history) return;
  history->resize(snapshot.point.committed_unit_count());
  snapshot.history = *std::move(history);
  ++snapshot_count;
  latest_snapshot = std::make_shared<SimulatedSnapshot>(std::move(snapshot));
  on_snapshot(*latest_snapshot);
}

}  // namespace spotps::simulation
