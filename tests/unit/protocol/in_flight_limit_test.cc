#include "protocol/in_flight_limit.h"

#include <gtest/gtest.h>

#include "protocol/table_spec.h"

namespace spotps::protocol {
namespace {

pb::SchedulingSpec plan_limit(uint32_t partition_count, int64_t clock_count) {
  pb::JobSpec spec;
  spec.set_partition_count(partition_count);
  spec.set_clock_count(clock_count);
  limit_units_in_flight(0.01, spec);
  return spec.scheduling();
}

TEST(InFlightLimitTest, RampsUpToTheCapAndTapers) {
  const pb::SchedulingSpec scheduling = plan_limit(100, 100);
  const struct {
    uint64_t committed_unit_count;
    uint64_t expected_limit;
  } test_cases[] = {{0, 1},      {7, 1},     {8, 2},    {200, 50},
                    {5000, 100}, {9800, 50}, {9999, 1}, {10000, 1}};
  for (const auto& test_case : test_cases) {
    EXPECT_EQ(get_in_flight_limit(scheduling, test_case.committed_unit_count, 10000),
              test_case.expected_limit)
        << test_case.committed_unit_count;
  }
}

TEST(InFlightLimitTest, SmallJobHasNoDelay) {
  EXPECT_EQ(get_in_flight_limit(plan_limit(1, 199), 100, 199), 1);
}

TEST(InFlightLimitTest, UnsetTermsDoNotApply) {
  pb::SchedulingSpec scheduling;
  EXPECT_EQ(get_in_flight_limit(scheduling, 0, 100), UINT64_MAX);
  scheduling.set_min_units_in_flight(4);
  scheduling.set_ramp_fraction(0.125);
  EXPECT_EQ(get_in_flight_limit(scheduling, 0, 100), 4);
  EXPECT_EQ(get_in_flight_limit(scheduling, 96, 100), 12);
}

TEST(InFlightLimitTest, UndampedTablesAllowOnlyTheSquareRootOfTheCommittedUnits) {
  for (const std::string optimizer : {"sgd", "adagrad", "ftrl", "damped-adagrad", "muon"}) {
    SCOPED_TRACE(optimizer);
    pb::JobSpec spec;
    spec.set_partition_count(1024);
    spec.set_clock_count(1024);
    *spec.add_tables() = *parse_table_spec("w:float32:1:" + optimizer);
    limit_units_in_flight(1.0 / 1024, spec);
    const bool tolerates_delay = optimizer == "damped-adagrad" || optimizer == "muon";
    EXPECT_EQ(get_in_flight_limit(spec.scheduling(), 1 << 14, 1 << 20),
              tolerates_delay ? 1024 : 64);
    EXPECT_EQ(get_in_flight_limit(spec.scheduling(), 1 << 19, 1 << 20),
              tolerates_delay ? 1024 : 256);
  }
}

}  // namespace
}  // namespace spotps::protocol
