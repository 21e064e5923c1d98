#include "submit/planning/plan_custom_job.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "data/input_files.h"
#include "data/input_segments.h"
#include "data/long_rows.h"
#include "input/run_builder.h"
#include "models/custom/custom_manifest.h"
#include "protocol/in_flight_limit.h"
#include "protocol/quantized_rows.h"
#include "protocol/table_spec.h"
#include "protocol/window_state.h"
#include "submit/planning/plan_predictive_job.h"
#include "submit/planning/plan_splits.h"
#include "submit/planning/plan_units.h"
#include "submit/planning/sampled_rows.h"

namespace spotps::submit {
namespace {

// journal/dense-optimizer.md has the measurements behind the constants of this file.
constexpr double kMaxRoundCount = 3000;
// Below this size, a unit's fixed cost in a framework exceeds that of its rows.
constexpr double kMinUnitRowCount = 512;
// A small input has fewer rounds instead of smaller units. Batch normalization fails on one row,
// and the units of a text file vary around their mean.
constexpr double kMinBatchRowCount = 32;
constexpr double kMaxUnitFeatureCount = 1 << 18;
// Units grow beyond the minimum once this many can be in flight.
constexpr double kPlannedPartitionCount = 1024;
constexpr int64_t kMergedClockCount = 25;
constexpr int64_t kMaxMergedPartitionCount = 1 << 18;
// Summed gradients oscillate under early delay, which inflates their accumulators for good.
constexpr double kMaxRampFraction = 1.0 / 32;
constexpr double kRowLearningRate = 2.3;
constexpr double kRowNormLearningRate = 0.75;
constexpr double kMaxLearningRate = 0.3;

bool takes_gradients(const pb::TableSpec& table) { return table.optimizer() != pb::OPTIMIZER_ADD; }

// table_text is a value of --table.
bool has_option(const std::string& table_text, std::string_view name) {
  return absl::StrContains(table_text, fmt::format(":{}=", name));
}

// Returns the length of the chain of dependent updates that a model needs; the reciprocal is the
// fraction of the job that may be in flight. row_count is 0 if unknown.
double choose_round_count(double row_count) {
  return std::clamp<double>(std::round(std::sqrt(row_count) / 5), protocol::kMinWindowCount,
                            kMaxRoundCount);
}

// A prediction moves by the sum of its features' steps, so longer rows need shorter steps. The
// steps of embeddings have different directions, so only their norm is limited.
void scale_defaults_to_input(const std::string& text, const pb::Manifest& manifest,
                             pb::TableSpec& table) {
  if (table.optimizer() != pb::OPTIMIZER_DAMPED_ADAGRAD) return;
  const double feature_count = std::max(manifest.mean_feature_count(), 1.0);
  pb::ColumnGroup& group = *table.mutable_column_groups(0);
  if (!has_option(text, "learning_rate")) {
    group.set_learning_rate(std::min(
        {kRowLearningRate / feature_count,
         kRowNormLearningRate / std::sqrt(feature_count * table.dimension()), kMaxLearningRate}));
  }
  if (!has_option(text, "damping")) {
    group.set_damping(feature_count * std::max(table.dimension() / 8.0, 1.0));
  }
}

Status add_tables(const JobOptions& options, const pb::Workload& workload, pb::JobSpec& spec) {
  for (const std::string& text : options.tables) {
    ASSIGN_OR_RETURN(pb::TableSpec table, protocol::parse_table_spec(text));
    if (std::ranges::count(spec.tables(), table.name(), &pb::TableSpec::name) > 0) {
      return make_error(ErrorCode::kInvalidArgument, "--table defines \"{}\" twice", table.name());
    }
    if (table.value_type() == pb::FLOAT32 && !protocol::is_windowed(table.optimizer())) {
      if (!has_option(text, "admission_count"))
        table.set_admission_count(options.admission_count.value_or(0));
      if (!has_option(text, "expiry_runs"))
        table.set_expiry_run_count(options.expiry_run_count.value_or(0));
    }
    if (workload.has_manifest()) scale_defaults_to_input(text, workload.manifest(), table);
    *spec.add_tables() = std::move(table);
  }
  return {};
}

Status add_manifest(const JobOptions& options, const std::string& scratch_directory,
                    pb::Workload& workload) {
  data::InputOptions input = options.input;
  input.is_read_by_workers = true;
  input.uses_field_indexes = true;
  const auto make_manifest = [&](pb::LabelType label_type) {
    input.label_type = label_type;
    return data::make_manifest(input, scratch_directory);
  };
  ASSIGN_OR_RETURN(*workload.mutable_manifest(),
                   options.label_type ? make_manifest(*options.label_type)
                                      : models::make_manifest_with_detected_labels(make_manifest));
  RETURN_IF_ERROR(data::add_fingerprints(*workload.mutable_manifest()));
  ASSIGN_OR_RETURN(const uint32_t field_count, models::get_field_count(workload.manifest()));
  workload.mutable_model()->set_field_count(field_count);
  return {};
}

// A clock is one round, and so one window of the dense optimizers, whatever the fleet's size.
void divide_input(const JobOptions& options, pb::Workload& workload, pb::JobSpec& spec) {
  const pb::Manifest& manifest = workload.manifest();
  workload.mutable_layout()->set_epoch_count(options.epoch_count.value_or(1));
  spec.set_estimated_example_count(manifest.estimated_row_count() *
                                   workload.layout().epoch_count());
  const double row_count = std::max<double>(spec.estimated_example_count(), 1);
  const double clock_row_count = std::max(row_count / choose_round_count(row_count), 1.0);
  const double max_row_count = options.unit_size.value_or(
      std::max(kMaxUnitFeatureCount / std::max(manifest.mean_feature_count(), 1.0), 1.0));
  if (!options.partition_count) {
    const double min_row_count = options.unit_size.value_or(kMinUnitRowCount);
    const double useful_count =
        std::min<double>(std::floor(clock_row_count / min_row_count), kPlannedPartitionCount);
    spec.set_partition_count(
        std::max({useful_count, std::round(clock_row_count / max_row_count), 1.0}));
  }
  const double min_batch_row_count =
      std::ranges::any_of(spec.tables(), takes_gradients) ? kMinBatchRowCount : 1;
  const double unit_row_count = options.unit_size
                                    ? *options.unit_size
                                    : std::max(clock_row_count / spec.partition_count(),
                                               std::min(min_batch_row_count, max_row_count));
  spec.set_clock_count(
      std::max(std::llround(row_count / unit_row_count / spec.partition_count()), 1LL));
}

// Only the workers whose splits are within the staleness bound can compute. So if splits are long,
// a clock has many rounds, and the dense optimizers' windows end by the number of commits.
void merge_clocks(pb::JobSpec& spec) {
  const int64_t unit_count = spec.clock_count() * spec.partition_count();
  const int64_t partition_count =
      std::min(unit_count / kMergedClockCount, kMaxMergedPartitionCount);
  if (partition_count <= spec.partition_count()) return;
  spec.set_window_unit_count(spec.partition_count());
  spec.set_partition_count(partition_count);
  spec.set_clock_count(unit_count / partition_count);
}

void plan_clocks(const JobOptions& options, pb::Workload& workload, pb::JobSpec& spec) {
  divide_input(options, workload, spec);
  spec.clear_window_unit_count();
  if (!options.partition_count && !data::has_free_seeks(workload.manifest())) merge_clocks(spec);
}

// Halves the units until a worker accepts the one with the longest rows. The model may depend on
// the unit size, so the margin only covers the scan's resolution.
Status fit_long_rows(JobOptions options, pb::Workload& workload, pb::JobSpec& spec) {
  constexpr uint64_t kMaxEntryCount = input::kMaxUnitEntryCount / 8 * 7;
  if (workload.layout().shuffle_block_size() > 0) return {};  // It separates consecutive rows.
  const pb::Manifest& manifest = workload.manifest();
  const auto get_row_count = [&] {
    return static_cast<double>(spec.estimated_example_count()) / spec.partition_count() /
           spec.clock_count();
  };
  const auto get_length = [&] { return data::estimate_position_count(manifest, get_row_count()); };
  ASSIGN_OR_RETURN(const auto rows, data::LongRows::scan(manifest, get_length()));
  const double planned_row_count = get_row_count();
  for (uint32_t divisor = 2;
       divisor <= std::min<double>(data::LongRows::kMaxDivisor, planned_row_count) &&
       rows.find_max_load(get_length()).entry_count > kMaxEntryCount;
       divisor *= 2) {
    options.unit_size = static_cast<uint32_t>(planned_row_count / divisor);
    plan_clocks(options, workload, spec);
  }
  if (get_row_count() < planned_row_count) log_divided_units(get_row_count(), planned_row_count);
  return {};
}

// Every attempt pulls and pushes all dense layers, so a fleet that is too small to use the units
// that may be in flight merges them. A run is no larger than a unit may be.
void plan_runs(const JobOptions& options, const pb::Workload& workload, pb::JobSpec& spec) {
  if (options.unit_size || options.partition_count || options.policy != pb::POLICY_REASSIGN ||
      std::ranges::none_of(spec.tables(), protocol::is_windowed, &pb::TableSpec::optimizer)) {
    return;
  }
  const double unit_feature_count =
      std::max(spec.estimated_example_count() * workload.manifest().mean_feature_count() /
                   spec.partition_count() / spec.clock_count(),
               1.0);
  spec.mutable_scheduling()->set_max_run_length(
      std::min<double>(kMaxUnitFeatureCount / unit_feature_count, spec.partition_count()));
}

// A table whose rows start at random holds no exact data. Only a large job, which has runs, gains
// from fewer bytes. Pulls stay exact, because training would fit their rounding errors.
void quantize_embeddings(const JobOptions& options, pb::JobSpec& spec) {
  constexpr uint32_t kMinDimension = 8;
  if (spec.scheduling().max_run_length() <= 1) return;
  for (int index = 0; index < spec.tables_size(); ++index) {
    pb::TableSpec& table = *spec.mutable_tables(index);
    if (table.optimizer() == pb::OPTIMIZER_DAMPED_ADAGRAD && table.dimension() >= kMinDimension &&
        table.column_groups(0).initial_stddev() > 0 && !has_option(options.tables[index], "wire")) {
      table.set_push_bit_count(protocol::kMaxQuantizedBitCount);
    }
  }
}

// A worker may skip a table in any epoch, so every epoch counts, and each starts from 0.
void plan_admission(uint32_t epoch_count, pb::JobSpec& spec) {
  const auto has_admission = [](const pb::TableSpec& table) { return table.admission_count() > 1; };
  if (epoch_count > 1 && std::ranges::any_of(spec.tables(), has_admission)) {
    spec.set_admission_epoch_clock_count(align_clocks_to_epochs(epoch_count, spec));
  }
}

// The planner cannot run a custom model, so it takes the order that suits logistic regression.
Result<bool> needs_shuffle(const JobOptions& options, const std::string& scratch_directory,
                           pb::Workload workload, pb::JobSpec spec) {
  if (workload.manifest().label_type() != pb::LABEL_BINARY) {
    ASSIGN_OR_RETURN(const SampledRows sample,
                     sample_rows(workload.manifest(), {.feature_count = 1 << 19}));
    return is_grouped_by_label(sample);
  }
  workload.mutable_model()->set_kind(pb::MODEL_LR);
  spec.clear_tables();
  RETURN_IF_ERROR(plan_predictive_job(options, scratch_directory, workload, spec));
  return workload.layout().shuffle_block_size() > 0;
}

Status choose_order(const JobOptions& options, const std::string& scratch_directory,
                    const pb::JobSpec& spec, pb::Workload& workload) {
  constexpr double kBlocksPerClock = 256;
  const pb::Manifest& manifest = workload.manifest();
  bool is_shuffled = options.order == RowOrder::kShuffle;
  if (!options.order && std::ranges::any_of(spec.tables(), takes_gradients)) {
    ASSIGN_OR_RETURN(is_shuffled, needs_shuffle(options, scratch_directory, workload, spec));
  }
  if (!is_shuffled) return {};
  workload.mutable_layout()->set_shuffle_block_size(data::estimate_position_count(
      manifest, spec.estimated_example_count() / kBlocksPerClock /
                    choose_round_count(spec.estimated_example_count())));
  return {};
}

}  // namespace

Status plan_custom_job(const JobOptions& options, const std::string& scratch_directory,
                       pb::Workload& workload, pb::JobSpec& spec) {
  if (!options.input.locations.empty()) {
    RETURN_IF_ERROR(add_manifest(options, scratch_directory, workload));
  }
  RETURN_IF_ERROR(add_tables(options, workload, spec));
  if (workload.has_manifest()) {
    plan_clocks(options, workload, spec);
    RETURN_IF_ERROR(choose_order(options, scratch_directory, spec, workload));
    RETURN_IF_ERROR(fit_long_rows(options, workload, spec));
    plan_admission(workload.layout().epoch_count(), spec);
    plan_runs(options, workload, spec);
    quantize_embeddings(options, spec);
    plan_splits(workload, spec);
  }
  if (std::ranges::none_of(spec.tables(), takes_gradients)) return {};
  if (options.disables_in_flight_limit) return {};
  protocol::limit_units_in_flight(1 / choose_round_count(spec.estimated_example_count()), spec);
  spec.mutable_scheduling()->set_ramp_fraction(
      std::min(spec.scheduling().ramp_fraction(), kMaxRampFraction));
  if (spec.scheduling().max_units_in_flight() < options.worker_count) {
    spdlog::info("the job's size allows {} units in flight, so some of the {} workers will be idle",
                 spec.scheduling().max_units_in_flight(), options.worker_count);
  }
  return {};
}

}  // namespace spotps::submit
