#pragma once

#include <absl/container/flat_hash_set.h>

#include <ctime>
#include <vector>

#include "net/locking_executor.h"
#include "net/tcp_transport.h"

namespace spotps::net {

// A TcpTransport whose system calls and TLS run on threads of its own. A control thread accepts
// connections and serves all but those of workers, which it distributes over the data threads.
// It delivers events on the node's executor, and is called there. Destroy it after that executor
// has stopped.
class ThreadedTransport final : public Transport {
 public:
  // Listens on listen_address. See TcpTransport::set_worker_classifier. Requires
  // data_thread_count >= 1. A data thread also runs the computations that its frames cause.
  static Result<std::unique_ptr<ThreadedTransport>> create(
      LockingExecutor& executor, const std::string& credentials_directory,
      const std::string& listen_address, FrameClassifier is_worker_frame = nullptr,
      size_t data_thread_count = 1);
  // Does not listen. Distributes the connections to servers over the data threads.
  static Result<std::unique_ptr<ThreadedTransport>> create_for_worker(
      EventLoop& node_loop, const std::string& credentials_directory, size_t data_thread_count);
  ~ThreadedTransport() override;

  // Returns the CPU-time clock of each thread.
  std::vector<clockid_t> list_cpu_clocks() const;

  uint16_t get_port() const { return port_; }

  // No connection is accepted before this call.
  void set_handler(TransportHandler* handler) override;
  ConnectionId connect(const std::string& address, PeerRole expected_role) override;
  void send(ConnectionId connection, std::string header, std::vector<base::Buffer> parts) override;
  void close(ConnectionId connection) override;
  void abort_if_unacknowledged(ConnectionId connection, base::Duration timeout) override;
  void run_if_transferring(ConnectionId connection, base::Duration interval,
                           const std::function<void()>& task) override;
  bool is_resolving(const std::string& address) const override;

 private:
  class IoThread;

  ThreadedTransport();

  IoThread& get_thread(ConnectionId connection) const;

  // Used on the node's executor.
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
