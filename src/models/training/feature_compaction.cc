#include "models/training/feature_compaction.h"

#include <algorithm>
#include <bit>

#include "base/vectorize.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace spotps::models {
namespace {

constexpr size_t kIdCount = FrequentKeys::kMaxKeyCount;
constexpr size_t kGroupSize = 16;

#if defined(__x86_64__)
bool uses_avx512(InstructionSet instructions) {
  return instructions == InstructionSet::kBest && base::has_avx512();
}

[[gnu::target("avx512f")]] inline __m512i load_ids(const FrequentKeys::Id* ids) {
  return _mm512_maskz_cvtepu16_epi32(0xffff,
                                     _mm256_loadu_si256(reinterpret_cast<const __m256i*>(ids)));
}

// These two handle the whole groups, and leave the rest in their arguments. They compress in
// registers, because compressing stores are slow on Zen 4.
[[gnu::target("avx512f,popcnt")]] uint64_t* copy_absent_groups(std::span<const uint64_t>& keys,
                                                               const FrequentKeys::Id*& ids,
                                                               uint64_t* output) {
  const size_t count = keys.size() / kGroupSize * kGroupSize;
  const uint64_t* const first_key = keys.data();
  const FrequentKeys::Id* const first_id = ids;
  for (size_t index = 0; index < count; index += kGroupSize) {
    const uint32_t mask =
        _mm512_cmpge_epu32_mask(load_ids(first_id + index), _mm512_set1_epi32(kIdCount));
    for (const size_t offset : {0, 8}) {
      _mm512_storeu_si512(
          output, _mm512_maskz_compress_epi64(mask >> offset,
                                              _mm512_loadu_si512(first_key + index + offset)));
      output += std::popcount(mask >> offset & 0xff);
    }
  }
  keys = keys.subspan(count);
  ids += count;
  return output;
}

[[gnu::target("avx512f,popcnt")]] void split_groups(FeatureNumbers& rest,
                                                    SplitFeatures& rest_output) {
  FeatureNumbers input = rest;
  SplitFeatures output = rest_output;
  for (; input.ids.size() >= kGroupSize; input.ids = input.ids.subspan(kGroupSize)) {
    const __m512i ids = load_ids(input.ids.data());
    const uint16_t is_absent = _mm512_cmpge_epu32_mask(ids, _mm512_set1_epi32(kIdCount));
    const __m512i numbers =
        _mm512_mask_i32gather_epi32(_mm512_maskz_expandloadu_epi32(is_absent, input.absent_numbers),
                                    ~is_absent, ids, input.id_numbers, sizeof(uint32_t));
    input.absent_numbers += std::popcount(is_absent);
    const uint16_t is_singleton = _mm512_test_epi32_mask(numbers, _mm512_set1_epi32(1));
    const __m512i indexes = _mm512_maskz_srli_epi32(0xffff, numbers, 1);
    _mm512_storeu_si512(output.repeated_indexes,
                        _mm512_maskz_compress_epi32(~is_singleton, indexes));
    _mm512_storeu_si512(output.singleton_indexes,
                        _mm512_maskz_compress_epi32(is_singleton, indexes));
    output.repeated_indexes += kGroupSize - std::popcount(is_singleton);
    output.singleton_indexes += std::popcount(is_singleton);
    *output.singleton_bitmap++ = is_singleton;
  }
  rest = input;
  rest_output = output;
}
#endif

}  // namespace

// The portable loops have no branch: they store every element, and advance for the selected ones.
size_t copy_absent_keys(std::span<const uint64_t> keys, const FrequentKeys::Id* ids,
                        uint64_t* absent_keys, [[maybe_unused]] InstructionSet instructions) {
  uint64_t* output = absent_keys;
#if defined(__x86_64__)
  if (uses_avx512(instructions)) output = copy_absent_groups(keys, ids, output);
#endif
#pragma GCC unroll 4
  for (size_t index = 0; index < keys.size(); ++index) {
    *output = keys[index];
    output += ids[index] / kIdCount;
  }
  return output - absent_keys;
}

void split_features(FeatureNumbers input, SplitFeatures output,
                    [[maybe_unused]] InstructionSet instructions) {
#if defined(__x86_64__)
  if (uses_avx512(instructions)) split_groups(input, output);
#endif
  for (size_t first_index = 0; first_index < input.ids.size(); first_index += kGroupSize) {
    uint32_t bitmap = 0;
    for (size_t offset = 0; offset < std::min(kGroupSize, input.ids.size() - first_index);
         ++offset) {
      const size_t id = input.ids[first_index + offset];
      const size_t is_absent = id / kIdCount;
      const uint32_t* const sources[] = {input.id_numbers + id, input.absent_numbers};
      const uint32_t number = *sources[is_absent];
      input.absent_numbers += is_absent;
      *output.repeated_indexes = *output.singleton_indexes = number / 2;
      output.repeated_indexes += 1 - number % 2;
      output.singleton_indexes += number % 2;
      bitmap |= number % 2 << offset;
    }
    *output.singleton_bitmap++ = bitmap;
  }
}

}  // namespace spotps::models
