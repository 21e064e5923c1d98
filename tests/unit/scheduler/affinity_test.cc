#include <gtest/gtest.h>

#include "fleet_simulation.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

FleetOptions make_affinity_options(uint32_t worker_count, uint32_t partition_count) {
  FleetOptions options{.worker_count = worker_count,
                       .partition_count = partition_count,
                       .get_unit_time = make_log_normal_times(0.3)};
  options.scheduling.set_has_partition_affinity(true);
  return options;
}

TEST(AffinityTest, PartitionsStayWithTheirWorkers) {
  for (const uint32_t partition_count : {1, 5, 64}) {
    SCOPED_TRACE(partition_count);
    FleetSimulation fleet(make_affinity_options(16, partition_count));
    std::map<uint32_t, WorkerId> owners;
    std::set<protocol::UnitId> units;
    int move_count = 0;
    fleet.on_computation = [&](FleetSimulation::Worker& worker, protocol::UnitId unit) {
      if (!units.insert(unit).second) return;  // A backup.
      move_count += std::exchange(owners[unit.partition], worker.id) != worker.id;
    };
    fleet.run_for(300s);
    EXPECT_LT(move_count, units.size() / 50);
    EXPECT_GT(units.size(), 0.8 * std::min(partition_count, 16U) * (300s / 250ms));
  }
}

TEST(AffinityTest, PartitionsLeaveDeadHungAndSlowWorkersAndReachNewOnes) {
  FleetOptions options = make_affinity_options(16, 64);
  options.clock_count = 200;
  options.scheduling.set_taper_fraction(0.25);
  FleetSimulation fleet(options);
  fleet.run_for(10s);
  fleet.kill_worker(fleet.get_worker(0));
  fleet.get_worker(1).speed = 0;
  fleet.get_worker(2).speed = 0.1;
  fleet.get_worker(3).fails_unit = [](protocol::UnitId) { return true; };
  fleet.run_for(10s);
  const FleetSimulation::Worker& new_worker = fleet.add_worker();
  fleet.run_for(290s);  // The 13 healthy workers need 246 s for all units.
  EXPECT_TRUE(fleet.is_complete()) << fleet.get_status().committed_unit_count();
  EXPECT_GT(new_worker.committed_unit_count, 600);
}

}  // namespace
}  // namespace spotps::coordinator
