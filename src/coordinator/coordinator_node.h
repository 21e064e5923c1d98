#pragma once

#include <memory>

#include "base/executor.h"
#include "coordinator/coordinator_options.h"
#include "etcd/key_value_store.h"
#include "net/transport.h"
#include "protocol/status.pb.h"

namespace spotps::coordinator {

// One coordinator process, standby or active. Call every method on the executor.
class CoordinatorNode {
 public:
  // on_exit is called at most once, if the store is corrupt. The node outlives its jobs.
  CoordinatorNode(CoordinatorOptions options, base::Executor& executor,
                  net::MeteredTransport& transport, etcd::KeyValueStore& store,
                  absl::AnyInvocable<void(Status)> on_exit);
  ~CoordinatorNode();

  // Installs the transport's handler and starts to follow the log. The store may be unavailable.
  void start();

  bool is_active() const;

  // A standby sets only the fields that the log determines, and active_coordinator.
  pb::JobStatus get_status(bool detailed) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace spotps::coordinator
