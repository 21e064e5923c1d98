#include "models/dcn/integer_blocks.h"

#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <random>

#include "base/hash.h"
#include "base/vectorize.h"

namespace spotps::models::dcn {
namespace {

// Squares of larger values, and products of two scales, are normal numbers.
constexpr float kMinScale = 1e-12F;
constexpr size_t kNoiseOffsetCount = 2048;

// Values that are spread evenly over (-0.5, 0.5), in random order. Every window of
// kNoiseOffsetCount has each of them once.
const float* get_rounding_noise() {
  static const auto noise = [] {
    std::array<float, kNoiseOffsetCount + Int8Format::kDepth * kBlockWordCount> values;
    for (size_t index = 0; index < kNoiseOffsetCount; ++index) {
      values[index] = (static_cast<float>(index) + 0.5F) / kNoiseOffsetCount - 0.5F;
    }
    std::shuffle(values.begin(), values.begin() + kNoiseOffsetCount, std::mt19937());
    for (size_t index = kNoiseOffsetCount; index < values.size(); ++index) {
      values[index] = values[index - kNoiseOffsetCount];
    }
    return values;
  }();
  return noise.data();
}

// The low 16 bits of the result are the nearest integer to value, plus offset.
inline uint32_t round_value(float value, float offset = 0) {
  return std::bit_cast<uint32_t>(value + (0x1.8p23F + offset));
}

// Orders like the magnitude of value. Unlike a maximum of floats, one of integers is vectorized.
inline int32_t get_magnitude_bits(float value) { return std::bit_cast<int32_t>(value) & INT32_MAX; }

// The sizes of kWidth vectors.
template <size_t kWidth>
struct VectorSizes {
  // Also returns the inverse scales.
  std::array<float, kWidth> choose_scales(float max_value, float max_norm, float* scales) const {
    std::array<float, kWidth> factors;
#pragma GCC unroll 1
    for (size_t index = 0; index < kWidth; ++index) {
      // As integers, NaNs without their sign are the largest.
      const float scale = std::bit_cast<float>(
          std::max({get_magnitude_bits(std::bit_cast<float>(max_bits[index]) * (1 / max_value)),
                    get_magnitude_bits(std::sqrt(square_sums[index]) * (1 / max_norm)),
                    get_magnitude_bits(kMinScale)}));
      scales[index] = scale;
      factors[index] = 1 / scale;
    }
    return factors;
  }

  int32_t max_bits[kWidth] = {};
  float square_sums[kWidth] = {};
};

template <typename Format>
inline uint32_t encode_left_pair(float first, float second) {
  if constexpr (Format::kSumsPerWord == 1) {
    return (round_value(first) & 0xffff) | round_value(second) << 16;
  } else {
    const uint32_t upper_half = round_value(first, Format::kLeftOffset) << 16 |
                                round_value(second, Format::kLeftOffset) << 24;
    return upper_half | upper_half >> 16;
  }
}

// A copy of a part of a matrix, padded with zeros, whose columns are the vectors of a block.
template <typename Block>
struct ColumnVectors {
  static constexpr size_t kWidth = Block::kWidth;

  ColumnVectors(MatrixView<float> matrix, size_t first_row, size_t first_column) {
    const size_t row_count = std::min(Block::kDepth, matrix.row_count - first_row);
    const size_t column_count = std::min(kWidth, matrix.column_count - first_column);
    const size_t stride = matrix.get_stride();
    pair_count = count_pairs(row_count);
    if (column_count < kWidth || row_count < 2 * pair_count)
      std::memset(values, 0, 2 * pair_count * sizeof(values[0]));
    for (size_t row = 0; row < row_count; ++row) {
      if (matrix.is_transposed) {
        const float* const source = matrix.values + first_column * stride + first_row + row;
        for (size_t column = 0; column < column_count; ++column)
          values[row][column] = source[column * stride];
        continue;
      }
      const float* const source = matrix.values + (first_row + row) * stride + first_column;
      if (column_count == kWidth) {
#pragma omp simd
        for (size_t column = 0; column < kWidth; ++column) values[row][column] = source[column];
      } else {
        std::copy_n(source, column_count, values[row]);
      }
    }
  }

