#include "coordinator/job/stage_permits.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spotps::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

ReportedBudget make_budget(uint64_t payload_bytes, uint64_t total_bytes,
                           bool has_waiting_stage = false, protocol::LogIndex log_index = 0) {
  pb::StageBudget budget;
  budget.set_payload_bytes(payload_bytes);
  budget.set_total_bytes(total_bytes);
  budget.set_has_waiting_stage(has_waiting_stage);
  return {budget, log_index};
}

class StagePermitsTest : public testing::Test {
 protected:
  // The rows take as much as the payload.
  void add_request(protocol::AttemptId attempt_id, const std::vector<uint64_t>& payload_sizes,
                   const std::vector<protocol::ServerId>& unresponsive_ids = {}) {
    pb::WorkerReport::Attempt attempt;
    attempt.set_attempt_id(attempt_id);
    for (const uint64_t payload_bytes : payload_sizes) {
      pb::StageSize& size = *attempt.add_announced_stage_sizes();
      size.set_payload_bytes(payload_bytes);
      size.set_total_bytes(2 * payload_bytes);
    }
    permits_.handle_report(attempt, unresponsive_ids, now_);
  }

  // For an attempt that is sending. The reports span duration.
  void report_unresponsive(protocol::AttemptId attempt_id,
                           const std::vector<protocol::ServerId>& server_ids,
                           base::Duration duration = std::chrono::seconds(5)) {
    add_request(attempt_id, {}, server_ids);
    now_ += duration;
    add_request(attempt_id, {}, server_ids);
  }

  void end_attempt(protocol::AttemptId ended_id) {
    permits_.end_attempts([&](protocol::AttemptId id) { return id == ended_id; },
                          /*durable_index=*/7);
  }

  StagePermits permits_;
  base::TimePoint now_;
};

TEST_F(StagePermitsTest, UnannouncedPushesShareHalfOfTheSmallestBudget) {
  permits_.set_budgets({make_budget(1000, 800), std::nullopt, make_budget(900, 2000)});
  EXPECT_EQ(permits_.get_max_unannounced_bytes(4), 100);
  permits_.set_budgets({make_budget(1000, 800, /*has_waiting_stage=*/true)});
  EXPECT_EQ(permits_.get_max_unannounced_bytes(4), 0);
}

TEST_F(StagePermitsTest, RestartedServersReceiveOneLargePushUntilTheyReportBudgets) {
  permits_.set_budgets({make_budget(800, 800), make_budget(800, 800)});
  permits_.set_budgets({std::nullopt, std::nullopt});
  EXPECT_EQ(permits_.get_max_unannounced_bytes(4), 100);
  add_request(1, {200, 200});
  add_request(2, {200, 200});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(1));
  permits_.set_budgets({make_budget(8000, 8000), make_budget(8000, 8000)});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(2));
}

TEST_F(StagePermitsTest, NoAttemptOvertakesAnOlderOne) {
  permits_.set_budgets({make_budget(1000, 400), make_budget(1000, 4000)});
  add_request(4, {1, 1});
  add_request(3, {50, 100});
  add_request(2, {40, 200});
  add_request(1, {40, 200});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(1, 2));
  EXPECT_EQ(permits_.get_waiting_count(), 2);
  end_attempt(2);
  permits_.set_budgets({make_budget(1000, 400, false, 8), make_budget(1000, 4000, false, 7)});
  EXPECT_THAT(permits_.take_permits(), IsEmpty());
  permits_.set_budgets({make_budget(1000, 400, false, 8), make_budget(1000, 4000, false, 8)});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(3, 4));
}

TEST_F(StagePermitsTest, RepeatsALostPermitWithoutReservingItTwice) {
  permits_.set_budgets({make_budget(400, 1000)});
  add_request(1, {100});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(1));
  add_request(1, {100});
  add_request(2, {100});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(1, 2));
}

TEST_F(StagePermitsTest, AStuckPushDelaysOthersOnlyWhileAServerLacksSpace) {
  permits_.set_budgets({make_budget(100, 0)});
  add_request(1, {100});
  add_request(2, {100});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(1));
  report_unresponsive(1, {0});
  permits_.set_budgets({make_budget(100, 0, /*has_waiting_stage=*/true)});
  EXPECT_THAT(permits_.take_permits(), IsEmpty());
  permits_.set_budgets({make_budget(100, 0)});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(2));
}

TEST_F(StagePermitsTest, ASlowPushKeepsItsReservation) {
  permits_.set_budgets({make_budget(100, 0)});
  add_request(1, {100});
  add_request(2, {100});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(1));
  report_unresponsive(1, {0}, std::chrono::seconds(4));
  EXPECT_THAT(permits_.take_permits(), IsEmpty());
}

TEST_F(StagePermitsTest, AHungServerReleasesNoWaitingPushesToTheOthers) {
  permits_.set_budgets({make_budget(100, 0), make_budget(100, 0)});
  for (const protocol::AttemptId attempt_id : {1, 2, 3}) add_request(attempt_id, {100, 100});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(1));
  report_unresponsive(1, {1});
  for (const protocol::AttemptId attempt_id : {2, 3}) add_request(attempt_id, {100, 100}, {1});
  EXPECT_THAT(permits_.take_permits(), IsEmpty());

  // Once the server answers, the first push counts again.
  report_unresponsive(1, {});
  for (const protocol::AttemptId attempt_id : {2, 3}) add_request(attempt_id, {100, 100});
  EXPECT_THAT(permits_.take_permits(), IsEmpty());
  EXPECT_EQ(permits_.get_waiting_count(), 2);
}

TEST_F(StagePermitsTest, AnUnresponsiveServerAffectsOnlyThePushesThatNeedIt) {
  permits_.set_budgets({make_budget(100, 0), make_budget(100, 0)});
  add_request(1, {100, 100}, {1});
  add_request(2, {100, 0}, {1, 2});
  add_request(3, {100, 0});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(2));
  report_unresponsive(2, {1});
  EXPECT_THAT(permits_.take_permits(), IsEmpty());
}

TEST_F(StagePermitsTest, NamesAStageThatDoesNotFitAlone) {
  permits_.set_budgets({make_budget(0, 0), make_budget(100, 100)});
  add_request(1, {0, 101});
  EXPECT_THAT(permits_.take_permits(), IsEmpty());
  EXPECT_EQ(permits_.get_oversized_stage().value().server_id, 1);
  add_request(1, {0, 60});
  EXPECT_THAT(permits_.take_permits(), ElementsAre(1));
  EXPECT_FALSE(permits_.get_oversized_stage());
}

}  // namespace
}  // namespace spotps::coordinator
