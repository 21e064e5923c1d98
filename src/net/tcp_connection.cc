#include "net/tcp_connection.h"

#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "net/socket_owner.h"
#include "net/tcp_transport.h"
#include "net/tls_context.h"

namespace spotps::net {
namespace {

using asio::ip::tcp;
using namespace std::literals;

constexpr base::Duration kSetupTimeout = 10s;
constexpr base::Duration kCloseTimeout = 2s;
constexpr size_t kMaxQueuedBytes = 4 * kMaxFramePayloadBytes;
constexpr size_t kMaxGatherCount = 64;  // Asio's limit for one system call.
constexpr size_t kMaxRecordsPerWrite = 16;

void set_socket_option(tcp::socket& socket, int level, int name, int value) {
  ::setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

void configure_socket(tcp::socket& socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // A revoked machine closes nothing. The kernel ends its connections after 30 s of silence.
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 15);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 30'000);
  ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
}

// Removes the first byte_count bytes.
void drop_bytes(std::deque<base::Buffer>& queue, size_t byte_count) {
  while (byte_count > 0) {
    base::Buffer& first = queue.front();
    if (byte_count < first.size()) {
      first = first.slice(byte_count, first.size() - byte_count);
      return;
    }
    byte_count -= first.size();
    queue.pop_front();
  }
}

bool read_tcp_info(int descriptor, tcp_info& info) {
  socklen_t info_size = sizeof(info);
  return ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_size) == 0;
}

std::atomic<uint64_t> transferred_byte_count = 0;

}  // namespace

uint64_t count_transferred_bytes() {
  return transferred_byte_count.load(std::memory_order_relaxed);
}

DetachedConnection::~DetachedConnection() {
  if (descriptor >= 0) ::close(descriptor);
}

TcpConnection::TcpConnection(EventLoop& loop, tcp::socket socket, SSL_CTX* tls_context,
                             Callbacks callbacks)
    : loop_(loop),
      socket_(std::move(socket)),
      timer_(loop.get_io_context()),
      tls_context_(tls_context),
      callbacks_(std::move(callbacks)) {}

void TcpConnection::start_inbound(HandshakeQueue& handshakes,
                                  std::shared_ptr<void> descriptor_token) {
  handshakes_ = &handshakes;
  descriptor_token_ = std::move(descriptor_token);
  asio::error_code error;
  const tcp::endpoint peer = socket_.remote_endpoint(error);
  peer_address_ = format_address({peer.address().to_string(), peer.port()});
  is_awaiting_first_frame_ = true;
  set_timeout(kSetupTimeout, "first frame");
  start_handshake();
}

void TcpConnection::detach(Frame frame, std::shared_ptr<void> token,
                           std::function<void(std::shared_ptr<DetachedConnection>)> on_detached) {
  detached_ = std::make_shared<DetachedConnection>();
  detached_->undelivered_frames.emplace_back(frame.header, std::move(frame.payload));
  descriptor_token_ = std::make_shared<std::array<std::shared_ptr<void>, 2>>(
      std::array{std::move(descriptor_token_), std::move(token)});
  on_detached_ = std::move(on_detached);
  // No read is pending until then, so nothing else would report a failed write.
  if (is_writing_) set_timeout(kSetupTimeout, "acknowledgement of the handshake");
}

// Requires that no read is pending. Does nothing while the handshake's last write is.
void TcpConnection::finish_detach() {
  if (is_writing_ || is_closed_) return;
  asio::error_code error;
  detached_->protocol = socket_.local_endpoint(error).protocol();
  if (!error) detached_->descriptor = socket_.release(error);
  if (error) return abort_on_error(error);
  detached_->descriptor_token = std::move(descriptor_token_);
  detached_->tls = std::move(tls_);
  detached_->peer_address = peer_address_;
  detached_->peer_role = peer_role_;
  detached_->decoder = std::move(decoder_);
  is_closing_ = true;
  close_socket();
  on_detached_(std::move(detached_));
}

