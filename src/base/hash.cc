#include "base/hash.h"

#include <xxhash.h>

#if defined(__x86_64__)
// These select AVX2 or AVX-512 at run time; the values are the same. conda's library lacks them.
#define XXH_DISPATCH_DISABLE_REPLACE
#include <immintrin.h>
#include <xxh_x86dispatch.h>
#pragma weak XXH3_64bits_withSeed_dispatch
#pragma weak XXH3_64bits_update_dispatch
#define SPOTPS_DISPATCH(function) \
  (function##_dispatch != nullptr ? function##_dispatch : (function))
#else
#define SPOTPS_DISPATCH(function) function
#endif

#include "base/errors.h"
#include "base/vectorize.h"

namespace spotps::base {
namespace {

// XXH3 hashes shorter input without vectors.
constexpr size_t kMaxScalarBytes = 240;

#if defined(__x86_64__)
[[gnu::target("avx")]] void run_vzeroupper() { _mm256_zeroupper(); }
#endif

// Debian's xxHash 0.8.1 leaves the upper halves of the vector registers in use. Until they are
// cleared, each switch between SSE and AVX code, as in a call of std::exp, costs about 100 ns.
void clear_upper_register_halves() {
#if defined(__x86_64__)
  if (has_avx2()) run_vzeroupper();
#endif
}

}  // namespace

uint64_t hash_bytes(std::span<const std::byte> bytes, uint64_t seed) {
  const uint64_t hash = SPOTPS_DISPATCH(XXH3_64bits_withSeed)(bytes.data(), bytes.size(), seed);
  if (bytes.size() > kMaxScalarBytes) clear_upper_register_halves();
  return hash;
}

IncrementalHash::IncrementalHash()
    : state_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  SPOTPS_CHECK(XXH3_64bits_reset(state_.get()) == XXH_OK);
}

void IncrementalHash::add_bytes(std::span<const std::byte> bytes) {
  SPOTPS_DISPATCH(XXH3_64bits_update)(state_.get(), bytes.data(), bytes.size());
  clear_upper_register_halves();
}

uint64_t IncrementalHash::get_value() const { return XXH3_64bits_digest(state_.get()); }

}  // namespace spotps::base
