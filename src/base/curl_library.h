#pragma once

#include <curl/curl.h>

#include <memory>
#include <span>
#include <string>

#include "base/errors.h"

namespace spotps::base {

#define SPOTPS_FOR_EACH_CURL_FUNCTION(APPLY) \
  APPLY(easy_cleanup)                        \
  APPLY(easy_getinfo)                        \
  APPLY(easy_header)                         \
  APPLY(easy_init)                           \
  APPLY(easy_nextheader)                     \
  APPLY(easy_perform)                        \
  APPLY(easy_reset)                          \
  APPLY(easy_setopt)                         \
  APPLY(easy_strerror)                       \
  APPLY(getdate)                             \
  APPLY(global_init)                         \
  APPLY(multi_add_handle)                    \
  APPLY(multi_cleanup)                       \
  APPLY(multi_info_read)                     \
  APPLY(multi_init)                          \
  APPLY(multi_perform)                       \
  APPLY(multi_poll)                          \
  APPLY(multi_remove_handle)                 \
  APPLY(multi_wakeup)                        \
  APPLY(slist_append)                        \
  APPLY(slist_free_all)                      \
  APPLY(url)                                 \
  APPLY(url_cleanup)                         \
  APPLY(url_set)

// libcurl's functions, without their curl_ prefix. The library is loaded at first use, because its
// 30 dependencies would add 4 MB to every worker, and most workers never use HTTP.
struct CurlLibrary {
// NOLINTNEXTLINE(bugprone-macro-parentheses): name is declared here.
#define SPOTPS_DECLARE_FUNCTION(name) decltype(&curl_##name) name = nullptr;
  SPOTPS_FOR_EACH_CURL_FUNCTION(SPOTPS_DECLARE_FUNCTION)
#undef SPOTPS_DECLARE_FUNCTION
};

// Loads and initializes libcurl once. Thread-safe.
Status load_curl();

// Requires that load_curl has succeeded.
const CurlLibrary& get_curl();

using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using CurlHeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

// These require load_curl too.
CurlHandle make_curl_handle();
CurlHeaderList make_curl_header_list(std::span<const std::string> headers);

}  // namespace spotps::base
