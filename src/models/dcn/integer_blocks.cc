#include "models/dcn/integer_blocks.h"

#include <array>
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

// Explicit vectors, since GCC 12 reduces and peels plain loops with scalar instructions. Functions
// that pass them are always inlined, so their calling convention does not matter.
constexpr size_t kLaneCount = 8;
using Floats [[gnu::vector_size(32)]] = float;
using Words [[gnu::vector_size(32)]] = uint32_t;

[[gnu::always_inline]] inline Floats load_floats(const float* values) {
  Floats vector;
  std::memcpy(&vector, values, sizeof(vector));
  return vector;
}

template <typename Vector, typename Value>
[[gnu::always_inline]] inline void store_vector(Vector vector, Value* values) {
  std::memcpy(values, &vector, sizeof(vector));
}

// Returns second if either is NaN.
[[gnu::always_inline]] inline Floats find_maxima(Floats first, Floats second) {
  return first > second ? first : second;
}

// The low 16 bits of each result are the nearest integer to its value, plus offset.
[[gnu::always_inline]] inline Words round_values(Floats values, float offset = 0) {
  return reinterpret_cast<Words>(values + (0x1.8p23F + offset));
}

// The sizes of 8 vectors of a block, or of 8 parts of one.
struct Sizes {
  [[gnu::always_inline]] void add_pair(const float* first_values, const float* second_values) {
    const Floats first = load_floats(first_values);
    const Floats second = load_floats(second_values);
    max_values = find_maxima(
        max_values,
        find_maxima(reinterpret_cast<Floats>(reinterpret_cast<Words>(first) & INT32_MAX),
                    reinterpret_cast<Floats>(reinterpret_cast<Words>(second) & INT32_MAX)));
    square_sums += first * first + second * second;
  }

  [[gnu::always_inline]] Floats choose_scales(float max_value, float max_norm) const {
    Floats norms = square_sums;
    for (size_t lane = 0; lane < kLaneCount; ++lane) norms[lane] = std::sqrt(norms[lane]);
    return find_maxima(find_maxima(max_values * (1 / max_value), Floats{} + kMinScale),
                       norms * (1 / max_norm));
  }

  Floats max_values = {};
  Floats square_sums = {};
};

// Lane i of the result merges two lanes of the arguments' 16: kLanes[i], and the one kDistance
// later.
template <int kDistance, int... kLanes>
[[gnu::always_inline]] inline Sizes merge_lanes(const Sizes& first, const Sizes& second) {
  return {
      find_maxima(
          __builtin_shufflevector(first.max_values, second.max_values, kLanes...),
          __builtin_shufflevector(first.max_values, second.max_values, (kLanes + kDistance)...)),
      __builtin_shufflevector(first.square_sums, second.square_sums, kLanes...) +
          __builtin_shufflevector(first.square_sums, second.square_sums, (kLanes + kDistance)...)};
}

[[gnu::always_inline]] inline Sizes merge_neighbors(const Sizes& first, const Sizes& second) {
  return merge_lanes<1, 0, 2, 8, 10, 4, 6, 12, 14>(first, second);
}

// Lane i of the result merges all lanes of parts[i].
[[gnu::always_inline]] inline Sizes merge_parts(const Sizes (&parts)[kLaneCount]) {
  return merge_lanes<4, 0, 1, 2, 3, 8, 9, 10, 11>(
      merge_neighbors(merge_neighbors(parts[0], parts[1]), merge_neighbors(parts[2], parts[3])),
      merge_neighbors(merge_neighbors(parts[4], parts[5]), merge_neighbors(parts[6], parts[7])));
}

template <typename Format>
[[gnu::always_inline]] inline Words encode_left_pairs(Floats first, Floats second) {
  if constexpr (Format::kSumsPerWord == 1) {
    return (round_values(first) & 0xffff) | round_values(second) << 16;
  } else {
    const Words upper_halves = round_values(first, Format::kLeftOffset) << 16 |
                               round_values(second, Format::kLeftOffset) << 24;
    return upper_halves | upper_halves >> 16;
  }
}

