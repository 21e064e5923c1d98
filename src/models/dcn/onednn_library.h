#pragma once

#include <dnnl.h>

#include <cstdint>

#include "base/errors.h"

namespace spotps::models::dcn {

#define SPOTPS_FOR_EACH_ONEDNN_FUNCTION(APPLY) \
  APPLY(engine_create)                         \
  APPLY(engine_destroy)                        \
  APPLY(get_effective_cpu_isa)                 \
  APPLY(matmul_desc_init)                      \
  APPLY(memory_create)                         \
  APPLY(memory_desc_get_size)                  \
  APPLY(memory_desc_init_by_tag)               \
  APPLY(memory_destroy)                        \
  APPLY(memory_set_data_handle)                \
  APPLY(post_ops_append_sum)                   \
  APPLY(post_ops_create)                       \
  APPLY(post_ops_destroy)                      \
  APPLY(primitive_attr_create)                 \
  APPLY(primitive_attr_destroy)                \
  APPLY(primitive_attr_set_post_ops)           \
  APPLY(primitive_attr_set_scratchpad_mode)    \
  APPLY(primitive_create)                      \
  APPLY(primitive_desc_create)                 \
  APPLY(primitive_desc_destroy)                \
  APPLY(primitive_desc_query_md)               \
  APPLY(primitive_destroy)                     \
  APPLY(primitive_execute)                     \
  APPLY(sgemm)                                 \
  APPLY(stream_create)                         \
  APPLY(stream_destroy)

// oneDNN's functions, without their dnnl_ prefix. The library is loaded at first use, because it
// has 40 MB and only dcn needs it.
struct OnednnLibrary {
// NOLINTNEXTLINE(bugprone-macro-parentheses): name is declared here.
#define SPOTPS_DECLARE_ONEDNN_FUNCTION(name) decltype(&dnnl_##name) name = nullptr;
  SPOTPS_FOR_EACH_ONEDNN_FUNCTION(SPOTPS_DECLARE_ONEDNN_FUNCTION)
#undef SPOTPS_DECLARE_ONEDNN_FUNCTION

  // Of the OpenMP runtime that the library uses.
  int (*omp_get_max_threads)() = nullptr;
  void (*omp_set_num_threads)(int) = nullptr;
};

// Loads oneDNN once. Thread-safe.
Status load_onednn();

// Requires that load_onednn has succeeded.
const OnednnLibrary& get_onednn();

// Every computation of oneDNN must run in such a scope.
//
// While it exists, oneDNN computes this thread's calls on this thread alone. The process's other
// users of OpenMP keep their setting.
//
// The thread also receives no signal. oneDNN's AVX2 and AVX-512 sgemm kernels point the stack
// pointer at a heap buffer, so a signal frame would overwrite the memory below that buffer. An
// alternate signal stack would not protect against the handlers of a program that embeds Predictor.
class SerialOnednnScope {
 public:
  SerialOnednnScope();
  SerialOnednnScope(const SerialOnednnScope&) = delete;
  SerialOnednnScope& operator=(const SerialOnednnScope&) = delete;
  ~SerialOnednnScope();

 private:
  const int thread_count_;
  const uint64_t signal_mask_;
};

}  // namespace spotps::models::dcn
