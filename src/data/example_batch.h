#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>

#include "base/errors.h"

namespace spotps::data {

// Consecutive rows in compressed sparse row form. A view: it is valid only during the callback
// that receives it. A row may have no features, and a key may repeat within a row.
struct ExampleBatch {
  std::span<const float> labels;  // Each row's first label; 0 if it is missing.
  // Row i has the features [row_offsets[i], row_offsets[i + 1]); row_offsets[0] is 0.
  std::span<const uint32_t> row_offsets;
  std::span<const uint64_t> keys;
  // Finite and parallel to keys, or empty if every value in this batch is 1.
  std::span<const float> values;
  // Malformed rows that were skipped directly after this batch's last row. A batch may consist of
  // bad rows alone.
  uint32_t bad_row_count = 0;
  // Finite, not negative and parallel to labels, or empty if every weight in this batch is 1.
  std::span<const float> weights = {};
  // Each feature's field index, from 0: its column among the feature columns. Parallel to keys if
  // ReaderOptions::includes_fields is set and the file stores fields, else empty.
  std::span<const uint32_t> fields = {};
  // Parallel to labels if the schema has kept_columns, else empty. See kept_cells.h.
  std::span<const std::string> kept_texts = {};
  // If several labels are read, all of them, row by row; NaN for a missing one. Otherwise empty.
  std::span<const float> all_labels = {};

  size_t get_row_count() const { return labels.size(); }
  size_t get_label_count() const {
    return all_labels.empty() ? 1 : all_labels.size() / labels.size();
  }
  // Returns get_label_count() labels for each row.
  std::span<const float> get_all_labels() const { return all_labels.empty() ? labels : all_labels; }
  std::span<const float> get_labels(size_t row_index) const {
    return get_all_labels().subspan(row_index * get_label_count(), get_label_count());
  }
  float get_weight(size_t row_index) const { return weights.empty() ? 1 : weights[row_index]; }
};

struct ReaderOptions {
  bool includes_fields = false;
};

// An error stops the read and is returned unchanged.
using BatchCallback = absl::FunctionRef<Status(const ExampleBatch&)>;

}  // namespace spotps::data
