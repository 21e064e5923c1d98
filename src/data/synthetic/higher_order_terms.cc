#include "data/synthetic/higher_order_terms.h"

#include <cmath>
#include <numbers>

#include "data/synthetic/row_generator.h"

namespace spotps::data {
namespace {

constexpr int kTermCount = 16;
constexpr double kDeviation = 1.5;
constexpr int kOrder = 3;
constexpr int kLatentCount = 4;  // Of each key.

}  // namespace

double sum_higher_order_terms(uint64_t model_seed, std::span<const uint64_t> keys) {
  double sum = 0;
  double variance = 0;
  for (int term = 0; term < kTermCount; ++term) {
    const uint64_t term_hash = base::mix64(base::mix64(~model_seed) + term);
    double product = 1;
    uint64_t leaf_index = 0;
    uint64_t key_index = term_hash >> 48;
    for (int factor = 0; factor < kOrder; ++factor) {
      const uint64_t factor_bits = term_hash >> (16 * factor) & 0xffff;
      // The steps sum to at most the row's length, so the indexes of a long row are distinct.
      key_index +=
          1 + factor_bits / kLatentCount * (keys.size() / kOrder) / (0x10000 / kLatentCount);
      const int32_t latent =
          get_centered_byte(base::mix64(base::mix64(model_seed) ^ keys[key_index % keys.size()]),
                            static_cast<int>(factor_bits % kLatentCount));
      product *= latent * std::numbers::sqrt3 / 256;
      leaf_index = 2 * leaf_index + (latent > 0 ? 1 : 0);
    }
    // A small job learns the strong terms, and a large one the weak terms too.
    const double weight = 1 / std::sqrt(term + 2);
    sum +=
        weight * (term % 2 == 0 ? product : convert_to_normal(base::mix64(term_hash + leaf_index)));
    variance += weight * weight;
  }
  return kDeviation * sum / std::sqrt(variance);
}

}  // namespace spotps::data
