#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/curl_library.h"

namespace spotps::object_store {

// The handles for one transfer at a time. multi_handle retains the socket and the parsed CA bundle.
// Requires that libcurl is loaded.
struct Connection {
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_handle{
      base::get_curl().multi_init(), base::get_curl().multi_cleanup};
  base::CurlHandle easy_handle = base::make_curl_handle();
};

// The idle connections of this process to one origin. Thread-safe.
class ConnectionPool {
 public:
  // Returns the most recently used connection, or a new one.
  Connection acquire_connection();
  void release_connection(Connection connection);

  // Whether only the second source of certificate authorities has verified this origin.
  std::atomic<bool> uses_second_trust_source = false;

 private:
  std::mutex mutex_;
  std::vector<Connection> idle_connections_;
};

// The child of a fork starts with empty pools, and neither uses nor shuts down the parent's
// sockets.
ConnectionPool& get_connection_pool(const std::string& origin);

}  // namespace spotps::object_store