void TcpConnection::start_detached(DetachedConnection& detached) {
  descriptor_token_ = std::move(detached.descriptor_token);
  tls_ = std::move(detached.tls);
  tls_context_ = tls_ ? SSL_get_SSL_CTX(tls_->get_handle()) : nullptr;
  peer_address_ = std::move(detached.peer_address);
  peer_role_ = detached.peer_role;
  decoder_ = std::move(detached.decoder);
  is_established_ = true;
  asio::error_code error;
  if (socket_.assign(detached.protocol, detached.descriptor, error)) return abort_on_error(error);
  detached.descriptor = -1;
  for (auto& [header, payload] : detached.undelivered_frames) {
    if (!is_closing_ && !is_closed_) callbacks_.handle_frame(peer_role_, {header, payload});
  }
  if (!is_closed_) read_next();
}

void TcpConnection::start_outbound(const std::string& address, PeerRole expected_role,
                                   const std::optional<asio::ip::address>& source_address) {
  peer_address_ = address;
  expected_role_ = expected_role;
  const Result<Address> parsed = parse_address(address);
  if (!parsed.ok()) return abort(parsed.status());
  if (tls_context_ == nullptr && !is_loopback_host(parsed->host)) {
    return abort(make_error(ErrorCode::kPermissionDenied,
                            "{} is not a loopback address, so it requires --credentials", address));
  }
  set_timeout(kSetupTimeout, "handshake");
  asio::error_code error;
  const auto literal = asio::ip::make_address(parsed->host, error);
  if (!error) return connect_to({literal}, parsed->port, source_address);

  // The callback has no shared_ptr, so that the connection is never destroyed on its thread.
  name_lookup_.emplace(parsed->host,
                       [&loop = loop_, weak_self = weak_from_this(), port = parsed->port,
                        source_address](const Result<HostAddresses>& addresses) {
                         loop.post([weak_self, port, source_address, addresses] {
                           const std::shared_ptr<TcpConnection> self = weak_self.lock();
                           if (!self || self->is_closed_) return;
                           if (!addresses.ok()) return self->abort_with_peer(addresses.status());
                           self->connect_to(*addresses, port, source_address);
                         });
                       });
}

