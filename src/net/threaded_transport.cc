#include "net/threaded_transport.h"

#include <absl/container/flat_hash_map.h>
#include <pthread.h>

#include <mutex>
#include <thread>
#include <utility>

#include "net/name_lookup.h"

namespace spotps::net {
namespace {

// The node's (outer) ID of a connection has the index of its thread in the high bits. The low bits
// are odd for an outbound connection, and twice the thread's own (inner) ID for an inbound one.
constexpr int kThreadIndexShift = 48;
constexpr ConnectionId kLowBitsMask = (ConnectionId{1} << kThreadIndexShift) - 1;

using TaskRunner = std::function<void(base::Task)>;

// Passes tasks from one executor to another in order, with one wake-up for all that are added
// before the first has started.
class TaskChannel {
 public:
  TaskChannel(TaskRunner defer_on_source, TaskRunner run_on_target)
      : defer_on_source_(std::move(defer_on_source)), run_on_target_(std::move(run_on_target)) {}

  void add_task(base::Task task) {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    if (tasks_.size() > 1) return;
    lock.unlock();
    defer_on_source_([this] { run_on_target_([this] { run_tasks(); }); });
  }

 private:
  void run_tasks() {
    std::unique_lock lock(mutex_);
    running_tasks_.swap(tasks_);
    lock.unlock();
    for (base::Task& task : running_tasks_) task();
    running_tasks_.clear();
  }

  const TaskRunner defer_on_source_;
  const TaskRunner run_on_target_;
  std::vector<base::Task> running_tasks_;  // Used on the target.
  std::mutex mutex_;                       // Guards tasks_.
  std::vector<base::Task> tasks_;
};

}  // namespace

// One thread with a TcpTransport. Transport's methods are called on the node's executor.
class ThreadedTransport::IoThread final : private TransportHandler {
 public:
  IoThread(ThreadedTransport& owner, size_t index, TaskRunner defer_on_node, TaskRunner run_on_node)
      : owner_(owner),
        id_prefix_(ConnectionId{index} << kThreadIndexShift),
        commands_(std::move(defer_on_node), std::bind_front(&EventLoop::post, &loop_)),
        events_(std::bind_front(&EventLoop::defer, &loop_), std::move(run_on_node)) {}

  Status create_transport(const std::string& credentials_directory) {
    ASSIGN_OR_RETURN(transport_, TcpTransport::create(loop_, credentials_directory));
    transport_->set_handler(this);
    return {};
  }

  // Requires that the thread has not started.
  TcpTransport& get_transport() { return *transport_; }

  void start() {
    if (!thread_.joinable()) thread_ = std::thread([this] { loop_.run(); });
  }

  clockid_t get_cpu_clock() {
    clockid_t clock = 0;
    SPOTPS_CHECK(::pthread_getcpuclockid(thread_.native_handle(), &clock) == 0);
    return clock;
  }

  void stop() {
    if (thread_.joinable()) {
      // Follows the frames that are already on their way to the thread.
      loop_.post([this] { loop_.stop(); });
      thread_.join();
    }
    loop_.shut_down();
  }

  // Thread-safe.
  void attach_connection(std::shared_ptr<DetachedConnection> connection) {
    loop_.post(
        [this, connection = std::move(connection)] { transport_->attach_connection(*connection); });
  }

  void connect(ConnectionId connection, const std::string& address, PeerRole expected_role) {
    commands_.add_task([this, connection, address, expected_role] {
      const ConnectionId inner_id = transport_->connect(address, expected_role);
      outbound_inner_ids_[connection] = inner_id;
      outbound_outer_ids_[inner_id] = connection;
    });
  }

  void send(ConnectionId connection, std::string header, std::vector<base::Buffer> parts) {
    commands_.add_task(
        [this, connection, header = std::move(header), parts = std::move(parts)]() mutable {
          transport_->send(get_inner_id(connection), std::move(header), std::move(parts));
        });
  }

  void close(ConnectionId connection) {
    commands_.add_task([this, connection] {
      transport_->close(get_inner_id(connection));
      forget_connection(connection);
      events_.add_task([this, connection] { owner_.closing_connections_.erase(connection); });
    });
  }

  void abort_if_unacknowledged(ConnectionId connection, base::Duration timeout) {
    commands_.add_task([this, connection, timeout] {
      transport_->abort_if_unacknowledged(get_inner_id(connection), timeout);
    });
  }

  void run_if_transferring(ConnectionId connection, base::Duration interval,
                           const std::function<void()>& task) {
    commands_.add_task([this, connection, interval, task] {
      transport_->run_if_transferring(get_inner_id(connection), interval, [&] {
        events_.add_task([&owner = owner_, connection, task] {
          if (!owner.closing_connections_.contains(connection)) task();
        });
      });
    });
  }

 private:
  void handle_frame(ConnectionId inner_id, PeerRole role, Frame frame) override {
    events_.add_task([&owner = owner_, connection = get_outer_id(inner_id), role,
                      header = std::string(frame.header),
                      payload = std::move(frame.payload)]() mutable {
      if (owner.closing_connections_.contains(connection)) return;
      owner.handler_->handle_frame(connection, role, {header, std::move(payload)});
    });
  }

  void handle_close(ConnectionId inner_id, const Status& reason) override {
    const ConnectionId connection = get_outer_id(inner_id);
    forget_connection(connection);
    events_.add_task([&owner = owner_, connection, reason] {
      if (owner.closing_connections_.contains(connection)) return;
      owner.handler_->handle_close(connection, reason);
    });
  }

