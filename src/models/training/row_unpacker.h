#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "base/scratch_array.h"
#include "models/training/unit_examples.h"

namespace spotps::models {

// A key offset is a key index times this, which saves a shift in each access.
constexpr uint32_t kKeyOffsetScale = 32;

// The features of a row, followed by the intercept and base::kLaneCount - 1 null keys, all of value
// 1. A null key also replaces each singleton. The base::kLaneCount null keys follow the intercept
// in the order of key indexes.
struct UnpackedRow {
  uint32_t index;
  uint32_t length;
  const uint32_t* key_offsets;
  const float* values;  // Unspecified if the examples have no values.
};

// Both give the same results.
enum class InstructionSet { kPortable, kBest };

// Unpacks a few rows at a time, so that they stay in the L1 cache. Not thread-safe.
class RowUnpacker {
 public:
  explicit RowUnpacker(const UnitExamples& examples,
                       InstructionSet instructions = InstructionSet::kBest);

  // The result is valid until the next call. As many of a row's key_offsets are readable as the
  // longest row has.
  std::span<const UnpackedRow> unpack_rows(std::span<const uint32_t> rows);

  // Prefetches what prefetch_features reads.
  void prefetch_offsets(size_t row) const {
    base::prefetch_line(&examples_.row_offsets[row]);
    if (examples_.is_packed()) base::prefetch_line(&examples_.packed_features.rare_offsets[row]);
  }

  // Covers a usual row. The hardware continues with a longer one.
  void prefetch_features(size_t row) const {
    const auto prefetch_lines = [](const auto* first, size_t line_count) {
      for (size_t line = 0; line < line_count; ++line) {
        base::prefetch_line(first + line * base::kCacheLineBytes / sizeof(*first));
      }
    };
    const size_t offset = examples_.row_offsets[row];
    const PackedFeatures& packed = examples_.packed_features;
    if (examples_.is_packed()) {
      prefetch_lines(packed.ids.data() + offset, 2);
      prefetch_lines(packed.rare_numbers.data() + packed.rare_offsets[row], 2);
    } else {
      prefetch_lines(examples_.key_indexes.data() + offset, 4);
    }
    if (!examples_.values.empty()) prefetch_lines(examples_.values.data() + offset, 4);
  }

 private:
  const UnitExamples& examples_;
  bool uses_avx2_;
  std::vector<UnpackedRow> rows_;
  base::ScratchArray<uint32_t> key_offsets_;
  base::ScratchArray<float> values_;
};

}  // namespace spotps::models
