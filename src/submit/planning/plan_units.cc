#include "submit/planning/plan_units.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "data/input_segments.h"
#include "data/long_rows.h"
#include "models/model.h"
#include "models/unit_reader.h"
#include "protocol/compact_rows.h"
#include "spotps/unit.h"
#include "submit/planning/plan_delay.h"
#include "submit/planning/plan_splits.h"

namespace spotps::submit {
namespace {

// These balance a unit's fixed costs against a worker's memory; the model hardly depends on them.
constexpr uint32_t kMaxPlannedPartitionCount = 20'000;  // Enough for any fleet.
constexpr double kMinIntegerRowCount = 256;
constexpr double kMinPlannedRowCount = 4096;
constexpr double kMaxPlannedRowCount = 16384;
constexpr double kMaxPlannedFeatureCount = 1 << 20;
constexpr double kMaxPlannedValueCount = 1 << 23;  // Features times the dimension.

// A worker ends a run early if it exceeds the limits of models/unit_reader.h.
constexpr double kMaxRunRowCount = 1 << 19;
// A unit cannot end early, so it leaves a margin for rows that are longer than the sampled ones.
constexpr double kMaxUnitRowCount = 1 << 20;
constexpr double kMaxUnitFeatureCount = input::kMaxRunEntryCount / 8.0;
constexpr double kMaxUnitValueCount = 1 << 24;

constexpr double kShuffledBlocksPerUnit = 256;

double get_max_row_count(const pb::Workload& workload) {
  const double feature_count = std::max(workload.manifest().mean_feature_count(), 1.0);
  const double dimension = 1 + workload.model().factor_count();
  return std::clamp(
      std::min(kMaxPlannedFeatureCount, kMaxPlannedValueCount / dimension) / feature_count, 1.0,
      kMaxPlannedRowCount);
}

Status check_unit_size(const JobOptions& options, const pb::Workload& workload) {
  const double feature_count = std::max(workload.manifest().mean_feature_count(), 1.0);
  const auto max_unit_size =
      static_cast<uint32_t>(std::min(kMaxUnitRowCount, kMaxUnitFeatureCount / feature_count));
  if (options.unit_size.value_or(0) <= std::max(max_unit_size, 1U)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--unit-size is {}; expected at most {} for rows of {:.0f} features",
                    options.unit_size.value_or(0), max_unit_size, feature_count);
}

// Leaves a margin, since it is compared with estimates.
uint64_t get_max_pushed_key_count(const pb::TableSpec& table) {
  const auto precision =
      !table.bfloat16_wire() ? protocol::Precision::kFloat32 : protocol::Precision::kBfloat16;
  const size_t row_bytes = protocol::get_compact_row_bytes(
      protocol::Operation::kBlend, precision, table.dimension() - 1, /*has_admission=*/true);
  return kMaxRequestBytes / (sizeof(uint64_t) + row_bytes) * 7 / 8;
}

// Returns the power of two by which units of row_count rows must be divided, so that one with the
// input's longest rows fits in an attempt.
Result<uint32_t> choose_unit_divisor(const pb::Workload& workload, const pb::JobSpec& spec,
                                     double row_count, RowOrder order, bool merges_units) {
  // Half of what a worker accepts, since the counts are estimates.
  constexpr uint64_t kMaxEntryCount = 2 * input::kMaxRunEntryCount;
  const uint64_t position_count = workload.manifest().position_count();
  const uint64_t unit_length = data::estimate_position_count(workload.manifest(), row_count);
  ASSIGN_OR_RETURN(const auto rows, data::LongRows::scan(workload.manifest(), unit_length));
  const auto estimate_load = [&](uint64_t length) -> data::RangeLoad {
    if (order != RowOrder::kShuffle) return rows.find_max_load(length);
    const auto [entry_count, key_count] = rows.find_max_load(position_count);
    return {data::get_part_offset(entry_count, length, position_count),
            data::get_part_offset(key_count, length, position_count)};
  };
  const auto find_divisor = [&](uint64_t max_key_count) {
    uint32_t divisor = 1;
    for (; divisor < data::LongRows::kMaxDivisor && 2 * divisor <= row_count; divisor *= 2) {
      const auto [entry_count, key_count] = estimate_load(unit_length / divisor);
      if (entry_count <= kMaxEntryCount && key_count <= max_key_count) break;
    }
    return divisor;
  };
  // No division separates the keys of one position.
  const uint32_t divisor =
      find_divisor(models::get_max_run_key_count(workload.model()) + estimate_load(1).key_count);
  // Units that do not merge multiply the attempts, which is worth it only if a push would fail.
  constexpr uint32_t kMaxCheapDivisor = 4;
  if (merges_units || divisor <= kMaxCheapDivisor ||
      !models::get_model(workload.model().kind()).is_predictive())
    return divisor;
  return std::min(divisor,
                  find_divisor(get_max_pushed_key_count(spec.tables(models::kModelTable))));
}

}  // namespace

double get_max_unit_row_count(const pb::Workload& workload) {
  const double feature_count = std::max(workload.manifest().mean_feature_count(), 1.0);
  const double dimension = 1 + workload.model().factor_count();
  return std::min(kMaxUnitRowCount,
                  std::min(kMaxUnitFeatureCount, kMaxUnitValueCount / dimension) / feature_count);
}

double get_min_pass_row_count(const JobOptions& options, const pb::Workload& workload) {
  return options.unit_size ? *options.unit_size
                           : std::min(kMinPlannedRowCount, get_max_row_count(workload));
}

void log_divided_units(double row_count, double planned_row_count) {
  spdlog::warn("the input has consecutive long rows, so a unit has {:.0f} rows instead of {:.0f}",
               row_count, planned_row_count);
}

void plan_formula_runs(uint32_t keys_per_unit, pb::JobSpec& spec) {
  // A narrower clock has no more units than a fleet can use at once.
  constexpr uint32_t kMinPartitionCount = 256;
  constexpr uint32_t kMinRunsPerClock = 8;
  if (spec.partition_count() < kMinPartitionCount) return;
  spec.mutable_scheduling()->set_max_run_length(
      std::min(spec.partition_count() / kMinRunsPerClock,
               static_cast<uint32_t>(kMaxPlannedFeatureCount / keys_per_unit)));
}

// Units are small, and the scheduler merges them into runs, unless an option fixes what one attempt
// does.
Status plan_units(const JobOptions& options, uint32_t epoch_count, RowOrder order,
                  pb::Workload& workload, pb::JobSpec& spec) {
  RETURN_IF_ERROR(check_unit_size(options, workload));
  const pb::Manifest& manifest = workload.manifest();
  const models::Model& model = models::get_model(workload.model().kind());
  const double total_row_count = static_cast<double>(manifest.estimated_row_count()) * epoch_count;
  spec.set_estimated_example_count(static_cast<uint64_t>(total_row_count));

  const double clock_row_count = total_row_count * get_clock_fraction(workload);
  const bool has_runs =
      !options.unit_size && !options.partition_count && options.policy == pb::POLICY_REASSIGN;
  const uint32_t max_partition_count =
      options.partition_count.value_or(is_small_job(workload) ? 1 : kMaxPlannedPartitionCount);
  const double min_row_count = model.is_predictive() ? kMinPlannedRowCount : kMinIntegerRowCount;
  double unit_row_count = options.unit_size.value_or(std::min(
      std::max(clock_row_count / max_partition_count, min_row_count), get_max_row_count(workload)));
  // Integer sums do not depend on the delay, so even a small input can use the whole fleet.
  const double max_clock_row_count = model.is_predictive() ? clock_row_count : total_row_count / 4;
  spec.set_partition_count(options.partition_count.value_or(std::clamp<double>(
      std::floor(max_clock_row_count / unit_row_count), 1, max_partition_count)));
  const double block_row_count = unit_row_count / kShuffledBlocksPerUnit;
  // Rows are mixed only within a unit. The long steps of a small job would follow each block's
  // similar rows, and it has no use for small units, unless they are to take --compute-time-ms.
  if (has_runs && model.is_predictive() && order == RowOrder::kShuffle &&
      spec.partition_count() == 1 && options.compute_time_ms == 0) {
    unit_row_count = std::max(unit_row_count, std::min<double>(get_max_unit_row_count(workload),
                                                               manifest.estimated_row_count()));
  }
  // Runs merge divided units again where their rows are short. That takes several partitions, and a
  // small job's one partition makes its model the same on any fleet.
  const bool merges_units =
      !options.partition_count && options.policy == pb::POLICY_REASSIGN && !is_small_job(workload);
  ASSIGN_OR_RETURN(const uint32_t divisor,
                   choose_unit_divisor(workload, spec, unit_row_count, order, merges_units));
  if (divisor > 1) {
    log_divided_units(unit_row_count / divisor, unit_row_count);
    unit_row_count /= divisor;
    if (merges_units) {
      spec.set_partition_count(
          std::min(spec.partition_count() * divisor, kMaxPlannedPartitionCount));
      spec.mutable_scheduling()->set_max_run_length(divisor);
    }
  }
  if (has_runs) {
    spec.mutable_scheduling()->set_max_run_length(std::max(
        std::min(kMaxRunRowCount, input::kMaxRunEntryCount / (manifest.mean_feature_count() + 1)) /
            unit_row_count,
        1.0));
  }

  pb::UnitLayout& layout = *workload.mutable_layout();
  layout.set_epoch_count(epoch_count);
  if (order == RowOrder::kShuffle) {
    layout.set_shuffle_block_size(data::estimate_position_count(manifest, block_row_count));
  }
  const uint64_t work_length =
      input::get_epoch_length(layout, manifest.position_count()) * epoch_count;
  const uint64_t clock_length =
      data::estimate_position_count(manifest, unit_row_count * spec.partition_count());
  spec.set_clock_count(static_cast<int64_t>((work_length + clock_length - 1) / clock_length));
  if (workload.training().max_copy_weight() > 0) {
    spec.set_partition_count(1);
    spec.set_clock_count(epoch_count);
  }
  // Only the first epoch counts towards admission. It ends with a clock, as no run spans two.
  if (model.is_predictive() && options.admission_count > 1U && epoch_count > 1) {
    workload.mutable_training()->set_admission_unit_count(
        align_clocks_to_epochs(epoch_count, spec) * spec.partition_count());
  }
  plan_splits(workload, spec);
  plan_delay(options, workload, spec);
  return {};
}

}  // namespace spotps::submit
