#include "net/name_lookup.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "net/address.h"

namespace spotps::net {
namespace {

using std::chrono::steady_clock;

// Callers may give up on a query or a connection attempt that takes this long.
constexpr base::Duration kSlowDuration = std::chrono::milliseconds(200);
constexpr base::Duration kSlowAnswerLifetime = std::chrono::minutes(1);

struct SlowAnswer {
  HostAddresses addresses;
  base::TimePoint expiry_time;
};

struct PendingQueries {
  std::mutex mutex;
  // Has an entry for each running thread.
  std::map<std::string, std::map<const NameLookup*, NameLookup::Callback>> callbacks_by_host;
  std::map<std::string, SlowAnswer> slow_answers_by_host;
  std::map<asio::ip::address, base::TimePoint> silence_times_by_address;
};

// Never destroyed, because the threads can outlive main.
PendingQueries& get_pending_queries() {
  static auto* const queries = new PendingQueries;
  return *queries;
}

Result<HostAddresses> query_addresses(const std::string& host) {
  try {
    asio::io_context io_context;
    HostAddresses addresses;
    for (const auto& entry : asio::ip::tcp::resolver(io_context).resolve(host, "")) {
      addresses.push_back(entry.endpoint().address());
    }
    return addresses;
  } catch (const asio::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", host,
                      error.code().message());
  }
}

// Requires queries.mutex.
HostAddresses order_addresses(const PendingQueries& queries, HostAddresses addresses) {
  std::ranges::stable_sort(addresses, {}, [&queries](const asio::ip::address& address) {
    const auto entry = queries.silence_times_by_address.find(address);
    return entry == queries.silence_times_by_address.end() ? base::TimePoint::min() : entry->second;
  });
  return addresses;
}

void run_query(const std::string& host) {
  const base::TimePoint start_time = steady_clock::now();
  Result<HostAddresses> addresses = query_addresses(host);
  PendingQueries& queries = get_pending_queries();
  const std::scoped_lock lock(queries.mutex);
  queries.slow_answers_by_host.erase(host);
  if (addresses.ok()) {
    if (const base::TimePoint now = steady_clock::now(); now - start_time >= kSlowDuration) {
      queries.slow_answers_by_host[host] = {*addresses, now + kSlowAnswerLifetime};
    }
    addresses = order_addresses(queries, *addresses);
  }
  const auto entry = queries.callbacks_by_host.extract(host);
  for (const auto& [lookup, callback] : entry.mapped()) callback(addresses);
}

}  // namespace

NameLookup::NameLookup(std::string host, Callback callback) : host_(std::move(host)) {
  PendingQueries& queries = get_pending_queries();
  const std::scoped_lock lock(queries.mutex);
  const auto [entry, is_new] = queries.callbacks_by_host.try_emplace(host_);
  const auto answer = queries.slow_answers_by_host.find(host_);
  if (answer != queries.slow_answers_by_host.end() &&
      steady_clock::now() < answer->second.expiry_time) {
    callback(order_addresses(queries, answer->second.addresses));
  } else {
    entry->second[this] = std::move(callback);
  }
  if (is_new) std::thread(run_query, host_).detach();
}

NameLookup::~NameLookup() {
  PendingQueries& queries = get_pending_queries();
  const std::scoped_lock lock(queries.mutex);
  const auto entry = queries.callbacks_by_host.find(host_);
  if (entry != queries.callbacks_by_host.end()) entry->second.erase(this);
}

bool is_lookup_pending(const std::string& address) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed.ok()) return false;
  PendingQueries& queries = get_pending_queries();
  const std::scoped_lock lock(queries.mutex);
  const auto entry = queries.callbacks_by_host.find(parsed->host);
  return entry != queries.callbacks_by_host.end() && !entry->second.empty();
}

ConnectionAttempt::~ConnectionAttempt() {
  const base::TimePoint now = steady_clock::now();
  PendingQueries& queries = get_pending_queries();
  const std::scoped_lock lock(queries.mutex);
  if (has_connected_) {
    queries.silence_times_by_address.erase(address_);
  } else if (now - start_time_ >= kSlowDuration) {
    queries.silence_times_by_address[address_] = now;
  }
}

Result<HostAddresses> resolve_host(const std::string& host, base::Duration timeout) {
  asio::error_code error;
  const asio::ip::address literal = asio::ip::make_address(host, error);
  if (!error) return HostAddresses{literal};
  std::promise<Result<HostAddresses>> promise;
  std::future<Result<HostAddresses>> future = promise.get_future();
  const NameLookup lookup(host,
                          [&promise](const auto& addresses) { promise.set_value(addresses); });
  if (future.wait_for(timeout) == std::future_status::ready) return future.get();
  return make_error(ErrorCode::kUnavailable, "cannot resolve {}: no answer within {:g} s", host,
                    base::to_seconds(timeout));
}

}  // namespace spotps::net
