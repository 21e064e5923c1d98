#pragma once

#include <algorithm>
#include <array>

#include "simulation/simulator.h"

namespace spotps::simulation {

constexpr int kMachineCount = 3;

// Delays and loses the messages between the coordinators' machines. It keeps no order.
class MachineNetwork {
 public:
  explicit MachineNetwork(Simulator& simulator)
      : simulator_(simulator), max_latency_(simulator.draw_duration(1ms, 40ms)) {}

  // In one direction. A message is either lost or delivered after the cut, as a retransmission is.
  void cut_link(int source, int target, base::Duration duration) {
    extend(cut_ends_[source][target], duration);
  }
  void pause_machine(int machine, base::Duration duration) {
    extend(pause_ends_[machine], duration);
  }

  base::Duration get_remaining_pause(int machine) const {
    return std::max(pause_ends_[machine] - simulator_.now(), base::Duration());
  }
  base::Duration get_remaining_outage(int source, int target) const {
    return std::max(cut_ends_[source][target] - simulator_.now(), get_remaining_pause(target));
  }
  bool are_connected(int first, int second) const {
    return get_remaining_outage(first, second) == 0s && get_remaining_outage(second, first) == 0s;
  }

  void send(int source, int target, base::Task deliver) {
    const base::Duration outage = get_remaining_outage(source, target);
    if (outage > 0s && simulator_.draw_boolean(0.5)) return;
    simulator_.schedule(outage + simulator_.draw_duration(100us, max_latency_),
                        [this, source, target, deliver = std::move(deliver)]() mutable {
                          if (get_remaining_outage(source, target) == 0s) return deliver();
                          send(source, target, std::move(deliver));
                        });
  }

 private:
  void extend(base::TimePoint& end, base::Duration duration) {
    end = std::max(end, simulator_.now() + duration);
  }

  Simulator& simulator_;
  const base::Duration max_latency_;
  std::array<std::array<base::TimePoint, kMachineCount>, kMachineCount> cut_ends_{};
  std::array<base::TimePoint, kMachineCount> pause_ends_{};
};

}  // namespace spotps::simulation
