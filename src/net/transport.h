#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/errors.h"

namespace spotps::net {

// Never 0 and never reused.
using ConnectionId = uint64_t;

// A connection fails if the peer's kernel has not accepted it within this time, which allows for
// one retransmission. A silent machine causes that; a busy or paused process does only once its
// listen queue is full.
constexpr std::chrono::seconds kConnectTimeout(2);

constexpr size_t kMaxFrameHeaderBytes = size_t{8} << 20;
constexpr size_t kMaxFramePayloadBytes = size_t{256} << 20;

// What a peer's certificate entitles it to. Plaintext connections exist only on loopback, and
// their peers are kUnrestricted.
enum class PeerRole { kUnrestricted, kCoordinator, kServer, kWorker, kOperator, kMonitor };

struct Frame {
  std::string_view header;  // Valid during the call only.
  base::Buffer payload;     // Aligned to 8.
};

// Receives a transport's events on its executor, never from within a Transport call.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;

  // An unknown connection is an inbound one.
  virtual void handle_frame(ConnectionId connection, PeerRole role, Frame frame) = 0;

  // The connection failed, could not be established, or was closed by the peer. Not called after
  // Transport::close. reason is kPermissionDenied if either side refused the other's credentials.
  virtual void handle_close(ConnectionId connection, const Status& reason) = 0;
};

// Framed connections. Not thread-safe: call it on its executor.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual void set_handler(TransportHandler* handler) = 0;

  // Starts connecting to "host:port", whose certificate must have expected_role. Frames can be
  // sent at once.
  virtual ConnectionId connect(const std::string& address, PeerRole expected_role) = 0;

  // Queues one frame whose payload is the concatenation of payload_parts. Frames queued during one
  // task share a system call. Ignores a closed connection.
  virtual void send(ConnectionId connection, std::string header,
                    std::vector<base::Buffer> payload_parts) = 0;

  // Sends the queued frames, within a timeout, and closes. No further event is delivered. The
  // frames are dropped if the connection has not been established yet.
  virtual void close(ConnectionId connection) = 0;

  // Fails an established connection with kDeadlineExceeded if it has data in flight, and the peer's
  // kernel has acknowledged nothing for timeout. The kernel of a busy or paused process does.
  virtual void abort_if_unacknowledged(ConnectionId /*connection*/,
                                       std::chrono::nanoseconds /*timeout*/) {}

  // Runs task on the executor, possibly within this call, if the connection is in the middle of
  // sending or receiving a frame and has transferred part of it within the last interval.
  virtual void run_if_transferring(ConnectionId /*connection*/,
                                   std::chrono::nanoseconds /*interval*/,
                                   const std::function<void()>& /*task*/) {}

  // Returns whether a connection of this process waits for the lookup of the host of "host:port".
  virtual bool is_resolving(const std::string& /*address*/) const { return false; }
};

// A transport whose user can bound what it queues for a slow peer.
class MeteredTransport : public Transport {
 public:
  // Returns the bytes queued by send that the kernel has not yet accepted.
  virtual size_t get_queued_bytes(ConnectionId connection) const = 0;
};

}  // namespace spotps::net
