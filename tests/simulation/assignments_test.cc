#include "simulation/scenario.h"

namespace spotps::simulation {
namespace {

TEST(AssignmentsTest, FailoverReadsNothingAgain) {
  Scenario scenario(
      {.partition_count = 12, .clock_count = 20, .staleness_bound = 10, .split_length = 6});
  protocol::RangeSet assigned_units;
  size_t assignment_count = 0;
  scenario.cluster.on_assigned = [&](protocol::UnitRange units) {
    ++assignment_count;
    assigned_units.erase(units);
    assigned_units.insert(units);
  };
  scenario.wait_until([&] { return assignment_count >= 10; });
  const auto& first_units = assigned_units.begin()->second.units;
  assigned_units.insert({0, first_units.begin});
  const uint64_t term = scenario.cluster.get_job_state().get_term().term();
  scenario.cluster.on_assigned = [&](protocol::UnitRange units) {
    ++assignment_count;
    EXPECT_FALSE(assigned_units.overlaps(units)) << units.begin;
  };
  scenario.cluster.crash_host(*scenario.cluster.find_active_coordinator(), /*is_power_loss=*/false);
  scenario.wait_until([&] { return assignment_count >= 14; });
  EXPECT_GT(scenario.cluster.get_job_state().get_term().term(), term);
  scenario.cluster.on_assigned = nullptr;
}

}  // namespace
}  // namespace spotps::simulation
