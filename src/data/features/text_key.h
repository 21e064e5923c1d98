#pragma once

// Inlined, because a call costs as much as the hash of a short cell.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "data/feature_keys.h"

namespace spotps::data {

inline uint64_t make_text_key(uint64_t column_seed, std::string_view text) {
  if (text.size() > 16) return make_hashed_key(base::hash_bytes(text, column_seed));
  return make_hashed_key(XXH3_64bits_withSeed(text.data(), text.size(), column_seed));
}

}  // namespace spotps::data
