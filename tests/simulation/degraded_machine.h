#pragma once

#include <array>

#include "simulation/simulated_cluster.h"

namespace spotps::simulation {

enum class DegradationKind {
  kSlowDisk,
  kSlowLink,
  kPacketLoss,
  kMostlyStopped,
  kFlappingLink,
  kCrashLoop
};

inline constexpr std::array kDegradationKinds = {
    DegradationKind::kSlowDisk,      DegradationKind::kSlowLink,     DegradationKind::kPacketLoss,
    DegradationKind::kMostlyStopped, DegradationKind::kFlappingLink, DegradationKind::kCrashLoop};

struct Degradation {
  DegradationKind kind = DegradationKind::kSlowDisk;
  double bytes_per_second = 0;  // Of a slow disk or link.
  // The last three kinds are down for 80% of each period.
  base::Duration period = 1500ms;
};

// Degrades the machine of one server, and of the coordinator with the same index, until repair. It
// must outlive the simulator's run.
class DegradedMachine {
 public:
  DegradedMachine(SimulatedCluster& cluster, size_t index, Degradation degradation);

  // Does nothing the second time.
  void repair();

 private:
  void run_cycle(bool is_faulty);
  void set_faulty(bool is_faulty);
  void set_isolated(const Host& host, bool is_isolated);

  SimulatedCluster& cluster_;
  const Degradation degradation_;
  std::vector<Host*> hosts_;
  bool is_repaired_ = false;
};

}  // namespace spotps::simulation
