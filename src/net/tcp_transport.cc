#include "net/tcp_transport.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "net/connection_limits.h"
#include "net/source_address.h"
#include "net/tcp_connection.h"
#include "net/tls_context.h"

namespace spotps::net {
namespace {

using asio::ip::tcp;

// An inbound connection is unidentified until its first frame.
constexpr size_t kMaxUnidentifiedCount = 2048;
// A younger unidentified connection is not closed to make room for another.
constexpr auto kMinIdentificationTime = std::chrono::milliseconds(250);
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(2);
constexpr size_t kMaxAcceptBatchSize = 64;

class AsioTransport final : public TcpTransport {
 public:
  AsioTransport(EventLoop& loop, std::shared_ptr<asio::ssl::context> tls_context,
                std::optional<asio::ip::address> source_address)
      : loop_(loop),
        acceptor_(loop.get_io_context()),
        accept_timer_(loop.get_io_context()),
        handshakes_(loop),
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
    acceptor_.non_blocking(true);
    wait_for_connections();
    return acceptor_.local_endpoint().port();
  }

  void set_worker_classifier(FrameClassifier is_worker_frame) override {
    is_worker_frame_ = is_worker_frame;
  }

  void detach_worker_connections(
      std::function<void(std::shared_ptr<DetachedConnection>)> on_detached) override {
    on_detached_ = std::move(on_detached);
  }

  void attach_connection(DetachedConnection& detached) override {
    const ConnectionId id = add_connection(tcp::socket(loop_.get_io_context()));
    connections_.at(id)->shared_from_this()->start_detached(detached);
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
    const auto entry = connections_.find(id);
    if (entry != connections_.end()) entry->second->close();
    forget_connection(id);
  }

  void abort_if_unacknowledged(ConnectionId id, base::Duration timeout) override {
    const auto entry = connections_.find(id);
    if (entry != connections_.end()) entry->second->abort_if_unacknowledged(timeout);
  }

  void run_if_transferring(ConnectionId id, base::Duration interval,
                           const std::function<void()>& task) override {
    const auto entry = connections_.find(id);
    if (entry != connections_.end() && entry->second->is_transferring(interval)) task();
  }

  bool is_resolving(const std::string& address) const override {
    return is_lookup_pending(address);
  }

  size_t get_queued_bytes(ConnectionId id) const override {
    const auto entry = connections_.find(id);
    return entry == connections_.end() ? 0 : entry->second->get_queued_bytes();
  }

 private:
  ConnectionId add_connection(tcp::socket socket) {
    const ConnectionId id = ++last_connection_id_;
    TcpConnection::Callbacks callbacks{
        .handle_frame = [this, id](PeerRole role,
                                   Frame frame) { handle_frame(id, role, std::move(frame)); },
        .handle_close =
            [this, id](const Status& reason) {
              spdlog::debug("closed: {}", reason.message());
              forget_connection(id);
              handler_->handle_close(id, reason);
            }};
    connections_[id] = std::make_shared<TcpConnection>(
        loop_, std::move(socket), tls_context_ ? tls_context_->native_handle() : nullptr,
        std::move(callbacks));
    return id;
  }

  void handle_frame(ConnectionId id, PeerRole role, Frame frame) {
    if (unidentified_accept_times_.erase(id) != 0 && is_worker_frame_ != nullptr &&
        is_worker_frame_(frame)) {
      TcpConnection& connection = *connections_.at(id);
      const size_t detached_count = detached_token_.use_count() - 1;
      if (worker_connections_.size() + detached_count >= limits_.worker_connection_count) {
        if (!std::exchange(has_logged_limit_, true)) {
          spdlog::warn("refusing worker connections beyond {}: the limit on file descriptors is {}",
                       limits_.worker_connection_count, limits_.descriptor_count);
        }
        return connection.abort({ErrorCode::kUnavailable, "too many worker connections"});
      }
      if (on_detached_) {
        return connection.detach(std::move(frame), detached_token_, [this, id](auto detached) {
          forget_connection(id);
          on_detached_(std::move(detached));
        });
      }
      worker_connections_.insert(id);
      connection.lower_priority();
    }
    handler_->handle_frame(id, role, std::move(frame));
  }

  void forget_connection(ConnectionId id) {
    connections_.erase(id);
    unidentified_accept_times_.erase(id);
    worker_connections_.erase(id);
  }

  void wait_for_connections() {
    acceptor_.async_wait(tcp::acceptor::wait_read, [this](asio::error_code error) {
      if (error != asio::error::operation_aborted) accept_connections();
    });
  }

  // Takes many at once, because a turn of a busy event loop is long.
  void accept_connections() {
    for (size_t count = 0; count < kMaxAcceptBatchSize; ++count) {
      if (exceeds_limits() && !close_unidentified_connection()) break;
      asio::error_code error;
      tcp::socket socket = acceptor_.accept(error);
      if (error == asio::error::would_block) return wait_for_connections();
      if (error) {  // Usually other parts of the process have used up their descriptors and these.
        close_unidentified_connection();
        break;
      }
      const ConnectionId id = add_connection(std::move(socket));
      unidentified_accept_times_[id] = loop_.now();
      connections_.at(id)->start_inbound(handshakes_, descriptor_token_);
    }
    accept_timer_.expires_after(kAcceptRetryDelay);
    accept_timer_.async_wait([this](asio::error_code error) {
      if (!error) accept_connections();
    });
  }

  bool exceeds_limits() const {
    return unidentified_accept_times_.size() > kMaxUnidentifiedCount ||
           descriptor_token_.use_count() > limits_.inbound_count;
  }

  // Returns false if none may be closed yet.
  bool close_unidentified_connection() {
    if (handshakes_.refuse_newest_worker()) return true;
    const auto oldest = unidentified_accept_times_.begin();
    if (oldest == unidentified_accept_times_.end() ||
        loop_.now() - oldest->second < kMinIdentificationTime) {
      return false;
    }
    connections_.at(oldest->first)
        ->abort({ErrorCode::kUnavailable, "too many connections have sent no frame"});
    unidentified_accept_times_.erase(oldest);
    return true;
  }

  EventLoop& loop_;
  const ConnectionLimits limits_ = read_connection_limits();
  tcp::acceptor acceptor_;
  asio::steady_timer accept_timer_;
  HandshakeQueue handshakes_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  std::optional<asio::ip::address> source_address_;
  TransportHandler* handler_ = nullptr;
  ConnectionId last_connection_id_ = 0;
  absl::flat_hash_map<ConnectionId, std::shared_ptr<TcpConnection>> connections_;
  absl::btree_map<ConnectionId, base::TimePoint> unidentified_accept_times_;
  FrameClassifier is_worker_frame_ = nullptr;
  absl::flat_hash_set<ConnectionId> worker_connections_;
  std::function<void(std::shared_ptr<DetachedConnection>)> on_detached_;
  // Each detached connection holds a copy until its socket is closed.
  const std::shared_ptr<void> detached_token_ = std::make_shared<char>();
  bool has_logged_limit_ = false;
  // Each inbound connection holds a copy until its socket is closed, which can be after close.
  const std::shared_ptr<void> descriptor_token_ = std::make_shared<char>();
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
