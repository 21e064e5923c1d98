#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <string>

#include "base/errors.h"
#include "net/address.h"

namespace httplib {
class Server;
}

namespace spotps::dashboard {

struct HttpResponse {
  int status_code = 200;
  std::string content_type;
  std::string body;
};

// Handlers of GET requests by path. They run concurrently.
using HttpRoutes = std::map<std::string, std::function<HttpResponse()>>;

// A read-only HTTP server on its own threads. Destruction stops it.
class HttpServer {
 public:
  HttpServer();
  ~HttpServer();

  // Returns the bound port. With credentials_directory it speaks mutual TLS and admits operators
  // only; without, address must be a loopback address. Call it once.
  Result<uint16_t> start(const net::Address& address, const std::string& credentials_directory,
                         HttpRoutes routes);

 private:
  HttpRoutes routes_;
  std::unique_ptr<httplib::Server> server_;
  std::future<void> listener_;
};

}  // namespace spotps::dashboard
