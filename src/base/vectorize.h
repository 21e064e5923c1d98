#pragma once

// Compiles a function for AVX-512, AVX2 and the baseline, and selects one at load time.
// ThreadSanitizer instruments the selector, which then crashes because it runs before start-up.
#if defined(__x86_64__) && !defined(__clang__) && !defined(SPOTPS_THREAD_SANITIZER)
#define SPOTPS_VECTORIZED [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define SPOTPS_VECTORIZED
#endif

namespace spotps::base {

inline bool has_avx2() {
#if defined(__x86_64__)
  return __builtin_cpu_supports("avx2");
#else
  return false;
#endif
}

inline bool has_avx512() {
#if defined(__x86_64__)
  return __builtin_cpu_supports("avx512f");
#else
  return false;
#endif
}

}  // namespace spotps::base
