#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "data/example_batch.h"
#include "data/feature_keys.h"

namespace spotps::data {

// Accumulates rows into the arrays behind an ExampleBatch. Reuses its memory across batches.
class BatchBuilder {
 public:
  explicit BatchBuilder(ReaderOptions options = {}) : includes_fields_(options.includes_fields) {}

  // Returns space for count more keys of the current row; commit_keys says how many were written.
  uint64_t* reserve_keys(size_t count) {
    if (key_count_ + count > keys_.size()) keys_.resize(2 * (key_count_ + count));
    return keys_.data() + key_count_;
  }
  void commit_keys(size_t count) { key_count_ += count; }
  void commit_keys_through(const uint64_t* end) { key_count_ = end - keys_.data(); }

  void add_keys(std::span<const uint64_t> keys) {
    std::ranges::copy(keys, reserve_keys(keys.size()));
    commit_keys(keys.size());
  }

  void add_feature(uint64_t key, float value = 1) {
    if (value != 1) {
      values_.resize(key_count_, 1);
      values_.push_back(value);
    }
    *reserve_keys(1) = key;
    commit_keys(1);
  }

  // Sets the field index of the features that have none yet.
  void assign_field(uint32_t field_index) {
    if (includes_fields_) fields_.resize(key_count_, field_index);
  }

  // As assign_field, for features whose keys come from make_field_key.
  void assign_fields_from_keys() {
    while (includes_fields_ && fields_.size() < key_count_) {
      fields_.push_back(get_field_index(keys_[fields_.size()]));
    }
  }

  [[gnu::always_inline]] void finish_row(float label, float weight = 1) {
    if (weight != 1) {
      weights_.resize(labels_.size(), 1);
      weights_.push_back(weight);
    }
    labels_.push_back(label);
    row_offsets_.push_back(key_count_);
  }

  // Every row has as many labels. One of several may be NaN.
  void finish_row(std::span<const float> labels, float weight) {
    if (labels.size() > 1) all_labels_.insert(all_labels_.end(), labels.begin(), labels.end());
    finish_row(std::isnan(labels.front()) ? 0 : labels.front(), weight);
  }

  // Follows the finish_row of every row, or of none.
  void add_kept_text(std::string text) { kept_texts_.push_back(std::move(text)); }

  // Removes the features that were added since the last finish_row.
  void discard_row() {
    key_count_ = row_offsets_.back();
    values_.resize(std::min(values_.size(), key_count_));
    fields_.resize(std::min(fields_.size(), key_count_));
  }

  bool includes_fields() const { return includes_fields_; }
  size_t get_row_count() const { return labels_.size(); }
  size_t get_key_count() const { return key_count_; }

  // Whether the batch has reached the size that stays in the L2 cache beside its consumer's data.
  bool is_full() const { return key_count_ + labels_.size() >= 8192; }

  // Passes the batch to callback, unless it is empty, and starts a new one.
  Status flush(BatchCallback callback, uint32_t bad_row_count = 0) {
    if (labels_.empty() && bad_row_count == 0) return {};
    if (!values_.empty()) values_.resize(key_count_, 1);
    if (!weights_.empty()) weights_.resize(labels_.size(), 1);
    Status status = callback({labels_, row_offsets_, std::span(keys_).first(key_count_), values_,
                              bad_row_count, weights_, fields_, kept_texts_, all_labels_});
    clear();
    return status;
  }

  void clear() {
    labels_.clear();
    all_labels_.clear();
    row_offsets_.resize(1);
    values_.clear();
    weights_.clear();
    fields_.clear();
    kept_texts_.clear();
    key_count_ = 0;
  }

 private:
  bool includes_fields_;
  std::vector<float> labels_;
  std::vector<float> all_labels_;
  std::vector<uint32_t> row_offsets_ = {0};
  std::vector<uint64_t> keys_;  // The first key_count_ elements are in use.
  std::vector<float> values_;   // Ends at the last value other than 1.
  std::vector<float> weights_;  // Ends at the last weight other than 1.
  std::vector<uint32_t> fields_;
  std::vector<std::string> kept_texts_;
  size_t key_count_ = 0;
};

}  // namespace spotps::data
