#include "pull_push_loop.h"

#include <deque>
#include <numeric>
#include <thread>

#include "spotps/worker.h"

namespace spotps {
namespace {

using Clock = std::chrono::steady_clock;

constexpr TableId kTable = 0;
constexpr TableId kDenseTable = 1;
// A paced worker catches up on at most this much delay.
constexpr Clock::duration kMaxLag = std::chrono::milliseconds(100);

struct StartedUnit {
  Unit unit;
  std::vector<PendingPull> pulls;
};

Status run_units(Worker& worker, size_t key_count, const KeySource& read_keys,
                 uint32_t pipeline_depth, std::chrono::nanoseconds unit_interval,
                 float first_gradient, size_t dense_row_count) {
  const JobInfo& job = worker.get_job();
  std::vector<uint64_t> keys(key_count);
  std::vector<float> rows(key_count * job.tables[kTable].dimension);
  std::vector<float> gradients(rows.size(), 1);
  for (size_t index = 0; index < rows.size(); index += job.tables[kTable].dimension)
    gradients[index] = first_gradient;
  std::vector<TableKeys> requests = {{kTable, keys}};
  std::vector<uint64_t> dense_keys(dense_row_count);
  std::vector<float> dense_rows;
  if (job.tables.size() > kDenseTable) {
    std::iota(dense_keys.begin(), dense_keys.end(), 0);
    dense_rows.resize(dense_row_count * job.tables[kDenseTable].dimension);
    requests.push_back({kDenseTable, dense_keys});
  }
  const std::vector<float> dense_gradients(dense_rows.size(), 1);
  std::deque<StartedUnit> started_units;
  Clock::time_point next_start_time;
  while (true) {
    std::optional<Unit> unit;
    if (started_units.empty()) {
      std::this_thread::sleep_until(next_start_time);
      unit = worker.next_unit();
    } else if (started_units.size() < pipeline_depth && Clock::now() >= next_start_time) {
      unit = worker.try_next_unit();
    }
    if (unit) {
      const auto max_lag = next_start_time == Clock::time_point() ? Clock::duration() : kMaxLag;
      next_start_time = std::max(next_start_time, Clock::now() - max_lag) + unit_interval;
      const uint64_t unit_index = unit->get_clock() * job.partition_count + unit->get_partition();
      RETURN_IF_ERROR(read_keys(unit->get_clock(), unit_index, keys));
      ASSIGN_OR_RETURN(std::vector<PendingPull> pulls, unit->start_pulls(requests));
      started_units.push_back({*std::move(unit), std::move(pulls)});
      continue;
    }
    if (started_units.empty()) return {};
    StartedUnit& oldest = started_units.front();
    RETURN_IF_ERROR(oldest.pulls[kTable].wait(rows));
    RETURN_IF_ERROR(oldest.unit.update_pulled(oldest.pulls[kTable], gradients));
    if (!dense_rows.empty()) {
      RETURN_IF_ERROR(oldest.pulls[kDenseTable].wait(dense_rows));
      RETURN_IF_ERROR(oldest.unit.update_pulled(oldest.pulls[kDenseTable], dense_gradients));
    }
    RETURN_IF_ERROR(oldest.unit.start_push().status());
    started_units.pop_front();
  }
}

}  // namespace

Status run_pull_push_worker(size_t key_count, const KeySource& read_keys, uint32_t pipeline_depth,
                            std::chrono::nanoseconds unit_interval, float first_gradient,
                            size_t dense_row_count) {
  Result<Worker> worker = Worker::connect({.pipeline_depth = pipeline_depth});
  Status status = worker.ok() ? run_units(*worker, key_count, read_keys, pipeline_depth,
                                          unit_interval, first_gradient, dense_row_count)
                              : worker.status();
  if (status.ok()) status = worker->finish();
  return status.code() == ErrorCode::kAborted ? Status() : status;
}

}  // namespace spotps
