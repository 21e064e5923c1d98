#include "models/training/row_splitter.h"

#include <algorithm>
#include <cmath>

namespace spotps::models {

uint32_t count_row_copies(float weight, float max_copy_weight) {
  constexpr float kMaxCopyCount = 1 << 19;  // For a row that the planner has not seen.
  return static_cast<uint32_t>(
      std::clamp(std::ceil(weight / max_copy_weight), 1.0F, kMaxCopyCount));
}

data::ExampleBatch RowSplitter::split_rows(const data::ExampleBatch& batch) {
  if (max_copy_weight_ == 0 || batch.weights.empty()) return batch;
  labels_.clear();
  weights_.clear();
  row_offsets_.assign(1, 0);
  keys_.clear();
  values_.clear();
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    const auto append_features = [&](auto source, auto& target) {
      target.insert(target.end(), source.begin() + batch.row_offsets[row],
                    source.begin() + batch.row_offsets[row + 1]);
    };
    const uint32_t copy_count = count_row_copies(batch.weights[row], max_copy_weight_);
    for (uint32_t copy = 0; copy < copy_count; ++copy) {
      labels_.push_back(batch.labels[row]);
      weights_.push_back(batch.weights[row] / static_cast<float>(copy_count));
      append_features(batch.keys, keys_);
      if (!batch.values.empty()) append_features(batch.values, values_);
      row_offsets_.push_back(keys_.size());
    }
  }
  return {labels_, row_offsets_, keys_, values_, batch.bad_row_count, weights_};
}

}  // namespace spotps::models
