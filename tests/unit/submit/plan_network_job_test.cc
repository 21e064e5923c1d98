#include <gmock/gmock.h>

#include <cmath>

#include "models/dcn/dense_layout.h"
#include "models/dcn/planner.h"
#include "models/workload.h"
#include "protocol/in_flight_limit.h"
#include "protocol/training_clocks.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {
namespace {

JobOptions make_options(double row_count) {
  return {.model = "dcn", .input = {.locations = {fmt::format("synthetic:rows={}", row_count)}}};
}

TEST(PlanNetworkJobTest, RefusesImpossibleShapesAndOtherModelsOptions) {
  const struct {
    std::function<void(JobOptions&)> change;
    const char* expected_message;
  } test_cases[] = {
      {[](JobOptions& job) { job.shape.embedding_dimension = 0; }, "--embedding-dimension is 0"},
      {[](JobOptions& job) { job.shape.cross_layer_count = 17; }, "--cross-layers is 17"},
      {[](JobOptions& job) { job.shape.cross_rank = 0; }, "--cross-rank is 0"},
      {[](JobOptions& job) { job.shape.hidden_units = ""; }, "--hidden-units is \"\""},
      {[](JobOptions& job) { job.shape.hidden_units = "64,-1"; }, "--hidden-units is \"64,-1\""},
      {[](JobOptions& job) { job.shape.hidden_units = "64,0"; }, "of --hidden-units is 0"},
      {[](JobOptions& job) { job.shape.hidden_units = "60000,60000"; },
       "dense weights for 39 fields"},
      {[](JobOptions& job) { job.optimizer = "ftrl"; }, "--optimizer requires"},
      {[](JobOptions& job) { job.factor_count = 4; }, "--factors requires"},
      {[](JobOptions& job) { job.model = "lr", job.shape.hidden_units = "8"; },
       "requires --model dcn"},
      {[](JobOptions& job) { job.model = "fm", job.shape.cross_rank = 8; }, "requires --model dcn"},
  };
  for (const auto& [change, expected_message] : test_cases) {
    JobOptions options = make_options(1000);
    change(options);
    const Status status = plan_job(options, "").status();
    EXPECT_EQ(status.code(), ErrorCode::kInvalidArgument) << expected_message;
    EXPECT_THAT(status.message(), testing::HasSubstr(expected_message));
  }
}

TEST(PlanNetworkJobTest, GivesEveryJobHundredsOfRoundsAndNoRunSeveralWindows) {
  for (const double row_count : {5e4, 2e6, 3e9}) {
    SCOPED_TRACE(row_count);
    const models::dcn::Schedule schedule = models::dcn::plan_schedule(row_count, 39, std::nullopt);
    pb::JobSpec spec;
    spec.set_partition_count(schedule.partition_count);
    spec.set_clock_count(std::ceil(row_count / schedule.unit_row_count / schedule.partition_count));
    models::dcn::apply_schedule(schedule, /*has_runs=*/true, spec);
    const uint64_t unit_count = spec.clock_count() * spec.partition_count();
    const uint64_t round_count = unit_count / spec.scheduling().max_units_in_flight();
    EXPECT_GE(round_count, 200U);
    EXPECT_LE(round_count, 1100U);
    EXPECT_GE(protocol::get_window_count(spec), round_count);
    EXPECT_EQ(spec.window_unit_count(), spec.scheduling().max_units_in_flight());
    EXPECT_GE(spec.scheduling().max_run_length(), 1U);
    EXPECT_LE(spec.scheduling().max_run_length(), spec.window_unit_count());
  }
}

// Each latency from pull to commit commits the units in flight.
TEST(PlanNetworkJobTest, TakesFewLatenciesBeyondItsRounds) {
  for (const auto& [row_count, expected_round_count] :
       {std::pair(2e7, 1000), {5e7, 1000}, {1e8, 707}, {2e8, 500}, {3e9, 500}}) {
    SCOPED_TRACE(row_count);
    const models::dcn::Schedule schedule = models::dcn::plan_schedule(row_count, 39, std::nullopt);
    pb::JobSpec spec;
    spec.set_partition_count(schedule.partition_count);
    spec.set_clock_count(std::ceil(row_count / schedule.unit_row_count / schedule.partition_count));
    models::dcn::apply_schedule(schedule, /*has_runs=*/true, spec);
    const uint64_t unit_count = spec.clock_count() * spec.partition_count();
    int latency_count = 0;
    for (uint64_t committed_count = 0; committed_count < unit_count; ++latency_count) {
      committed_count +=
          protocol::get_in_flight_limit(spec.scheduling(), committed_count, unit_count);
    }
    EXPECT_NEAR(latency_count, expected_round_count, 5);
  }
}

// Padding travels in every pull and push.
TEST(PlanNetworkJobTest, PadsTheDefaultNetworkByLessThanATenth) {
  const pb::Workload workload =
      *models::parse_workload(plan_job(make_options(300), "")->workload());
  const pb::DcnSettings& settings = workload.model().dcn();
  EXPECT_LT(models::dcn::DenseLayout(settings).get_value_count(),
            1.1 * models::dcn::Shape(settings).parameter_count);
}

}  // namespace
}  // namespace spotps::submit
