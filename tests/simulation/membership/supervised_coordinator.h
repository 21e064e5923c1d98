#pragma once

#include "etcd/supervisor/member_supervisor.h"
#include "simulation/membership/simulated_host.h"
#include "simulation/membership/write_checker.h"

namespace spotps::simulation {

// One coordinator process: the production MemberSupervisor, and a writer that uses the production
// DurableClient as the commit log does.
class SupervisedCoordinator {
 public:
  // on_failure is called on the supervisor's thread if the process would exit.
  SupervisedCoordinator(MembershipEnvironment& environment, WriteChecker& checker, int machine,
                        std::function<void()> on_failure);
  // The simulator must run no event afterwards.
  ~SupervisedCoordinator();

  void kill();
  bool is_running() const { return !supervisor_host_.is_stop_requested(); }
  // Whether the member is a registered voter that has just served a linearizable read.
  bool is_voting();
  std::string get_start_error() const { return supervisor_.get_start_error(); }

 private:
  Status run_supervisor();
  Status write_until_error(const std::string& address);

  MembershipEnvironment& environment_;
  WriteChecker& checker_;
  const int machine_;
  const etcd::MemberOptions options_;
  SimulatedHost supervisor_host_;
  SimulatedHost writer_host_;
  etcd::MemberSupervisor supervisor_{options_, supervisor_host_};
};

}  // namespace spotps::simulation
