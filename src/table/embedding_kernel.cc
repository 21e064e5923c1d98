#include "table/embedding_kernel.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/avx512.h"
#include "protocol/dithered_lanes.h"
#include "protocol/key_hash.h"
#include "table/narrow_values.h"

namespace spotps::table {
namespace {

namespace dithered = protocol::dithered;

constexpr size_t kDimension = dithered::kLaneCount;

#ifdef __x86_64__
constexpr size_t kAccumulatorOffset = kDimension * sizeof(uint16_t);
// What is computed once for a row is computed for a chunk of rows, in loops that vectorize.
constexpr size_t kChunkSize = 64;

template <typename Value>
using Column = std::array<Value, kChunkSize>;
// Unlike __m512, it has no attribute that a template argument would lose.
using Values [[gnu::vector_size(64)]] = float;

constexpr size_t get_wire_row_bytes(uint32_t bit_count) {
  return 1 + bit_count * sizeof(dithered::Plane);
}

// Combines the four quarters of each of rows[0], rows[4], rows[8] and rows[12], in order.
template <typename Operation>
SPOTPS_AVX512 Values reduce_quarters(const Values* rows) {
  const Values first = Operation::map_values(rows[0]);
  const Values second = Operation::map_values(rows[4]);
  const Values third = Operation::map_values(rows[8]);
  const Values fourth = Operation::map_values(rows[12]);
  const Values lower_front = _mm512_shuffle_f32x4(first, second, 0b01'00'01'00);
  const Values lower_back = _mm512_shuffle_f32x4(third, fourth, 0b01'00'01'00);
  const Values upper_front = _mm512_shuffle_f32x4(first, second, 0b11'10'11'10);
  const Values upper_back = _mm512_shuffle_f32x4(third, fourth, 0b11'10'11'10);
  Values result = _mm512_shuffle_f32x4(lower_front, lower_back, 0b10'00'10'00);
  result = Operation::combine_values(result,
                                     _mm512_shuffle_f32x4(lower_front, lower_back, 0b11'01'11'01));
  result = Operation::combine_values(result,
                                     _mm512_shuffle_f32x4(upper_front, upper_back, 0b10'00'10'00));
  return Operation::combine_values(result,
                                   _mm512_shuffle_f32x4(upper_front, upper_back, 0b11'01'11'01));
}

template <typename Operation>
SPOTPS_AVX512 Values reduce_pairs(Values first, Values second) {
  return Operation::combine_values(_mm512_shuffle_ps(first, second, 0b10'00'10'00),
                                   _mm512_shuffle_ps(first, second, 0b11'01'11'01));
}

// Reduces each of the first row_count rows to one value, in the order of compute_mean_square.
// Returns row_count, rounded up to whole registers; the added rows are zeros.
template <typename Operation>
SPOTPS_AVX512 size_t reduce_rows(Column<Values>& rows, size_t row_count, Column<float>& results) {
  for (; row_count % kDimension != 0; ++row_count) rows[row_count] = Values{};
  for (size_t index = 0; index < row_count; index += kDimension) {
    const Values front = reduce_pairs<Operation>(reduce_quarters<Operation>(&rows[index]),
                                                 reduce_quarters<Operation>(&rows[index + 1]));
    const Values back = reduce_pairs<Operation>(reduce_quarters<Operation>(&rows[index + 2]),
                                                reduce_quarters<Operation>(&rows[index + 3]));
    _mm512_storeu_ps(&results[index], reduce_pairs<Operation>(front, back));
  }
  return row_count;
}

struct SquareSum {
  SPOTPS_AVX512 static Values map_values(Values values) { return values * values; }
  SPOTPS_AVX512 static Values combine_values(Values left, Values right) { return left + right; }
};

// Magnitudes are ordered as their bits are, with NaN above all.
struct MaxMagnitude {
  SPOTPS_AVX512 static Values map_values(Values values) { return _mm512_abs_ps(values); }
  SPOTPS_AVX512 static Values combine_values(Values left, Values right) {
    return _mm512_castsi512_ps(
        _mm512_max_epi32(_mm512_castps_si512(left), _mm512_castps_si512(right)));
  }
};

SPOTPS_AVX512 Values load_values(const std::byte* narrow_row) {
  return _mm512_cvtph_ps(_mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(narrow_row)));
}

// As narrow::Float16::narrow_value.
SPOTPS_AVX512 void store_values(Values values, uint32_t random, std::byte* narrow_row) {
  using Integers [[gnu::vector_size(64)]] = uint32_t;
  using narrow::Float16;
  Integers factors;
  std::memcpy(&factors, narrow::kRandomFactors.data(), sizeof(factors));
  const auto bits = reinterpret_cast<Integers>(values);
  const Integers fractions = random * factors >> (32 - Float16::kShift);
  const __m512i exponents =
      _mm512_min_epi32(_mm512_max_epi32(reinterpret_cast<__m512i>(bits & narrow::kExponentMask),
                                        _mm512_set1_epi32(Float16::kMinNormalBits)),
                       _mm512_set1_epi32(Float16::kMaxBits & narrow::kExponentMask));
  const Integers powers = reinterpret_cast<Integers>(exponents) | (bits & 1U << 31);
  const Values sums = values + reinterpret_cast<Values>(powers) * 0x1p-23F *
                                   _mm512_cvtepi32_ps(reinterpret_cast<__m512i>(fractions));
  _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(narrow_row),
                      _mm512_cvtps_ph(sums, _MM_FROUND_TO_ZERO));
}

// They are not rounded to float16.
SPOTPS_AVX512 Values make_initial_values(const RowKernel& kernel, uint64_t hash) {
  std::array<float, kDimension + 1> row;
  kernel.initialize_row(protocol::restore_key(hash), reinterpret_cast<std::byte*>(row.data()));
  return _mm512_loadu_ps(row.data());
}

// Takes at most kChunkSize hashes.
template <uint32_t kBitCount>
SPOTPS_AVX512 [[gnu::flatten]] void read_chunk(const RowKernel& kernel,
                                               std::span<const uint64_t> hashes,
                                               const std::byte* const* rows, uint64_t first_seed,
                                               std::byte* output) {
  Column<Values> values;
  for (size_t index = 0; index < hashes.size(); ++index) {
    values[index] = rows[index] != nullptr ? load_values(rows[index])
                                           : make_initial_values(kernel, hashes[index]);
  }
  Column<float> magnitudes;
  const size_t padded_count = reduce_rows<MaxMagnitude>(values, hashes.size(), magnitudes);
  Column<uint32_t> randoms;
  Column<float> fractions;
  for (size_t index = 0; index < padded_count; ++index) {
    dithered::RowRandom random(first_seed + index);
    randoms[index] = random.draw_number();
    fractions[index] = random.get_fraction();
  }
  Column<int32_t> scales;
  Column<float> factors;
  for (size_t index = 0; index < padded_count; ++index) {
    scales[index] = dithered::choose_scale(std::bit_cast<int32_t>(magnitudes[index]));
    factors[index] = static_cast<float>(dithered::get_fixed_limit(kBitCount)) /
                     dithered::get_scale_value(scales[index]);
  }
  constexpr size_t kRowBytes = get_wire_row_bytes(kBitCount);
  for (size_t index = 0; index < hashes.size(); ++index, output += kRowBytes) {
    *output = static_cast<std::byte>(scales[index]);
    if (dithered::has_codes(scales[index])) [[likely]] {
      dithered::Avx512Register::encode_values(values[index], factors[index], fractions[index],
                                              randoms[index], kBitCount, output + 1);
    } else {
      std::memset(output + 1, 0, kRowBytes - 1);
    }
  }
}

// chunk has at most kChunkSize rows of a batch, and its first_index and new_indexes are in that
// batch.
template <uint32_t kBitCount>
SPOTPS_AVX512 [[gnu::flatten]] void update_chunk(const RowKernel& kernel,
                                                 protocol::ColumnGroupParameters group,
                                                 const RowBatch& chunk, const std::byte* updates,
                                                 uint64_t first_seed, float staleness_fraction,
                                                 uint64_t rounding_seed) {
  const std::span<std::byte* const> rows = chunk.rows;
  Column<uint32_t> dither_randoms;
  Column<uint32_t> rounding_randoms;
  for (size_t index = 0; index < rows.size(); ++index) {
    dither_randoms[index] = dithered::RowRandom(first_seed + index).draw_number();
    rounding_randoms[index] = narrow::draw_chunk_random(rounding_seed ^ chunk.hashes[index], 0);
  }
  Column<Values> gradients;
  Column<float> accumulators = {};
  for (size_t index = 0; index < rows.size(); ++index, updates += get_wire_row_bytes(kBitCount)) {
    const float factor = dithered::kScaleValues[static_cast<uint8_t>(*updates)] /
                         static_cast<float>(dithered::get_fixed_limit(kBitCount));
    gradients[index] = dithered::Avx512Register::decode_values(updates + 1, factor,
                                                               dither_randoms[index], kBitCount);
    std::memcpy(&accumulators[index], rows[index] + kAccumulatorOffset, sizeof(float));
  }
  Column<float> square_sums;
  const size_t padded_count = reduce_rows<SquareSum>(gradients, rows.size(), square_sums);
  Column<float> step_sizes;
  for (size_t index = 0; index < padded_count; ++index) {
    accumulators[index] += square_sums[index] / kDimension;
    step_sizes[index] =
        protocol::AdagradRule::compute_step_size(group, accumulators[index], staleness_fraction);
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    std::byte* const row = rows[index];
    store_values(load_values(row) - step_sizes[index] * gradients[index], rounding_randoms[index],
                 row);
    std::memcpy(row + kAccumulatorOffset, &accumulators[index], sizeof(float));
  }
  // A new row was zeroed, so only its values are wrong.
  for (const size_t new_index : chunk.new_indexes) {
    const size_t index = new_index - chunk.first_index;
    store_values(
        make_initial_values(kernel, chunk.hashes[index]) - step_sizes[index] * gradients[index],
        rounding_randoms[index], rows[index]);
  }
}

// Calls visit(bit_count as a constant).
template <uint32_t kBitCount = protocol::kMinQuantizedBitCount, typename Visit>
void visit_bit_count(uint32_t bit_count, Visit visit) {
  if constexpr (kBitCount < protocol::kMaxQuantizedBitCount) {
    if (bit_count > kBitCount) return visit_bit_count<kBitCount + 1>(bit_count, visit);
  }
  visit(std::integral_constant<uint32_t, kBitCount>());
}
#endif

}  // namespace

std::unique_ptr<EmbeddingKernel> EmbeddingKernel::create(const pb::TableSpec& spec,
                                                         const RowKernel& kernel) {
  const protocol::RowLayout& layout = kernel.get_layout();
  const protocol::ColumnGroupParameters group = make_group_parameters(spec).front();
  const bool uses_adagrad =
      spec.optimizer() == pb::OPTIMIZER_ADAGRAD || spec.optimizer() == pb::OPTIMIZER_DAMPED_ADAGRAD;
  const bool is_supported = base::has_full_avx512() && uses_adagrad && layout.is_float16 &&
                            !layout.has_metadata && layout.dimension == kDimension &&
                            group.column_count == kDimension && group.shares_accumulator;
  return is_supported ? std::make_unique<EmbeddingKernel>(kernel, group) : nullptr;
}

#ifdef __x86_64__
void EmbeddingKernel::read_rows(const protocol::Block& block, size_t first_index,
                                std::span<const uint64_t> hashes, const std::byte* const* rows,
                                std::byte* block_reply) const {
  visit_bit_count(block.bit_count, [&](auto bit_count) {
    for (size_t offset = 0; offset < hashes.size(); offset += kChunkSize) {
      read_chunk<bit_count>(kernel_,
                            hashes.subspan(offset, std::min(kChunkSize, hashes.size() - offset)),
                            rows + offset, block.get_first_seed() + first_index + offset,
                            block_reply + (first_index + offset) * get_wire_row_bytes(bit_count));
    }
  });
}

void EmbeddingKernel::apply_updates(const protocol::Block& block, size_t first_index,
                                    const RowBatch& batch, float staleness_fraction,
                                    uint64_t rounding_seed) const {
  visit_bit_count(block.bit_count, [&](auto bit_count) {
    auto next_new = batch.new_indexes.begin();
    for (size_t offset = 0; offset < batch.rows.size(); offset += kChunkSize) {
      const size_t count = std::min(kChunkSize, batch.rows.size() - offset);
      const auto first_new = next_new;
      while (next_new != batch.new_indexes.end() && *next_new < offset + count) ++next_new;
      update_chunk<bit_count>(kernel_, group_,
                              {offset,
                               batch.hashes.subspan(offset, count),
                               batch.rows.subspan(offset, count),
                               {first_new, next_new}},
                              block.values + (first_index + offset) * block.row_bytes,
                              block.get_first_seed() + first_index + offset, staleness_fraction,
                              rounding_seed);
    }
  });
}
#else
void EmbeddingKernel::read_rows(const protocol::Block&, size_t, std::span<const uint64_t>,
                                const std::byte* const*, std::byte*) const {}
void EmbeddingKernel::apply_updates(const protocol::Block&, size_t, const RowBatch&, float,
                                    uint64_t) const {}
#endif

}  // namespace spotps::table
