#include "simulation/simulated_store.h"

namespace spotps::simulation {
namespace {

constexpr base::Duration kRequestTimeout = 500ms;

}  // namespace

etcd::KeyValueStore& SimulatedStore::add_client(SimulatedProcess& process) {
  return clients_.emplace_back(*this, process);
}

template <typename Value>
void SimulatedStore::Client::execute(absl::AnyInvocable<Value()> operation,
                                     base::Duration added_delay, base::Duration forced_delay,
                                     absl::AnyInvocable<void(Result<Value>)> done) {
  if (!process.is_alive()) return;
  Simulator& simulator = store.simulator_;
  const bool is_unreachable = store.is_unreachable(process.get_name()) ||
                              simulator.draw_boolean(store.loss_probabilities[process.get_name()]);
  if (!is_unreachable && forced_delay == 0s && !simulator.draw_boolean(store.timeout_probability)) {
    simulator.schedule(
        added_delay + simulator.draw_duration(200us, 5ms),
        [this, operation = std::move(operation), done = std::move(done)]() mutable {
          process.post_after(
              store.simulator_.draw_duration(200us, 5ms),
              [value = operation(), done = std::move(done)]() mutable { done(std::move(value)); });
        });
    return;
  }
  process.post_after(kRequestTimeout, [done = std::move(done)]() mutable {
    done(Status(ErrorCode::kDeadlineExceeded, "the store request timed out"));
  });
  if (forced_delay > 0s || (!is_unreachable && simulator.draw_boolean(0.7))) {
    simulator.schedule(
        forced_delay > 0s ? forced_delay : simulator.draw_duration(50ms, store.max_late_delay),
        [operation = std::move(operation)]() mutable { operation(); });
  }
}

void SimulatedStore::Client::execute_transaction(
    etcd::Transaction transaction, absl::AnyInvocable<void(Result<etcd::TransactionResult>)> done) {
  const base::Duration forced_delay =
      store.get_forced_delay ? store.get_forced_delay(transaction) : 0s;
  execute<etcd::TransactionResult>(
      [this, transaction = std::move(transaction)] { return store.apply_transaction(transaction); },
      store.write_delay, forced_delay, std::move(done));
}

void SimulatedStore::Client::read_ranges(
    std::vector<etcd::KeyRange> ranges, size_t limit,
    absl::AnyInvocable<void(Result<std::vector<etcd::KeyValue>>)> done) {
  auto read = [this, ranges = std::move(ranges), limit] {
    store.resolve_provisional_transaction();
    std::vector<etcd::KeyValue> entries;
    for (const etcd::KeyRange& range : ranges) {
      size_t entry_count = 0;
      for (auto entry = store.values_.lower_bound(range.begin);
           entry != store.values_.end() && entry->first < range.end && entry_count++ < limit;
           ++entry) {
        entries.push_back({entry->first, entry->second});
      }
    }
    return entries;
  };
  execute<std::vector<etcd::KeyValue>>(std::move(read), 0s, 0s, std::move(done));
}

bool SimulatedStore::undo_provisional_transaction() {
  for (const auto& [key, value] : undo_values_) {
    values_[key] = value;
    if (value.empty()) values_.erase(key);
  }
  return !std::exchange(undo_values_, {}).empty();
}

void SimulatedStore::resolve_provisional_transaction() {
  if (timeout_probability > 0 && simulator_.draw_boolean(timeout_probability / 4)) {
    undo_provisional_transaction();
  }
  undo_values_.clear();
}

etcd::TransactionResult SimulatedStore::apply_transaction(const etcd::Transaction& transaction) {
  resolve_provisional_transaction();
  SPOTPS_CHECK(transaction.puts.size() + transaction.deletions.size() <= 128);
  const auto entry = values_.find(transaction.condition.key);
  const std::string current_value = entry == values_.end() ? "" : entry->second;
  if (current_value != transaction.condition.value) return {false, current_value};
  for (const etcd::KeyRange& range : transaction.deletions) {
    if (range.begin >= range.end) continue;
    undo_values_.insert(values_.lower_bound(range.begin), values_.lower_bound(range.end));
    values_.erase(values_.lower_bound(range.begin), values_.lower_bound(range.end));
  }
  for (const etcd::KeyValue& put : transaction.puts) {
    undo_values_[put.key] = std::exchange(values_[put.key], put.value);
  }
  if (!transaction.is_provisional) undo_values_.clear();
  if (on_transaction_applied) on_transaction_applied(transaction);
  return {true, ""};
}

}  // namespace spotps::simulation
