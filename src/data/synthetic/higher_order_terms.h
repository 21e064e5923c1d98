#pragma once

#include <cstdint>
#include <span>

namespace spotps::data {

// Returns a sum of terms of three keys each, which no factorization machine can represent. Half of
// them are products of the keys' latent numbers, and half are decision trees on those numbers'
// signs. model_seed selects each term's indexes in keys. The standard deviation is about 1.5.
double sum_higher_order_terms(uint64_t model_seed, std::span<const uint64_t> keys);

}  // namespace spotps::data
