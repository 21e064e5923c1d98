#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "base/errors.h"

namespace spotps::data {

// Consecutive rows in compressed sparse row form. A view: it is valid only during the callback
// that receives it. A row may have no features, and a key may repeat within a row.
struct ExampleBatch {
  std::span<const float> labels;
  // Row i has the features [row_offsets[i], row_offsets[i + 1]); row_offsets[0] is 0.
  std::span<const uint32_t> row_offsets;
  std::span<const uint64_t> keys;
  // Finite and parallel to keys, or empty if every value in this batch is 1.
  std::span<const float> values;
  // Malformed rows that were skipped directly after this batch's last row. A batch may consist of
  // bad rows alone.
  uint32_t bad_row_count = 0;

  size_t get_row_count() const { return labels.size(); }
};

// An error stops the read and is returned unchanged.
using BatchCallback = absl::FunctionRef<Status(const ExampleBatch&)>;

}  // namespace spotps::data
