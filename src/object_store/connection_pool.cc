#include "object_store/connection_pool.h"

#include <map>

#include "object_store/process_local.h"

namespace spotps::object_store {
namespace {

struct ConnectionPools {
  std::mutex mutex;
  std::map<std::string, ConnectionPool> pools;
};

}  // namespace

Connection ConnectionPool::acquire_connection() {
  const std::lock_guard lock(mutex_);
  if (idle_connections_.empty()) return {};
  Connection connection = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  return connection;
}

void ConnectionPool::release_connection(Connection connection) {
  const std::lock_guard lock(mutex_);
  idle_connections_.push_back(std::move(connection));
}

ConnectionPool& get_connection_pool(const std::string& origin) {
  auto& [mutex, pools] = get_process_local<ConnectionPools>();
  const std::lock_guard lock(mutex);
  return pools[origin];
}

}  // namespace spotps::object_store
