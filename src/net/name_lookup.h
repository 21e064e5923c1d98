#pragma once

#include <asio/ip/address.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/executor.h"

namespace spotps::net {

using HostAddresses = std::vector<asio::ip::address>;  // Not empty.

// Resolves a host name. getaddrinfo cannot be interrupted and can block for many seconds, so each
// name has a detached thread, shared by its concurrent lookups. A query without an answer delays
// neither other names nor the process's exit. While a name's queries are slow, its last answer is
// used at once, and a query refreshes it.
class NameLookup {
 public:
  using Callback = std::function<void(const Result<HostAddresses>&)>;

  // callback runs at most once, on any thread, and not after the destructor has returned. It
  // must not block, nor create or destroy a NameLookup.
  NameLookup(std::string host, Callback callback);
  ~NameLookup();
  NameLookup(const NameLookup&) = delete;
  NameLookup& operator=(const NameLookup&) = delete;

 private:
  const std::string host_;
};

// Returns whether a NameLookup waits for the host of address, which is "host:port".
bool is_lookup_pending(const std::string& address);

// Lives as long as one attempt to connect. If that stays without an answer, or is abandoned late,
// later lookups list its address after the others.
class ConnectionAttempt {
 public:
  explicit ConnectionAttempt(asio::ip::address address) : address_(std::move(address)) {}
  ~ConnectionAttempt();
  ConnectionAttempt(const ConnectionAttempt&) = delete;
  ConnectionAttempt& operator=(const ConnectionAttempt&) = delete;

  void mark_connected() { has_connected_ = true; }

 private:
  const asio::ip::address address_;
  const base::TimePoint start_time_ = std::chrono::steady_clock::now();
  bool has_connected_ = false;
};

// Blocks for at most timeout. host may be an IP address.
Result<HostAddresses> resolve_host(const std::string& host, base::Duration timeout);

}  // namespace spotps::net
