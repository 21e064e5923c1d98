#include "models/predictor.h"

#include <algorithm>

#include "models/model.h"

namespace spotps::models {
namespace {

// Bounds the values that are looked up at once, except for a single longer row.
constexpr size_t kMaxLookupValueCount = 16384;

}  // namespace

Predictor::Predictor(const pb::ModelSettings& model)
    : kind_(model.kind()),
      dimension_(1 + model.factor_count()),
      factor_sums_(model.factor_count()),
      interactions_(model.factor_count()) {}

void Predictor::predict(const data::ExampleBatch& batch, RowLookup look_up_rows,
                        std::vector<float>& predictions) {
  rows_.resize(std::max(rows_.size(), dimension_));
  look_up_rows({&kInterceptKey, 1}, std::span(rows_).first(dimension_));
  const float intercept = rows_[0];
  const Model& model = get_model(kind_);
  size_t loaded_begin = 0;  // rows_ holds the features [loaded_begin, loaded_end).
  size_t loaded_end = 0;
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    const size_t begin = batch.row_offsets[row];
    const size_t end = batch.row_offsets[row + 1];
    if (end > loaded_end) {
      loaded_begin = begin;
      loaded_end = std::clamp(begin + kMaxLookupValueCount / dimension_, end, batch.keys.size());
      const std::span<const uint64_t> keys = batch.keys.subspan(begin, loaded_end - begin);
      rows_.resize(std::max(rows_.size(), keys.size() * dimension_));
      look_up_rows(keys, std::span(rows_).first(keys.size() * dimension_));
    }
    const float score =
        intercept + compute_score(rows_.data() + (begin - loaded_begin) * dimension_, end - begin,
                                  batch.values.empty() ? nullptr : batch.values.data() + begin);
    predictions.push_back(model.compute_prediction(score));
  }
}

float Predictor::compute_score(const float* rows, size_t feature_count, const float* values) {
  float score = 0;
  for (size_t feature = 0; feature < feature_count; ++feature) {
    score += rows[feature * dimension_] * (values == nullptr ? 1 : values[feature]);
  }
  if (factor_sums_.empty()) return score;
  // Each feature interacts with the sum of the features before it.
  std::ranges::fill(factor_sums_, 0);
  std::ranges::fill(interactions_, 0);
  for (size_t feature = 0; feature < feature_count; ++feature) {
    const float value = values == nullptr ? 1 : values[feature];
    const float* const factors = rows + feature * dimension_ + 1;
    for (size_t index = 0; index < factor_sums_.size(); ++index) {
      const float term = factors[index] * value;
      interactions_[index] += term * factor_sums_[index];
      factor_sums_[index] += term;
    }
  }
  for (const float interaction : interactions_) score += interaction;
  return score;
}

}  // namespace spotps::models
