#include "data/text/criteo_fast_path.h"

#ifdef __x86_64__

#include <immintrin.h>

#include <array>
#include <bit>

#include "base/bit_positions.h"
#include "data/feature_keys.h"

#define SPOTPS_AVX2 [[gnu::target("avx2,bmi,bmi2,popcnt")]]

// Cells are converted in groups of 8. A group's text is two vectors with a 64-bit lane per cell,
// cells 0, 1, 4, 5 and cells 2, 3, 6, 7, because packing those yields 32-bit lanes in cell order.
namespace spotps::data {
namespace {

constexpr int kGroupCount = 5;
// Separators are found for a segment of text at a time. The first segment of a call is small,
// because an irregular row wastes the rest of it.
constexpr size_t kMinSegmentSize = 384;
constexpr size_t kMaxSegmentSize = 4096;
static_assert(kMinSegmentSize > size_t{9} * kCriteoFieldCount);
constexpr int kIntegerLanesOfSecondGroup = (1 << (kCriteoIntegerCount - 8)) - 1;

// For each mask of cells, their indexes in the lane order that unpacking turns into key order.
constexpr auto kCompactionIndexes = [] {
  constexpr int kLaneOfKey[] = {0, 1, 4, 5, 2, 3, 6, 7};
  std::array<uint64_t, 256> table{};
  for (int mask = 0; mask < 256; ++mask) {
    for (uint64_t cell = 0, key_count = 0; cell < 8; ++cell) {
      if (mask >> cell & 1) table[mask] |= cell << 8 * kLaneOfKey[key_count++];
    }
  }
  return table;
}();

// base::kBitPositions in 16 bits.
alignas(16) constexpr auto kWideBitPositions = [] {
  std::array<std::array<uint16_t, 8>, 256> table{};
  for (size_t mask = 0; mask < table.size(); ++mask) {
    for (size_t rank = 0; rank < 8; ++rank)
      table[mask][rank] = base::kBitPositions[mask] >> 8 * rank & 0xff;
  }
  return table;
}();

// One 32-bit lane per cell.
struct Conversion {
  __m256i values;
  __m256i is_regular;
};

SPOTPS_AVX2 inline __m256i load_vector(const void* bytes) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(bytes));
}

SPOTPS_AVX2 inline __m256i load_indexes(const uint16_t* indexes) {
  return _mm256_cvtepu16_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(indexes)));
}

// Stores the index of each separator and returns their number. Examines whole vectors, so it can
// also list separators in the padding after text.
SPOTPS_AVX2 inline size_t find_separators(std::string_view text, char separator,
                                          uint16_t* indexes) {
  size_t count = 0;
  __m128i offsets = _mm_setzero_si128();
  for (size_t offset = 0; offset < text.size(); offset += sizeof(__m256i)) {
    uint32_t masks = _mm256_movemask_epi8(
        _mm256_cmpeq_epi8(load_vector(text.data() + offset), _mm256_set1_epi8(separator)));
    for (size_t byte = 0; byte < sizeof(masks); ++byte) {
      const uint64_t table_offset = std::rotr(uint64_t{masks}, 8 * byte - 4) & 0xff0;
      const auto* const positions = reinterpret_cast<const __m128i*>(
          reinterpret_cast<const char*>(&kWideBitPositions) + table_offset);
      _mm_storeu_si128(reinterpret_cast<__m128i*>(indexes + count),
                       _mm_add_epi16(*positions, offsets));
      count += _mm_popcnt_u64(table_offset);
      offsets = _mm_add_epi16(offsets, _mm_set1_epi16(8));
    }
  }
  return count;
}

SPOTPS_AVX2 inline __m256i broadcast_cell(const char* segment, size_t separator_index) {
  return _mm256_broadcastq_epi64(_mm_loadu_si64(segment + separator_index + 1));
}

// Returns the first 8 bytes of cells 0, 1, 4 and 5.
SPOTPS_AVX2 inline __m256i load_cells(const char* segment, const uint16_t* separators) {
  return _mm256_blend_epi32(_mm256_blend_epi32(broadcast_cell(segment, separators[0]),
                                               broadcast_cell(segment, separators[1]), 0x0c),
                            _mm256_blend_epi32(broadcast_cell(segment, separators[4]),
                                               broadcast_cell(segment, separators[5]), 0xc0),
                            0xf0);
}

