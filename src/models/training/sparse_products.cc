#include "models/training/sparse_products.h"

#include "base/prefetch.h"
#include "base/vectorize.h"

#define SPOTPS_INLINE __attribute__((always_inline))

namespace spotps::models {
namespace {

// kCount vectors of kLaneCount consecutive factors.
template <size_t kLaneCount, size_t kCount>
struct FactorBlock {
  // NOLINTNEXTLINE(modernize-use-using): GCC ignores a dependent vector_size in an alias.
  typedef float Vector
      __attribute__((vector_size(kLaneCount * sizeof(float)), aligned(sizeof(float)), may_alias));
  static constexpr size_t kVectorCount = kCount;

  SPOTPS_INLINE static const Vector* view(const float* factors) {
    return reinterpret_cast<const Vector*>(factors);
  }
  SPOTPS_INLINE static Vector* view(float* factors) { return reinterpret_cast<Vector*>(factors); }
};

// Calls run with a function from a feature's offset to its value, so that the loops for binary
// features are compiled without loads and multiplications of values.
template <typename Function>
SPOTPS_INLINE inline void dispatch_on_values(const UnitExamples& examples, ValuePower power,
                                             Function run) {
  const float* const values = examples.values.data();
  if (examples.values.empty()) {
    run([](size_t /*offset*/) { return 1.0F; });
  } else if (power == ValuePower::kFirst) {
    run([values](size_t offset) { return values[offset]; });
  } else {
    run([values](size_t offset) { return values[offset] * values[offset]; });
  }
}

// Covers the factors exactly with calls of run(first factor, FactorBlock).
template <typename Function>
SPOTPS_INLINE inline void iterate_over_blocks(size_t factor_count, Function run) {
  size_t factor = 0;
  for (; factor + 16 <= factor_count; factor += 16) run(factor, FactorBlock<8, 2>());
  for (; factor + 8 <= factor_count; factor += 8) run(factor, FactorBlock<8, 1>());
  for (; factor + 4 <= factor_count; factor += 4) run(factor, FactorBlock<4, 1>());
  for (; factor + 2 <= factor_count; factor += 2) run(factor, FactorBlock<2, 1>());
  if (factor < factor_count) run(factor, FactorBlock<1, 1>());
}

// Returns the end of row's features. A unit's key indexes have left the cache while its pull was in
// progress, so this prefetches as many later ones as the row has.
SPOTPS_INLINE inline size_t start_row(const UnitExamples& examples, size_t row) {
  constexpr size_t kPrefetchDistance = 1024;
  const size_t end = examples.row_offsets[row + 1];
  for (size_t offset = examples.row_offsets[row]; offset < end;
       offset += base::kCacheLineBytes / sizeof(uint32_t)) {
    base::prefetch_line(examples.key_indexes.data() + offset + kPrefetchDistance);
  }
  return end;
}

// Prefetches the block of factors, and the element before it, of a later feature than offset.
template <typename Block>
SPOTPS_INLINE inline void prefetch_factors(std::span<const uint32_t> key_indexes, size_t offset,
                                           const float* factors, size_t stride) {
  constexpr size_t kPrefetchDistance = 128;
  factors += key_indexes[std::min(offset + kPrefetchDistance, key_indexes.size() - 1)] * stride;
  base::prefetch_line(factors - 1);
  base::prefetch_line(reinterpret_cast<const float*>(Block::view(factors) + Block::kVectorCount) -
                      1);
}

}  // namespace

void add_product(const UnitExamples& examples, const float* key_values, float* row_values) {
  const uint32_t* const key_indexes = examples.key_indexes.data();
  dispatch_on_values(examples, ValuePower::kFirst, [&](auto get_value) {
    const auto get_term = [&](size_t offset) {
      return key_values[key_indexes[offset]] * get_value(offset);
    };
    for (size_t row = 0; row < examples.get_row_count(); ++row) {
      const size_t end = start_row(examples, row);
      size_t offset = examples.row_offsets[row];
      float sum = 0;
      for (; offset + 4 <= end; offset += 4) {
        sum += (get_term(offset) + get_term(offset + 1)) +
               (get_term(offset + 2) + get_term(offset + 3));
      }
      for (; offset < end; ++offset) sum += get_term(offset);
      row_values[row] += sum;
    }
  });
}

void add_transposed_product(const UnitExamples& examples, ValuePower power, const float* row_values,
                            float* key_values) {
  const uint32_t* const key_indexes = examples.key_indexes.data();
  dispatch_on_values(examples, power, [&](auto get_value) {
    for (size_t row = 0; row < examples.get_row_count(); ++row) {
      const float row_value = row_values[row];
      const size_t end = start_row(examples, row);
#pragma GCC unroll 4
      for (size_t offset = examples.row_offsets[row]; offset < end; ++offset) {
        key_values[key_indexes[offset]] += row_value * get_value(offset);
      }
    }
  });
}

// The weights share cache lines with the first block of factors, so they are handled in its pass.
SPOTPS_VECTORIZED
void add_factor_scores(const UnitExamples& examples, KeyRows<const float> parameters,
                       float* factor_sums, float* scores) {
  const std::span key_indexes(examples.key_indexes.data(), examples.get_feature_count());
  const size_t factor_count = parameters.factor_count;
  dispatch_on_values(examples, ValuePower::kFirst, [=, &examples](auto get_value) SPOTPS_INLINE {
    iterate_over_blocks(
        factor_count, [=, &examples]<typename Block>(size_t factor, Block) SPOTPS_INLINE {
          const float* const factors = parameters.elements + 1 + factor;
          for (size_t row = 0; row < examples.get_row_count(); ++row) {
            typename Block::Vector sums[Block::kVectorCount] = {};
            typename Block::Vector squares[Block::kVectorCount] = {};
            float weight_sum = 0;
            const size_t end = start_row(examples, row);
            for (size_t offset = examples.row_offsets[row]; offset < end; ++offset) {
              prefetch_factors<Block>(key_indexes, offset, factors, parameters.stride);
              const float* const key_factors = factors + key_indexes[offset] * parameters.stride;
              weight_sum += key_factors[-1] * get_value(offset);
              for (size_t index = 0; index < Block::kVectorCount; ++index) {
                const auto term = Block::view(key_factors)[index] * get_value(offset);
                sums[index] += term;
                squares[index] += term * term;
              }
            }
            typename Block::Vector pair_sums = {};
            for (size_t index = 0; index < Block::kVectorCount; ++index) {
              Block::view(factor_sums + row * factor_count + factor)[index] = sums[index];
              pair_sums += sums[index] * sums[index] - squares[index];
            }
            float pair_sum = 0;
            for (size_t lane = 0; lane < sizeof(pair_sums) / sizeof(float); ++lane)
              pair_sum += pair_sums[lane];
            scores[row] += 0.5F * pair_sum + (factor == 0 ? weight_sum : 0);
          }
        });
  });
}

SPOTPS_VECTORIZED
void add_factor_gradients(const UnitExamples& examples, const float* residuals,
                          const float* factor_sums, float decay, KeyRows<float> gradients,
                          float* self_scales) {
  const std::span key_indexes(examples.key_indexes.data(), examples.get_feature_count());
  const size_t factor_count = gradients.factor_count;
  dispatch_on_values(examples, ValuePower::kFirst, [=, &examples](auto get_value) SPOTPS_INLINE {
    iterate_over_blocks(factor_count, [=, &examples]<typename Block>(size_t factor,
                                                                     Block) SPOTPS_INLINE {
      float* const factors = gradients.elements + 1 + factor;
      for (size_t row = 0; row < examples.get_row_count(); ++row) {
        const float residual = residuals[row];
        typename Block::Vector terms[Block::kVectorCount];
        for (size_t index = 0; index < Block::kVectorCount; ++index) {
          terms[index] = Block::view(factor_sums + row * factor_count + factor)[index] * residual;
        }
        const size_t end = start_row(examples, row);
        for (size_t offset = examples.row_offsets[row]; offset < end; ++offset) {
          prefetch_factors<Block>(key_indexes, offset, factors, gradients.stride);
          const size_t key = key_indexes[offset];
          const float value = get_value(offset);
          float* const key_factors = factors + key * gradients.stride;
          for (size_t index = 0; index < Block::kVectorCount; ++index) {
            Block::view(key_factors)[index] += terms[index] * value;
          }
          if (factor != 0) continue;
          key_factors[-1] += residual * value;
          self_scales[key] += residual * value * value - decay;
        }
      }
    });
  });
}

SPOTPS_VECTORIZED
void subtract_self_terms(std::span<const float> self_scales, KeyRows<const float> parameters,
                         float scale, KeyRows<float> gradients) {
  constexpr size_t kPrefetchDistance = 48;
  for (size_t key = 0; key < self_scales.size(); ++key) {
    const float self_scale = self_scales[key];
    const float* const factors = parameters.elements + key * parameters.stride + 1;
    float* const factor_gradients = gradients.elements + key * gradients.stride + 1;
    iterate_over_blocks(parameters.factor_count, [=]<typename Block>(size_t factor,
                                                                     Block) SPOTPS_INLINE {
      for (size_t index = 0; index < Block::kVectorCount; ++index) {
        base::prefetch_line(Block::view(factors + kPrefetchDistance * parameters.stride + factor) +
                            index);
        base::prefetch_line(
            Block::view(factor_gradients + kPrefetchDistance * gradients.stride + factor) + index);
        typename Block::Vector& gradient = Block::view(factor_gradients + factor)[index];
        gradient = scale * (gradient - self_scale * Block::view(factors + factor)[index]);
      }
    });
  }
}

}  // namespace spotps::models
