#include "pull_push_loop.h"

#include <deque>

#include "spotps/worker.h"

namespace spotps {
namespace {

constexpr TableId kTable = 0;

struct StartedUnit {
  Unit unit;
  PendingPull pull;
};

Status run_units(Worker& worker, size_t key_count, const KeySource& read_keys,
                 uint32_t pipeline_depth) {
  const JobInfo& job = worker.get_job();
  std::vector<uint64_t> keys(key_count);
  std::vector<float> rows(key_count * job.tables[kTable].dimension);
  const std::vector<float> gradients(rows.size(), 1);
  std::deque<StartedUnit> started_units;
  while (true) {
    std::optional<Unit> unit;
    if (started_units.size() < pipeline_depth) {
      unit = started_units.empty() ? worker.next_unit() : worker.try_next_unit();
    }
    if (unit) {
      const uint64_t unit_index = unit->get_clock() * job.partition_count + unit->get_partition();
      RETURN_IF_ERROR(read_keys(unit->get_clock(), unit_index, keys));
      ASSIGN_OR_RETURN(PendingPull pull, unit->start_pull(kTable, keys));
      started_units.push_back({*std::move(unit), std::move(pull)});
      continue;
    }
    if (started_units.empty()) return {};
    StartedUnit& oldest = started_units.front();
    RETURN_IF_ERROR(oldest.pull.wait(rows));
    RETURN_IF_ERROR(oldest.unit.update_pulled(oldest.pull, gradients));
    RETURN_IF_ERROR(oldest.unit.start_push().status());
    started_units.pop_front();
  }
}

}  // namespace

Status run_pull_push_worker(size_t key_count, const KeySource& read_keys, uint32_t pipeline_depth) {
  Result<Worker> worker = Worker::connect({.pipeline_depth = pipeline_depth});
  Status status =
      worker.ok() ? run_units(*worker, key_count, read_keys, pipeline_depth) : worker.status();
  if (status.ok()) status = worker->finish();
  return status.code() == ErrorCode::kAborted ? Status() : status;
}

}  // namespace spotps
