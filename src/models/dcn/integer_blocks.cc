#include "models/dcn/integer_blocks.h"

#include <array>
#include <cmath>
#include <cstring>
#include <random>

#include "base/hash.h"
#include "base/prefetch.h"
#include "base/vectorize.h"
#include "models/dcn/vector_types.h"

namespace spotps::models::dcn {
namespace {

// Squares of larger values, and products of two scales, are normal numbers.
constexpr float kMinScale = 1e-12F;
constexpr size_t kNoiseOffsetCount = 2048;
constexpr size_t kMaxNoiseCount = 1024;  // For one block.

// Values that are spread evenly over (-0.5, 0.5), in random order. Every window of
// kNoiseOffsetCount has each of them once.
const float* get_rounding_noise() {
  static const auto noise = [] {
    std::array<float, kNoiseOffsetCount + kMaxNoiseCount> values;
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
template <size_t kLaneCount>
[[gnu::always_inline]] inline Floats<kLaneCount> load_floats(const float* values) {
  Floats<kLaneCount> vector;
  std::memcpy(&vector, values, sizeof(vector));
  return vector;
}

template <typename Vector, typename Value>
[[gnu::always_inline]] inline void store_vector(Vector vector, Value* values) {
  std::memcpy(values, &vector, sizeof(vector));
}

// Returns second if either is NaN.
template <typename Vector>
[[gnu::always_inline]] inline Vector find_maxima(Vector first, Vector second) {
  return first > second ? first : second;
}

// The low 16 bits of each result are the nearest integer to its value, plus offset.
template <size_t kLaneCount>
[[gnu::always_inline]] inline Words<kLaneCount> round_values(Floats<kLaneCount> values,
                                                             float offset) {
  return reinterpret_cast<Words<kLaneCount>>(values + (0x1.8p23F + offset));
}

// The sizes of kLaneCount vectors of a block, or of as many parts of one.
template <typename Format>
struct Sizes {
  static constexpr size_t kLaneCount = Format::kLaneCount;
  static constexpr bool kHasMaxNorm = Format::kMaxNorm < std::numeric_limits<float>::infinity();

  // get_values(member) returns the values of one member of the group.
  template <typename Getter>
  [[gnu::always_inline]] void add_group(Getter get_values) {
    Sizes group;
#pragma GCC unroll 4
    for (size_t member = 0; member < Format::kGroupSize; ++member) {
      const Floats<kLaneCount> values = get_values(member);
      const Sizes sizes = {reinterpret_cast<Words<kLaneCount>>(values) & INT32_MAX,
                           values * values};
      group = member == 0 ? sizes : group.merge_sizes(sizes);
    }
    *this = merge_sizes(group);
  }

  [[gnu::always_inline]] Sizes merge_sizes(const Sizes& other) const {
    if constexpr (!kHasMaxNorm) return {find_maxima(max_bits, other.max_bits)};
    return {find_maxima(max_bits, other.max_bits), square_sums + other.square_sums};
  }

  [[gnu::always_inline]] Floats<kLaneCount> choose_scales(float max_value) const {
    const Floats<kLaneCount> scales =
        find_maxima(Floats<kLaneCount>{} + kMinScale,
                    reinterpret_cast<Floats<kLaneCount>>(max_bits) * (1 / max_value));
    if constexpr (!kHasMaxNorm) return scales;
    Floats<kLaneCount> norms = square_sums;
    for (size_t lane = 0; lane < kLaneCount; ++lane) norms[lane] = std::sqrt(norms[lane]);
    return find_maxima(scales, norms * (1 / Format::kMaxNorm));
  }

  Words<kLaneCount> max_bits = {};  // Of the magnitudes. Those of a NaN are the largest.
  Floats<kLaneCount> square_sums = {};
};

// Lane i of the result is lane i + kShift of first, or, if i has the bit kDistance, lane
// i + kShift - kDistance of second.
template <size_t kDistance, size_t kShift, typename Format, size_t... kLanes>
[[gnu::always_inline]] inline Sizes<Format> select_lanes(const Sizes<Format>& first,
                                                         const Sizes<Format>& second,
                                                         std::index_sequence<kLanes...> /*lanes*/) {
  constexpr size_t kSecondOffset = Format::kLaneCount - kDistance;
  const auto shuffle = [](auto low, auto high) __attribute__((always_inline)) {
    return __builtin_shufflevector(low, high,
                                   (kLanes + kShift + kLanes / kDistance % 2 * kSecondOffset)...);
  };
  return {shuffle(first.max_bits, second.max_bits), shuffle(first.square_sums, second.square_sums)};
}

// Lane i of the result merges the kPartCount neighboring lanes around i of parts[i % kPartCount].
template <size_t kPartCount, typename Format>
[[gnu::always_inline]] inline Sizes<Format> merge_parts(const Sizes<Format>* parts) {
  if constexpr (kPartCount == 1) {
    return *parts;
  } else {
    constexpr size_t kHalf = kPartCount / 2;
    const Sizes<Format> first = merge_parts<kHalf>(parts);
    const Sizes<Format> second = merge_parts<kHalf>(parts + kHalf);
    const auto lanes = std::make_index_sequence<Format::kLaneCount>();
    return select_lanes<kHalf, 0>(first, second, lanes)
        .merge_sizes(select_lanes<kHalf, kHalf>(first, second, lanes));
  }
}

// Rounds the scaled values get_values(member), adds offset, and packs the members of each lane into
// the low bits of a word. Adds the results of round_values to sums.
template <typename Format, typename Getter>
[[gnu::always_inline]] inline Words<Format::kLaneCount> pack_group(
    Getter get_values, float offset, Words<Format::kLaneCount>& sums) {
  constexpr uint32_t kBitCount = 32 / Format::kSumsPerWord / Format::kGroupSize;
  Words<Format::kLaneCount> words = {};
#pragma GCC unroll 4
  for (size_t member = 0; member < Format::kGroupSize; ++member) {
    const auto integers = round_values<Format::kLaneCount>(get_values(member), offset);
    words |= integers << member * kBitCount & ((1U << kBitCount) - 1) << member * kBitCount;
    sums += integers;
  }
  return words;
}

template <typename Format, typename Getter>
[[gnu::always_inline]] inline Words<Format::kLaneCount> pack_left_group(Getter get_values) {
  Words<Format::kLaneCount> unused_sums = {};
  const auto words = pack_group<Format>(get_values, Format::kLeftOffset, unused_sums);
  return Format::kSumsPerWord == 1 ? words : words | words << 16;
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
template <typename Format, typename Block, size_t kVectorCount>
[[gnu::always_inline]] inline void scale_columns(
    BlockSource source, size_t group_count, float max_value, Block& block,
    Floats<Format::kLaneCount> (&factors)[kVectorCount]) {
  constexpr size_t kLaneCount = Format::kLaneCount;
  constexpr size_t kGroupBytes = sizeof(block.words) / count_groups<Format>(Format::kDepth);
  Sizes<Format> sizes[kVectorCount];
  for (size_t group = 0; group < group_count; ++group) {
    // Such blocks are deferred, and so are seldom in the cache.
    for (size_t offset = 0; offset < kGroupBytes; offset += base::kCacheLineBytes)
      __builtin_prefetch(reinterpret_cast<const char*>(block.words) + group * kGroupBytes + offset);
#pragma GCC unroll 4
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      sizes[vector].add_group([&](size_t member) __attribute__((always_inline)) {
        return load_floats<kLaneCount>(source.get_row(group + member * group_count) +
                                       vector * kLaneCount);
      });
    }
  }
#pragma GCC unroll 4
  for (size_t vector = 0; vector < kVectorCount; ++vector) {
    const Floats<kLaneCount> scales = sizes[vector].choose_scales(max_value);
    store_vector(scales, block.scales + vector * kLaneCount);
    factors[vector] = 1 / scales;
  }
}

template <typename Format>
SPOTPS_VECTORIZED void encode_block(MatrixView<float> matrix, size_t first_row, size_t first_column,
                                    LeftBlock<Format, LeftLayout::kRowMajor>& block) {
  constexpr size_t kLaneCount = Format::kLaneCount;
  constexpr size_t kWidth = kLeftBlockWidth;
  const size_t depth =
      base::round_up(std::min(Format::kDepth, matrix.column_count - first_column), kLaneCount);
  const size_t group_count = count_groups<Format>(depth);
  float buffer[kWidth * Format::kDepth];
  const BlockSource source = find_source(matrix, first_row, first_column, kWidth, depth, buffer);
  const auto load_member = [&](size_t row, size_t group, size_t member)
      __attribute__((always_inline)) {
    const size_t column = group + member * group_count;
    return column < depth ? load_floats<kLaneCount>(source.get_row(row) + column)
                          : Floats<kLaneCount>{};
  };
  for (size_t row = 0; row < kWidth; row += kLaneCount) {
    Sizes<Format> parts[kLaneCount];
    for (size_t group = 0; group < group_count; group += kLaneCount) {
#pragma GCC unroll 16
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        parts[lane].add_group([&](size_t member) __attribute__((always_inline)) {
          return load_member(row + lane, group, member);
        });
      }
    }
    const Floats<kLaneCount> scales =
        merge_parts<kLaneCount>(parts).choose_scales(Format::kMaxLeftValue);
    store_vector(scales, block.scales + row);
    float factors[kLaneCount];
    store_vector(1 / scales, factors);
    for (size_t group = 0; group < group_count; group += kLaneCount) {
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        store_vector(pack_left_group<Format>([&](size_t member) __attribute__((always_inline)) {
                       return load_member(row + lane, group, member) * factors[lane];
                     }),
                     block.words + (row + lane) * block.kRowStride + group);
      }
    }
  }
}

// The block's rows are the columns of matrix.
template <typename Format>
SPOTPS_VECTORIZED void encode_block(MatrixView<float> matrix, size_t first_row, size_t first_column,
                                    const float* noise,
                                    LeftBlock<Format, LeftLayout::kGroupMajor>& block) {
  constexpr size_t kLaneCount = Format::kLaneCount;
  constexpr size_t kWidth = kLeftBlockWidth;
  static_assert(Format::kDepth * kWidth <= kMaxNoiseCount);
  const size_t group_count =
      count_groups<Format>(std::min(Format::kDepth, matrix.row_count - first_row));
  float buffer[Format::kDepth * kWidth];
  const BlockSource source = find_source(matrix, first_row, first_column,
                                         Format::kGroupSize * group_count, kWidth, buffer);
  Floats<kLaneCount> factors[kWidth / kLaneCount];
  scale_columns<Format>(source, group_count, Format::kMaxLeftValue, block, factors);
  for (size_t group = 0; group < group_count; ++group) {
#pragma GCC unroll 2
    for (size_t index = 0; index < kWidth; index += kLaneCount) {
      store_vector(pack_left_group<Format>([&](size_t member) __attribute__((always_inline)) {
                     const float* const row = source.get_row(group + member * group_count);
                     return load_floats<kLaneCount>(row + index) * factors[index / kLaneCount] +
                            load_floats<kLaneCount>(noise + member * kLaneCount);
                   }),
                   block.words + group * kWidth + index);
      noise += Format::kGroupSize * kLaneCount;
    }
  }
}

template <typename Format>
SPOTPS_VECTORIZED void encode_block(MatrixView<float> matrix, size_t first_row, size_t first_column,
                                    RightBlock<Format>& block) {
  constexpr size_t kLaneCount = Format::kLaneCount;
  constexpr size_t kVectorCount = Format::kVectorCount;
  constexpr size_t kWidth = RightBlock<Format>::kWidth;
  const size_t group_count =
      count_groups<Format>(std::min(Format::kDepth, matrix.row_count - first_row));
  float buffer[Format::kDepth * kWidth];
  const BlockSource source = find_source(matrix, first_row, first_column,
                                         Format::kGroupSize * group_count, kWidth, buffer);
  Floats<kLaneCount> factors[kWidth / kLaneCount];
  scale_columns<Format>(source, group_count, Format::kMaxRightValue, block, factors);
  Words<kLaneCount> sums[kWidth / kLaneCount] = {};
  for (size_t group = 0; group < group_count; ++group) {
    Words<kLaneCount> words[kVectorCount] = {};
#pragma GCC unroll 4
    for (size_t part = 0; part < kWidth / kLaneCount; ++part) {
      const auto get_values = [&](size_t member) __attribute__((always_inline)) {
        const float* const row = source.get_row(group + member * group_count);
        return load_floats<kLaneCount>(row + part * kLaneCount) * factors[part];
      };
      words[part % kVectorCount] |= pack_group<Format>(get_values, /*offset=*/0, sums[part])
                                    << part / kVectorCount * 16;
    }
#pragma GCC unroll 4
    for (size_t vector = 0; vector < kVectorCount; ++vector)
      store_vector(words[vector], block.words[group] + vector * kLaneCount);
  }
  // The rounding constant in the terms of sums adds a multiple of 2^32 to these.
#pragma GCC unroll 4
  for (size_t vector = 0; vector < kVectorCount; ++vector) {
    Words<kLaneCount> initial_sums = -sums[vector] * Format::kLeftOffset;
    if constexpr (Format::kSumsPerWord == 2) {
      initial_sums = (initial_sums & 0xffff) | -sums[vector + kVectorCount] * Format::kLeftOffset
                                                   << 16;
    }
    store_vector(initial_sums, block.initial_sums + vector * kLaneCount);
  }
  if constexpr (Format::kSumsPerWord == 2) {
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
                        LeftMatrix<Format, LeftLayout::kGroupMajor>& left) {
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
                                 LeftMatrix<Avx2Int16Format, LeftLayout::kRowMajor>&);
template void append_left_blocks(MatrixView<float>,
                                 LeftMatrix<Avx2Int8Format, LeftLayout::kRowMajor>&);
template void append_left_blocks(MatrixView<float>,
                                 LeftMatrix<VnniInt8Format<256>, LeftLayout::kRowMajor>&);
template void append_left_blocks(MatrixView<float>,
                                 LeftMatrix<VnniInt8Format<64>, LeftLayout::kRowMajor>&);
template void append_left_blocks(MatrixView<float>, uint64_t&,
                                 LeftMatrix<Avx2Int8Format, LeftLayout::kGroupMajor>&);
template void append_left_blocks(MatrixView<float>, uint64_t&,
                                 LeftMatrix<VnniInt8Format<64>, LeftLayout::kGroupMajor>&);
template void append_right_blocks(MatrixView<float>, RightMatrix<Avx2Int16Format>&);
template void append_right_blocks(MatrixView<float>, RightMatrix<Avx2Int8Format>&);
template void append_right_blocks(MatrixView<float>, RightMatrix<VnniInt8Format<64>>&);
template void append_right_blocks(MatrixView<float>, RightMatrix<VnniInt8Format<256>>&);

}  // namespace spotps::models::dcn
