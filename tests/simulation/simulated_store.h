#pragma once

#include <map>

#include "etcd/key_value_store.h"
#include "simulation/simulated_process.h"

namespace spotps::simulation {

// A linearizable store whose requests can time out and still apply later, as etcd's can.
class SimulatedStore {
 public:
  explicit SimulatedStore(Simulator& simulator) : simulator_(simulator) {}

  etcd::KeyValueStore& add_client(SimulatedProcess& process);

  using Values = std::map<std::string, std::string>;
  const Values& get_values() const { return values_; }
  void replace_values(Values values) {
    values_ = std::move(values);
    undo_values_.clear();
  }

  // Undoes the last transaction if it is still provisional, as a recovery of etcd can. Returns
  // whether it was. This also precedes each request with a quarter of timeout_probability.
  bool undo_provisional_transaction();

  // Called after each transaction that has applied.
  std::function<void(const etcd::Transaction&)> on_transaction_applied;

  // A request times out with this probability. A transaction that does so applies at once, within
  // max_late_delay, or never.
  double timeout_probability = 0;
  base::Duration max_late_delay = 10s;

  // Added to the latency of each transaction, as by a saturated disk. Reads stay fast.
  base::Duration write_delay{};

  // Returns whether the named process cannot reach the store.
  std::function<bool(const std::string&)> is_unreachable = [](const std::string&) { return false; };

  // The probability, by process name, that a request does not reach the store.
  std::map<std::string, double> loss_probabilities;

  // Returns a delay for a transaction that is to time out and then apply, or zero.
  std::function<base::Duration(const etcd::Transaction&)> get_forced_delay;

 private:
  struct Client final : etcd::KeyValueStore {
    Client(SimulatedStore& store, SimulatedProcess& process) : store(store), process(process) {}

    void execute_transaction(
        etcd::Transaction transaction,
        absl::AnyInvocable<void(Result<etcd::TransactionResult>)> done) override;
    void read_ranges(std::vector<etcd::KeyRange> ranges, size_t limit,
                     absl::AnyInvocable<void(Result<std::vector<etcd::KeyValue>>)> done) override;
    void report_damaged_read() override {}
    void compact() override {}

    template <typename Value>
    void execute(absl::AnyInvocable<Value()> operation, base::Duration added_delay,
                 base::Duration forced_delay, absl::AnyInvocable<void(Result<Value>)> done);

    SimulatedStore& store;
    SimulatedProcess& process;
  };

  void resolve_provisional_transaction();
  etcd::TransactionResult apply_transaction(const etcd::Transaction& transaction);

  Simulator& simulator_;
  Values values_;
  // The values before the provisional transaction, of the keys that it changed; empty if absent.
  Values undo_values_;
  std::deque<Client> clients_;
};

}  // namespace spotps::simulation
