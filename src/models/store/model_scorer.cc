#include "models/store/model_scorer.h"

#include <array>
#include <charconv>

#include "data/parallel_scan.h"
#include "models/model.h"

namespace spotps::models {

Status check_predictive(const pb::ModelMetadata& metadata) {
  if (!get_model(metadata.model_settings().kind()).is_predictive()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a model of type {} makes no predictions; expected lr, fm or mf",
                      metadata.model());
  }
  const uint64_t dimension = uint64_t{1} + metadata.model_settings().factor_count();
  if (metadata.tables_size() == 1 && metadata.tables(0).spec().value_type() == pb::FLOAT32 &&
      metadata.tables(0).spec().dimension() == dimension) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "model.json is inconsistent: expected one float32 table of dimension {}",
                    dimension);
}

ModelScorer::ModelScorer(const StoredModel& model)
    : settings_(model.get_metadata().model_settings()), index_(model, 0) {}

bool ModelScorer::has_key(uint64_t key) const {
  const std::byte* record = nullptr;
  index_.find_records({&key, 1}, {&record, 1});
  return record != nullptr;
}

pb::WeightDetection ModelScorer::make_weight_detection() const {
  pb::WeightDetection detection;
  detection.set_label_type(get_model(settings_.kind()).get_label_type());
  // Any index is a valid rating, so an absent one may be a new user.
  if (detection.label_type() != pb::LABEL_BINARY) return detection;
  // The label -1 is the intercept's key.
  detection.add_absent_indexes(UINT64_MAX);
  std::vector<float> values(1 + settings_.factor_count());
  for (const uint64_t key : {0, 1}) {
    index_.read_values({&key, 1}, values);
    if (std::ranges::count(values, 0) == std::ssize(values)) detection.add_absent_indexes(key);
  }
  return detection;
}

void ModelScorer::predict_batch(const data::ExampleBatch& batch,
                                std::vector<float>& predictions) const {
  Predictor(settings_).predict(batch, *this, predictions);
}

Status ModelScorer::write_predictions(const pb::Manifest& manifest, TextSink sink) const {
  const auto append_lines = [this](const data::ExampleBatch& batch, std::string& text) {
    std::vector<float> predictions;
    predict_batch(batch, predictions);
    std::array<char, 32> digits{};
    for (const float prediction : predictions) {
      text.append(digits.data(), std::to_chars(digits.begin(), digits.end(), prediction).ptr);
      text += '\n';
    }
    for (uint32_t index = 0; index < batch.bad_row_count; ++index) text += "nan\n";
  };
  return data::scan_rows<std::string>(manifest, append_lines,
                                      [&](std::string& text) { return sink(text); })
      .status();
}

}  // namespace spotps::models