// The values of one block, as rows of a matrix.
struct BlockSource {
  const float* get_row(size_t row) const { return values + row * stride; }

  const float* values;
  size_t stride;
};

// Returns row_count x column_count values of matrix. Copies them to buffer if they are transposed,
// or if they extend beyond the matrix, where they are 0.
BlockSource find_source(MatrixView<float> matrix, size_t first_row, size_t first_column,
                        size_t row_count, size_t column_count, float* buffer) {
  const size_t stored_row_count = std::min(row_count, matrix.row_count - first_row);
  const size_t stored_column_count = std::min(column_count, matrix.column_count - first_column);
  const bool is_complete = stored_row_count == row_count && stored_column_count == column_count;
  const size_t stride = matrix.get_stride();
  if (is_complete && !matrix.is_transposed)
    return {matrix.values + first_row * stride + first_column, stride};
  if (!is_complete) std::fill_n(buffer, row_count * column_count, 0.0F);
  for (size_t row = 0; row < stored_row_count; ++row) {
    float* const target = buffer + row * column_count;
    if (matrix.is_transposed) {
      const float* const source = matrix.values + first_column * stride + first_row + row;
      for (size_t column = 0; column < stored_column_count; ++column)
        target[column] = source[column * stride];
    } else {
      std::copy_n(matrix.values + (first_row + row) * stride + first_column, stored_column_count,
                  target);
    }
  }
  return {buffer, column_count};
}

// Chooses the scales of the columns of source, and stores their inverses in factors.
template <typename Block, size_t kVectorCount>
[[gnu::always_inline]] inline void scale_columns(BlockSource source, size_t pair_count,
                                                 float max_value, float max_norm, Block& block,
                                                 Floats (&factors)[kVectorCount]) {
  Sizes sizes[kVectorCount];
  for (size_t pair = 0; pair < pair_count; ++pair) {
    // Such blocks are deferred, and so are seldom in the cache.
    __builtin_prefetch(reinterpret_cast<const uint32_t*>(block.words) + pair * kBlockWordCount);
#pragma GCC unroll 4
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      sizes[vector].add_pair(source.get_row(pair) + vector * kLaneCount,
                             source.get_row(pair + pair_count) + vector * kLaneCount);
    }
  }
#pragma GCC unroll 4
  for (size_t vector = 0; vector < kVectorCount; ++vector) {
    const Floats scales = sizes[vector].choose_scales(max_value, max_norm);
    store_vector(scales, block.scales + vector * kLaneCount);
    factors[vector] = 1 / scales;
  }
}

template <typename Format>
SPOTPS_VECTORIZED void encode_block(MatrixView<float> matrix, size_t first_row, size_t first_column,
                                    LeftBlock<Format, LeftLayout::kRowMajor>& block) {
  const size_t pair_count =
      count_pairs(std::min(Format::kDepth, matrix.column_count - first_column));
  float buffer[kBlockWordCount * Format::kDepth];
  const BlockSource source =
      find_source(matrix, first_row, first_column, kBlockWordCount, 2 * pair_count, buffer);
  Floats factors[kBlockWordCount / kLaneCount];
  for (size_t row = 0; row < kBlockWordCount; row += kLaneCount) {
    Sizes parts[kLaneCount];
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const float* const values = source.get_row(row + lane);
      Sizes sizes;
      for (size_t pair = 0; pair < pair_count; pair += kLaneCount)
        sizes.add_pair(values + pair, values + pair_count + pair);
      parts[lane] = sizes;
    }
    const Floats scales = merge_parts(parts).choose_scales(Format::kMaxLeftValue, Format::kMaxNorm);
    store_vector(scales, block.scales + row);
    factors[row / kLaneCount] = 1 / scales;
  }
  for (size_t row = 0; row < kBlockWordCount; ++row) {
    const float* const values = source.get_row(row);
    const float factor = factors[row / kLaneCount][row % kLaneCount];
    for (size_t pair = 0; pair < pair_count; pair += kLaneCount) {
      store_vector(encode_left_pairs<Format>(load_floats(values + pair) * factor,
                                             load_floats(values + pair_count + pair) * factor),
                   block.words + row * block.kRowStride + pair);
    }
  }
}

