#include "simulation/membership/membership_run.h"

#include <fmt/ranges.h>

#include "simulation/membership/supervised_coordinator.h"

namespace spotps::simulation {
namespace {

constexpr int kOutageCount = 4;
constexpr base::Duration kMaxFaultDuration = 12s;
constexpr base::Duration kLivenessTimeout = 3 * rpc::kRecoveryTimeout;
constexpr int kNoMachine = -1;

std::vector<int> list_other_machines(int machine) {
  return {(machine + 1) % kMachineCount, (machine + 2) % kMachineCount};
}

class MembershipRun {
 public:
  MembershipRun(uint64_t seed, bool is_tracing) : environment_(seed) {
    simulator_.is_tracing = is_tracing;
  }

  RunResult run() {
    const base::TimePoint start_time = simulator_.now();
    for (int machine = 0; machine < kMachineCount; ++machine) start_coordinator(machine);
    if (simulator_.draw_boolean(0.3)) interrupt_first_start();
    for (int index = 0; wait_for_voters() && index < kOutageCount; ++index) {
      const uint64_t choice = simulator_.draw_integer(0, 10);
      if (choice < 6) {
        run_with_unreliable_disk();
      } else if (choice < 8) {
        run_without_machine();
      } else if (choice < 10) {
        run_without_two_disks();
      } else {
        run_without_any_disk();
      }
    }
    result_.violation = simulator_.get_violation();
    result_.event_hash = simulator_.get_event_hash();
    result_.simulated_seconds = base::to_seconds(simulator_.now() - start_time);
    return result_;
  }

 private:
  using Disks = std::map<int, SimulatedDisk::Entries>;

  struct Machine {
    SupervisedCoordinator* coordinator = nullptr;
    bool restarts = true;
    std::vector<SimulatedDisk::Entries> disk_copies;
  };

  int draw_machine() { return static_cast<int>(simulator_.draw_integer(0, kMachineCount - 1)); }
  base::Duration draw_fault_duration() { return simulator_.draw_duration(20ms, kMaxFaultDuration); }

  void record_fault(const std::string& name, int machine) {
    simulator_.trace(fmt::format("FAULT {}: machine {}", name, machine));
    ++result_.fault_count;
    ++result_.combined_fault_counts[name];
  }

  void start_coordinator(int machine) {
    Machine& entry = machines_[machine];
    if (!entry.restarts || (entry.coordinator != nullptr && entry.coordinator->is_running()))
      return;
    SimulatedDisk& disk = environment_.disks[machine];
    disk.cancel_crash();
    if (machine == unreliable_machine_ && simulator_.draw_boolean(0.6)) damage_disk(machine);
    simulator_.trace(fmt::format("machine {} starts its coordinator", machine));
    entry.coordinator =
        &coordinators_.emplace_back(environment_, checker_, machine, [this, machine] {
          record_fault("exits after failed starts", machine);
          kill_coordinator(machine, /*loses_power=*/false);
        });
  }

  // May be called in the middle of a file operation.
  void kill_coordinator(int machine, bool loses_power) {
    machines_[machine].coordinator->kill();
    environment_.raft.stop_member(machine);
    if (loses_power)
      simulator_.schedule({}, [this, machine] { environment_.disks[machine].lose_power(); });
    simulator_.schedule(draw_fault_duration(), [this, machine] { start_coordinator(machine); });
  }

  void damage_disk(int machine) {
    SimulatedDisk& disk = environment_.disks[machine];
    const auto& copies = machines_[machine].disk_copies;
    ++result_.disk_loss_count;
    if (!copies.empty() && simulator_.draw_boolean(0.5)) {
      record_fault("old disks", machine);
      disk.replace_entries(copies[simulator_.draw_integer(0, copies.size() - 1)]);
    } else if (simulator_.draw_boolean(0.7)) {
      record_fault("empty disks", machine);
      disk.replace_entries({});
    } else {
      record_fault("corrupt disks", machine);
      SimulatedDisk::Entries entries = disk.copy_entries();
      for (auto& [path, inode] : entries) {
        if (path.ends_with("/wal")) *inode = {};
      }
      disk.replace_entries(std::move(entries));
    }
  }

