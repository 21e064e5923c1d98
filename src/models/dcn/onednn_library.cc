#include "models/dcn/onednn_library.h"

#include <dlfcn.h>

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

}  // namespace

Status load_onednn() { return get_library().status(); }

const OnednnLibrary& get_onednn() { return *get_library(); }

}  // namespace spotps::models::dcn