void TcpConnection::connect_to(HostAddresses addresses, uint16_t port,
                               const std::optional<asio::ip::address>& source_address) {
  const tcp::endpoint endpoint(addresses.front(), port);
  addresses.erase(addresses.begin());
  asio::error_code error;
  socket_.close(error);
  if (source_address && source_address->is_v4() == endpoint.address().is_v4()) {
    if (socket_.open(endpoint.protocol(), error)) return abort_on_error(error);
    set_socket_option(socket_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (socket_.bind({*source_address, 0}, error)) return abort_on_error(error);
  }
  const auto connect_timer =
      std::make_shared<asio::steady_timer>(loop_.get_io_context(), kConnectTimeout);
  connect_timer->async_wait([self = shared_from_this()](asio::error_code error) {
    if (error) return;
    // After a pause of this process the timer can run before the completed connection's handler.
    self->socket_.remote_endpoint(error);
    if (error == asio::error::not_connected) self->socket_.cancel(error);
  });
  socket_.async_connect(
      endpoint, [self = shared_from_this(), addresses = std::move(addresses), port, source_address,
                 connect_timer, attempt = std::make_unique<ConnectionAttempt>(endpoint.address())](
                    asio::error_code error) {
        connect_timer->cancel();
        if (!error) attempt->mark_connected();
        if (self->is_closed_) return;
        if (!error) return self->start_handshake();
        if (error == asio::error::operation_aborted) error = asio::error::timed_out;
        if (addresses.empty()) return self->abort_on_error(error);
        self->connect_to(addresses, port, source_address);
      });
}

void TcpConnection::start_handshake() {
  configure_socket(socket_);
  if (tls_context_ == nullptr) return start_plaintext_transfer();
  tls_ = std::make_unique<TlsSession>(tls_context_, /*is_server=*/!expected_role_);
  expected_role_ ? advance_handshake() : read_next();
}

void TcpConnection::start_plaintext_transfer() {
  const int descriptor = socket_.native_handle();
  const Status status =
      expected_role_ ? check_listener_owner(descriptor) : check_client_owner(descriptor);
  if (status.ok()) return start_transfer();
  if (status.code() == ErrorCode::kPermissionDenied) {
    queue_denial();
    write_next();
  }
  abort_with_peer(status);
}

// The loop leaves tls_ alone until the step has returned to it.
void TcpConnection::advance_handshake() {
  if (handshakes_ == nullptr) {
    return loop_.post([self = shared_from_this()] {
      self->compute_handshake_step();
      self->finish_handshake_step();
    });
  }
  handshakes_->add_step(handshake_priority_, shared_from_this());
  handshake_priority_ = std::min(handshake_priority_, HandshakeQueue::Priority::kStartedWorker);
}

void TcpConnection::finish_handshake_step() {
  if (is_closed_) return;
  take_tls_output();  // After a failure, this is the alert that tells the peer why.
  // OpenSSL sends none to a peer that does not speak TLS.
  if (!is_handshake_finished_.ok() && !expected_role_ && write_queue_.empty()) queue_denial();
  if (!is_writing_) write_next();
  if (!is_handshake_finished_.ok()) return abort_with_peer(is_handshake_finished_.status());
  if (!*is_handshake_finished_) return read_next();
  const std::optional<PeerRole> role = get_peer_role(tls_->get_handle());
  if (!role || role != expected_role_.value_or(*role)) {
    return abort(make_error(ErrorCode::kPermissionDenied,
                            "the certificate of {} has role {}; expected {}", peer_address_,
                            role ? get_role_name(*role) : "none",
                            expected_role_ ? get_role_name(*expected_role_) : "any"));
  }
  peer_role_ = *role;
  start_transfer();
}

// Only one side uses TLS, or the peer is another user. Either kind of peer takes this for a denial;
// see FrameDecoder.
void TcpConnection::queue_denial() {
  // The fatal TLS alert access_denied, twice, so that it is longer than a FramePrefix.
  constexpr auto kAlert = "\x15\x03\x03\x00\x02\x02\x31"sv;
  write_queue_.push_back(base::Buffer::copy_from(fmt::format("{0}{0}", kAlert)));
  queued_bytes_ += write_queue_.back().size();
}

void TcpConnection::start_transfer() {
  is_established_ = true;
  if (expected_role_) timer_.expires_at(base::TimePoint::max());
  if (!is_writing_) write_next();
  // The peer's first frames may have arrived with the end of its handshake.
  decode_input(0);
}

void TcpConnection::read_next() {
  const std::span<std::byte> space = tls_ ? tls_->get_input_space() : decoder_.get_free_space();
  socket_.async_read_some(
      asio::buffer(space.data(), space.size()),
      [self = shared_from_this()](asio::error_code error, size_t byte_count) {
        if (!self->has_low_priority_) return self->handle_read(error, byte_count);
        self->loop_.post_bulk([self, error, byte_count] { self->handle_read(error, byte_count); });
      });
}

void TcpConnection::handle_read(asio::error_code error, size_t byte_count) {
  if (error || is_closed_) return abort_on_error(error);
  add_transferred_bytes(byte_count);
  if (!tls_) return decode_input(byte_count);
  tls_->add_input(byte_count);
  if (is_established_) return decode_input(0);
  if (requests_priority(tls_->get_input_space().first(byte_count))) {
    handshake_priority_ = HandshakeQueue::Priority::kControl;
  }
  advance_handshake();
}

// Passes on plaintext_count bytes that the decoder has received, and all that tls_ holds.
void TcpConnection::decode_input(size_t plaintext_count) {
  const auto handle_frame = [this](Frame frame) {
    if (is_closing_ || is_closed_) return;
    if (std::exchange(is_awaiting_first_frame_, false)) timer_.expires_at(base::TimePoint::max());
    if (!detached_) return callbacks_.handle_frame(peer_role_, std::move(frame));
    detached_->undelivered_frames.emplace_back(frame.header, std::move(frame.payload));
  };
  Result<size_t> byte_count = tls_ ? tls_->decrypt(decoder_.get_free_space()) : plaintext_count;
  while (byte_count.ok() && *byte_count > 0) {
    const Status status = decoder_.consume(*byte_count, handle_frame);
    if (status.code() == ErrorCode::kPermissionDenied) {
      if (!expected_role_) queue_denial();
      if (!is_writing_) write_next();
      return abort_with_peer(status);
    }
    if (!status.ok()) return abort(status);
    byte_count = tls_ ? tls_->decrypt(decoder_.get_free_space()) : size_t{0};
  }
  if (!byte_count.ok()) return abort_with_peer(byte_count.status());
  if (detached_) return finish_detach();
  if (!is_closed_) read_next();
}

void TcpConnection::send(std::string_view header, std::vector<base::Buffer> payload_parts) {
  if (is_closed_) return;
  size_t payload_size = 0;
  for (const base::Buffer& part : payload_parts) payload_size += part.size();
  Result<base::Buffer> frame_start = encode_frame_start(header, payload_size);
  if (!frame_start.ok()) return abort(frame_start.status());
  queued_bytes_ += frame_start->size() + payload_size;
  if (queued_bytes_ > kMaxQueuedBytes) {
    return abort(make_error(ErrorCode::kUnavailable, "{} has not read the last {} bytes",
                            peer_address_, queued_bytes_));
  }
  std::deque<base::Buffer>& queue = tls_context_ != nullptr ? plaintext_queue_ : write_queue_;
  queue.push_back(*std::move(frame_start));
  for (base::Buffer& part : payload_parts) {
    if (!part.empty()) queue.push_back(std::move(part));
  }
  if (is_established_ && !std::exchange(is_writing_, true)) {
    loop_.defer([self = shared_from_this()] { self->write_next(); });
  }
}

void TcpConnection::write_next() {
  if (tls_ && is_established_ && write_queue_.empty()) encrypt_queued_frames();
  is_writing_ = !write_queue_.empty() && !is_closed_;
  if (!is_writing_) {
    // Reading goes on until the peer closes: closing with unread input would send a reset, which
    // can destroy the last frames.
    if (is_closing_ && !is_closed_) ::shutdown(socket_.native_handle(), SHUT_WR);
    return;
  }
  write_buffers_.clear();
  for (size_t index = 0; index < std::min(write_queue_.size(), kMaxGatherCount); ++index) {
    write_buffers_.emplace_back(write_queue_[index].data(), write_queue_[index].size());
  }
  socket_.async_write_some(std::span(write_buffers_),
                           [self = shared_from_this()](asio::error_code error, size_t byte_count) {
                             self->handle_write(error, byte_count);
                           });
}

// Each record has a fixed cost, so small buffers are copied together into whole records.
void TcpConnection::encrypt_queued_frames() {
  std::array<std::byte, TlsSession::kRecordBytes> record;
  for (size_t count = 0; count < kMaxRecordsPerWrite && !plaintext_queue_.empty(); ++count) {
    size_t record_size = 0;
    while (record_size < record.size() && !plaintext_queue_.empty()) {
      const size_t size = std::min(plaintext_queue_.front().size(), record.size() - record_size);
      std::memcpy(record.data() + record_size, plaintext_queue_.front().data(), size);
      drop_bytes(plaintext_queue_, size);
      record_size += size;
    }
    queued_bytes_ -= record_size;
    const Status status = tls_->encrypt(std::span(record).first(record_size));
    if (!status.ok()) return abort_with_peer(status);
  }
  take_tls_output();
}

void TcpConnection::take_tls_output() {
  for (base::Buffer& ciphertext : tls_->take_output()) {
    queued_bytes_ += ciphertext.size();
    write_queue_.push_back(std::move(ciphertext));
  }
}

void TcpConnection::handle_write(asio::error_code error, size_t byte_count) {
  // After a write error the pending read delivers the peer's last frames and then the error.
  if (error || is_closed_) return;
  add_transferred_bytes(byte_count);
  queued_bytes_ -= byte_count;
  drop_bytes(write_queue_, byte_count);
  write_next();
  if (detached_) finish_detach();
}

void TcpConnection::add_transferred_bytes(size_t byte_count) const {
  if (expected_role_ != PeerRole::kCoordinator)
    transferred_byte_count.fetch_add(byte_count, std::memory_order_relaxed);
}

void TcpConnection::close() {
  is_closing_ = true;
  if (is_closed_) return;
  // The caller has given up waiting. A hello that arrived later would replace its next session.
  if (!is_established_) return close_socket();
  set_timeout(kCloseTimeout, "close");
  if (!is_writing_) write_next();
}

void TcpConnection::abort(const Status& reason) {
  if (is_closed_) return;
  close_socket();
  loop_.post([self = shared_from_this(), reason] {
    if (!std::exchange(self->is_closing_, true)) self->callbacks_.handle_close(reason);
  });
}

void TcpConnection::close_socket() {
  is_closed_ = true;
  timer_.cancel();
  name_lookup_.reset();
  descriptor_token_.reset();
  asio::error_code ignored_error;
  socket_.close(ignored_error);
}

void TcpConnection::set_timeout(base::Duration timeout, const char* expected_event) {
  timer_.expires_after(timeout);
  timer_.async_wait([self = shared_from_this(), timeout, expected_event](asio::error_code error) {
    if (error || self->timer_.expiry() > self->loop_.now()) return;
    self->abort(make_error(ErrorCode::kDeadlineExceeded, "no {} from {} within {} s",
                           expected_event, self->peer_address_, base::to_seconds(timeout)));
  });
}

void TcpConnection::abort_if_unacknowledged(base::Duration timeout) {
  tcp_info info{};
  if (!is_established_ || !read_tcp_info(socket_.native_handle(), info) || info.tcpi_unacked == 0 ||
      std::chrono::milliseconds(info.tcpi_last_ack_recv) < timeout) {
    return;
  }
  abort_with_peer(make_error(ErrorCode::kDeadlineExceeded, "no TCP acknowledgement within {} s",
                             base::to_seconds(timeout)));
}

bool TcpConnection::is_transferring(base::Duration interval) {
  tcp_info info{};
  if (!is_established_ || !read_tcp_info(socket_.native_handle(), info)) return false;
  const auto is_recent = [&](uint32_t age_ms) {
    return std::chrono::milliseconds(age_ms) < interval;
  };
  if (decoder_.has_incomplete_frame() && is_recent(info.tcpi_last_data_recv)) return true;
  // A paused peer acknowledges only window probes, and a lost one no retransmission.
  int unacknowledged_bytes = 0;
  return ::ioctl(socket_.native_handle(), TIOCOUTQ, &unacknowledged_bytes) == 0 &&
         unacknowledged_bytes > 0 && is_recent(info.tcpi_last_data_sent) &&
         is_recent(info.tcpi_last_ack_recv);
}

void TcpConnection::abort_on_error(asio::error_code error) {
  abort_with_peer({ErrorCode::kUnavailable, error.message()});
}

void TcpConnection::abort_with_peer(const Status& reason) {
  abort(make_error(reason.code(), "connection with {}: {}", peer_address_, reason.message()));
}

}  // namespace spotps::net
