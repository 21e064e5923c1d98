#pragma once

#include <poll.h>

// A standard header must precede Asio's, which otherwise select another allocator than they do in
// the other translation units.
#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <optional>
#include <stop_token>

#include "base/executor.h"

namespace spotps::etcd {

// A TCP socket for Asio's synchronous operations, with a timeout for each wait. It takes one file
// descriptor, where a socket with its own io_context takes four. Not thread-safe.
class BlockingSocket {
 public:
  using lowest_layer_type = asio::ip::tcp::socket::lowest_layer_type;

  // A stop request ends every wait with asio::error::operation_aborted, as the timeout does.
  explicit BlockingSocket(std::stop_token stop_token);

  void set_timeout(base::Duration timeout) { timeout_ = timeout; }
  void set_stop_token(std::stop_token stop_token) { stop_token_ = std::move(stop_token); }

  // Closes any earlier connection.
  asio::error_code connect(const asio::ip::tcp::endpoint& endpoint,
                           const std::optional<asio::ip::address>& source_address);

  lowest_layer_type& lowest_layer() { return socket_.lowest_layer(); }

  size_t read_some(const auto& buffers, asio::error_code& error) {
    return retry_transfer(POLLIN, error, [&] { return socket_.read_some(buffers, error); });
  }

  size_t write_some(const auto& buffers, asio::error_code& error) {
    return retry_transfer(POLLOUT, error, [&] { return socket_.write_some(buffers, error); });
  }

 private:
  size_t retry_transfer(short events, asio::error_code& error, const auto& transfer_bytes) {
    while (true) {
      const size_t byte_count = transfer_bytes();
      if (error != asio::error::would_block) return byte_count;
      error = wait_for_events(events);
      if (error) return 0;
    }
  }

  // Closes the socket if it returns an error.
  asio::error_code wait_for_events(short events);

  std::stop_token stop_token_;
  base::Duration timeout_{};
  asio::ip::tcp::socket socket_;
};

}  // namespace spotps::etcd
