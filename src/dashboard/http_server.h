#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/errors.h"
#include "net/address.h"

namespace spotps::dashboard {

struct HttpResponse {
  int status_code = 200;
  std::string content_type;
  std::string body;
};

// Handlers of GET requests by path. They run on the server's thread, and must not block.
using HttpRoutes = std::map<std::string, std::function<HttpResponse()>>;

// A read-only HTTP server on its own thread. It answers one request on each connection, and bounds
// the number of connections and each one's bytes and time. Destruction stops it.
class HttpServer {
 public:
  HttpServer();
  ~HttpServer();

  // Returns the bound port. With credentials_directory it speaks mutual TLS and admits operators
  // and monitors only; without, address must be a loopback address. Call it once.
  Result<uint16_t> start(const net::Address& address, const std::string& credentials_directory,
                         HttpRoutes routes);

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace spotps::dashboard
