#pragma once

#include <algorithm>

#include "base/executor.h"
#include "coordinator/coordinator_options.h"
#include "etcd/key_value_store.h"
#include "net/transport.h"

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
        last_tick_time_(executor.now()) {}

  // The clock of all timeouts. It stands still while this process is paused or overloaded, so that
  // such a gap is not taken for the silence of a peer.
  base::TimePoint get_running_time() const {
    constexpr int kMaxMissedTickCount = 3;
    return running_time_ + std::min(executor.now() - last_tick_time_,
                                    kMaxMissedTickCount * options.scheduler.tick_interval);
  }

  base::Duration get_time_since(base::TimePoint running_time) const {
    return get_running_time() - running_time;
  }

  // Call every SchedulerOptions::tick_interval.
  void tick() {
    running_time_ = get_running_time();
    last_tick_time_ = executor.now();
  }

  const CoordinatorOptions options;
  base::Executor& executor;
  net::MeteredTransport& transport;
  etcd::KeyValueStore& store;

 private:
  base::TimePoint last_tick_time_;
  base::TimePoint running_time_;
};

}  // namespace spotps::coordinator
