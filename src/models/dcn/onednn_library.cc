#include "models/dcn/onednn_library.h"

#include <dlfcn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

namespace spotps::models::dcn {
namespace {

Result<OnednnLibrary> open_library() {
  const std::string library_name = fmt::format("libdnnl.so.{}", DNNL_VERSION_MAJOR);
  // The wheel's copy has a name of its own, so that it never stands in for PyTorch's.
  const std::string bundled_name = fmt::format("libdnnl-spotps.so.{}", DNNL_VERSION_MAJOR);
  void* handle = dlopen(bundled_name.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr) handle = dlopen(library_name.c_str(), RTLD_NOW | RTLD_LOCAL);
  OnednnLibrary library;
  bool is_complete = handle != nullptr;
  const auto load_function = [&]<typename Function>(Function& function, const char* name) {
    if (is_complete) function = reinterpret_cast<Function>(dlsym(handle, name));
    is_complete = function != nullptr;
  };
#define SPOTPS_LOAD_FUNCTION(name) load_function(library.name, "dnnl_" #name);
  SPOTPS_FOR_EACH_ONEDNN_FUNCTION(SPOTPS_LOAD_FUNCTION)
#undef SPOTPS_LOAD_FUNCTION
  load_function(library.omp_get_max_threads, "omp_get_max_threads");
  load_function(library.omp_set_num_threads, "omp_set_num_threads");
  if (is_complete) return library;
  return make_error(ErrorCode::kIoError, "--model dcn needs oneDNN, and cannot load {}: {}",
                    library_name, dlerror());
}

const Result<OnednnLibrary>& get_library() {
  static const Result<OnednnLibrary> library = open_library();
  return library;
}

// Returns the previous mask. pthread_sigmask would leave glibc's own signals unblocked, such as the
// one that setuid sends to every thread.
uint64_t exchange_signal_mask(uint64_t mask) {
  uint64_t previous_mask = 0;
  SPOTPS_CHECK(::syscall(SYS_rt_sigprocmask, SIG_SETMASK, &mask, &previous_mask, sizeof mask) == 0);
  return previous_mask;
}

}  // namespace

Status load_onednn() { return get_library().status(); }

const OnednnLibrary& get_onednn() { return *get_library(); }

SerialOnednnScope::SerialOnednnScope()
    : thread_count_(get_onednn().omp_get_max_threads()),
      signal_mask_(exchange_signal_mask(~uint64_t{0})) {
  get_onednn().omp_set_num_threads(1);
}

SerialOnednnScope::~SerialOnednnScope() {
  get_onednn().omp_set_num_threads(thread_count_);
  exchange_signal_mask(signal_mask_);
}

}  // namespace spotps::models::dcn
