#include "submit/evaluation/custom_validation.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <set>

#include "data/features/label_columns.h"
#include "data/input_files.h"
#include "data/parallel_scan.h"
#include "models/custom/custom_manifest.h"
#include "models/store/stored_model.h"
#include "models/workload.h"
#include "protocol/weighted_metrics.h"
#include "submit/evaluation/quality_report.h"
#include "submit/planning/job_settings.h"

namespace spotps::submit {
namespace {

constexpr const char* kPredictionsSetting = "reports-predictions";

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
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  const double clock_row_count =
      std::max<double>(spec.estimated_example_count(), 1) / spec.clock_count();
  spec.set_validation_clock_count(
      std::max(std::llround(manifest.estimated_row_count() / clock_row_count), 1LL));
  spec.set_clock_count(spec.clock_count() + spec.validation_clock_count());
  (*spec.mutable_settings())["validation"] = describe_input(manifest);
  ASSIGN_OR_RETURN(const uint32_t field_count, models::get_field_count(manifest));
  models::include_libffm_fields(field_count, workload);
  RETURN_IF_ERROR(data::add_fingerprints(manifest));
  *workload.mutable_validation_manifest() = std::move(manifest);
  spec.set_workload(workload.SerializeAsString());
  return {};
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
  if (spec.init_model_location().empty() || byte_count > kMaxModelSize) {
    spdlog::warn("the model will not be compared with --init-model, which {}",
                 byte_count > kMaxModelSize ? "exceeds 1 GiB" : "is from release 0.1.0");
    return;
  }
  spec.set_validates_init_model(true);
  spec.set_clock_count(spec.clock_count() + spec.validation_clock_count());
  spec.set_validation_clock_count(2 * spec.validation_clock_count());
}

protocol::Json describe_custom_quality(const pb::Workload& workload,
                                       const pb::UnitMetrics& totals) {
  const pb::WeightedMetrics sums = protocol::get_weighted_metrics(totals);
  if (sums.weight_sum() == 0 || sums.default_loss_example_count() == sums.example_count()) {
    return protocol::Json::object();
  }
  const double loss = sums.loss_sum() / sums.weight_sum();
  const double mean_label = sums.label_sum() / sums.weight_sum();
  protocol::Json fields = {
      {"example_count", sums.example_count()}, {"mean_label", mean_label}, {"loss", loss}};
  const pb::Quality& message = totals.quality();
  if (!message.labels().empty() && message.row_count() == sums.example_count()) {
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

}  // namespace spotps::submit
