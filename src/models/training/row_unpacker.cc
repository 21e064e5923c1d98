#include "models/training/row_unpacker.h"

#include <array>
#include <bit>
#include <cstring>

#include "base/lanes.h"
#include "base/vectorize.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace spotps::models {
namespace {

using base::kLaneCount;

struct PackedRow {
  const FrequentKeys::Id* ids;
  const int32_t* rare_numbers;
  size_t length;
};

struct Output {
  UnpackedRow* rows;
  uint32_t* key_offsets;
  float* values;
};

// Adjacent singletons get different null keys, so that their steps form no dependency chain.
void unpack_features(PackedRow row, uint32_t key_count, uint32_t* key_offsets) {
  for (size_t index = 0; index < row.length; ++index) {
    const uint32_t number = PackedFeatures::read_number(row.ids[index], row.rare_numbers);
    key_offsets[index] =
        std::min<uint32_t>(number, key_count + index % kLaneCount) * kKeyOffsetScale;
  }
}

template <auto kUnpackFeatures>
[[gnu::always_inline]] inline void write_rows(const UnitExamples& examples,
                                              std::span<const uint32_t> rows, Output output) {
  const uint32_t* const offsets = examples.row_offsets.data();
  const PackedFeatures& packed = examples.packed_features;
  const bool is_packed = examples.is_packed();
  const bool has_values = !examples.values.empty();
  const auto key_count = static_cast<uint32_t>(examples.keys.size());
  std::array<uint32_t, kLaneCount> padding;
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
    padding[lane] = (key_count - 1 + lane) * kKeyOffsetScale;
  }
  for (const uint32_t row : rows) {
    const uint32_t offset = offsets[row];
    const uint32_t length = offsets[row + 1] - offset;
    if (is_packed) {
      kUnpackFeatures({&packed.ids[offset], &packed.rare_numbers[packed.rare_offsets[row]], length},
                      key_count, output.key_offsets);
    } else {
      const uint32_t* const key_indexes = examples.key_indexes.data() + offset;
      std::transform(key_indexes, key_indexes + length, output.key_offsets,
                     [](uint32_t key_index) { return key_index * kKeyOffsetScale; });
    }
    std::memcpy(output.key_offsets + length, &padding, sizeof(padding));
    if (has_values) {
      std::fill_n(std::copy_n(examples.values.data() + offset, length, output.values), kLaneCount,
                  1);
    }
    *output.rows++ = {row, length, output.key_offsets, output.values};
    output.key_offsets += length + kLaneCount;
    output.values += length + kLaneCount;
  }
}

#if defined(__x86_64__)
// For each mask of 8 bits, the number of set bits below each bit, one per byte.
constexpr auto kBitRanks = [] {
  std::array<uint64_t, 256> table{};
  for (size_t mask = 0; mask < table.size(); ++mask) {
    for (int bit = 7; bit >= 0; --bit) {
      table[mask] = table[mask] << 8 | std::popcount(mask % (1U << bit));
    }
  }
  return table;
}();

// As unpack_features, but writes whole vectors.
[[gnu::target("avx2,popcnt")]] inline void unpack_vectors(PackedRow row, uint32_t key_count,
                                                          uint32_t* key_offsets) {
  const __m256i null_keys = _mm256_add_epi32(_mm256_set1_epi32(static_cast<int>(key_count)),
                                             _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
  for (size_t index = 0; index < row.length; index += kLaneCount) {
    const __m256i ids =
        _mm256_cvtepi16_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(row.ids + index)));
    const __m256i is_rare =
        _mm256_cmpgt_epi32(ids, _mm256_set1_epi32(FrequentKeys::kMaxKeyCount - 1));
    const uint32_t rare_mask = _mm256_movemask_ps(_mm256_castsi256_ps(is_rare));
    const __m256i rare_numbers = _mm256_permutevar8x32_epi32(
        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(row.rare_numbers)),
        _mm256_cvtepu8_epi32(_mm_loadu_si64(&kBitRanks[rare_mask])));
    row.rare_numbers += std::popcount(rare_mask);
    const __m256i indexes =
        _mm256_min_epu32(_mm256_blendv_epi8(ids, rare_numbers, is_rare), null_keys);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(key_offsets + index),
                        _mm256_slli_epi32(indexes, std::countr_zero(kKeyOffsetScale)));
  }
}

[[gnu::target("avx2,popcnt"), gnu::flatten]] void write_rows_with_avx2(
    const UnitExamples& examples, std::span<const uint32_t> rows, Output output) {
  write_rows<unpack_vectors>(examples, rows, output);
}
#else
constexpr auto write_rows_with_avx2 = write_rows<unpack_features>;
#endif

}  // namespace

RowUnpacker::RowUnpacker(const UnitExamples& examples, InstructionSet instructions)
    : examples_(examples), uses_avx2_(instructions == InstructionSet::kBest && base::has_avx2()) {
  SPOTPS_CHECK(examples.keys.size() + kLaneCount <= UINT32_MAX / kKeyOffsetScale);
}

std::span<const UnpackedRow> RowUnpacker::unpack_rows(std::span<const uint32_t> rows) {
  const uint32_t* const offsets = examples_.row_offsets.data();
  size_t capacity = 0;
  for (const uint32_t row : rows) capacity += offsets[row + 1] - offsets[row] + kLaneCount;
  key_offsets_.reset(2 * capacity);
  values_.reset(capacity);
  rows_.resize(rows.size());
  const Output output = {rows_.data(), key_offsets_.data(), values_.data()};
  if (uses_avx2_) {
    write_rows_with_avx2(examples_, rows, output);
  } else {
    write_rows<unpack_features>(examples_, rows, output);
  }
  return rows_;
}

}  // namespace spotps::models
