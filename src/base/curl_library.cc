#include "base/curl_library.h"

#include <dlfcn.h>

namespace spotps::base {
namespace {

constexpr const char* kLibraryName = "libcurl.so.4";

Result<CurlLibrary> open_library() {
  void* handle = dlopen(kLibraryName, RTLD_NOW | RTLD_LOCAL);
  CurlLibrary library;
  bool is_complete = handle != nullptr;
  const auto load_function = [&]<typename Function>(Function& function, const char* name) {
    if (!is_complete) return;
    function = reinterpret_cast<Function>(dlsym(handle, name));
    is_complete = function != nullptr;
  };
#define SPOTPS_LOAD_FUNCTION(name) load_function(library.name, "curl_" #name);
  SPOTPS_FOR_EACH_CURL_FUNCTION(SPOTPS_LOAD_FUNCTION)
#undef SPOTPS_LOAD_FUNCTION
  if (!is_complete) {
    return make_error(ErrorCode::kIoError, "cannot load {} (7.84 or later): {}", kLibraryName,
                      dlerror());
  }
  if (const CURLcode code = library.global_init(CURL_GLOBAL_DEFAULT); code != CURLE_OK) {
    return make_error(ErrorCode::kIoError, "cannot initialize {}: {}", kLibraryName,
                      library.easy_strerror(code));
  }
  return library;
}

const Result<CurlLibrary>& get_library() {
  static const Result<CurlLibrary> library = open_library();
  return library;
}

}  // namespace

Status load_curl() { return get_library().status(); }

const CurlLibrary& get_curl() { return *get_library(); }

CurlHandle make_curl_handle() {
  CurlHandle handle(get_curl().easy_init(), get_curl().easy_cleanup);
  SPOTPS_CHECK(handle != nullptr);
  return handle;
}

CurlHeaderList make_curl_header_list(std::span<const std::string> headers) {
  CurlHeaderList list(nullptr, get_curl().slist_free_all);
  for (const std::string& header : headers) {
    list.reset(get_curl().slist_append(list.release(), header.c_str()));
  }
  return list;
}

}  // namespace spotps::base
