#include "etcd/blocking_socket.h"

#include <sys/socket.h>

#include <asio/io_context.hpp>
#include <cerrno>

namespace spotps::etcd {
namespace {

using asio::ip::tcp;

// Asio's sockets require a context. It never runs, and outlives every thread.
asio::io_context& get_shared_context() {
  static auto* const context = new asio::io_context;
  return *context;
}

}  // namespace

BlockingSocket::BlockingSocket(std::stop_token stop_token)
    : stop_token_(std::move(stop_token)), socket_(get_shared_context()) {}

asio::error_code BlockingSocket::connect(const tcp::endpoint& endpoint,
                                         const std::optional<asio::ip::address>& source_address) {
  asio::error_code error;
  socket_.close(error);
  socket_.open(endpoint.protocol(), error);
  if (!error) socket_.non_blocking(true, error);
  if (!error) socket_.set_option(tcp::no_delay(true), error);
  if (!error && source_address) socket_.bind({*source_address, 0}, error);
  if (error) return error;
  // Asio's own connect waits without a timeout.
  if (::connect(socket_.native_handle(), endpoint.data(), endpoint.size()) == 0) return {};
  if (errno != EINPROGRESS) return {errno, asio::system_category()};
  error = wait_for_events(POLLOUT);
  if (error) return error;
  int error_number = 0;
  socklen_t size = sizeof error_number;
  if (getsockopt(socket_.native_handle(), SOL_SOCKET, SO_ERROR, &error_number, &size) != 0) {
    error_number = errno;
  }
  return {error_number, asio::system_category()};
}

asio::error_code BlockingSocket::wait_for_events(short events) {
  using std::chrono::milliseconds;
  const base::TimePoint deadline = std::chrono::steady_clock::now() + timeout_;
  pollfd request{.fd = socket_.native_handle(), .events = events};
  int ready_count = 0;
  {
    const std::stop_callback stop_callback(stop_token_,
                                           [fd = request.fd] { shutdown(fd, SHUT_RDWR); });
    // A reply that arrived while this process was paused is ready, even after the deadline.
    do {
      const auto remaining_time =
          std::chrono::ceil<milliseconds>(deadline - std::chrono::steady_clock::now());
      ready_count = poll(&request, 1, static_cast<int>(std::max(remaining_time, {}).count()));
    } while (ready_count < 0 && errno == EINTR);
  }
  if (ready_count > 0 && !stop_token_.stop_requested()) return {};
  asio::error_code ignored_error;
  socket_.close(ignored_error);
  return asio::error::operation_aborted;
}

}  // namespace spotps::etcd
