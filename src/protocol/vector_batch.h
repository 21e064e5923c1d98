#pragma once

#include <algorithm>
#include <array>
#include <limits>

#include "base/lanes.h"
#include "protocol/compact_rows.h"

namespace spotps::protocol {

constexpr size_t kVectorBatchSize = 16;

// Converts the vectors of up to kVectorBatchSize compact rows. One vector's conversion is a long
// dependency chain, so each stage handles the whole batch. Count is the type of the factor count.
template <typename Level, typename Count>
class VectorBatch {
 public:
  explicit VectorBatch(Count factor_count) : factor_count_(factor_count) {
    std::fill_n(values_.begin(), kVectorBatchSize * get_stride(), 0);
    std::fill_n(levels_.begin(), kVectorBatchSize * get_stride(), 0);
  }

  // Returns a vector's values. They are padded to whole Lanes, and the padding must stay 0.
  float* get_values(size_t index) { return values_.data() + index * get_stride(); }

  // The encoded vectors are row_bytes apart.
  void decode(const std::byte* first_vector, size_t row_bytes, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      std::memcpy(&levels_[index * get_stride()], first_vector + index * row_bytes + kScaleBytes,
                  factor_count_ * sizeof(Level));
    }
    for (size_t index = 0; index < kVectorBatchSize * get_stride(); ++index)
      values_[index] = levels_[index];
    for (size_t index = 0; index < count; ++index) {
      const float scale = FieldReader(first_vector + index * row_bytes).read_number<Bfloat16>();
      for (size_t column = 0; column < get_stride(); column += base::kLaneCount) {
        base::view_lanes(get_values(index)[column]) *= scale;
      }
    }
  }

  // Rounds to nearest, and overwrites the values. Returns the bits of the largest magnitude, which
  // show a value that is not finite.
  uint32_t encode(std::byte* first_vector, size_t row_bytes, size_t count) {
    constexpr float kMinScale = 1e-30F;
    constexpr float kRoundingOffset = 0x1.8p23F;  // A sum with it has an integer in its low bits.
    std::fill(get_values(count), get_values(kVectorBatchSize), 0);
    std::array<float, kVectorBatchSize> multipliers;
    find_max_magnitudes(multipliers.data());
    std::array<uint32_t, kVectorBatchSize> scales;
    uint32_t max_bits = 0;
#pragma GCC unroll 1  // GCC does not vectorize the loop once it has unrolled a constant count.
    for (size_t index = 0; index < kVectorBatchSize; ++index) {
      max_bits = std::max(max_bits, std::bit_cast<uint32_t>(multipliers[index]));
      const float min_scale =
          multipliers[index] * (1.0F / std::numeric_limits<Level>::max()) + kMinScale;
      scales[index] = (std::bit_cast<uint32_t>(min_scale) + 0xffff) >> 16;
      multipliers[index] = 1 / std::bit_cast<float>(scales[index] << 16);
    }
    for (size_t index = 0; index < count; ++index) {
      for (size_t column = 0; column < get_stride(); column += base::kLaneCount) {
        base::Lanes& values = base::view_lanes(get_values(index)[column]);
        values = values * multipliers[index];
      }
    }
    for (size_t index = 0; index < kVectorBatchSize * get_stride(); ++index) {
      levels_[index] = static_cast<Level>(std::bit_cast<int32_t>(values_[index] + kRoundingOffset));
    }
    for (size_t index = 0; index < count; ++index) {
      std::byte* const vector = first_vector + index * row_bytes;
      FieldWriter(vector).write_code(static_cast<Bfloat16::Code>(scales[index]));
      std::memcpy(vector + kScaleBytes, &levels_[index * get_stride()],
                  factor_count_ * sizeof(Level));
    }
    return max_bits;
  }

 private:
  static constexpr size_t kScaleBytes = sizeof(Bfloat16::Code);

  size_t get_stride() const {
    return (factor_count_ + base::kLaneCount - 1) / base::kLaneCount * base::kLaneCount;
  }

  // Compares bits, which order NaN above infinity.
  void find_max_magnitudes(float* magnitudes) {
    using base::IntegerLanes;
    const auto keep_max = [](IntegerLanes& left, const IntegerLanes& right) {
      left = left > right ? left : right;
    };
    for (size_t first_index = 0; first_index < kVectorBatchSize; first_index += base::kLaneCount) {
      IntegerLanes maxima[base::kLaneCount];
      for (size_t index = 0; index < base::kLaneCount; ++index) {
        IntegerLanes maximum = {};
        for (size_t column = 0; column < get_stride(); column += base::kLaneCount) {
          keep_max(maximum, reinterpret_cast<IntegerLanes>(
                                base::view_lanes(get_values(first_index + index)[column])) &
                                INT32_MAX);
        }
        maxima[index] = maximum;
      }
      base::reduce_each(maxima, keep_max);
      base::view_lanes(magnitudes[first_index]) = reinterpret_cast<base::Lanes>(maxima[0]);
    }
  }

  Count factor_count_;
  alignas(64) std::array<float, kVectorBatchSize * kMaxCompactFactorCount> values_;
  alignas(64) std::array<Level, kVectorBatchSize * kMaxCompactFactorCount> levels_;
};

// Calls process_batch(first_index, count) for batches that cover row_count rows. Rows without
// factors are one batch.
template <typename ProcessBatch>
void for_each_vector_batch(size_t row_count, size_t factor_count, ProcessBatch process_batch) {
  const size_t batch_size = factor_count == 0 ? row_count : kVectorBatchSize;
  for (size_t first_index = 0; first_index < row_count; first_index += batch_size) {
    process_batch(first_index, std::min(batch_size, row_count - first_index));
  }
}

}  // namespace spotps::protocol
