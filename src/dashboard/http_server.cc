#include "dashboard/http_server.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <deque>
#include <optional>
#include <thread>

#include "dashboard/http_request.h"
#include "net/socket_owner.h"
#include "net/tls_context.h"

namespace spotps::dashboard {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr size_t kMaxConnectionCount = 64;
constexpr size_t kMaxRequestBytes = 64 << 10;
constexpr auto kRequestTimeout = 10s;  // Includes the handshake.
constexpr auto kResponseTimeout = 60s;
constexpr auto kAcceptRetryDelay = 10ms;
// A younger connection is not closed to make room for another.
constexpr auto kMinConnectionAge = 1s;
constexpr int kDeferredAcceptSeconds = 24 * 3600;

int verify_reader(int is_chain_valid, X509_STORE_CTX* chain) {
  if (is_chain_valid == 0 || X509_STORE_CTX_get_error_depth(chain) > 0) return is_chain_valid;
  const auto role = net::get_certificate_role(X509_STORE_CTX_get_current_cert(chain));
  if (role == net::PeerRole::kOperator || role == net::PeerRole::kMonitor) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_CERT_REJECTED);
  return 0;
}

// One request and its response. The pending operation on the socket owns the connection.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // tls_context is null for plaintext.
  Connection(tcp::socket socket, asio::ssl::context* tls_context, const HttpRoutes& routes)
      : socket_(std::move(socket)), timer_(socket_.get_executor()), routes_(routes) {
    if (tls_context != nullptr) tls_stream_.emplace(socket_, *tls_context);
  }

  void start() {
    set_timeout(kRequestTimeout);
    if (!tls_stream_) return read_request(socket_);
    tls_stream_->async_handshake(asio::ssl::stream_base::server,
                                 [this, self = shared_from_this()](asio::error_code error) {
                                   error ? discard_input() : read_request(*tls_stream_);
                                 });
  }

  void close() {
    asio::error_code error;
    socket_.close(error);
  }

  auto get_age() const { return std::chrono::steady_clock::now() - accept_time_; }

 private:
  void set_timeout(std::chrono::seconds timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([weak_self = weak_from_this()](asio::error_code error) {
      if (const auto self = weak_self.lock(); self && !error) self->close();
    });
  }

  template <typename Stream>
  void read_request(Stream& stream) {
    asio::async_read_until(
        stream, asio::dynamic_buffer(input_, kMaxRequestBytes), "\r\n\r\n",
        [this, self = shared_from_this(), &stream](asio::error_code error, size_t head_size) {
          if (error && error != asio::error::not_found) return;
          response_ = error ? format_refusal(431, fmt::format("the request exceeds {} bytes",
                                                              kMaxRequestBytes))
                            : make_response(std::string_view(input_).substr(0, head_size));
          set_timeout(kResponseTimeout);
          asio::async_write(stream, asio::buffer(response_),
                            [this, self](asio::error_code, size_t) { finish_response(); });
        });
  }

  std::string make_response(std::string_view head) {
    if (!tls_stream_ && !net::check_client_owner(socket_.native_handle()).ok()) {
      return format_refusal(403, "the job belongs to another user");
    }
    return answer_request(routes_, head, tls_stream_.has_value());
  }

  void finish_response() {
    if (!tls_stream_) return discard_input();
    tls_stream_->async_shutdown([this, self = shared_from_this()](auto) { discard_input(); });
  }

  // Closing with unread input would send a reset, which can destroy the response or the alert.
  void discard_input() {
    ::shutdown(socket_.native_handle(), SHUT_WR);
    input_.clear();
    asio::async_read(socket_, asio::dynamic_buffer(input_, kMaxRequestBytes),
                     [self = shared_from_this()](asio::error_code, size_t) {});
  }

  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_stream_;
  asio::steady_timer timer_;
  const HttpRoutes& routes_;
  const std::chrono::steady_clock::time_point accept_time_ = std::chrono::steady_clock::now();
  std::string input_;
  std::string response_;
};

}  // namespace

class HttpServer::Listener {
 public:
  Listener(std::shared_ptr<asio::ssl::context> tls_context, HttpRoutes routes)
      : tls_context_(std::move(tls_context)), routes_(std::move(routes)) {}

  ~Listener() { io_context_.stop(); }

  Result<uint16_t> listen(const net::Address& address) {
    try {
      const auto endpoints =
          tcp::resolver(io_context_)
              .resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service);
      acceptor_ = tcp::acceptor(io_context_, endpoints.begin()->endpoint());
    } catch (const asio::system_error& error) {
      return make_error(ErrorCode::kIoError, "cannot listen on {}: {}",
                        net::format_address(address), error.code().message());
    }
    ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    // A connection that has sent nothing stays in the kernel.
    ::setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &kDeferredAcceptSeconds,
                 sizeof kDeferredAcceptSeconds);
    acceptor_.set_option(tcp::no_delay(true));
    const uint16_t port = acceptor_.local_endpoint().port();
    accept_connection();
    thread_ = std::jthread([this] { io_context_.run(); });
    return port;
  }

 private:
  void accept_connection() {
    std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
    if (connections_.size() >= kMaxConnectionCount) {
      const std::shared_ptr<Connection> oldest = connections_.front().lock();
      if (oldest->get_age() < kMinConnectionAge) return retry_accept();
      oldest->close();
      connections_.pop_front();
    }
    acceptor_.async_accept([this](asio::error_code error, tcp::socket socket) {
      if (error) return retry_accept();
      ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
      const auto connection =
          std::make_shared<Connection>(std::move(socket), tls_context_.get(), routes_);
      connections_.push_back(connection);
      connection->start();
      accept_connection();
    });
  }

  void retry_accept() {
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait([this](asio::error_code) { accept_connection(); });
  }

  const std::shared_ptr<asio::ssl::context> tls_context_;
  const HttpRoutes routes_;
  asio::io_context io_context_;
  tcp::acceptor acceptor_{io_context_};
  asio::steady_timer retry_timer_{io_context_};
  std::deque<std::weak_ptr<Connection>> connections_;  // In the order of acceptance.
  std::jthread thread_;
};

HttpServer::HttpServer() = default;

HttpServer::~HttpServer() = default;

Result<uint16_t> HttpServer::start(const net::Address& address,
                                   const std::string& credentials_directory, HttpRoutes routes) {
  std::shared_ptr<asio::ssl::context> tls_context;
  if (!credentials_directory.empty()) {
    ASSIGN_OR_RETURN(tls_context, net::make_tls_context(credentials_directory));
    SSL_CTX_set_verify(tls_context->native_handle(),
                       SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, verify_reader);
  } else if (!net::is_loopback_host(address.host)) {
    return make_error(
        ErrorCode::kPermissionDenied,
        "{} is not a loopback address, so it requires --credentials (see `spotps init`)",
        net::format_address(address));
  }
  listener_ = std::make_unique<Listener>(std::move(tls_context), std::move(routes));
  return listener_->listen(address);
}

}  // namespace spotps::dashboard
