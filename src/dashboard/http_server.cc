#include "dashboard/http_server.h"

#include <httplib.h>
#include <netinet/tcp.h>

#include <semaphore>

#include "net/tls_context.h"

namespace spotps::dashboard {
namespace {

constexpr int kMaxConnectionCount = 64;
constexpr time_t kTimeoutSeconds = 2;
constexpr int kDeferredAcceptSeconds = 24 * 3600;

// Stops accepting at kMaxConnectionCount, so that idle connections wait in the kernel's backlog.
// Each connection has its own thread, so that idle ones time out concurrently.
class BoundedThreadPool final : public httplib::TaskQueue {
 public:
  // The result is void in older releases of httplib, and bool in newer ones.
  auto enqueue(std::function<void()> task)
      -> decltype(std::declval<TaskQueue&>().enqueue({})) override {
    free_slots_.acquire();
    return pool_.enqueue([this, task = std::move(task)] {
      task();
      free_slots_.release();
    });
  }
  void shutdown() override { pool_.shutdown(); }

 private:
  std::counting_semaphore<> free_slots_{kMaxConnectionCount};
  httplib::ThreadPool pool_{kMaxConnectionCount};
};

int verify_reader(int is_chain_valid, X509_STORE_CTX* chain) {
  if (is_chain_valid == 0 || X509_STORE_CTX_get_error_depth(chain) > 0) return is_chain_valid;
  const auto role = net::get_certificate_role(X509_STORE_CTX_get_current_cert(chain));
  if (role == net::PeerRole::kOperator || role == net::PeerRole::kMonitor) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_CERT_REJECTED);
  return 0;
}

Result<std::unique_ptr<httplib::Server>> make_tls_server(const std::string& credentials_directory) {
  ASSIGN_OR_RETURN(const auto context, net::make_tls_context(credentials_directory));
  SSL_CTX* const source = context->native_handle();
  auto server = std::make_unique<httplib::SSLServer>([source](SSL_CTX& target) {
    SSL_CTX_set1_cert_store(&target, SSL_CTX_get_cert_store(source));
    SSL_CTX_set_verify(&target, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, verify_reader);
    SSL_CTX_set_session_cache_mode(&target, SSL_SESS_CACHE_OFF);
    return SSL_CTX_set_min_proto_version(&target, TLS1_3_VERSION) == 1 &&
           SSL_CTX_set_num_tickets(&target, 0) == 1 &&
           SSL_CTX_use_certificate(&target, SSL_CTX_get0_certificate(source)) == 1 &&
           SSL_CTX_use_PrivateKey(&target, SSL_CTX_get0_privatekey(source)) == 1;
  });
  if (server->is_valid()) return server;
  return make_error(ErrorCode::kInvalidArgument, "cannot use the credentials in {}",
                    credentials_directory);
}

// A web page can make its own host name resolve to loopback (DNS rebinding), but its requests still
// carry that name.
bool has_loopback_host(const httplib::Request& request) {
  const std::string host = request.get_header_value("Host");
  const auto address = net::parse_address(
      host.ends_with(']') || host.find(':') == std::string::npos ? host + ":80" : host);
  return address.ok() && net::is_loopback_host(address->host);
}

HttpResponse route_request(const HttpRoutes& routes, const httplib::Request& request) {
  if (request.ssl == nullptr && !has_loopback_host(request)) {
    return {403, "text/plain", "the Host header must be localhost or a loopback address\n"};
  }
  if (request.method != "GET" && request.method != "HEAD") {
    return {405, "text/plain", "the dashboard is read-only\n"};
  }
  const auto route = routes.find(request.path);
  return route == routes.end() ? HttpResponse{404, "text/plain", "no such path\n"}
                               : route->second();
}

void configure_server(const HttpRoutes& routes, httplib::Server& server) {
  server.new_task_queue = [] { return new BoundedThreadPool; };
  server.set_tcp_nodelay(true).set_keep_alive_max_count(1).set_keep_alive_timeout(1);
  server.set_read_timeout(kTimeoutSeconds).set_write_timeout(kTimeoutSeconds);
  server.set_default_headers(
      {{"Cache-Control", "no-store"},
       {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"}});
  // Routing here answers before a request's body is read.
  server.set_pre_routing_handler(
      [&routes](const httplib::Request& request, httplib::Response& response) {
        const HttpResponse content = route_request(routes, request);
        response.status = content.status_code;
        // With a charset the library does not compress, which at its Brotli level takes 100 ms or
        // more.
        response.set_content(content.body, content.content_type + "; charset=utf-8");
        return httplib::Server::HandlerResponse::Handled;
      });
}

Result<uint16_t> bind_server(const net::Address& address, httplib::Server& server) {
  const auto listening_socket = std::make_shared<int>(-1);
  // The library's default, SO_REUSEPORT, would let two processes share a port.
  server.set_socket_options([listening_socket](int socket) {
    const int enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    // A connection that has sent nothing stays in the kernel, and occupies no thread.
    ::setsockopt(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, &kDeferredAcceptSeconds,
                 sizeof kDeferredAcceptSeconds);
    *listening_socket = socket;
  });
  int port = address.port == 0 ? server.bind_to_any_port(address.host) : -1;
  if (address.port != 0 && server.bind_to_port(address.host, address.port)) port = address.port;
  // The library's backlog is 5.
  if (port < 0 || ::listen(*listening_socket, SOMAXCONN) != 0) {
    return make_errno_error("listen on", net::format_address(address));
  }
  return static_cast<uint16_t>(port);
}

}  // namespace

HttpServer::HttpServer() = default;

HttpServer::~HttpServer() {
  if (!listener_.valid()) return;
  // stop has no effect until the listener has started.
  while (!server_->is_running()) {
    if (listener_.wait_for(std::chrono::milliseconds(1)) == std::future_status::ready) return;
  }
  server_->stop();
  listener_.wait();
}

Result<uint16_t> HttpServer::start(const net::Address& address,
                                   const std::string& credentials_directory, HttpRoutes routes) {
  if (!credentials_directory.empty()) {
    ASSIGN_OR_RETURN(server_, make_tls_server(credentials_directory));
  } else if (net::is_loopback_host(address.host)) {
    server_ = std::make_unique<httplib::Server>();
  } else {
    return make_error(
        ErrorCode::kPermissionDenied,
        "{} is not a loopback address, so it requires --credentials (see `spotps init`)",
        net::format_address(address));
  }
  routes_ = std::move(routes);
  configure_server(routes_, *server_);
  ASSIGN_OR_RETURN(const uint16_t port, bind_server(address, *server_));
  listener_ = std::async(std::launch::async, [this] { server_->listen_after_bind(); });
  return port;
}

}  // namespace spotps::dashboard
