#include "models/dcn/planner.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "data/features/columns.h"
#include "data/input_files.h"
#include "models/custom/custom_manifest.h"
#include "models/dcn/dense_layout.h"
#include "protocol/in_flight_limit.h"

namespace spotps::models::dcn {
namespace {

constexpr uint32_t kDefaultEmbeddingDimension = 16;
constexpr uint32_t kDefaultCrossLayerCount = 3;
constexpr uint32_t kDefaultCrossRank = 64;
constexpr const char* kDefaultHiddenUnits = "512,256,128";
constexpr uint32_t kMaxModuloFieldCount = 65;
constexpr uint32_t kMaxDenseBlockSide = 64;

// See journal/deep-update-rule.md.
constexpr float kEmbeddingLearningRate = 0.25F;
constexpr float kEmbeddingStddev = 0.1F;
constexpr float kInitialAccumulator = 0.03F;
constexpr float kDenseLearningRate = 0.7F;
constexpr float kDenseWeightDecay = 1;

Result<pb::DcnSettings> parse_shape(const ShapeOptions& options, const pb::DcnSettings* initial) {
  pb::DcnSettings settings;
  settings.set_embedding_dimension(options.embedding_dimension.value_or(
      initial != nullptr ? initial->embedding_dimension() : kDefaultEmbeddingDimension));
  settings.set_cross_layer_count(options.cross_layer_count.value_or(
      initial != nullptr ? initial->cross_layer_count() : kDefaultCrossLayerCount));
  settings.set_cross_rank(
      options.cross_rank.value_or(initial != nullptr ? initial->cross_rank() : kDefaultCrossRank));
  const std::string hidden_units = options.hidden_units.value_or(
      initial != nullptr ? fmt::to_string(fmt::join(initial->hidden_unit_counts(), ","))
                         : kDefaultHiddenUnits);
  for (const absl::string_view text : absl::StrSplit(hidden_units, ',')) {
    if (absl::SimpleAtoi(text, settings.mutable_hidden_unit_counts()->Add())) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "--hidden-units is \"{}\"; expected counts such as {}", hidden_units,
                      kDefaultHiddenUnits);
  }
  return settings;
}

std::string describe_shape(const pb::DcnSettings& settings) {
  return fmt::format("--embedding-dimension {} --cross-layers {} --cross-rank {} --hidden-units {}",
                     settings.embedding_dimension(), settings.cross_layer_count(),
                     settings.cross_rank(), fmt::join(settings.hidden_unit_counts(), ","));
}

// A binary file does not record whether its text was libffm.
bool is_libsvm_without_fields(const pb::Manifest& manifest) {
  if (manifest.schema().format() != pb::FORMAT_LIBSVM || manifest.has_synthetic()) return false;
  const auto lacks_fields = [&](const pb::InputFile& file) {
    return data::is_text_file(file) &&
           manifest.layouts(file.layout_index()).feature_syntax() != pb::FEATURE_FIELD_INDEX_VALUE;
  };
  return std::ranges::any_of(manifest.files(), lacks_fields) ||
         (manifest.field_count() <= 1 && manifest.mean_feature_count() > 1 &&
          std::ranges::none_of(manifest.files(), data::is_text_file));
}

pb::FieldSource choose_field_source(const pb::Manifest& manifest, const pb::DcnSettings* initial) {
  if (initial == nullptr) {
    if (manifest.has_synthetic()) return pb::FIELDS_FROM_KEY_PREFIX;
    const bool lacks_fields = manifest.schema().format() == pb::FORMAT_LIBSVM &&
                              (manifest.field_count() <= 1 || is_libsvm_without_fields(manifest));
    return lacks_fields ? pb::FIELDS_FROM_KEY_MODULO : pb::FIELDS_FROM_INPUT;
  }
  // Criteo's text has the keys of synthetic rows, and others besides.
  const bool has_columns =
      !manifest.has_synthetic() && manifest.schema().format() != pb::FORMAT_LIBSVM;
  return has_columns ? pb::FIELDS_FROM_INPUT : initial->field_source();
}

Status add_fields(const pb::Manifest& manifest, pb::DcnSettings& settings) {
  const uint64_t previous_count = count_fields(settings);
  uint64_t count = previous_count;
  if (settings.field_source() != pb::FIELDS_FROM_KEY_MODULO) {
    RETURN_IF_ERROR(check_has_fields(settings, manifest));
    ASSIGN_OR_RETURN(count, get_field_count(manifest));
  } else if (previous_count == 0) {
    // Each index of a dense row gets its own field. An odd count also spreads multiples of 2^n.
    count = static_cast<uint32_t>(
                std::min<double>(std::ceil(manifest.mean_feature_count()), kMaxModuloFieldCount)) |
            1;
  }
  if (count > previous_count) settings.add_field_group_sizes(count - previous_count);
  return {};
}

// Every pull and push has whole rows, so this takes the size with the least padding. The default
// network has enough such rows to spread over dozens of servers.
void choose_dense_layout(pb::DcnSettings& settings) {
  constexpr size_t kMaxRowSize = 24576;
  constexpr size_t kCandidateCount = 32;
  const size_t max_size =
      std::clamp(Shape(settings).parameter_count, kMinDenseRowSize, kMaxRowSize);
  settings.set_max_dense_block_side(kMaxDenseBlockSide);
  std::pair<size_t, size_t> best = {SIZE_MAX, 0};
  for (size_t index = 0; index < kCandidateCount; ++index) {
    const size_t size =
        std::max(max_size - max_size * index / (2 * kCandidateCount), kMinDenseRowSize);
    settings.set_dense_row_size(size);
    best = std::min(best, {DenseLayout(settings).get_value_count(), size});
  }
  settings.set_dense_row_size(best.second);
}

pb::TableSpec make_table(const char* name, uint32_t dimension, pb::OptimizerKind optimizer) {
  pb::TableSpec table;
  table.set_name(name);
  table.set_dimension(dimension);
  table.set_optimizer(optimizer);
  table.set_bfloat16_wire(true);
  table.add_column_groups()->set_column_count(dimension);
  return table;
}

}  // namespace

