#include "submit/evaluation/custom_validation.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <set>

#include "data/features/column_inheritance.h"
#include "data/features/columns.h"
#include "data/features/label_columns.h"
#include "data/input_files.h"
#include "data/parallel_scan.h"
#include "models/custom/custom_manifest.h"
#include "models/store/stored_model.h"
#include "models/workload.h"
#include "protocol/weighted_metrics.h"
#include "submit/evaluation/quality_report.h"
#include "submit/evaluation/validation_manifest.h"
#include "submit/planning/job_settings.h"

namespace spotps::submit {
namespace {

constexpr const char* kPredictionsSetting = "reports-predictions";

Status set_validation_manifest(pb::Manifest manifest, pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  ASSIGN_OR_RETURN(const uint32_t field_count, models::get_field_count(manifest));
  models::include_libffm_fields(field_count, workload);
  RETURN_IF_ERROR(data::add_fingerprints(manifest));
  *workload.mutable_validation_manifest() = std::move(manifest);
  spec.set_workload(workload.SerializeAsString());
  return {};
}

// Returns nullopt if schema has all features of the model.
std::optional<pb::InputSchema> restore_dropped_features(const pb::ModelMetadata& metadata,
                                                        pb::InputSchema schema) {
  const pb::InputSchema& model_schema = metadata.input_schema();
  if (model_schema.format() != schema.format()) return std::nullopt;
  const size_t field_count = data::list_feature_fields(schema).size();
  data::NameSet model_names;
  for (const data::Column& column : data::make_feature_columns(model_schema)) {
    if (column.is_feature()) model_names.insert(column.name);
  }
  const auto is_model_feature = [&](const std::string& name) { return model_names.contains(name); };
  data::remove_elements(*schema.mutable_ignored_columns(), is_model_feature);
  data::remove_elements(*schema.mutable_unused_columns(), is_model_feature);
  const int optional_count = schema.optional_columns_size();
  data::add_missing_columns(model_schema, schema);
  // That adds them as optional columns, whose absence would go unnoticed.
  const data::NameSet required_names(model_schema.feature_columns());
  for (int index = schema.optional_columns_size() - 1; index >= optional_count; --index) {
    if (!required_names.contains(schema.optional_columns(index))) continue;
    schema.add_feature_columns(schema.optional_columns(index));
    schema.mutable_optional_columns()->DeleteSubrange(index, 1);
  }
  const std::set<std::string> names = data::list_feature_fields(schema);
  for (const pb::ColumnCross& cross : model_schema.crosses()) {
    const auto is_feature = [&](const std::string& name) {
      return names.contains(data::convert_to_lowercase(name));
    };
    if (!names.contains(data::describe_cross(cross)) &&
        std::ranges::all_of(cross.columns(), is_feature)) {
      *schema.add_crosses() = cross;
    }
  }
  if (data::list_feature_fields(schema).size() == field_count) return std::nullopt;
  return schema;
}

// Returns an element for each label, or none unless every unit of totals has reported its moments.
std::vector<protocol::LabelMoments> list_moments(const pb::Workload& workload,
                                                 const pb::UnitMetrics& totals) {
  const pb::Quality& quality = totals.quality();
  std::vector<protocol::LabelMoments> moments(quality.moments_size());
  if (quality.moment_example_count() != protocol::get_weighted_metrics(totals).example_count() ||
      moments.size() != data::count_labels(workload.manifest().schema())) {
    return {};
  }
  for (int index = 0; index < quality.moments_size(); ++index)
    moments[index].add_message(quality.moments(index));
  return moments;
}

// Units of release 0.5.0 have no moments, so their rows count as equally weighted.
std::vector<LossComparison> compare_predictions(const pb::Workload& workload,
                                                const pb::UnitMetrics& totals) {
  const std::vector<protocol::LabelMoments> moments = list_moments(workload, totals);
  std::vector<LossComparison> comparisons(data::count_labels(workload.manifest().schema()));
  for (size_t index = 0; index < comparisons.size(); ++index) {
    if (!moments.empty()) {
      comparisons[index] = LossAccumulator(moments[index]).compare_with_constant();
    } else if (std::cmp_less(index, totals.quality().labels_size())) {
      const pb::LabelQuality& sums = totals.quality().labels(static_cast<int>(index));
      if (sums.weight_sum() == 0) continue;
      comparisons[index] =
          compare_mean_loss(sums.example_count(), sums.label_sum() / sums.weight_sum(),
                            sums.loss_sum() / sums.weight_sum());
    }
  }
  return comparisons;
}

// The reported loss of a row is the sum of its labels' log-losses.
LossComparison compare_reported_loss(const pb::Workload& workload, const pb::UnitMetrics& totals) {
  const pb::WeightedMetrics sums = protocol::get_weighted_metrics(totals);
  const std::vector<protocol::LabelMoments> moments = list_moments(workload, totals);
  LossComparison sum;
  for (const protocol::LabelMoments& label_moments : moments) {
    sum = add_comparisons(sum, LossAccumulator(label_moments, 0).compare_with_constant(),
                          label_moments.sums[protocol::LabelMoments::kOne] / sums.weight_sum());
  }
  if (moments.empty()) {
    // Only the first label's mean is known. No constant has a higher loss than that of 1/2.
    const size_t label_count = data::count_labels(workload.manifest().schema());
    sum = add_comparisons(
        compare_mean_loss(sums.example_count(), sums.label_sum() / sums.weight_sum(), 0),
        compare_mean_loss(sums.example_count(), 0.5, 0), static_cast<double>(label_count - 1));
  }
  sum.loss = sums.loss_sum() / sums.weight_sum();
  return sum;
}

}  // namespace

Status check_validation_rows(const pb::Manifest& manifest) {
  if (manifest.schema().kept_columns().empty()) return data::check_rows(manifest);
  using Values = std::set<std::string>;
  Values values;
  const size_t max_value_count =
      protocol::kMaxJobSliceCount / data::count_labels(manifest.schema());
  const auto add_batch = [](const data::ExampleBatch& batch, Values& chunk) {
    chunk.insert(batch.kept_texts.begin(), batch.kept_texts.end());
  };
  const auto add_chunk = [&](Values& chunk) -> Status {
    values.merge(chunk);
    const auto is_short = [](const std::string& value) {
      return value.size() <= protocol::kMaxJobSliceValueSize;
    };
    if (values.size() <= max_value_count && std::ranges::all_of(values, is_short)) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "--slice-by is {}; with --model custom, expected a column with at most {} "
                      "values of at most {} bytes",
                      manifest.schema().kept_columns(0), max_value_count,
                      protocol::kMaxJobSliceValueSize);
  };
  return data::scan_rows<Values>(manifest, add_batch, add_chunk).status();
}

