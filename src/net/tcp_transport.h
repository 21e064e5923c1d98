#pragma once

#include <memory>
#include <string>

#include "net/event_loop.h"
#include "net/transport.h"

namespace spotps::net {

struct DetachedConnection;

using FrameClassifier = bool (*)(const Frame& frame);

// Returns the bytes that this process's connections have read and written, apart from those that it
// has opened to coordinators. Thread-safe.
uint64_t count_transferred_bytes();

// Transport over TCP, with mutual TLS if credentials are given. Without credentials it listens on
// and connects to loopback addresses only. Destroy it after the loop has stopped and before the
// loop is destroyed.
//
// socket_owner.h can restrict plaintext connections to one user.
//
// Outbound connections originate from the IP address in SPOTPS_SOURCE_ADDRESS, if that is set.
class TcpTransport : public MeteredTransport {
 public:
  // credentials_directory is empty, or holds ca.pem, certificate.pem and key.pem.
  static Result<std::unique_ptr<TcpTransport>> create(EventLoop& loop,
                                                      const std::string& credentials_directory);

  // Accepts connections on "host:port" and returns the bound port; port 0 selects a free one.
  // Connections beyond the ConnectionLimits are closed.
  virtual Result<uint16_t> listen(const std::string& address) = 0;

  // An inbound connection whose first frame satisfies is_worker_frame counts towards
  // ConnectionLimits::worker_connection_count, and other connections are served before it.
  virtual void set_worker_classifier(FrameClassifier is_worker_frame) = 0;

  // Passes each worker connection to on_detached, and none of its events to the handler. It still
  // counts towards this transport's limits.
  virtual void detach_worker_connections(
      std::function<void(std::shared_ptr<DetachedConnection>)> on_detached) = 0;

  // Continues a connection that a transport on another event loop has detached. Its first frames
  // reach the handler during this call.
  virtual void attach_connection(DetachedConnection& connection) = 0;
};

}  // namespace spotps::net