Status check_has_fields(const pb::DcnSettings& settings, const pb::Manifest& manifest) {
  if (settings.field_source() != pb::FIELDS_FROM_INPUT || manifest.estimated_row_count() == 0)
    return {};
  if (manifest.field_count() == 0) return get_field_count(manifest).status();
  if (!is_libsvm_without_fields(manifest)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the input is LIBSVM without fields, and the model was trained on libffm; "
                    "expected features of the form FIELD:INDEX:VALUE");
}

Result<pb::DcnSettings> plan_network(const ShapeOptions& options, const pb::Manifest& manifest,
                                     const pb::DcnSettings* initial_settings) {
  ASSIGN_OR_RETURN(pb::DcnSettings settings, parse_shape(options, initial_settings));
  if (initial_settings != nullptr) {
    if (describe_shape(settings) != describe_shape(*initial_settings)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--init-model has {}, which a warm start cannot change to {}",
                        describe_shape(*initial_settings), describe_shape(settings));
    }
    settings = *initial_settings;
  }
  const int further_label_count = manifest.schema().further_label_columns_size();
  if (initial_settings != nullptr && settings.further_logit_offsets_size() != further_label_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the input has {} labels; expected the {} of --init-model",
                      1 + further_label_count, 1 + settings.further_logit_offsets_size());
  }
  settings.mutable_further_logit_offsets()->Resize(further_label_count, 0);
  settings.set_field_source(choose_field_source(manifest, initial_settings));
  RETURN_IF_ERROR(add_fields(manifest, settings));
  for (const data::Column& column : data::make_feature_columns(manifest.schema())) {
    if (column.is_mean &&
        std::ranges::count(settings.mean_field_indexes(), column.field_index) == 0) {
      settings.add_mean_field_indexes(column.field_index);
    }
  }
  RETURN_IF_ERROR(validate_shape(settings));
  if (settings.first_additive_group_number() == 0) {
    settings.set_first_additive_group_number(settings.field_group_sizes_size());
  }
  if (initial_settings == nullptr) choose_dense_layout(settings);
  return settings;
}

std::vector<pb::TableSpec> plan_tables(const OptimizerOptions& options,
                                       const pb::DcnSettings& settings,
                                       const pb::Manifest& manifest) {
  const double feature_count = std::max(manifest.mean_feature_count(), 1.0);
  pb::TableSpec embeddings =
      make_table("embeddings", settings.embedding_dimension(), pb::OPTIMIZER_DAMPED_ADAGRAD);
  embeddings.set_float16_storage(true);
  embeddings.set_admission_count(options.admission_count);
  embeddings.set_expiry_run_count(options.expiry_run_count);
  pb::ColumnGroup& rows = *embeddings.mutable_column_groups(0);
  rows.set_shares_accumulator(true);
  rows.set_learning_rate(options.embedding_learning_rate.value_or(kEmbeddingLearningRate));
  rows.set_initial_accumulator(kInitialAccumulator);
  rows.set_initial_stddev(kEmbeddingStddev);
  rows.set_damping(options.damping.value_or(feature_count));

  pb::TableSpec dense = make_table("dense", settings.dense_row_size(), pb::OPTIMIZER_MUON);
  pb::ColumnGroup& blocks = *dense.mutable_column_groups(0);
  blocks.set_learning_rate(options.dense_learning_rate.value_or(kDenseLearningRate));
  blocks.set_weight_decay(kDenseWeightDecay);
  blocks.set_initial_accumulator(1);  // Unused, but a table with state must have one.
  return {embeddings, dense};
}

