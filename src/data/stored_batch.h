#pragma once

#include <algorithm>
#include <vector>

#include "data/example_batch.h"

namespace spotps::data {

// A copy of an ExampleBatch.
class StoredBatch {
 public:
  explicit StoredBatch(const ExampleBatch& batch)
      : labels_(batch.labels.begin(), batch.labels.end()),
        row_offsets_(batch.row_offsets.begin(), batch.row_offsets.end()),
        keys_(batch.keys.begin(), batch.keys.end()),
        values_(batch.values.begin(), batch.values.end()),
        bad_row_count_(batch.bad_row_count),
        weights_(batch.weights.begin(), batch.weights.end()),
        fields_(batch.fields.begin(), batch.fields.end()),
        kept_texts_(batch.kept_texts.begin(), batch.kept_texts.end()),
        all_labels_(batch.all_labels.begin(), batch.all_labels.end()) {}

  ExampleBatch get_batch() const {
    return {labels_,  row_offsets_, keys_,       values_,    bad_row_count_,
            weights_, fields_,      kept_texts_, all_labels_};
  }

  size_t get_byte_count() const {
    const size_t word_count = labels_.size() + row_offsets_.size() + values_.size() +
                              weights_.size() + fields_.size() + all_labels_.size();
    return sizeof(*this) + keys_.size() * sizeof(uint64_t) + word_count * sizeof(uint32_t) +
           kept_texts_.size() * sizeof(std::string);
  }

  // Returns the rows [begin, end), where the bad rows follow the others. The result refers to
  // row_offsets, which is overwritten.
  ExampleBatch get_rows(size_t begin, size_t end, std::vector<uint32_t>& row_offsets) const {
    const size_t first_row = std::min(begin, labels_.size());
    const size_t row_count = std::min(end, labels_.size()) - first_row;
    const uint32_t first_key = row_count == 0 ? 0 : row_offsets_[first_row];
    const size_t label_count = get_batch().get_label_count();
    row_offsets.assign(1, 0);
    for (size_t row = 1; row <= row_count; ++row) {
      row_offsets.push_back(row_offsets_[first_row + row] - first_key);
    }
    return {get_slice(labels_, first_row, row_count),
            row_offsets,
            get_slice(keys_, first_key, row_offsets.back()),
            get_slice(values_, first_key, row_offsets.back()),
            static_cast<uint32_t>(end - begin - row_count),
            get_slice(weights_, first_row, row_count),
            get_slice(fields_, first_key, row_offsets.back()),
            get_slice(kept_texts_, first_row, row_count),
            get_slice(all_labels_, first_row * label_count, row_count * label_count)};
  }

 private:
  template <typename Value>
  static std::span<const Value> get_slice(const std::vector<Value>& values, size_t offset,
                                          size_t count) {
    return values.empty() ? std::span(values) : std::span(values).subspan(offset, count);
  }

  std::vector<float> labels_;
  std::vector<uint32_t> row_offsets_;
  std::vector<uint64_t> keys_;
  std::vector<float> values_;
  uint32_t bad_row_count_;
  std::vector<float> weights_;
  std::vector<uint32_t> fields_;
  std::vector<std::string> kept_texts_;
  std::vector<float> all_labels_;
};

}  // namespace spotps::data
