#include "submit/evaluation/validation.h"

#include <algorithm>
#include <cmath>

#include "data/parallel_scan.h"
#include "models/model.h"

namespace spotps::submit {
namespace {

// Bins divide the logits in [-kMaxLogit, kMaxLogit] evenly. The AUC counts two examples of one bin
// as a tie.
constexpr size_t kBinCount = size_t{1} << 17;
constexpr float kMaxLogit = 16;
constexpr int kCalibrationGroupCount = 10;

size_t get_bin_index(float probability) {
  const float logit = std::log(probability / (1 - probability));
  const float position = (logit + kMaxLogit) * (kBinCount / (2 * kMaxLogit));
  return position > 0 ? static_cast<size_t>(std::min(position, kBinCount - 1.0F)) : 0;
}

struct ScoredChunk {
  std::vector<float> predictions;
  std::vector<float> initial_predictions;
  std::vector<float> labels;
  std::vector<float> weights;
  // In the chunk. These two count its malformed rows too.
  std::vector<uint32_t> row_indexes;
  uint32_t row_count = 0;
};

}  // namespace

double compute_entropy(double rate) {
  if (rate <= 0 || rate >= 1) return 0;
  return -rate * std::log(rate) - (1 - rate) * std::log1p(-rate);
}

void QualityMetrics::Bin::add_bin(const Bin& other) {
  row_count += other.row_count;
  weight += other.weight;
  label_sum += other.label_sum;
  prediction_sum += other.prediction_sum;
}

QualityMetrics::QualityMetrics(pb::ModelKind kind)
    : kind_(kind),
      losses_(kind),
      bins_(models::get_model(kind).has_real_labels() ? 0 : kBinCount) {}

void QualityMetrics::add_example(float prediction, float label, float weight,
                                 std::optional<float> initial_prediction) {
  const Bin example{.row_count = 1,
                    .weight = weight,
                    .label_sum = double{weight} * label,
                    .prediction_sum = double{weight} * prediction};
  total_.add_bin(example);
  losses_.add_example(prediction, label, weight, initial_prediction);
  if (!bins_.empty()) bins_[get_bin_index(prediction)].add_bin(example);
}

protocol::Json QualityMetrics::convert_to_json() const {
  const double mean_label = total_.label_sum / total_.weight;
  protocol::Json json = {{"validation_example_count", total_.row_count},
                         {"validation_mean_label", mean_label},
                         {"validation_mean_prediction", total_.prediction_sum / total_.weight}};
  const LossComparison comparison = losses_.compare_with_constant();
  if (models::get_model(kind_).has_real_labels()) {
    json["validation_rmse"] = std::sqrt(comparison.loss);
    json["validation_base_rmse"] = std::sqrt(comparison.baseline_loss);
    return json;
  }
  json["validation_log_loss"] = comparison.loss;
  json["validation_base_log_loss"] = compute_entropy(mean_label);
  json["validation_auc"] = compute_auc();
  json["validation_calibration"] = total_.label_sum > 0
                                       ? protocol::Json(total_.prediction_sum / total_.label_sum)
                                       : protocol::Json();
  json["validation_calibration_deciles"] = make_calibration_table();
  return json;
}

// Returns null if all labels are equal.
protocol::Json QualityMetrics::compute_auc() const {
  double lower_negative_weight = 0;
  double ordered_pair_weight = 0;
  for (const Bin& bin : bins_) {
    const double negative_weight = bin.weight - bin.label_sum;
    ordered_pair_weight += bin.label_sum * (lower_negative_weight + negative_weight / 2);
    lower_negative_weight += negative_weight;
  }
  const double pair_weight = total_.label_sum * lower_negative_weight;
  return pair_weight > 0 ? protocol::Json(ordered_pair_weight / pair_weight) : protocol::Json();
}

// A bin is never divided, so ties give fewer groups. Each has at least half of a decile's weight.
protocol::Json QualityMetrics::make_calibration_table() const {
  const double decile_weight = total_.weight / kCalibrationGroupCount;
  std::vector<Bin> groups(1);
  double cumulative_weight = 0;
  double end_weight = decile_weight;
  for (const Bin& bin : bins_) {
    groups.back().add_bin(bin);
    cumulative_weight += bin.weight;
    const double remaining_weight = total_.weight - cumulative_weight;
    if (cumulative_weight < end_weight || remaining_weight < decile_weight / 2) continue;
    groups.emplace_back();
    end_weight = (std::round(cumulative_weight / decile_weight) + 1) * decile_weight;
  }
  protocol::Json table = protocol::Json::array();
  for (const Bin& group : groups) {
    table.push_back({{"example_count", group.row_count},
                     {"mean_prediction", group.prediction_sum / group.weight},
                     {"mean_label", group.label_sum / group.weight}});
  }
  return table;
}

Result<QualityMetrics> validate_model(const RunOptions& options, const pb::ModelSettings& settings,
                                      const ModelSubset& model, const ValidationInput& input) {
  QualityMetrics metrics(settings.kind());
  const auto score_batch = [&](data::ExampleBatch batch, const std::vector<uint64_t>& indexes,
                               ScoredChunk& chunk) {
    batch.keys = indexes;
    model.predict_batch(batch, chunk.predictions);
    if (input.initial_model) input.initial_model->predict_batch(batch, chunk.initial_predictions);
    chunk.labels.insert(chunk.labels.end(), batch.labels.begin(), batch.labels.end());
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      chunk.weights.push_back(batch.get_weight(row));
      chunk.row_indexes.push_back(chunk.row_count++);
    }
    chunk.row_count += batch.bad_row_count;
  };
  uint64_t first_row_index = 0;
  const auto add_chunk = [&](ScoredChunk& chunk) {
    for (size_t index = 0; index < chunk.labels.size(); ++index) {
      std::optional<float> initial_prediction;
      if (input.initial_model) initial_prediction = chunk.initial_predictions[index];
      if (const uint64_t row_index = first_row_index + chunk.row_indexes[index];
          row_index < input.initial_predictions.size() &&
          !std::isnan(input.initial_predictions[row_index])) {
        initial_prediction = input.initial_predictions[row_index];
      }
      metrics.add_example(chunk.predictions[index], chunk.labels[index], chunk.weights[index],
                          initial_prediction);
    }
    first_row_index += chunk.row_count;
    return options.check_interrupt();
  };
  const auto index_and_score_batch = [&](const data::ExampleBatch& batch, ScoredChunk& chunk) {
    score_batch(batch, input.keys.find_indexes(batch.keys), chunk);
  };
  const auto score_retained_chunk = [&](uint64_t index, int) -> Result<base::Completion> {
    ScoredChunk chunk;
    for (const auto& [rows, indexes] : input.chunks[index]) {
      score_batch(rows.get_batch(), {indexes.begin(), indexes.end()}, chunk);
    }
    return base::Completion([&, chunk = std::move(chunk)]() mutable { return add_chunk(chunk); });
  };
  RETURN_IF_ERROR(input.chunks.empty()
                      ? data::scan_rows<ScoredChunk>(input.manifest, index_and_score_batch,
                                                     add_chunk, base::get_cpu_count(),
                                                     input.reader_options)
                            .status()
                      : base::run_ordered_tasks(input.chunks.size(), base::get_cpu_count(),
                                                score_retained_chunk));
  if (!metrics.has_weight()) return make_error(ErrorCode::kInvalidArgument, "no usable rows");
  return metrics;
}

}  // namespace spotps::submit
