#pragma once

#include <optional>

#include "etcd/supervisor/member_host.h"
#include "simulation/membership/etcd_service.h"
#include "simulation/membership/fiber.h"
#include "simulation/simulated_disk.h"

namespace spotps::etcd {
class MembershipState;
}

namespace spotps::simulation {

// What the coordinators of one run share.
struct MembershipEnvironment {
  explicit MembershipEnvironment(uint64_t seed);

  int find_machine(const std::string& address) const;

  const std::vector<std::string> addresses = {"a:7000", "b:7000", "c:7000"};
  Simulator simulator;
  MachineNetwork network{simulator};
  RaftModel raft;
  EtcdService etcd{simulator, network, raft};
  std::deque<SimulatedDisk> disks;
  std::array<uint32_t, kMachineCount> etcd_series{};
  // Null while a machine's coordinator is not running.
  std::array<etcd::MembershipState*, kMachineCount> membership_states{};
};

// One thread of a coordinator process.
class SimulatedHost final : public etcd::MemberHost {
 public:
  SimulatedHost(MembershipEnvironment& environment, int machine, std::function<void()> function);

  // From here on, every call fails at once and has no effect, so that the thread's function
  // returns.
  void kill();
  // Runs a killed thread to its end, without the simulator.
  void join();

  base::TimePoint now() const override { return simulator_.now(); }
  uint64_t generate_nonce() override { return simulator_.generate_random(); }
  bool is_stop_requested() const override { return is_killed_; }
  Status sleep_for(base::Duration duration) override;
  base::FileSystem& get_file_system() override;
  Result<etcd::StoredLog> read_log(const std::string& directory, bool commits_legacy_log) override;
  Result<etcd::EtcdClient> connect_to_member(const std::string& address) override;
  Result<pb::MemberReport> fetch_member_report(const std::string& address,
                                               const pb::MembershipRequest& request) override;
  Result<uint32_t> read_etcd_series() override { return environment_.etcd_series[machine_]; }
  Result<etcd::StartedCluster> start_new_cluster() override;
  Result<std::string> start_joining_member(const std::vector<std::string>& peer_urls) override;
  Status check_member_running() override;
  void stop_member() override;

  static constexpr const char* kDataDirectory = "/etcd";

 private:
  // Runs serve on target, and waits until that has passed a reply to its argument.
  Result<std::string> call_machine(int target, base::Duration timeout,
                                   std::function<void(EtcdService::ReplyCallback)> serve);
  Status wait_until(base::TimePoint deadline, const std::function<bool()>& is_done);
  Result<std::string> prepare_start();

  MembershipEnvironment& environment_;
  Simulator& simulator_;
  const int machine_;
  Fiber fiber_;
  bool is_killed_ = false;
  SimulatedDisk disk_after_kill_{simulator_, UINT64_MAX};
  RaftModel::MemberPointer member_;
};

}  // namespace spotps::simulation
