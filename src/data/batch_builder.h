#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "data/example_batch.h"

namespace spotps::data {

// Accumulates rows into the arrays behind an ExampleBatch. Reuses its memory across batches.
class BatchBuilder {
 public:
  // Returns space for count more keys of the current row; commit_keys says how many were written.
  uint64_t* reserve_keys(size_t count) {
    if (key_count_ + count > keys_.size()) keys_.resize(2 * (key_count_ + count));
    return keys_.data() + key_count_;
  }
  void commit_keys(size_t count) { key_count_ += count; }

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

  void finish_row(float label) {
    labels_.push_back(label);
    row_offsets_.push_back(key_count_);
  }

  // Removes the features that were added since the last finish_row.
  void discard_row() {
    key_count_ = row_offsets_.back();
    values_.resize(std::min(values_.size(), key_count_));
  }

  size_t get_row_count() const { return labels_.size(); }
  size_t get_key_count() const { return key_count_; }

  // Whether the batch has reached the size that stays in the L2 cache beside its consumer's data.
  bool is_full() const { return key_count_ + labels_.size() >= 8192; }

  // Passes the batch to callback, unless it is empty, and starts a new one.
  Status flush(BatchCallback callback, uint32_t bad_row_count = 0) {
    if (labels_.empty() && bad_row_count == 0) return {};
    if (!values_.empty()) values_.resize(key_count_, 1);
    Status status =
        callback({labels_, row_offsets_, {keys_.data(), key_count_}, values_, bad_row_count});
    clear();
    return status;
  }

  void clear() {
    labels_.clear();
    row_offsets_.resize(1);
    values_.clear();
    key_count_ = 0;
  }

 private:
  std::vector<float> labels_;
  std::vector<uint32_t> row_offsets_ = {0};
  std::vector<uint64_t> keys_;  // The first key_count_ elements are in use.
  std::vector<float> values_;   // Ends at the last value other than 1.
  size_t key_count_ = 0;
};

}  // namespace spotps::data
