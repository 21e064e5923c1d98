#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <memory>
#include <optional>

#include "net/address.h"
#include "net/event_loop.h"
#include "net/framing.h"
#include "net/handshake_queue.h"
#include "net/name_lookup.h"
#include "net/tls_session.h"

namespace spotps::net {

// An established inbound connection on its way from one event loop to another.
struct DetachedConnection {
  DetachedConnection() = default;
  DetachedConnection(const DetachedConnection&) = delete;
  DetachedConnection& operator=(const DetachedConnection&) = delete;
  ~DetachedConnection();

  int descriptor = -1;
  asio::ip::tcp protocol = asio::ip::tcp::v4();
  std::shared_ptr<void> descriptor_token;
  std::unique_ptr<TlsSession> tls;
  std::string peer_address;
  PeerRole peer_role = PeerRole::kUnrestricted;
  FrameDecoder decoder;
  std::vector<std::pair<std::string, base::Buffer>> undelivered_frames;  // Header and payload.
};

// One framed connection of TcpTransport, with TLS if tls_context is set.
class TcpConnection final : public HandshakeQueue::Handshake,
                            public std::enable_shared_from_this<TcpConnection> {
 public:
  struct Callbacks {
    std::function<void(PeerRole, Frame)> handle_frame;
    std::function<void(const Status&)> handle_close;
  };

  TcpConnection(EventLoop& loop, asio::ip::tcp::socket socket, SSL_CTX* tls_context,
                Callbacks callbacks);

  // Serves an accepted socket. The peer must send its first frame within a timeout.
  // descriptor_token is released when the socket is closed.
  void start_inbound(HandshakeQueue& handshakes, std::shared_ptr<void> descriptor_token);

  // From now on, input is handled as a bulk task of the event loop.
  void lower_priority() { has_low_priority_ = true; }

  // Call it from handle_frame, with that frame. Passes the connection to on_detached in place of
  // all further callbacks, unless it fails first. token is released when the socket is closed.
  void detach(Frame frame, std::shared_ptr<void> token,
              std::function<void(std::shared_ptr<DetachedConnection>)> on_detached);

  // Continues a connection of another event loop, starting with its undelivered frames.
  void start_detached(DetachedConnection& detached);

  // source_address, if set, is the local address of the connection.
  void start_outbound(const std::string& address, PeerRole expected_role,
                      const std::optional<asio::ip::address>& source_address);

  void send(std::string_view header, std::vector<base::Buffer> payload_parts);

  // Stops the callbacks, sends what is queued if established, and closes.
  void close();

  // Closes at once and reports reason to handle_close, in a later task.
  void abort(const Status& reason) override;

  // See Transport::abort_if_unacknowledged.
  void abort_if_unacknowledged(base::Duration timeout);

  // See Transport::run_if_transferring.
  bool is_transferring(base::Duration interval);

  // Closes at once, without a callback.
  void close_socket();

  bool is_closed() const override { return is_closed_; }
  size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  void connect_to(HostAddresses addresses, uint16_t port,
                  const std::optional<asio::ip::address>& source_address);
  void start_handshake();
  void advance_handshake();
  void compute_handshake_step() override { is_handshake_finished_ = tls_->advance_handshake(); }
  void finish_handshake_step() override;
  void queue_denial();
  void start_plaintext_transfer();
  void start_transfer();
  void read_next();
  void handle_read(asio::error_code error, size_t byte_count);
  void decode_input(size_t plaintext_count);
  void finish_detach();
  void write_next();
  void encrypt_queued_frames();
  void take_tls_output();
  void handle_write(asio::error_code error, size_t byte_count);
  void add_transferred_bytes(size_t byte_count) const;
  void set_timeout(base::Duration timeout, const char* expected_event);
  void abort_on_error(asio::error_code error);
  void abort_with_peer(const Status& reason);

  EventLoop& loop_;
  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  SSL_CTX* tls_context_;
  std::unique_ptr<TlsSession> tls_;
  HandshakeQueue* handshakes_ = nullptr;  // Set if the connection is inbound.
  HandshakeQueue::Priority handshake_priority_ = HandshakeQueue::Priority::kNewWorker;
  Result<bool> is_handshake_finished_ = false;
  std::optional<NameLookup> name_lookup_;
  std::shared_ptr<void> descriptor_token_;
  Callbacks callbacks_;
  std::shared_ptr<DetachedConnection> detached_;  // Set from detach until finish_detach.
  std::function<void(std::shared_ptr<DetachedConnection>)> on_detached_;
  std::string peer_address_;
  PeerRole peer_role_ = PeerRole::kUnrestricted;
  std::optional<PeerRole> expected_role_;  // Set if the connection is outbound.
  FrameDecoder decoder_;
  std::deque<base::Buffer> plaintext_queue_;  // Awaits encryption.
  std::deque<base::Buffer> write_queue_;
  std::vector<asio::const_buffer> write_buffers_;
  size_t queued_bytes_ = 0;
  bool is_established_ = false;
  bool is_awaiting_first_frame_ = false;
  bool has_low_priority_ = false;
  bool is_writing_ = false;
  bool is_closing_ = false;  // No more callbacks.
  bool is_closed_ = false;   // No more I/O.
};

}  // namespace spotps::net
