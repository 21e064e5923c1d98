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
