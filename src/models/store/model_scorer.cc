#include "models/store/model_scorer.h"

#include <array>
#include <charconv>
#include <numeric>

#include "data/features/label_columns.h"
#include "data/parallel_scan.h"
#include "models/model.h"

namespace spotps::models {

Status check_predictive(const pb::ModelMetadata& metadata) {
  return get_model(metadata.model_settings().kind()).check_tables(metadata);
}

std::vector<float> read_dense_rows(const StoredModel& model) {
  const pb::ModelMetadata& metadata = model.get_metadata();
  const pb::ModelSettings& settings = metadata.model_settings();
  std::vector<uint64_t> keys(get_model(settings.kind()).count_dense_rows(settings));
  if (keys.empty()) return {};
  std::iota(keys.begin(), keys.end(), 0);
  std::vector<float> values(keys.size() * metadata.tables(kDenseTable).spec().dimension());
  model.get_index(kDenseTable)->read_values(keys, values);
  return values;
}

void append_prediction_lines(const pb::InputSchema& schema, size_t label_count,
                             const data::ExampleBatch& batch, std::span<const float> predictions,
                             std::string& text) {
  std::array<char, 32> digits{};
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    if (!batch.kept_texts.empty()) text.append(batch.kept_texts[row]).push_back('\t');
    for (const float prediction : predictions.subspan(row * label_count, label_count)) {
      text.append(digits.data(), std::to_chars(digits.begin(), digits.end(), prediction).ptr);
      text += '\t';
    }
    text.back() = '\n';
  }
  for (uint32_t index = 0; index < batch.bad_row_count; ++index) {
    text.append(schema.kept_columns_size(), '\t');
    for (size_t label = 1; label < label_count; ++label) text += "nan\t";
    text += "nan\n";
  }
}

ModelScorer::ModelScorer(const StoredModel& model)
    : settings_(model.get_metadata().model_settings()),
      label_count_(data::count_labels(model.get_metadata().input_schema())),
      value_ranges_(settings_.value_ranges()),
      index_(model.get_index(kModelTable)),
      scorer_(get_model(settings_.kind()).make_scorer(settings_, read_dense_rows(model))) {}

bool ModelScorer::uses_fields() const {
  return get_model(settings_.kind()).needs_input_fields(settings_);
}

void ModelScorer::predict_batch(const data::ExampleBatch& batch,
                                std::vector<float>& predictions) const {
  std::vector<float> values;
  scorer_->predict(value_ranges_.clamp_batch(batch, values), batch.keys, *this, predictions);
}

Status ModelScorer::write_predictions(const pb::Manifest& manifest, TextSink sink) const {
  const Model& model = get_model(settings_.kind());
  RETURN_IF_ERROR(model.check_input(settings_, manifest));
  const auto append_lines = [&](const data::ExampleBatch& batch, std::string& text) {
    std::vector<float> predictions;
    predict_batch(batch, predictions);
    append_prediction_lines(manifest.schema(), label_count_, batch, predictions, text);
  };
  return data::scan_rows<std::string>(
             manifest, append_lines, [&](std::string& text) { return sink(text); },
             base::get_cpu_count(), model.get_reader_options())
      .status();
}

}  // namespace spotps::models