// The block's rows are the columns of matrix.
template <typename Format>
SPOTPS_VECTORIZED void encode_block(MatrixView<float> matrix, size_t first_row, size_t first_column,
                                    const float* noise,
                                    LeftBlock<Format, LeftLayout::kPairMajor>& block) {
  const size_t pair_count = count_pairs(std::min(Format::kDepth, matrix.row_count - first_row));
  float buffer[Format::kDepth * kBlockWordCount];
  const BlockSource source =
      find_source(matrix, first_row, first_column, 2 * pair_count, kBlockWordCount, buffer);
  Floats factors[kBlockWordCount / kLaneCount];
  scale_columns(source, pair_count, Format::kMaxLeftValue, Format::kMaxNorm, block, factors);
  for (size_t pair = 0; pair < pair_count; ++pair) {
#pragma GCC unroll 2
    for (size_t index = 0; index < kBlockWordCount; index += kLaneCount, noise += 2 * kLaneCount) {
      const Floats factor = factors[index / kLaneCount];
      store_vector(encode_left_pairs<Format>(
                       load_floats(source.get_row(pair) + index) * factor + load_floats(noise),
                       load_floats(source.get_row(pair + pair_count) + index) * factor +
                           load_floats(noise + kLaneCount)),
                   block.words + pair * kBlockWordCount + index);
    }
  }
}

template <typename Format>
SPOTPS_VECTORIZED void encode_block(MatrixView<float> matrix, size_t first_row, size_t first_column,
                                    RightBlock<Format>& block) {
  constexpr size_t kWidth = RightBlock<Format>::kWidth;
  const size_t pair_count = count_pairs(std::min(Format::kDepth, matrix.row_count - first_row));
  float buffer[Format::kDepth * kWidth];
  const BlockSource source =
      find_source(matrix, first_row, first_column, 2 * pair_count, kWidth, buffer);
  Floats factors[kWidth / kLaneCount];
  scale_columns(source, pair_count, Format::kMaxRightValue, Format::kMaxNorm, block, factors);
  Words sums[kWidth / kLaneCount] = {};
  for (size_t pair = 0; pair < pair_count; ++pair) {
    Words words[kBlockWordCount / kLaneCount] = {};
#pragma GCC unroll 4
    for (size_t column = 0; column < kWidth; column += kLaneCount) {
      constexpr uint32_t kBitCount = 16 / Format::kSumsPerWord;
      constexpr uint32_t kMask = (1 << kBitCount) - 1;
      const Floats factor = factors[column / kLaneCount];
      const Words first = round_values(load_floats(source.get_row(pair) + column) * factor);
      const Words second =
          round_values(load_floats(source.get_row(pair + pair_count) + column) * factor);
      words[column % kBlockWordCount / kLaneCount] |=
          ((first & kMask) | (second & kMask) << kBitCount) << column / kBlockWordCount * 16;
      sums[column / kLaneCount] += first + second;
    }
    store_vector(words[0], block.words[pair]);
    store_vector(words[1], block.words[pair] + kLaneCount);
  }
  if constexpr (Format::kSumsPerWord == 1) {
    std::ranges::fill(block.initial_sums, 0);
  } else {
    for (size_t vector = 0; vector < 2; ++vector) {
      store_vector((-Format::kLeftOffset * sums[vector] & 0xffff) |
                       -Format::kLeftOffset * sums[vector + 2] << 16,
                   block.initial_sums + vector * kLaneCount);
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
