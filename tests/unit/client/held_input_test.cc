#include "client/held_input.h"

#include <gmock/gmock.h>

namespace spotps::client {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class HeldInputTest : public ::testing::Test {
 protected:
  void SetUp() override {
    input_.start({.on_assigned = [this](const Assignment& item) { reads_.push_back(item.units); }});
    assign_units(1, {0, 10});
  }

  bool assign_units(uint64_t sequence, protocol::UnitRange units) {
    pb::WorkerUpdate update;
    update.set_input_sequence(sequence);
    update.add_assignments()->set_begin(units.begin);
    update.mutable_assignments(0)->set_end(units.end);
    return input_.handle_update(update, {});
  }

  pb::HeldUnits make_report(int64_t milliseconds = 0) {
    pb::WorkerReport report;
    input_.fill_report(report, base::TimePoint(std::chrono::milliseconds(milliseconds)));
    return report.input();
  }

  HeldInput input_;
  std::vector<protocol::UnitRange> reads_;
};

TEST_F(HeldInputTest, ReadsNoUnitThatItHolds) {
  input_.add_ready_run({0, 4}, nullptr);
  EXPECT_FALSE(assign_units(1, {20, 30}));
  EXPECT_TRUE(assign_units(2, {0, 12}));
  EXPECT_THAT(reads_, ElementsAre(protocol::UnitRange{0, 10}, protocol::UnitRange{10, 12}));
}

TEST_F(HeldInputTest, ReleasesAllOfARunThatIsPartlyRevoked) {
  const auto prepared = std::make_shared<int>();
  input_.add_ready_run({0, 4}, prepared);
  input_.release_units({3, 5});
  input_.add_ready_run({4, 8}, prepared);
  EXPECT_EQ(prepared.use_count(), 1);
  ASSERT_EQ(make_report().unprepared_ranges_size(), 1);
  EXPECT_EQ(make_report().unprepared_ranges(0).begin(), 8);
  EXPECT_EQ(make_report().unprepared_ranges(0).end(), 10);
  EXPECT_THAT(make_report().prepared_bounds(), IsEmpty());
}

TEST_F(HeldInputTest, WaitingTimeOutlivesASessionAndRestartsWithAReadyRun) {
  input_.reset_sequence();
  EXPECT_EQ(make_report(4000).unprepared_ranges(0).waiting_ms(), 4000);
  input_.add_ready_run({4, 6}, nullptr);
  make_report(5000);
  EXPECT_THAT(make_report(5500).unprepared_ranges(),
              testing::Each(testing::Property(&pb::HeldUnits::UnpreparedRange::waiting_ms, 500)));
}

TEST_F(HeldInputTest, ReportsASeekHintOnce) {
  input_.add_seek_hint(4, {44});
  EXPECT_THAT(make_report().seek_hints(),
              ElementsAre(testing::Property(&pb::HeldUnits::SeekHint::words, ElementsAre(44))));
  EXPECT_THAT(make_report().seek_hints(), IsEmpty());
}

TEST_F(HeldInputTest, DropsSeekHintsThatWouldExceedAFrame) {
  for (const int index : {1, 2, 3}) input_.add_seek_hint(index, std::vector<uint64_t>(3 << 17));
  EXPECT_EQ(make_report().seek_hints_size(), 1);
}

TEST_F(HeldInputTest, RunServesOneAttemptAtATimeAndOnlyItsOwnUnits) {
  input_.add_ready_run({0, 4}, nullptr);
  EXPECT_FALSE(input_.start_attempt({0, 3}, 1));
  EXPECT_TRUE(input_.start_attempt({0, 4}, 2));
  EXPECT_FALSE(input_.start_attempt({0, 4}, 3));
  input_.end_attempt({0, 4}, 3, /*keeps_run=*/false);
  EXPECT_THAT(make_report().ready_run_bounds(), IsEmpty());
  input_.end_attempt({0, 4}, 2, /*keeps_run=*/true);
  EXPECT_THAT(make_report().ready_run_bounds(), ElementsAre(0, 4));
}

}  // namespace
}  // namespace spotps::client
