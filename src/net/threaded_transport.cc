#include "net/threaded_transport.h"

#include <utility>

namespace spotps::net {

Result<std::unique_ptr<ThreadedTransport>> ThreadedTransport::create(
    EventLoop& node_loop, const std::string& credentials_directory,
    const std::string& listen_address, FrameClassifier is_worker_frame) {
  std::unique_ptr<ThreadedTransport> self(new ThreadedTransport(node_loop));
  ASSIGN_OR_RETURN(self->transport_, TcpTransport::create(self->io_loop_, credentials_directory));
  self->transport_->set_handler(self.get());
  self->transport_->set_worker_classifier(is_worker_frame);
  ASSIGN_OR_RETURN(self->port_, self->transport_->listen(listen_address));
  self->io_thread_ = std::thread([&loop = self->io_loop_] { loop.run(); });
  return self;
}

ThreadedTransport::~ThreadedTransport() {
  if (io_thread_.joinable()) {
    // Follows the frames that are already on their way to the I/O thread.
    io_loop_.post([this] { io_loop_.stop(); });
    io_thread_.join();
  }
  io_loop_.shut_down();
}

ConnectionId ThreadedTransport::connect(const std::string& address, PeerRole expected_role) {
  const ConnectionId connection = 2 * outbound_count_++ + 1;
  run_on_io_thread([this, connection, address, expected_role] {
    const ConnectionId inner_id = transport_->connect(address, expected_role);
    outbound_inner_ids_[connection] = inner_id;
    outbound_outer_ids_[inner_id] = connection;
  });
  return connection;
}

void ThreadedTransport::send(ConnectionId connection, std::string header,
                             std::vector<base::Buffer> parts) {
  run_on_io_thread(
      [this, connection, header = std::move(header), parts = std::move(parts)]() mutable {
        transport_->send(get_inner_id(connection), std::move(header), std::move(parts));
      });
}

void ThreadedTransport::close(ConnectionId connection) {
  closing_connections_.insert(connection);
  run_on_io_thread([this, connection] {
    transport_->close(get_inner_id(connection));
    forget_connection(connection);
    node_loop_.post([this, connection] { closing_connections_.erase(connection); });
  });
}

void ThreadedTransport::handle_frame(ConnectionId inner_id, PeerRole role, Frame frame) {
  node_loop_.post([this, connection = get_outer_id(inner_id), role,
                   header = std::string(frame.header),
                   payload = std::move(frame.payload)]() mutable {
    if (closing_connections_.contains(connection)) return;
    handler_->handle_frame(connection, role, {header, std::move(payload)});
  });
}

void ThreadedTransport::handle_close(ConnectionId inner_id, const Status& reason) {
  const ConnectionId connection = get_outer_id(inner_id);
  forget_connection(connection);
  node_loop_.post([this, connection, reason] {
    if (!closing_connections_.contains(connection)) handler_->handle_close(connection, reason);
  });
}

// Returns 0 for an outbound connection that has been closed.
ConnectionId ThreadedTransport::get_inner_id(ConnectionId connection) const {
  if (connection % 2 == 0) return connection / 2;
  const auto entry = outbound_inner_ids_.find(connection);
  return entry == outbound_inner_ids_.end() ? 0 : entry->second;
}

ConnectionId ThreadedTransport::get_outer_id(ConnectionId inner_id) const {
  const auto entry = outbound_outer_ids_.find(inner_id);
  return entry == outbound_outer_ids_.end() ? 2 * inner_id : entry->second;
}

void ThreadedTransport::forget_connection(ConnectionId connection) {
  if (const auto entry = outbound_inner_ids_.extract(connection)) {
    outbound_outer_ids_.erase(entry.mapped());
  }
}

// The calls of one node task cross to the I/O thread together.
void ThreadedTransport::run_on_io_thread(base::Task task) {
  pending_tasks_.push_back(std::move(task));
  if (pending_tasks_.size() > 1) return;
  node_loop_.defer([this] {
    io_loop_.post([tasks = std::exchange(pending_tasks_, {})]() mutable {
      for (base::Task& pending_task : tasks) pending_task();
    });
  });
}

}  // namespace spotps::net
