#include "data/parquet/module_loader.h"

#include <dlfcn.h>
#include <link.h>

#include <filesystem>

#include "base/curl_library.h"

namespace spotps::data {
namespace {

// AddressSanitizer forbids RTLD_DEEPBIND, so sanitized builds hide Protobuf by linking it
// statically.
#ifdef SPOTPS_STATIC_PROTOBUF
constexpr int kIsolationFlag = 0;
#else
constexpr int kIsolationFlag = RTLD_DEEPBIND;
#endif

std::filesystem::path get_code_directory() {
  Dl_info symbol{};
  link_map* object = nullptr;
  const bool is_library = dladdr1(reinterpret_cast<void*>(&get_code_directory), &symbol,
                                  reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP) != 0 &&
                          object->l_name[0] != '\0';
  std::error_code error;
  return std::filesystem::canonical(is_library ? object->l_name : "/proc/self/exe", error)
      .parent_path();
}

Result<const ParquetModule*> open_module() {
  for (const char* directory : {"parquet", "../parquet", "../lib/spotps/parquet"}) {
    const std::filesystem::path path = get_code_directory() / directory / "libspotps_parquet.so";
    if (std::error_code error; !std::filesystem::exists(path, error)) continue;
    // Arrow links libcurl, which must be the one that matches this process's OpenSSL. It also links
    // another version of Protobuf, whose symbols RTLD_DEEPBIND keeps apart.
    RETURN_IF_ERROR(base::load_curl());
    // The system's gflags, if it has one, must own this soname. Otherwise a later `import torch`
    // would register its flags with Arrow's copy, which exits on a duplicate.
    dlopen("libgflags.so.2.2", RTLD_LAZY | RTLD_LOCAL);
    void* handle = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL | kIsolationFlag);
    const void* module = handle == nullptr ? nullptr : dlsym(handle, kParquetModuleSymbol);
    if (module != nullptr) return static_cast<const ParquetModule*>(module);
    return make_error(ErrorCode::kIoError, "cannot load the Parquet module: {}", dlerror());
  }
  return make_error(ErrorCode::kIoError,
                    "this build of spotps lacks the Parquet module; install micromamba or Apache "
                    "Arrow's libparquet-dev, and run `make build`");
}

}  // namespace

Result<const ParquetModule*> load_parquet_module() {
  static const Result<const ParquetModule*> module = open_module();
  return module;
}

}  // namespace spotps::data