  void inject_fault(uint64_t kind) {
    const int machine = draw_machine();
    const int other = list_other_machines(machine)[simulator_.draw_integer(0, 1)];
    const base::Duration duration = draw_fault_duration();
    MachineNetwork& network = environment_.network;
    switch (kind) {
      case 0:
      case 1:
        record_fault("restarts", machine);
        return kill_coordinator(machine, simulator_.draw_boolean(0.5));
      case 2:
      case 3:
        record_fault("power losses of all machines", machine);
        for (int index = 0; index < kMachineCount; ++index) kill_coordinator(index, true);
        return;
      case 4:
        record_fault("exits of etcd", machine);
        return environment_.raft.stop_member(machine);
      case 5:
        record_fault("pauses", machine);
        return network.pause_machine(machine, duration);
      case 6:
        record_fault("cuts of a link", machine);
        if (simulator_.draw_boolean(0.5)) network.cut_link(other, machine, duration);
        return network.cut_link(machine, other, duration);
      case 7:
        record_fault("cuts of a machine", machine);
        for (const int peer : list_other_machines(machine)) {
          network.cut_link(machine, peer, duration);
          network.cut_link(peer, machine, duration);
        }
        return;
      default:
        record_fault("power losses in a file operation", machine);
        environment_.disks[machine].schedule_crash(
            simulator_.draw_integer(1, 40), [this, machine] { kill_coordinator(machine, true); });
    }
  }

  // Most faults follow a step of a start or an acknowledgement, where the races are. Half of them
  // repeat the previous one's kind and step, as it takes several interrupted starts to leave disks
  // that disagree.
  void inject_faults() {
    uint64_t kind = 0;
    uint64_t step_count = 0;
    for (uint64_t index = 0, count = simulator_.draw_integer(1, 12); index < count; ++index) {
      if (index == 0 || simulator_.draw_boolean(0.5)) {
        kind = simulator_.draw_integer(0, 8);
        step_count = simulator_.draw_integer(0, 7);
      }
      const uint64_t change_count = environment_.raft.get_change_count() + step_count;
      simulator_.run_until([&] { return environment_.raft.get_change_count() >= change_count; },
                           kMaxFaultDuration);
      if (simulator_.draw_boolean(0.3)) {
        wait_for_acknowledgement(kMaxFaultDuration);
      } else {
        simulator_.run_for(simulator_.draw_duration(1ms, 3s));
      }
      const int machine = unreliable_machine_ == kNoMachine ? draw_machine() : unreliable_machine_;
      machines_[machine].disk_copies.push_back(environment_.disks[machine].copy_entries());
      inject_fault(kind);
    }
  }

  bool wait_for_acknowledgement(base::Duration timeout) {
    const size_t write_count = checker_.get_write_count();
    return simulator_.run_until([&] { return checker_.has_acknowledged_since(write_count); },
                                timeout);
  }

  void end_faults() {
    simulator_.run_for(kMaxFaultDuration);
    unreliable_machine_ = kNoMachine;
    for (int machine = 0; machine < kMachineCount; ++machine) {
      environment_.disks[machine].cancel_crash();
      start_coordinator(machine);
    }
  }

  bool are_all_voting() const {
    return std::ranges::all_of(machines_, [](const Machine& machine) {
      return !machine.restarts || machine.coordinator->is_voting();
    });
  }

  // Sends the declaration of `spotps recover` for lost_machines, if any, while it waits.
  bool wait_for_voters(const std::vector<int>& lost_machines = {}) {
    end_faults();
    const base::TimePoint deadline = simulator_.now() + kLivenessTimeout;
    const size_t write_count = checker_.get_write_count();
    while (simulator_.get_violation().empty()) {
      if (are_all_voting() && checker_.has_acknowledged_since(write_count)) return true;
      if (!are_all_voting()) declare_lost(lost_machines);
      simulator_.run_for(rpc::kPollInterval);
      if (simulator_.now() < deadline) continue;
      std::vector<std::string> errors;
      errors.reserve(machines_.size());
      for (const Machine& entry : machines_) errors.push_back(entry.coordinator->get_start_error());
      simulator_.report_violation(fmt::format("etcd has not recovered: {}", errors));
    }
    return false;
  }

  void declare_lost(const std::vector<int>& lost_machines) {
    pb::MembershipRequest request;
    for (const int machine : lost_machines)
      request.add_lost_addresses(environment_.addresses[machine]);
    for (etcd::MembershipState* state : environment_.membership_states) {
      if (state != nullptr) state->answer_request(request);
    }
  }

  void power_off(int machine) {
    machines_[machine].restarts = false;
    kill_coordinator(machine, /*loses_power=*/true);
    simulator_.run_for(0s);
  }

