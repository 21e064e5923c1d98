#pragma once

#include "base/executor.h"
#include "coordinator/coordinator_options.h"
#include "etcd/key_value_store.h"
#include "net/transport.h"
#include "rpc/running_clock.h"

namespace spotps::coordinator {

// What every part of one coordinator shares.
class CoordinatorContext {
 public:
  CoordinatorContext(CoordinatorOptions options, base::Executor& executor,
                     net::MeteredTransport& transport, etcd::KeyValueStore& store)
      : options(std::move(options)),
        executor(executor),
        transport(transport),
        store(store),
        clock_(executor, this->options.scheduler.tick_interval) {}

  // The times of all timeouts; see RunningClock.
  base::TimePoint get_running_time() const { return clock_.now(); }
  base::Duration get_time_since(base::TimePoint time) const { return clock_.get_time_since(time); }

  // Call every SchedulerOptions::tick_interval.
  void tick() { clock_.tick(); }

  const CoordinatorOptions options;
  base::Executor& executor;
  net::MeteredTransport& transport;
  etcd::KeyValueStore& store;
  // For the values of one transaction. etcd's default limit is 1.5 MiB; a refusal lowers this.
  size_t max_transaction_bytes = size_t{1400} << 10;

 private:
  rpc::RunningClock clock_;
};

}  // namespace spotps::coordinator