Status add_validation_clocks(pb::Manifest manifest, pb::JobSpec& spec) {
  const double clock_row_count =
      std::max<double>(spec.estimated_example_count(), 1) / spec.clock_count();
  spec.set_validation_clock_count(
      std::max(std::llround(manifest.estimated_row_count() / clock_row_count), 1LL));
  spec.set_clock_count(spec.clock_count() + spec.validation_clock_count());
  (*spec.mutable_settings())["validation"] = describe_input(manifest);
  return set_validation_manifest(std::move(manifest), spec);
}

Status add_dropped_features(const SubmitterOptions& options, const pb::ModelMetadata& metadata,
                            pb::JobSpec& spec) {
  if (spec.validation_clock_count() == 0) return {};
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  std::optional<pb::InputSchema> schema =
      restore_dropped_features(metadata, workload.manifest().schema());
  if (!schema) return {};
  *workload.mutable_manifest()->mutable_schema() = *std::move(schema);
  pb::JobSpec wider_spec = spec;
  wider_spec.set_workload(workload.SerializeAsString());
  Result<pb::Manifest> manifest = make_validation_manifest(options, wider_spec);
  const Status status = manifest.ok() ? data::check_rows(*manifest) : manifest.status();
  if (status.code() == ErrorCode::kInvalidArgument) {
    if (spec.validates_init_model()) {
      spdlog::warn("--init-model is scored without the features that this job drops: {}",
                   status.message());
    }
    manifest = make_validation_manifest(options, spec);  // A converted file may have been replaced.
  } else {
    RETURN_IF_ERROR(status);
  }
  RETURN_IF_ERROR(manifest.status());
  return set_validation_manifest(*std::move(manifest), spec);
}

