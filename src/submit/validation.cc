#include "submit/validation.h"

#include <algorithm>
#include <cmath>

#include "data/parallel_scan.h"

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
  std::vector<float> labels;
};

}  // namespace

double compute_entropy(double rate) {
  if (rate <= 0 || rate >= 1) return 0;
  return -rate * std::log(rate) - (1 - rate) * std::log1p(-rate);
}

void QualityMetrics::Bin::add_bin(const Bin& other) {
  count += other.count;
  label_sum += other.label_sum;
  prediction_sum += other.prediction_sum;
}

QualityMetrics::QualityMetrics(pb::ModelKind kind)
    : kind_(kind), bins_(kind == pb::MODEL_MF ? 0 : kBinCount) {}

void QualityMetrics::add_example(float prediction, float label) {
  const Bin example{.count = 1, .label_sum = label, .prediction_sum = prediction};
  total_.add_bin(example);
  loss_sum_ += models::compute_loss(kind_, prediction, label);
  squared_label_sum_ += example.label_sum * example.label_sum;
  if (!bins_.empty()) bins_[get_bin_index(prediction)].add_bin(example);
}

protocol::Json QualityMetrics::convert_to_json() const {
  const double mean_label = total_.label_sum / total_.count;
  protocol::Json json = {{"validation_example_count", static_cast<uint64_t>(total_.count)},
                         {"validation_mean_label", mean_label},
                         {"validation_mean_prediction", total_.prediction_sum / total_.count}};
  if (kind_ == pb::MODEL_MF) {
    const double variance = squared_label_sum_ / total_.count - mean_label * mean_label;
    json["validation_rmse"] = std::sqrt(loss_sum_ / total_.count);
    json["validation_base_rmse"] = std::sqrt(std::max(variance, 0.0));
    return json;
  }
  json["validation_log_loss"] = loss_sum_ / total_.count;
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
  double lower_negative_count = 0;
  double ordered_pair_count = 0;
  for (const Bin& bin : bins_) {
    const double negative_count = bin.count - bin.label_sum;
    ordered_pair_count += bin.label_sum * (lower_negative_count + negative_count / 2);
    lower_negative_count += negative_count;
  }
  const double pair_count = total_.label_sum * lower_negative_count;
  return pair_count > 0 ? protocol::Json(ordered_pair_count / pair_count) : protocol::Json();
}

protocol::Json QualityMetrics::make_calibration_table() const {
  protocol::Json table = protocol::Json::array();
  Bin group;
  double cumulative_count = 0;
  for (const Bin& bin : bins_) {
    group.add_bin(bin);
    cumulative_count += bin.count;
    if (group.count == 0 ||
        cumulative_count * kCalibrationGroupCount < total_.count * (table.size() + 1)) {
      continue;
    }
    table.push_back({{"example_count", static_cast<uint64_t>(group.count)},
                     {"mean_prediction", group.prediction_sum / group.count},
                     {"mean_label", group.label_sum / group.count}});
    group = {};
  }
  return table;
}

Result<protocol::Json> validate_model(const models::ModelScorer& scorer,
                                      const pb::Manifest& manifest) {
  QualityMetrics metrics(scorer.get_kind());
  const auto score_batch = [&](const data::ExampleBatch& batch, ScoredChunk& chunk) {
    scorer.predict_batch(batch, chunk.predictions);
    chunk.labels.insert(chunk.labels.end(), batch.labels.begin(), batch.labels.end());
  };
  const auto add_chunk = [&](ScoredChunk& chunk) {
    for (size_t index = 0; index < chunk.labels.size(); ++index) {
      metrics.add_example(chunk.predictions[index], chunk.labels[index]);
    }
    return Status();
  };
  ASSIGN_OR_RETURN(const data::RowCounts counts,
                   data::scan_rows<ScoredChunk>(manifest, score_batch, add_chunk));
  if (counts.row_count == 0) return make_error(ErrorCode::kInvalidArgument, "no usable rows");
  return metrics.convert_to_json();
}

}  // namespace spotps::submit
