#include "net/tcp_transport.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "net/source_address.h"
#include "net/tcp_connection.h"
#include "net/tls_context.h"

namespace spotps::net {
namespace {

using asio::ip::tcp;

// Beyond this many inbound connections without a frame, the oldest is closed.
constexpr size_t kMaxSilentConnectionCount = 2048;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(20);

class AsioTransport final : public TcpTransport {
 public:
  AsioTransport(EventLoop& loop, std::shared_ptr<asio::ssl::context> tls_context,
                std::optional<asio::ip::address> source_address)
      : loop_(loop),
        acceptor_(loop.get_io_context()),
        tls_context_(std::move(tls_context)),
        source_address_(std::move(source_address)) {}

  ~AsioTransport() override {
    for (const auto& [id, connection] : connections_) connection->close_socket();
  }

  Result<uint16_t> listen(const std::string& address) override {
    ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
    if (!tls_context_ && !is_loopback_host(parsed.host)) {
      return make_error(ErrorCode::kPermissionDenied,
                        "{} is not a loopback address, so listening on it requires --credentials; "
                        "`spotps init` creates them",
                        address);
    }
    try {
      const auto endpoints =
          tcp::resolver(loop_.get_io_context())
              .resolve(parsed.host, std::to_string(parsed.port), tcp::resolver::numeric_service);
      acceptor_ = tcp::acceptor(loop_.get_io_context(), endpoints.begin()->endpoint());
    } catch (const asio::system_error& error) {
      return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", address, error.what());
    }
    ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    accept_next();
    return acceptor_.local_endpoint().port();
  }

  void set_handler(TransportHandler* handler) override { handler_ = handler; }

  ConnectionId connect(const std::string& address, PeerRole expected_role) override {
    const ConnectionId id = add_connection(tcp::socket(loop_.get_io_context()));
    connections_.at(id)->start_outbound(address, expected_role, source_address_);
    return id;
  }

  void send(ConnectionId id, std::string header, std::vector<base::Buffer> payload_parts) override {
    const auto entry = connections_.find(id);
    if (entry != connections_.end()) entry->second->send(header, std::move(payload_parts));
  }

  void close(ConnectionId id) override {
    const auto entry = connections_.extract(id);
    if (!entry.empty()) entry.mapped()->close();
  }

  size_t get_queued_bytes(ConnectionId id) const override {
    const auto entry = connections_.find(id);
    return entry == connections_.end() ? 0 : entry->second->get_queued_bytes();
  }

 private:
  ConnectionId add_connection(tcp::socket socket) {
    const ConnectionId id = ++last_connection_id_;
    TcpConnection::Callbacks callbacks{.handle_frame =
                                           [this, id](PeerRole role, Frame frame) {
                                             silent_connections_.erase(id);
                                             handler_->handle_frame(id, role, std::move(frame));
                                           },
                                       .handle_close =
                                           [this, id](const Status& reason) {
                                             spdlog::debug("closed: {}", reason.message());
                                             connections_.erase(id);
                                             silent_connections_.erase(id);
                                             handler_->handle_close(id, reason);
                                           }};
    connections_[id] = std::make_shared<TcpConnection>(
        loop_, std::move(socket), tls_context_ ? tls_context_->native_handle() : nullptr,
        std::move(callbacks));
    return id;
  }

  void accept_next() {
    acceptor_.async_accept([this](asio::error_code error, tcp::socket socket) {
      if (error == asio::error::operation_aborted) return;
      if (error) {  // Usually the descriptor limit.
        if (close_oldest_silent_connection()) return accept_next();
        return loop_.post_after(kAcceptRetryDelay, [this] { accept_next(); });
      }
      if (silent_connections_.size() >= kMaxSilentConnectionCount) close_oldest_silent_connection();
      const ConnectionId id = add_connection(std::move(socket));
      silent_connections_.insert(id);
      connections_.at(id)->start_inbound();
      accept_next();
    });
  }

  // Returns false if there is none.
  bool close_oldest_silent_connection() {
    if (silent_connections_.empty()) return false;
    const ConnectionId id = silent_connections_.extract(silent_connections_.begin()).value();
    if (const auto entry = connections_.find(id); entry != connections_.end()) {
      entry->second->abort({ErrorCode::kUnavailable, "too many connections have sent no frame"});
    }
    return true;
  }

  EventLoop& loop_;
  tcp::acceptor acceptor_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  std::optional<asio::ip::address> source_address_;
  TransportHandler* handler_ = nullptr;
  ConnectionId last_connection_id_ = 0;
  absl::flat_hash_map<ConnectionId, std::shared_ptr<TcpConnection>> connections_;
  absl::btree_set<ConnectionId> silent_connections_;
};

}  // namespace

Result<std::unique_ptr<TcpTransport>> TcpTransport::create(
    EventLoop& loop, const std::string& credentials_directory) {
  ASSIGN_OR_RETURN(const auto source_address, read_source_address());
  std::shared_ptr<asio::ssl::context> tls_context;
  if (!credentials_directory.empty()) {
    ASSIGN_OR_RETURN(tls_context, make_tls_context(credentials_directory));
  }
  return std::make_unique<AsioTransport>(loop, std::move(tls_context), source_address);
}

}  // namespace spotps::net