  // Returns 0 for an outbound connection that has been closed.
  ConnectionId get_inner_id(ConnectionId connection) const {
    if (connection % 2 == 0) return (connection & kLowBitsMask) / 2;
    const auto entry = outbound_inner_ids_.find(connection);
    return entry == outbound_inner_ids_.end() ? 0 : entry->second;
  }

  ConnectionId get_outer_id(ConnectionId inner_id) const {
    const auto entry = outbound_outer_ids_.find(inner_id);
    return entry == outbound_outer_ids_.end() ? id_prefix_ + 2 * inner_id : entry->second;
  }

  void forget_connection(ConnectionId connection) {
    if (const auto entry = outbound_inner_ids_.extract(connection)) {
      outbound_outer_ids_.erase(entry.mapped());
    }
  }

  ThreadedTransport& owner_;
  const ConnectionId id_prefix_;
  EventLoop loop_;
  TaskChannel commands_;  // Used on the node's executor, unlike the members below.
  TaskChannel events_;
  std::unique_ptr<TcpTransport> transport_;
  absl::flat_hash_map<ConnectionId, ConnectionId> outbound_inner_ids_;
  absl::flat_hash_map<ConnectionId, ConnectionId> outbound_outer_ids_;
  std::thread thread_;
};

Result<std::unique_ptr<ThreadedTransport>> ThreadedTransport::create(
    LockingExecutor& executor, const std::string& credentials_directory,
    const std::string& listen_address, FrameClassifier is_worker_frame, size_t data_thread_count) {
  std::unique_ptr<ThreadedTransport> self(new ThreadedTransport);
  for (size_t index = 0; index <= data_thread_count; ++index) {
    const auto dispatch =
        index == 0 ? &LockingExecutor::dispatch : &LockingExecutor::dispatch_and_compute;
    IoThread& thread = *self->threads_.emplace_back(std::make_unique<IoThread>(
        *self, index, LockingExecutor::defer, std::bind_front(dispatch, &executor)));
    // The data threads perform no handshakes.
    RETURN_IF_ERROR(thread.create_transport(index == 0 ? credentials_directory : ""));
  }
  TcpTransport& control = self->threads_.front()->get_transport();
  control.set_worker_classifier(is_worker_frame);
  control.detach_worker_connections([&owner = *self, data_thread_count](auto connection) {
    const size_t index = 1 + owner.detached_count_++ % data_thread_count;
    owner.threads_[index]->attach_connection(std::move(connection));
  });
  ASSIGN_OR_RETURN(self->port_, control.listen(listen_address));
  return self;
}

Result<std::unique_ptr<ThreadedTransport>> ThreadedTransport::create_for_worker(
    EventLoop& node_loop, const std::string& credentials_directory, size_t data_thread_count) {
  std::unique_ptr<ThreadedTransport> self(new ThreadedTransport);
  self->is_worker_ = true;
  for (size_t index = 0; index <= data_thread_count; ++index) {
    IoThread& thread = *self->threads_.emplace_back(
        std::make_unique<IoThread>(*self, index, std::bind_front(&EventLoop::defer, &node_loop),
                                   std::bind_front(&EventLoop::post, &node_loop)));
    RETURN_IF_ERROR(thread.create_transport(credentials_directory));
    thread.start();
  }
  return self;
}

ThreadedTransport::ThreadedTransport() = default;

ThreadedTransport::~ThreadedTransport() {
  for (const auto& thread : threads_) thread->stop();
}

std::vector<clockid_t> ThreadedTransport::list_cpu_clocks() const {
  std::vector<clockid_t> clocks;
  clocks.reserve(threads_.size());
  for (const auto& thread : threads_) clocks.push_back(thread->get_cpu_clock());
  return clocks;
}

void ThreadedTransport::set_handler(TransportHandler* handler) {
  handler_ = handler;
  for (const auto& thread : threads_) thread->start();
}

ConnectionId ThreadedTransport::connect(const std::string& address, PeerRole expected_role) {
  const ConnectionId thread_index = is_worker_ && expected_role == PeerRole::kServer
                                        ? 1 + server_connection_count_++ % (threads_.size() - 1)
                                        : 0;
  const ConnectionId connection = (thread_index << kThreadIndexShift) + 2 * outbound_count_++ + 1;
  get_thread(connection).connect(connection, address, expected_role);
  return connection;
}

void ThreadedTransport::send(ConnectionId connection, std::string header,
                             std::vector<base::Buffer> parts) {
  get_thread(connection).send(connection, std::move(header), std::move(parts));
}

void ThreadedTransport::close(ConnectionId connection) {
  closing_connections_.insert(connection);
  get_thread(connection).close(connection);
}

void ThreadedTransport::abort_if_unacknowledged(ConnectionId connection, base::Duration timeout) {
  get_thread(connection).abort_if_unacknowledged(connection, timeout);
}

void ThreadedTransport::run_if_transferring(ConnectionId connection, base::Duration interval,
                                            const std::function<void()>& task) {
  get_thread(connection).run_if_transferring(connection, interval, task);
}

bool ThreadedTransport::is_resolving(const std::string& address) const {
  return is_lookup_pending(address);
}

ThreadedTransport::IoThread& ThreadedTransport::get_thread(ConnectionId connection) const {
  return *threads_[connection >> kThreadIndexShift];
}

}  // namespace spotps::net
