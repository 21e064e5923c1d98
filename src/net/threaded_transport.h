#pragma once

#include <absl/container/flat_hash_set.h>

#include <ctime>
#include <vector>

#include "net/tcp_transport.h"

namespace spotps::net {

// A TcpTransport whose system calls and TLS run on threads of its own. A control thread accepts
// connections and serves all but those of workers, which it distributes over the data threads.
// It delivers events on node_loop, and is called there. Destroy it after node_loop has stopped.
class ThreadedTransport final : public Transport {
 public:
  // Listens on listen_address. See TcpTransport::set_worker_classifier. Requires
  // data_thread_count >= 1.
  static Result<std::unique_ptr<ThreadedTransport>> create(
      EventLoop& node_loop, const std::string& credentials_directory,
      const std::string& listen_address, FrameClassifier is_worker_frame = nullptr,
      size_t data_thread_count = 1);
  // Does not listen. Distributes the connections to servers over the data threads.
  static Result<std::unique_ptr<ThreadedTransport>> create_for_worker(
      EventLoop& node_loop, const std::string& credentials_directory, size_t data_thread_count);
  ~ThreadedTransport() override;

  // Returns the CPU-time clock of each thread.
  std::vector<clockid_t> list_cpu_clocks() const;

  uint16_t get_port() const { return port_; }

  void set_handler(TransportHandler* handler) override { handler_ = handler; }
  ConnectionId connect(const std::string& address, PeerRole expected_role) override;
  void send(ConnectionId connection, std::string header, std::vector<base::Buffer> parts) override;
  void close(ConnectionId connection) override;

 private:
  class IoThread;

  explicit ThreadedTransport(EventLoop& node_loop);

  IoThread& get_thread(ConnectionId connection) const;

  // Used on node_loop.
  EventLoop& node_loop_;
  TransportHandler* handler_ = nullptr;
  uint64_t outbound_count_ = 0;
  absl::flat_hash_set<ConnectionId> closing_connections_;  // May still have events in transit.
  uint16_t port_ = 0;
  bool is_worker_ = false;
  size_t server_connection_count_ = 0;

  std::vector<std::unique_ptr<IoThread>> threads_;  // The first is the control thread.
  size_t detached_count_ = 0;                       // Used on the control thread.
};

}  // namespace spotps::net