// The noise of few bits adds to that of sampling the rows, which limits only a small job. See
// journal/dithered-wire.md.
void plan_wire_format(double row_count, pb::TableSpec& table) {
  constexpr double kMinLargeRowCount = 5e8;
  const bool is_large = row_count >= kMinLargeRowCount;
  table.set_dithered_wire(true);
  // The look-ahead amplifies the noise of dense pulls, and Muon that of dense pushes.
  const bool is_dense = table.optimizer() == pb::OPTIMIZER_MUON;
  table.set_pull_bit_count(!is_large ? 8 : is_dense ? 6 : 5);
  table.set_push_bit_count(!is_large ? 4 : is_dense ? 3 : 2);
}

Schedule plan_schedule(double row_count, double mean_feature_count,
                       std::optional<uint32_t> given_unit_row_count, double minority_fraction) {
  // Muon lengthens every direction of a step equally. With fewer rows of the rarer label, most
  // directions come from the other label alone, and move all predictions towards it.
  constexpr double kMinWindowMinorityCount = 24;
  constexpr double kMinRoundCount = 500;
  constexpr double kMaxRoundCount = 1000;
  constexpr double kMinRoundRowCount = 128;
  // A step costs the servers as much as the gradients of some thousand rows cost a worker.
  constexpr double kEfficientRoundRowCount = 8192;
  // A larger job has less noise in each step, and so needs fewer.
  constexpr double kLargeRowCount = 5e7;
  // A push costs as much as some hundred rows.
  constexpr double kMinUnitRowCount = 1024;
  constexpr double kMaxUnitFeatureCount = 1 << 18;
  constexpr double kMaxUnitsPerRound = 4096;
  // The default staleness bound then lets a lost worker's units wait for a quarter of the job.
  constexpr double kClockCount = 16;
  constexpr double kMaxPartitionCount = 1 << 18;

  Schedule schedule{};
  const double useful_round_count = std::min(
      row_count / kEfficientRoundRowCount, kMaxRoundCount * std::sqrt(kLargeRowCount / row_count));
  schedule.round_count = std::clamp(row_count / kMinRoundRowCount, 1.0,
                                    std::clamp(useful_round_count, kMinRoundCount, kMaxRoundCount));
  schedule.window_count = std::clamp(row_count * minority_fraction / kMinWindowMinorityCount, 1.0,
                                     schedule.round_count);
  const double round_row_count = std::max(row_count / schedule.round_count, 1.0);
  const double units_per_round =
      std::max({std::floor(std::min(round_row_count / kMinUnitRowCount, kMaxUnitsPerRound)),
                std::ceil(round_row_count * mean_feature_count / kMaxUnitFeatureCount), 1.0});
  schedule.unit_row_count =
      given_unit_row_count.value_or(std::ceil(round_row_count / units_per_round));
  schedule.partition_count = std::clamp(
      std::ceil(row_count / schedule.unit_row_count / kClockCount), 1.0, kMaxPartitionCount);
  return schedule;
}

void apply_schedule(const Schedule& schedule, bool has_runs, pb::JobSpec& spec) {
  // The ramp takes a few rounds, because the embeddings' gradients are centered.
  constexpr double kRampFraction = 1;
  // The ramp starts at the limit divided by this.
  constexpr uint64_t kMaxRampRatio = 4;
  // Longer runs lengthen every round, and leave the ramp to few workers. See
  // journal/deep-night-speed.md.
  constexpr double kMaxRunRowCount = 34000;
  const double unit_count = static_cast<double>(spec.clock_count()) * spec.partition_count();
  const auto divide_units = [&](double part_count) {
    return static_cast<uint32_t>(std::max(std::round(unit_count / part_count), 1.0));
  };
  spec.set_window_unit_count(divide_units(schedule.window_count));
  protocol::limit_units_in_flight(1 / schedule.round_count, spec);
  pb::SchedulingSpec& scheduling = *spec.mutable_scheduling();
  scheduling.set_max_units_in_flight(divide_units(schedule.round_count));
  scheduling.set_min_units_in_flight(scheduling.max_units_in_flight() / kMaxRampRatio);
  scheduling.set_ramp_fraction(kRampFraction);
  // The learning rates decay, so the last updates are small. See journal/deep-night.md.
  scheduling.set_taper_fraction(0);
  const double max_run_length = std::clamp<double>(kMaxRunRowCount / schedule.unit_row_count, 1,
                                                   scheduling.max_units_in_flight());
  scheduling.set_max_run_length(has_runs ? static_cast<uint32_t>(max_run_length) : 0);
  scheduling.set_max_pipeline_depth(1);
}

}  // namespace spotps::models::dcn
