#pragma once

// The loops of RunIndexer that select some of a run's features. Compilers do not vectorize them, so
// each has a variant for AVX-512, with the same results.

#include <cstddef>
#include <cstdint>
#include <span>

#include "models/training/frequent_keys.h"

namespace spotps::models {

// An output needs room for this many elements beyond its end.
constexpr size_t kCompactionPadding = 16;

enum class InstructionSet { kPortable, kBest };

// Copies the keys whose IDs mean that they are absent, and returns their number.
size_t copy_absent_keys(std::span<const uint64_t> keys, const FrequentKeys::Id* ids,
                        uint64_t* absent_keys, InstructionSet instructions = InstructionSet::kBest);

// A key's number is twice its index in its list, plus 1 for a singleton.
struct FeatureNumbers {
  std::span<const FrequentKeys::Id> ids;
  const uint32_t* id_numbers;
  const uint32_t* absent_numbers;  // For each feature whose ID means that it is absent.
};

struct SplitFeatures {
  uint32_t* repeated_indexes;
  uint32_t* singleton_indexes;
  uint16_t* singleton_bitmap;  // Has a bit for each feature.
};

// Appends the index of each feature's key to the output for its list.
void split_features(FeatureNumbers input, SplitFeatures output,
                    InstructionSet instructions = InstructionSet::kBest);

}  // namespace spotps::models