void store_prediction_use(const pb::JobStatus& status, pb::ModelMetadata& metadata) {
  if (metadata.model_settings().kind() == pb::MODEL_CUSTOM &&
      !(status.progressive_quality().empty() && status.validation_quality().empty())) {
    (*metadata.mutable_job_settings())[kPredictionsSetting] = "true";
  }
}

void add_init_model_clocks(const pb::ModelMetadata& metadata, bool is_requested,
                           pb::JobSpec& spec) {
  if (!is_requested && !metadata.job_settings().contains(kPredictionsSetting)) {
    spdlog::info(
        "the model will not be compared with --init-model, whose job did not call set_predictions; "
        "--max-regression requests it");
    return;
  }
  constexpr uint64_t kMaxModelSize = 1 << 30;
  uint64_t byte_count = 0;
  for (const pb::ModelTable& table : metadata.tables()) {
    for (const pb::ModelPart& part : table.parts()) {
      byte_count += models::get_part_file_size(table.spec(), part);
    }
  }
  if (spec.init_model_location().empty() || (byte_count > kMaxModelSize && !is_requested)) {
    spdlog::warn("the model will not be compared with --init-model, which {}",
                 spec.init_model_location().empty()
                     ? "is from release 0.1.0"
                     : "exceeds 1 GiB; with --max-regression, each worker copies it for that");
    return;
  }
  spec.set_validates_init_model(true);
  spec.set_clock_count(spec.clock_count() + spec.validation_clock_count());
  spec.set_validation_clock_count(2 * spec.validation_clock_count());
}

protocol::Json describe_custom_quality(const pb::Workload& workload,
                                       const pb::UnitMetrics& totals) {
  if (!has_loss(totals)) return protocol::Json::object();
  const pb::WeightedMetrics sums = protocol::get_weighted_metrics(totals);
  const double loss = sums.loss_sum() / sums.weight_sum();
  const double mean_label = sums.label_sum() / sums.weight_sum();
  protocol::Json fields = {
      {"example_count", sums.example_count()}, {"mean_label", mean_label}, {"loss", loss}};
  if (const auto moments = list_moments(workload, totals); !moments.empty())
    describe_weighting(moments.front(), workload.validation_manifest().schema(), fields);
  const pb::Quality& message = totals.quality();
  if (has_predictions(totals)) {
    protocol::QualityAccumulator quality(protocol::kLoggedResolution);
    quality.add_message(message);
    fields.update(
        describe_quality(quality, workload.manifest().schema(), /*has_real_labels=*/false));
    return fields;
  }
  if (!message.labels().empty() ||
      !workload.validation_manifest().schema().kept_columns().empty()) {
    spdlog::warn(
        "the report has no AUC and no slices: not every validation unit has called "
        "set_predictions");
  }
  if (workload.manifest().label_type() == pb::LABEL_BINARY &&
      data::count_labels(workload.manifest().schema()) == 1) {
    fields["log_loss"] = loss;
    fields["base_log_loss"] = compute_entropy(mean_label);
    fields["auc"] = nullptr;
  }
  return fields;
}

bool has_loss(const pb::UnitMetrics& totals) {
  const pb::WeightedMetrics sums = protocol::get_weighted_metrics(totals);
  return sums.weight_sum() != 0 && sums.default_loss_example_count() != sums.example_count();
}

bool has_predictions(const pb::UnitMetrics& totals) {
  return !totals.quality().labels().empty() &&
         totals.quality().row_count() == protocol::get_weighted_metrics(totals).example_count();
}

std::vector<LossComparison> compare_custom_losses(const pb::Workload& workload,
                                                  const pb::UnitMetrics& totals) {
  if (has_predictions(totals)) return compare_predictions(workload, totals);
  if (workload.manifest().label_type() != pb::LABEL_BINARY) return {};
  return {compare_reported_loss(workload, totals)};
}

std::vector<LabelAgreement> list_custom_agreements(const pb::Workload& workload,
                                                   const pb::UnitMetrics& totals) {
  std::vector<LabelAgreement> agreements;
  if (!has_predictions(totals)) return agreements;
  for (const protocol::LabelMoments& moments : list_moments(workload, totals)) {
    agreements.emplace_back(moments.has_uneven_weights() ? protocol::LabelMoments() : moments,
                            workload.validation_manifest().schema().negative_sampling_rate());
  }
  return agreements;
}

}  // namespace spotps::submit
