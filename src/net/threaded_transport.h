#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <thread>

#include "net/tcp_transport.h"

namespace spotps::net {

// A TcpTransport whose system calls and TLS run on a thread of its own. It delivers events on
// node_loop, and is called there. Destroy it after node_loop has stopped.
class ThreadedTransport final : public Transport, private TransportHandler {
 public:
  // Listens on listen_address. See TcpTransport::set_worker_classifier.
  static Result<std::unique_ptr<ThreadedTransport>> create(
      EventLoop& node_loop, const std::string& credentials_directory,
      const std::string& listen_address, FrameClassifier is_worker_frame = nullptr);
  ~ThreadedTransport() override;

  uint16_t get_port() const { return port_; }

  void set_handler(TransportHandler* handler) override { handler_ = handler; }
  ConnectionId connect(const std::string& address, PeerRole expected_role) override;
  void send(ConnectionId connection, std::string header, std::vector<base::Buffer> parts) override;
  void close(ConnectionId connection) override;

 private:
  explicit ThreadedTransport(EventLoop& node_loop) : node_loop_(node_loop) {}

  // Called on the I/O thread, with the IDs of transport_.
  void handle_frame(ConnectionId inner_id, PeerRole role, Frame frame) override;
  void handle_close(ConnectionId inner_id, const Status& reason) override;
  ConnectionId get_inner_id(ConnectionId connection) const;
  ConnectionId get_outer_id(ConnectionId inner_id) const;
  void forget_connection(ConnectionId connection);

  void run_on_io_thread(base::Task task);

  // Used on node_loop. An outbound connection has an odd ID; an inbound one has twice its inner ID.
  EventLoop& node_loop_;
  TransportHandler* handler_ = nullptr;
  uint64_t outbound_count_ = 0;
  absl::flat_hash_set<ConnectionId> closing_connections_;  // May still have events in transit.
  std::vector<base::Task> pending_tasks_;
  uint16_t port_ = 0;

  // Used on the I/O thread.
  EventLoop io_loop_;
  std::unique_ptr<TcpTransport> transport_;
  absl::flat_hash_map<ConnectionId, ConnectionId> outbound_inner_ids_;
  absl::flat_hash_map<ConnectionId, ConnectionId> outbound_outer_ids_;
  std::thread io_thread_;
};

}  // namespace spotps::net
