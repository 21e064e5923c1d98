// The worker of fleet/huge_table.py. It runs that script's two jobs, and checks every pulled value.
//
//   huge_table_worker KEY_COUNT TRAINING_CLOCK_COUNT THREAD_COUNT

#include <bit>
#include <thread>
#include <vector>

#include "base/errors.h"
#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "spotps/worker.h"

namespace spotps {
namespace {

constexpr TableId kTable = 0;
constexpr uint64_t kKeysPerUnit = 20'000;
constexpr uint64_t kDimension = 64;
// Odd, so multiplying by it maps ranks to distinct keys that use all 64 bits.
constexpr uint64_t kKeyMultiplier = 0x9e3779b97f4a7c15;

// The first clocks insert every key. Each training unit then visits the next few ranks of every
// range [2^level, 2^(level + 1)), which gives a Zipf exponent of 1. The n-th visit of a rank adds 1
// to its column n % kDimension, so that all values are integers that bfloat16 holds exactly.
class Workload {
 public:
  Workload(const JobInfo& job, uint64_t key_count, uint64_t training_clock_count)
      : job_(job),
        key_count_(key_count),
        fill_clock_count_((key_count - 1) / (kKeysPerUnit * job.partition_count) + 1),
        training_unit_count_(training_clock_count * job.partition_count),
        end_level_(std::bit_width(key_count) - 1) {
    SPOTPS_CHECK(end_level_ > kFirstLevel && training_unit_count_ <= 240 * kDimension);
  }

  // The second job has only the first clocks, which read every key.
  bool is_verification() const { return job_.clock_count == fill_clock_count_; }

  Status run_unit(Unit& unit) const {
    const bool is_training = unit.get_clock() >= fill_clock_count_;
    const uint64_t unit_index =
        (unit.get_clock() - (is_training ? fill_clock_count_ : 0)) * job_.partition_count +
        unit.get_partition();
    std::vector<uint64_t> keys;
    std::vector<uint64_t> ranks;
    std::vector<uint64_t> columns;
    const auto add_rank = [&](uint64_t rank) {
      ranks.push_back(rank);
      keys.push_back(rank * kKeyMultiplier);
    };
    for (uint64_t rank = unit_index * kKeysPerUnit;
         !is_training && rank < std::min((unit_index + 1) * kKeysPerUnit, key_count_); ++rank) {
      add_rank(rank);
    }
    for (int level = kFirstLevel; is_training && level < end_level_; ++level) {
      for (uint64_t index = 0; index < get_level_key_count(); ++index) {
        const uint64_t visit = unit_index * get_level_key_count() + index;
        add_rank((uint64_t{1} << level) + visit % (uint64_t{1} << level));
        columns.push_back((visit >> level) % kDimension);
      }
    }
    std::vector<float> values(keys.size() * kDimension);
    if (is_training || is_verification()) {
      RETURN_IF_ERROR(unit.pull(kTable, keys, values));
      // Earlier clocks may run beside the last insertions.
      if (is_verification() || unit.get_clock() >= fill_clock_count_ + job_.staleness_bound) {
        RETURN_IF_ERROR(check_rows(ranks, values));
      }
    }
    if (is_verification()) return unit.start_push().status();
    for (size_t index = 0; index < values.size(); ++index) {
      const size_t row = index / kDimension;
      values[index] = is_training ? (columns[row] == index % kDimension ? -1.0F : 0.0F)
                                  : -get_initial_value(ranks[row], index % kDimension);
    }
    RETURN_IF_ERROR(unit.update(kTable, keys, values));
    return unit.start_push().status();
  }

 private:
  static constexpr int kFirstLevel = 15;  // Its range exceeds kKeysPerUnit.

  static float get_initial_value(uint64_t rank, uint64_t column) {
    return static_cast<float>(1 + (base::mix64(rank) >> column & 7));
  }

  uint64_t get_level_key_count() const { return kKeysPerUnit / (end_level_ - kFirstLevel); }

  uint64_t count_visits(uint64_t rank) const {
    const int level = std::bit_width(rank) - 1;
    if (level < kFirstLevel || level >= end_level_) return 0;
    const uint64_t range_size = uint64_t{1} << level;
    return (training_unit_count_ * get_level_key_count() + 2 * range_size - 1 - rank) >> level;
  }

  Status check_rows(std::span<const uint64_t> ranks, std::span<const float> values) const {
    for (size_t row = 0; row < ranks.size(); ++row) {
      const uint64_t visit_count = count_visits(ranks[row]);
      for (uint64_t column = 0; column < kDimension; ++column) {
        const float initial_value = get_initial_value(ranks[row], column);
        const uint64_t update_count = (visit_count + kDimension - 1 - column) / kDimension;
        const float final_value = initial_value + static_cast<float>(update_count);
        const float min_value = is_verification() ? final_value : initial_value;
        const float value = values[row * kDimension + column];
        if (value >= min_value && value <= final_value) continue;
        return make_error(ErrorCode::kDataLoss, "column {} of rank {} is {}; expected {} to {}",
                          column, ranks[row], value, min_value, final_value);
      }
    }
    return {};
  }

  const JobInfo& job_;
  uint64_t key_count_;
  int64_t fill_clock_count_;
  uint64_t training_unit_count_;
  int end_level_;
};

Status run_jobs(uint64_t key_count, uint64_t training_clock_count, int thread_count) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(500))) {
    Result<Worker> worker = Worker::connect(
        {.pipeline_depth = static_cast<uint32_t>(thread_count), .drain_on_sigterm = false});
    if (worker.status().code() == ErrorCode::kAborted) continue;
    RETURN_IF_ERROR(worker.status());
    const Workload workload(worker->get_job(), key_count, training_clock_count);
    RETURN_IF_ERROR(base::run_parallel_tasks(thread_count, thread_count, [&](uint64_t) {
      while (std::optional<Unit> unit = worker->next_unit()) {
        const Status status = workload.run_unit(*unit);
        if (status.code() == ErrorCode::kDataLoss)
          unit->fail(status.message(), /*is_permanent=*/true);
      }
      return Status();
    }));
    RETURN_IF_ERROR(worker->finish());
    if (workload.is_verification()) return {};
  }
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  SPOTPS_CHECK(argc == 4);
  const spotps::Status status =
      spotps::run_jobs(std::stoull(argv[1]), std::stoull(argv[2]), std::stoi(argv[3]));
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