// Returns the digits of 4 cells, right-aligned, without sign and ".0".
SPOTPS_AVX2 inline __m256i extract_digits(__m256i text, __m256i sizes, __m256i& is_negative) {
  is_negative = _mm256_and_si256(
      _mm256_cmpeq_epi64(_mm256_and_si256(text, _mm256_set1_epi64x(0xff)), _mm256_set1_epi64x('-')),
      _mm256_cmpgt_epi64(sizes, _mm256_set1_epi64x(1)));
  text = _mm256_xor_si256(text, _mm256_and_si256(is_negative, _mm256_set1_epi64x('-' ^ '0')));
  const __m256i digits =
      _mm256_sllv_epi64(_mm256_xor_si256(text, _mm256_set1_epi8('0')),
                        _mm256_sub_epi64(_mm256_set1_epi64x(64), _mm256_slli_epi64(sizes, 3)));
  const __m256i has_zero_fraction =
      _mm256_cmpeq_epi64(_mm256_srli_epi64(digits, 48), _mm256_set1_epi64x('.' ^ '0'));
  return _mm256_blendv_epi8(digits, _mm256_slli_epi64(digits, 16), has_zero_fraction);
}

// Returns the value of each 4 digits.
SPOTPS_AVX2 inline __m256i sum_digits(__m256i digits) {
  return _mm256_madd_epi16(_mm256_maddubs_epi16(digits, _mm256_set1_epi16(1 << 8 | 10)),
                           _mm256_set1_epi32(1 << 16 | 100));
}

SPOTPS_AVX2 inline Conversion convert_integers(__m256i low_text, __m256i high_text, __m256i sizes) {
  const __m256i zero = _mm256_setzero_si256();
  __m256i is_low_negative;
  __m256i is_high_negative;
  const __m256i low = extract_digits(low_text, _mm256_unpacklo_epi32(sizes, zero), is_low_negative);
  const __m256i high =
      extract_digits(high_text, _mm256_unpackhi_epi32(sizes, zero), is_high_negative);
  const __m256i magnitudes = _mm256_madd_epi16(
      _mm256_packus_epi32(sum_digits(low), sum_digits(high)), _mm256_set1_epi32(1 << 16 | 10000));
  const __m256i signs = _mm256_packs_epi32(is_low_negative, is_high_negative);
  const __m256 numbers =
      _mm256_cvtepi32_ps(_mm256_sub_epi32(_mm256_xor_si256(magnitudes, signs), signs));
  const __m256i nine = _mm256_set1_epi8(9);
  const __m256i excess =
      _mm256_packs_epi16(_mm256_subs_epu8(low, nine), _mm256_subs_epu8(high, nine));
  return {_mm256_srli_epi32(_mm256_castps_si256(numbers), kBucketShift),
          _mm256_and_si256(_mm256_cmpeq_epi32(excess, zero),
                           _mm256_cmpgt_epi32(_mm256_set1_epi32(9), sizes))};
}

// Returns the value of each 2 hexadecimal digits. A byte of errors is 0 if formatting its digit's
// value gives the digit again.
SPOTPS_AVX2 inline __m256i sum_nibbles(__m256i text, __m256i& errors) {
  const __m256i is_letter = _mm256_cmpgt_epi8(text, _mm256_set1_epi8('9'));
  const __m256i nibbles =
      _mm256_and_si256(_mm256_add_epi8(text, _mm256_and_si256(is_letter, _mm256_set1_epi8(9))),
                       _mm256_set1_epi8(15));
  errors = _mm256_xor_si256(
      text, _mm256_shuffle_epi8(load_vector("0123456789abcdef0123456789abcdef"), nibbles));
  return _mm256_maddubs_epi16(nibbles, _mm256_set1_epi16(1 << 8 | 16));
}

SPOTPS_AVX2 inline Conversion convert_tokens(__m256i low_text, __m256i high_text, __m256i sizes) {
  __m256i low_errors;
  __m256i high_errors;
  const __m256i big_endian_values =
      _mm256_packus_epi16(sum_nibbles(low_text, low_errors), sum_nibbles(high_text, high_errors));
  const __m256i byte_reversal = _mm256_setr_epi64x(0x0405060700010203, 0x0c0d0e0f08090a0b,
                                                   0x0405060700010203, 0x0c0d0e0f08090a0b);
  const __m256i errors = _mm256_or_si256(_mm256_packs_epi16(low_errors, high_errors),
                                         _mm256_xor_si256(sizes, _mm256_set1_epi32(8)));
  return {_mm256_shuffle_epi8(big_endian_values, byte_reversal),
          _mm256_cmpeq_epi32(errors, _mm256_setzero_si256())};
}