  void power_on(int machine) {
    machines_[machine].restarts = true;
    start_coordinator(machine);
  }

  // Restarts machines together on empty disks.
  Disks unmount_disks(const std::vector<int>& machines) {
    Disks disks;
    for (const int machine : machines) power_off(machine);
    for (const int machine : machines) {
      disks[machine] = environment_.disks[machine].copy_entries();
      environment_.disks[machine].replace_entries({});
      power_on(machine);
    }
    return disks;
  }

  void mount_disk(int machine, const Disks& disks) {
    environment_.disks[machine].replace_entries(disks.at(machine));
    power_on(machine);
    inject_faults();
  }

  // A first member that has recorded two joins cannot exclude that those two have acknowledged
  // writes without it. If neither has stored its promotion, it asks for `spotps recover`.
  void interrupt_first_start() {
    inject_faults();
    end_faults();
    if (wait_for_acknowledgement(rpc::kRecoveryTimeout) || checker_.has_acknowledged_since(1))
      return;
    for (int machine = 0; machine < kMachineCount; ++machine) {
      if (machines_[machine].coordinator->get_start_error().starts_with(
              "the only intact etcd log, that of " + environment_.addresses[machine])) {
        record_fault("first starts that needed an operator", machine);
        wait_for_voters(list_other_machines(machine));
      }
    }
  }

  // One machine's disk can be empty, old or corrupt at each of its starts.
  void run_with_unreliable_disk() {
    unreliable_machine_ = draw_machine();
    inject_faults();
  }

  // A machine is lost in the middle of other faults, and returns after the others have recovered.
  void run_without_machine() {
    const int machine = draw_machine();
    unreliable_machine_ = machine;
    inject_faults();
    record_fault("lost machines", machine);
    power_off(machine);
    if (simulator_.draw_boolean(0.7)) inject_faults();
    if (!wait_for_voters({machine})) return;
    simulator_.run_for(2 * rpc::kPollInterval);  // The leader's report clears the declaration.
    unreliable_machine_ = machine;
    power_on(machine);
    inject_faults();
  }

  // Two machines start on empty disks beside one that lags. Either their disks return, or the
  // operator accepts the loss.
  void run_without_two_disks() {
    const int survivor = draw_machine();
    const std::vector<int> others = list_other_machines(survivor);
    record_fault("losses of two disks", survivor);
    power_off(survivor);
    wait_for_acknowledgement(kMaxFaultDuration);
    const Disks unmounted_disks = unmount_disks(others);
    power_on(survivor);
    inject_faults();
    end_faults();
    if (simulator_.draw_boolean(0.5)) {
      record_fault("accepted losses", survivor);
      checker_.reset_acknowledged("");
      // An operator must erase a disk from before this recovery, if it returns during an outage.
      for (Machine& machine : machines_) machine.disk_copies.clear();
      wait_for_voters(others);
      simulator_.run_for(2 * rpc::kPollInterval);
      return;
    }
    for (const int machine : others) {
      power_off(machine);
      mount_disk(machine, unmounted_disks);
    }
  }

  // All machines start on empty disks, and form a new cluster. Their disks return one at a time.
  void run_without_any_disk() {
    const int first = draw_machine();
    record_fault("losses of three disks", first);
    const Disks unmounted_disks = unmount_disks({0, 1, 2});
    const std::string last_value = checker_.reset_acknowledged("");
    if (!wait_for_voters()) return;
    for (int offset = 0; offset < kMachineCount; ++offset) {
      const int machine = (first + offset) % kMachineCount;
      power_off(machine);
      if (offset == 1) {  // The old cluster has the majority of the disks from here on.
        end_faults();
        checker_.reset_acknowledged(last_value);
      }
      mount_disk(machine, unmounted_disks);
    }
    for (Machine& machine : machines_) machine.disk_copies.clear();
  }

  MembershipEnvironment environment_;
  Simulator& simulator_ = environment_.simulator;
  WriteChecker checker_{simulator_};
  std::deque<SupervisedCoordinator> coordinators_;  // Pending events refer to the killed ones.
  std::array<Machine, kMachineCount> machines_;
  int unreliable_machine_ = kNoMachine;
  RunResult result_;
};

}  // namespace

RunResult run_membership_faults(uint64_t seed, bool is_tracing) {
  return MembershipRun(seed, is_tracing).run();
}

}  // namespace spotps::simulation
