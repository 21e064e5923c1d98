#include "net/name_lookup.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <future>
#include <map>
#include <mutex>
#include <thread>

namespace spotps::net {
namespace {

struct PendingQueries {
  std::mutex mutex;
  // Has an entry for each running thread.
  std::map<std::string, std::map<const NameLookup*, NameLookup::Callback>> callbacks_by_host;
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

void run_query(const std::string& host) {
  const Result<HostAddresses> addresses = query_addresses(host);
  PendingQueries& queries = get_pending_queries();
  const std::scoped_lock lock(queries.mutex);
  const auto entry = queries.callbacks_by_host.extract(host);
  for (const auto& [lookup, callback] : entry.mapped()) callback(addresses);
}

}  // namespace

NameLookup::NameLookup(std::string host, Callback callback) : host_(std::move(host)) {
  PendingQueries& queries = get_pending_queries();
  const std::scoped_lock lock(queries.mutex);
  const auto [entry, is_new] = queries.callbacks_by_host.try_emplace(host_);
  entry->second[this] = std::move(callback);
  if (is_new) std::thread(run_query, host_).detach();
}

NameLookup::~NameLookup() {
  PendingQueries& queries = get_pending_queries();
  const std::scoped_lock lock(queries.mutex);
  const auto entry = queries.callbacks_by_host.find(host_);
  if (entry != queries.callbacks_by_host.end()) entry->second.erase(this);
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