SPOTPS_AVX2 inline Conversion convert_group(const char* segment, const uint16_t* separators,
                                            __m256i sizes, int group_index) {
  const __m256i low_text = load_cells(segment, separators);
  const __m256i high_text = load_cells(segment, separators + 2);
  if (group_index > 1) return convert_tokens(low_text, high_text, sizes);
  const Conversion integers = convert_integers(low_text, high_text, sizes);
  if (group_index == 0) return integers;
  const Conversion tokens = convert_tokens(low_text, high_text, sizes);
  return {_mm256_blend_epi32(tokens.values, integers.values, kIntegerLanesOfSecondGroup),
          _mm256_blend_epi32(tokens.is_regular, integers.is_regular, kIntegerLanesOfSecondGroup)};
}

// Writes 8 keys, starting with those of the cells in cell_mask.
SPOTPS_AVX2 inline void store_keys(__m256i values, uint32_t cell_mask, int group_index,
                                   uint64_t* keys) {
  const __m256i indexes = _mm256_cvtepu8_epi32(_mm_loadu_si64(&kCompactionIndexes[cell_mask]));
  const __m256i fields = _mm256_add_epi32(indexes, _mm256_set1_epi32(8 * group_index + 1));
  values = _mm256_permutevar8x32_epi32(values, indexes);
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(keys), _mm256_unpacklo_epi32(values, fields));
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(keys + 4), _mm256_unpackhi_epi32(values, fields));
}

// Adds the row at text[row_begin] if it is regular, and returns the index after its newline, or 0.
// separators has the next 39 indexes, and 2 more readable elements. A newline between them belongs
// to a cell and makes it irregular.
SPOTPS_AVX2 inline size_t parse_regular_row(std::string_view text, size_t row_begin,
                                            const uint16_t* separators, BatchBuilder& builder) {
  const char* const segment = text.data();
  const char label = segment[row_begin];
  if ((label != '0' && label != '1') || separators[0] != row_begin + 1) return 0;
  size_t row_end = separators[kCriteoFieldCount - 1] + 1;
  const int last_size = segment[row_end] > '\r' ? 8 : 0;
  row_end += last_size;
  row_end += segment[row_end] == '\r';
  if (row_end >= text.size() || segment[row_end] != '\n') return 0;

  uint64_t* keys = builder.reserve_keys(8 * kGroupCount);
  size_t key_count = 0;
  __m256i is_accepted = _mm256_set1_epi32(-1);
#pragma GCC unroll 5
  for (int group_index = 0; group_index < kGroupCount; ++group_index) {
    const uint16_t* group_separators = &separators[8 * group_index];
    __m256i sizes = _mm256_sub_epi32(
        _mm256_sub_epi32(load_indexes(group_separators + 1), load_indexes(group_separators)),
        _mm256_set1_epi32(1));
    if (group_index == kGroupCount - 1) {  // An empty cell fills the last group.
      sizes = _mm256_blend_epi32(sizes, _mm256_set1_epi64x(last_size), 0xc0);
    }
    const __m256i is_empty = _mm256_cmpeq_epi32(sizes, _mm256_setzero_si256());
    const Conversion conversion = convert_group(segment, group_separators, sizes, group_index);
    is_accepted = _mm256_and_si256(is_accepted, _mm256_or_si256(conversion.is_regular, is_empty));
    const uint32_t cell_mask = _mm256_movemask_ps(_mm256_castsi256_ps(is_empty)) ^ 0xff;
    store_keys(conversion.values, cell_mask, group_index, keys + key_count);
    key_count += std::popcount(cell_mask);
  }
  if (_mm256_movemask_epi8(is_accepted) != -1) return 0;
  builder.commit_keys(key_count);
  builder.finish_row(label - '0');
  return row_end + 1;
}

SPOTPS_AVX2 size_t parse_regular_rows(std::string_view text, char separator,
                                      BatchBuilder& builder) {
  std::array<uint16_t, kMaxSegmentSize + 2> separators;
  size_t parsed_size = 0;
  for (size_t segment_size = kMinSegmentSize;;
       segment_size = std::min(4 * segment_size, kMaxSegmentSize)) {
    const std::string_view rest = text.substr(parsed_size);
    const size_t count =
        find_separators(rest.substr(0, segment_size), separator, separators.data());
    if (count < kCriteoFieldCount) return parsed_size;
    separators[count] = separators[count + 1] = 0;
    size_t row_begin = 0;
    for (size_t first = 0; first + kCriteoFieldCount <= count; first += kCriteoFieldCount) {
      const size_t row_end =
          builder.is_full() ? 0 : parse_regular_row(rest, row_begin, &separators[first], builder);
      if (row_end == 0) return parsed_size + row_begin;
      row_begin = row_end;
    }
    parsed_size += row_begin;
  }
}

}  // namespace

RegularRowParser select_regular_row_parser() {
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") ? parse_regular_rows
                                                                          : nullptr;
}

}  // namespace spotps::data

#else

spotps::data::RegularRowParser spotps::data::select_regular_row_parser() { return nullptr; }

#endif
