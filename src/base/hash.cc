#include "base/hash.h"

#include <xxhash.h>

#if defined(__x86_64__)
// These select AVX2 or AVX-512 at run time; the values are the same. conda's library lacks them.
#define XXH_DISPATCH_DISABLE_REPLACE
#include <xxh_x86dispatch.h>
#pragma weak XXH3_64bits_withSeed_dispatch
#pragma weak XXH3_64bits_update_dispatch
#define SPOTPS_DISPATCH(function) \
  (function##_dispatch != nullptr ? function##_dispatch : (function))
#else
#define SPOTPS_DISPATCH(function) function
#endif

#include "base/errors.h"

namespace spotps::base {

uint64_t hash_bytes(std::span<const std::byte> bytes, uint64_t seed) {
  return SPOTPS_DISPATCH(XXH3_64bits_withSeed)(bytes.data(), bytes.size(), seed);
}

IncrementalHash::IncrementalHash()
    : state_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  SPOTPS_CHECK(XXH3_64bits_reset(state_.get()) == XXH_OK);
}

void IncrementalHash::add_bytes(std::span<const std::byte> bytes) {
  SPOTPS_DISPATCH(XXH3_64bits_update)(state_.get(), bytes.data(), bytes.size());
}

uint64_t IncrementalHash::get_value() const { return XXH3_64bits_digest(state_.get()); }

}  // namespace spotps::base
