#include "submit/planning/plan_units.h"

#include <algorithm>
#include <cmath>

#include "models/input_sample.h"
#include "models/training/unit_examples.h"
#include "submit/planning/small_job.h"

namespace spotps::submit {
namespace {

// journal/unit-schedule.md has the measurements behind these values.
constexpr uint32_t kPartitionsPerWorker = 2;
constexpr uint32_t kMinPartitionCount = 8;
constexpr double kMaxPlannedRowCount = 16384;
constexpr double kMaxPlannedFeatureCount = 1 << 20;
constexpr double kMaxPlannedValueCount = 1 << 22;  // Features times the dimension.
constexpr double kRampStartRowCount = 256;
constexpr uint32_t kDefaultFactorizationEpochCount = 20;

// Rows in a unit, at the start of the ramp and after it.
struct UnitSizes {
  double initial_row_count;
  double full_row_count;
};

// The factors of redundant features reinforce each other, and tolerate less delay.
double get_redundancy_sensitivity(pb::ModelKind kind, const InputProfile& profile) {
  return kind == pb::MODEL_FM ? std::sqrt(profile.redundancy) : 1;
}

// The staleness bound covers a few clocks, which must be a small part of the job.
double get_target_clock_count(pb::ModelKind kind, const InputProfile& profile) {
  return (kind == pb::MODEL_FM || kind == pb::MODEL_MF ? 200 : 100) *
         std::max({get_redundancy_sensitivity(kind, profile), get_coupling_sensitivity(profile),
                   get_drift_sensitivity(profile)});
}

double get_max_row_count(const pb::Workload& workload) {
  if (workload.training().averages_gradients()) return kRampStartRowCount;
  const double feature_count = std::max(workload.manifest().mean_feature_count(), 1.0);
  const double dimension = 1 + workload.model().factor_count();
  return std::clamp(
      std::min(kMaxPlannedFeatureCount, kMaxPlannedValueCount / dimension) / feature_count, 1.0,
      kMaxPlannedRowCount);
}

// Centring fits one regressor for each factor, and each absorbs the signal of about one row.
double get_min_full_row_count(const pb::ModelSettings& model, const InputProfile& profile) {
  constexpr double kRowsPerFactor = 64;
  if (model.kind() != pb::MODEL_FM) return kRampStartRowCount;
  const double sensitivity = get_coupling_sensitivity(profile);
  return std::max(kRowsPerFactor * model.factor_count() / (sensitivity * sensitivity),
                  kRampStartRowCount);
}

// While the model is far off, a large unit's gradient is mostly systematic. Its square would
// inflate the accumulators, and damp the keys for the rest of the job.
UnitSizes choose_unit_sizes(const JobOptions& options, const InputProfile& profile,
                            const pb::Workload& workload, const pb::TableSpec& table,
                            double total_row_count, double clock_row_count,
                            uint32_t partition_count) {
  const double max_row_count = options.unit_size.value_or(get_max_row_count(workload));
  const double max_small_row_count =
      std::min(get_unit_size_limit(total_row_count, table), max_row_count);
  const double min_row_count =
      std::min(get_min_full_row_count(workload.model(), profile), max_small_row_count);
  const double full_row_count = options.unit_size.value_or(
      std::clamp(clock_row_count / partition_count, min_row_count, max_row_count));
  if (!models::is_predictive(workload.model().kind())) return {full_row_count, full_row_count};
  return {std::min(kRampStartRowCount / get_coupling_sensitivity(profile), max_small_row_count),
          full_row_count};
}

// Returns a ramp clock's length as a fraction of all earlier clocks'.
double choose_ramp_growth(pb::ModelKind kind, const InputProfile& profile) {
  constexpr double kMinGrowth = 1.0 / 8;
  constexpr double kMaxGrowth = 1.0 / 4;
  if (kind != pb::MODEL_LR || profile.values.has_real_values) return kMinGrowth;
  return std::max(kMaxGrowth * (1 - profile.long_row_feature_fraction) / profile.redundancy,
                  kMinGrowth);
}

// A unit needs several blocks with the rarer label, and a block should be worth a read.
double choose_block_row_count(const pb::Workload& workload, const InputProfile& profile,
                              const UnitSizes& sizes) {
  constexpr double kMinBlockCount = 32;
  constexpr double kRareBlockCount = 4;
  double block_count = kMinBlockCount;
  if (workload.model().kind() != pb::MODEL_MF) {
    const double rare_fraction = std::min(profile.label_mean, 1 - profile.label_mean);
    block_count = std::max(block_count, kRareBlockCount / rare_fraction);
  }
  return std::max(sizes.full_row_count / block_count, 1.0);
}

// The work in flight stays a small fraction of the work done. A small job never outgrows this
// limit, so its quality depends on it most, and a stricter one costs it only a fraction of a
// second.
void limit_units_in_flight(pb::ModelKind kind, const InputProfile& profile, double total_row_count,
                           pb::SchedulingSpec& scheduling) {
  const bool is_linear = kind == pb::MODEL_LR;
  const bool is_small_job = total_row_count <= (is_linear ? 500'000 : 5'000'000);
  const double large_job_fraction = is_linear ? 1.0 / 8 : 1.0 / 16;
  scheduling.set_min_units_in_flight(is_small_job ? 2 : 4);
  scheduling.set_ramp_fraction((is_small_job ? 1.0 / 32 : large_job_fraction) /
                               std::max(std::sqrt(get_redundancy_sensitivity(kind, profile)),
                                        get_coupling_sensitivity(profile)));
}

// Without damping, updates diverge once more than a few dozen units are in flight.
bool tolerates_delay(const pb::JobSpec& spec) {
  const pb::TableSpec& table = spec.tables(0);
  return table.optimizer() == pb::OPTIMIZER_ADD || table.column_groups(0).damping() > 0;
}

Status check_unit_size(const JobOptions& options, const pb::Workload& workload) {
  const double feature_count = std::max(workload.manifest().mean_feature_count(), 1.0);
  const auto max_unit_size = static_cast<uint32_t>(
      std::min(models::kMaxUnitRowCount / 2.0, models::kMaxUnitFeatureCount / 2.0 / feature_count));
  if (options.unit_size.value_or(0) <= std::max(max_unit_size, 1U)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--unit-size is {}; expected at most {} for rows of {:.0f} features",
                    options.unit_size.value_or(0), max_unit_size, feature_count);
}

}  // namespace

uint32_t get_fleet_partition_count(const JobOptions& options) {
  return std::max(kPartitionsPerWorker * options.worker_count, kMinPartitionCount);
}

Status plan_units(const JobOptions& options, const InputProfile& profile, pb::Workload& workload,
                  pb::JobSpec& spec) {
  RETURN_IF_ERROR(check_unit_size(options, workload));
  const pb::Manifest& manifest = workload.manifest();
  const pb::ModelKind kind = workload.model().kind();
  pb::UnitLayout& layout = *workload.mutable_layout();
  layout.set_epoch_count(
      options.epoch_count.value_or(kind == pb::MODEL_MF ? kDefaultFactorizationEpochCount : 1));
  const double total_row_count =
      static_cast<double>(manifest.estimated_row_count()) * layout.epoch_count();
  spec.set_estimated_example_count(static_cast<uint64_t>(total_row_count));

  uint32_t partition_count = options.partition_count.value_or(
      tolerates_delay(spec) ? get_fleet_partition_count(options) : kMinPartitionCount);
  const double clock_row_count = total_row_count / get_target_clock_count(kind, profile);
  const UnitSizes sizes = choose_unit_sizes(options, profile, workload, spec.tables(0),
                                            total_row_count, clock_row_count, partition_count);
  if (!options.partition_count) {
    // Integer sums do not depend on the delay, so even a small input can use the whole fleet.
    const double max_clock_row_count =
        models::is_predictive(kind) ? clock_row_count : total_row_count / 4;
    partition_count = std::clamp<double>(std::round(max_clock_row_count / sizes.full_row_count), 1,
                                         partition_count);
  }
  spec.set_partition_count(partition_count);
  if (kind == pb::MODEL_MF || (models::is_predictive(kind) && profile.is_grouped_by_label)) {
    layout.set_shuffle_block_size(models::estimate_position_count(
        manifest, choose_block_row_count(workload, profile, sizes)));
  }

  const uint64_t work_length =
      models::get_epoch_length(layout, manifest.position_count()) * layout.epoch_count();
  const uint64_t full_clock_length =
      models::estimate_position_count(manifest, sizes.full_row_count * partition_count);
  uint64_t clock_length =
      models::estimate_position_count(manifest, sizes.initial_row_count * partition_count);
  const double ramp_growth = choose_ramp_growth(kind, profile);
  uint64_t offset = 0;
  while (clock_length < full_clock_length && offset + 2 * clock_length <= work_length) {
    offset += clock_length;
    layout.add_ramp_end_offsets(offset);
    clock_length = std::max<uint64_t>(clock_length, offset * ramp_growth);
  }
  clock_length = std::min(clock_length, full_clock_length);
  spec.set_clock_count(layout.ramp_end_offsets_size() +
                       (work_length - offset + clock_length - 1) / clock_length);
  if (models::is_predictive(kind)) {
    limit_units_in_flight(kind, profile, total_row_count, *spec.mutable_scheduling());
  }
  return {};
}

}  // namespace spotps::submit
