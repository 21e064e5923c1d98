#pragma once

#include <map>

#include "etcd/key_value_store.h"
#include "simulation/simulated_process.h"

namespace spotps::simulation {

// A linearizable store whose requests can time out and still apply later, as etcd's can.
class SimulatedStore {
 public:
  explicit SimulatedStore(Simulator& simulator) : simulator_(simulator) {}

  KeyValueStore& add_client(SimulatedProcess& process);

  using Values = std::map<std::string, std::string>;
  const Values& get_values() const { return values_; }
  void replace_values(Values values) { values_ = std::move(values); }

  // A request times out with this probability. A transaction that does so applies at once, within
  // max_late_delay, or never.
  double timeout_probability = 0;
  Duration max_late_delay = 10s;

  // Returns whether the named process cannot reach the store.
  std::function<bool(const std::string&)> is_unreachable = [](const std::string&) { return false; };

  // Returns a delay for a transaction that is to time out and then apply, or zero.
  std::function<Duration(const Transaction&)> get_forced_delay;

 private:
  struct Client final : KeyValueStore {
    Client(SimulatedStore& store, SimulatedProcess& process) : store(store), process(process) {}

    void execute_transaction(Transaction transaction,
                             absl::AnyInvocable<void(Result<TransactionResult>)> done) override;
    void read_range(KeyRange range, size_t limit,
                    absl::AnyInvocable<void(Result<std::vector<KeyValue>>)> done) override;
    void compact() override {}

    template <typename Value>
    void execute(absl::AnyInvocable<Value()> operation, Duration forced_delay,
                 absl::AnyInvocable<void(Result<Value>)> done);

    SimulatedStore& store;
    SimulatedProcess& process;
  };

  TransactionResult apply_transaction(const Transaction& transaction);

  Simulator& simulator_;
  Values values_;
  std::deque<Client> clients_;
};

}  // namespace spotps::simulation