  VectorSizes<kWidth> measure_sizes() const {
    VectorSizes<kWidth> sizes;
    for (size_t pair = 0; pair < pair_count; ++pair) {
#pragma omp simd
      for (size_t column = 0; column < kWidth; ++column) {
        const float first = values[pair][column];
        const float second = values[pair + pair_count][column];
        const int32_t bits = std::max(get_magnitude_bits(first), get_magnitude_bits(second));
        sizes.max_bits[column] = bits > sizes.max_bits[column] ? bits : sizes.max_bits[column];
        sizes.square_sums[column] += first * first + second * second;
      }
    }
    return sizes;
  }

  size_t pair_count;
  alignas(64) float values[Block::kDepth][kWidth];
};

template <typename Format>
SPOTPS_VECTORIZED [[gnu::flatten]] void encode_block(
    MatrixView<float> matrix, size_t first_row, size_t first_column,
    LeftBlock<Format, LeftLayout::kRowMajor>& block) {
  const size_t row_count = std::min(block.kWidth, matrix.row_count - first_row);
  const size_t depth = std::min(block.kDepth, matrix.column_count - first_column);
  const size_t pair_count = count_pairs(depth);
  const float* rows = matrix.values + first_row * matrix.column_count + first_column;
  size_t stride = matrix.column_count;
  float padded_rows[kBlockWordCount * Format::kDepth];
  if (row_count < block.kWidth || depth < 2 * pair_count) {
    std::fill_n(padded_rows, block.kWidth * 2 * pair_count, 0.0F);
    for (size_t row = 0; row < row_count; ++row)
      std::copy_n(rows + row * stride, depth, padded_rows + row * 2 * pair_count);
    rows = padded_rows;
    stride = 2 * pair_count;
  }
  VectorSizes<kBlockWordCount> sizes;
  for (size_t row = 0; row < block.kWidth; ++row) {
    int32_t max_bits = 0;
    float square_sum = 0;
#pragma omp simd reduction(max : max_bits) reduction(+ : square_sum)
    for (size_t index = 0; index < 2 * pair_count; ++index) {
      const float value = rows[row * stride + index];
      const int32_t bits = get_magnitude_bits(value);
      max_bits = bits > max_bits ? bits : max_bits;
      square_sum += value * value;
    }
    sizes.max_bits[row] = max_bits;
    sizes.square_sums[row] = square_sum;
  }
  const auto factors = sizes.choose_scales(Format::kMaxLeftValue, Format::kMaxNorm, block.scales);
  for (size_t row = 0; row < block.kWidth; ++row) {
    const float* const values = rows + row * stride;
    const float factor = factors[row];
#pragma omp simd
    for (size_t pair = 0; pair < pair_count; ++pair) {
      block.words[row * block.kRowStride + pair] =
          encode_left_pair<Format>(values[pair] * factor, values[pair + pair_count] * factor);
    }
  }
}

// The block's rows are the columns of matrix.
template <typename Format>
SPOTPS_VECTORIZED [[gnu::flatten]] void encode_block(
    MatrixView<float> matrix, size_t first_row, size_t first_column, const float* noise,
    LeftBlock<Format, LeftLayout::kPairMajor>& block) {
  const ColumnVectors<LeftBlock<Format, LeftLayout::kPairMajor>> vectors(matrix, first_row,
                                                                         first_column);
  const auto factors =
      vectors.measure_sizes().choose_scales(Format::kMaxLeftValue, Format::kMaxNorm, block.scales);
  for (size_t pair = 0; pair < vectors.pair_count; ++pair, noise += 2 * kBlockWordCount) {
#pragma omp simd
    for (size_t index = 0; index < kBlockWordCount; ++index) {
      block.words[pair * kBlockWordCount + index] = encode_left_pair<Format>(
          vectors.values[pair][index] * factors[index] + noise[index],
          vectors.values[pair + vectors.pair_count][index] * factors[index] +
              noise[kBlockWordCount + index]);
    }
  }
}

template <typename Format>
SPOTPS_VECTORIZED [[gnu::flatten]] void encode_block(MatrixView<float> matrix, size_t first_row,
                                                     size_t first_column,
                                                     RightBlock<Format>& block) {
  const ColumnVectors<RightBlock<Format>> vectors(matrix, first_row, first_column);
  const auto factors =
      vectors.measure_sizes().choose_scales(Format::kMaxRightValue, Format::kMaxNorm, block.scales);
  uint32_t lower_sums[kBlockWordCount] = {};
  uint32_t upper_sums[kBlockWordCount] = {};
  for (size_t pair = 0; pair < vectors.pair_count; ++pair) {
    const float* const firsts = vectors.values[pair];
    const float* const seconds = vectors.values[pair + vectors.pair_count];
#pragma omp simd
    for (size_t index = 0; index < kBlockWordCount; ++index) {
      const uint32_t first = round_value(firsts[index] * factors[index]);
      const uint32_t second = round_value(seconds[index] * factors[index]);
      if constexpr (Format::kSumsPerWord == 1) {
        block.words[pair][index] = (first & 0xffff) | second << 16;
      } else {
        const size_t upper_index = index + kBlockWordCount;
        const uint32_t third = round_value(firsts[upper_index] * factors[upper_index]);
        const uint32_t fourth = round_value(seconds[upper_index] * factors[upper_index]);
        block.words[pair][index] =
            (first & 0xff) | (second & 0xff) << 8 | (third & 0xff) << 16 | fourth << 24;
        lower_sums[index] += first + second;
        upper_sums[index] += third + fourth;
      }
    }
  }
  std::ranges::fill(block.initial_sums, 0);
  if constexpr (Format::kSumsPerWord == 2) {
    for (size_t index = 0; index < kBlockWordCount; ++index) {
      block.initial_sums[index] = (-Format::kLeftOffset * lower_sums[index] & 0xffff) |
                                  -Format::kLeftOffset * upper_sums[index] << 16;
    }
    for (float& scale : block.scales) scale *= 0x1p-16F;
  }
}

// Calls encode(index of a row or column, offset in the added depth, block) for each new block.
template <typename Block, typename Encoder>
void append_blocks(size_t width, size_t added_depth, BlockMatrix<Block>& matrix, Encoder encode) {
  SPOTPS_CHECK(width == matrix.get_width());
  const size_t previous_depth = matrix.extend_depth(added_depth);
  for (size_t index = 0; index < width; index += Block::kWidth) {
    for (size_t offset = 0; offset < added_depth; offset += Block::kDepth) {
      encode(index, offset, *matrix.find_block(index, previous_depth + offset));
    }
  }
}

}  // namespace

template <typename Format>
void append_left_blocks(MatrixView<float> matrix, LeftMatrix<Format, LeftLayout::kRowMajor>& left) {
  SPOTPS_CHECK(!matrix.is_transposed);
  append_blocks(
      matrix.row_count, matrix.column_count, left,
      [&](size_t row, size_t column, auto& block) { encode_block(matrix, row, column, block); });
}

template <typename Format>
void append_left_blocks(MatrixView<float> matrix, uint64_t& random_state,
                        LeftMatrix<Format, LeftLayout::kPairMajor>& left) {
  static_assert(Format::kDepth <= Int8Format::kDepth);  // For the noise.
  SPOTPS_CHECK(matrix.is_transposed);
  const float* const noise = get_rounding_noise();
  append_blocks(matrix.row_count, matrix.column_count, left,
                [&](size_t row, size_t column, auto& block) {
                  encode_block(matrix.transpose(), /*first_row=*/column, /*first_column=*/row,
                               noise + base::mix64(random_state++) % kNoiseOffsetCount, block);
                });
}

template <typename Format>
void append_right_blocks(MatrixView<float> matrix, RightMatrix<Format>& right) {
  append_blocks(
      matrix.column_count, matrix.row_count, right,
      [&](size_t column, size_t row, auto& block) { encode_block(matrix, row, column, block); });
}

template void append_left_blocks(MatrixView<float>,
                                 LeftMatrix<Int16Format, LeftLayout::kRowMajor>&);
template void append_left_blocks(MatrixView<float>, LeftMatrix<Int8Format, LeftLayout::kRowMajor>&);
template void append_left_blocks(MatrixView<float>, uint64_t&,
                                 LeftMatrix<Int8Format, LeftLayout::kPairMajor>&);
template void append_right_blocks(MatrixView<float>, RightMatrix<Int16Format>&);
template void append_right_blocks(MatrixView<float>, RightMatrix<Int8Format>&);

}  // namespace spotps::models::dcn
