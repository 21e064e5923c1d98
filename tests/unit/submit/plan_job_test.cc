#include "submit/planning/plan_job.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "models/predictor.h"
#include "models/unit_reader.h"
#include "protocol/row_layout.h"

namespace spotps::submit {
namespace {

using testing::HasSubstr;

struct Plan {
  pb::JobSpec spec;
  pb::Workload workload;
};

Plan make_plan(const std::string& parameters, JobOptions options = {}) {
  options.input.locations = {"synthetic:" + parameters};
  const Result<pb::JobSpec> spec = plan_job(options, "");
  EXPECT_TRUE(spec.ok()) << spec.status().message();
  return {*spec, *models::parse_workload(spec->workload())};
}

models::EncodedRun read_unit(const Plan& plan, int64_t clock) {
  models::EncodedRun examples;
  models::UnitReader reader(plan.spec, plan.workload);
  EXPECT_TRUE(reader.read_unit(0, clock, examples).ok());
  return examples;
}

TEST(PlanJobTest, LargeJobHasLongRunsInInputOrder) {
  const Plan plan =
      make_plan("rows=3e9,click_rate=0.03", {.worker_count = 800, .server_count = 24});
  EXPECT_EQ(plan.spec.clock_count(), 12);
  const double unit_row_count = 3e9 / 12 / plan.spec.partition_count();
  EXPECT_NEAR(plan.spec.scheduling().max_run_length() * unit_row_count, 520'000, 15'000);
  EXPECT_EQ(plan.spec.shard_count(), 144);
  EXPECT_EQ(protocol::make_row_layout(plan.spec.tables(0)).row_bytes, 8);
  EXPECT_EQ(plan.workload.layout().shuffle_block_size(), 0);
  EXPECT_NEAR(plan.spec.scheduling().max_units_in_flight() * unit_row_count, 0.08 * 3e9, 5e5);
  EXPECT_NEAR(read_unit(plan, plan.spec.clock_count() - 1).get_row_count(), unit_row_count, 50);
}

TEST(PlanJobTest, UnitsCoverEveryRowForAnyFleet) {
  for (const uint64_t row_count : {1, 17, 3000}) {
    for (const JobOptions& options :
         {JobOptions{.worker_count = 800}, JobOptions{.partition_count = 100},
          JobOptions{.model = "integer", .epoch_count = 3}, JobOptions{.unit_size = 700}}) {
      const Plan plan = make_plan(fmt::format("rows={}", row_count), options);
      models::UnitReader reader(plan.spec, plan.workload);
      models::EncodedRun examples;
      uint64_t read_row_count = 0;
      for (int64_t clock = 0; clock < plan.spec.clock_count(); ++clock) {
        for (uint32_t partition = 0; partition < plan.spec.partition_count(); ++partition) {
          ASSERT_TRUE(reader.read_unit(partition, clock, examples).ok());
          read_row_count += examples.get_row_count();
        }
      }
      EXPECT_EQ(read_row_count, row_count * options.epoch_count.value_or(1));
    }
  }
}

TEST(PlanJobTest, InputSortedByLabelGivesMixedUnits) {
  const Plan plan = make_plan("rows=1e7,click_rate=0.03,sorted_by_label=1");
  for (const int64_t clock : {plan.spec.clock_count() / 2, plan.spec.clock_count() - 1}) {
    const std::vector<float> labels = read_unit(plan, clock).labels;
    EXPECT_NEAR(std::reduce(labels.begin(), labels.end()) / labels.size(), 0.03, 0.015);
  }
}

TEST(PlanJobTest, SmallInputHasNoDelayOnAnyFleet) {
  const Plan plan = make_plan("rows=5e5", {.worker_count = 800, .learning_rate = 0.1F});
  EXPECT_EQ(plan.spec.scheduling().max_units_in_flight(), 1);
}

TEST(PlanJobTest, DuplicateFieldsGetMoreFactorDampingAndLessDelay) {
  const JobOptions options = {.model = "fm",
                              .unit_size = 256,
                              .order = RowOrder::kShuffle,
                              .learning_rate = 0.1F,
                              .factor_learning_rate = 0.01F};
  const Plan plain = make_plan("rows=3e6", options);
  const Plan coupled = make_plan("rows=3e6,duplicate_fields=26", options);
  EXPECT_GT(coupled.workload.training().factor_damping_per_feature(),
            2.5 * plain.workload.training().factor_damping_per_feature());
  EXPECT_LT(2.5 * coupled.spec.scheduling().max_units_in_flight(),
            plain.spec.scheduling().max_units_in_flight());
}

TEST(PlanJobTest, TinyUnitsGetTheDampingThatIsStableWithoutAmplification) {
  const Plan plan = make_plan(
      "rows=2e4",
      {.model = "fm", .unit_size = 8, .learning_rate = 0.1F, .factor_learning_rate = 0.01F});
  EXPECT_EQ(plan.workload.training().damping_per_feature(), 1);
  EXPECT_EQ(plan.workload.training().factor_damping_per_feature(), 0.5F);
}

TEST(PlanJobTest, ShortUnitsGetMoreDamping) {
  const auto get_damping = [](uint32_t unit_size) {
    return make_plan("rows=2e4", {.unit_size = unit_size, .learning_rate = 0.1F})
        .workload.training()
        .damping_per_feature();
  };
  EXPECT_GT(get_damping(256), 1.5 * get_damping(4096));
}

// The best rate for the whole input is 0.14. The smallest sample has too few clicks, and gives
// 0.07.
TEST(PlanJobTest, RareClicksDoNotLowerTheLearningRate) {
  const Plan plan = make_plan("rows=3e6,ad_log=1,click_farm=1,click_rate=0.015,seed=201,day=1", {});
  EXPECT_GT(plan.spec.tables(0).column_groups(0).learning_rate(), 0.1F);
}

TEST(PlanJobTest, SmallShuffledJobMixesAWholeEpochInOneUnit) {
  const Plan plan = make_plan(
      "rows=32000", {.epoch_count = 2, .order = RowOrder::kShuffle, .learning_rate = 0.1F});
  EXPECT_EQ(read_unit(plan, 1).get_row_count(), 32000);
}

TEST(PlanJobTest, ShortRowsAssumeAtLeastTheFactorsOwnCurvature) {
  const Plan plan = make_plan("rows=2000,ratings=1", {.model = "mf", .epoch_count = 1});
  EXPECT_GE(3 * plan.workload.training().factor_damping_per_feature(), 1);
}

TEST(PlanJobTest, WarmStartSkipsTheRampOnlyAfterEnoughExamples) {
  Plan plan =
      make_plan("rows=4e5", {.partition_count = 10, .unit_size = 400, .learning_rate = 0.1F});
  adapt_to_warm_start(1000, plan.spec);
  EXPECT_GT(plan.spec.scheduling().ramp_fraction(), 0);
  adapt_to_warm_start(10000, plan.spec);
  EXPECT_EQ(plan.spec.scheduling().ramp_fraction(), 0);
  EXPECT_GT(plan.spec.scheduling().taper_fraction(), 0);
}

TEST(PlanJobTest, JobWithoutInputDoesNotDependOnTheWorkerCount) {
  for (const std::optional<uint32_t> partition_count : {std::optional<uint32_t>(), {2000}}) {
    const auto get_spec_text = [&](uint32_t worker_count) {
      JobOptions options{.worker_count = worker_count};
      options.model = "integer";
      options.partition_count = partition_count;
      pb::JobSpec spec = *plan_job(options, "");
      spec.clear_job_id();
      return spec.DebugString();
    };
    EXPECT_EQ(get_spec_text(1), get_spec_text(800));
  }
}

TEST(PlanJobTest, SettingsIgnoreTheFleetAndIncludeTheInput) {
  const auto get_settings = [](const char* parameters, const JobOptions& options) {
    const Plan plan = make_plan(parameters, options);
    return std::map(plan.spec.settings().begin(), plan.spec.settings().end());
  };
  const auto settings = get_settings("rows=100", {});
  EXPECT_EQ(settings, get_settings("rows=100", {.worker_count = 50}));
  EXPECT_NE(settings, get_settings("rows=101", {}));
  EXPECT_NE(settings, get_settings("rows=100", {.learning_rate = 0.5}));
  EXPECT_NE(settings, get_settings("rows=100", {.order = RowOrder::kShuffle}));
}

TEST(PlanJobTest, ErrorsNameTheOption) {
  const data::InputOptions input = {{"synthetic:rows=100"}};
  const std::pair<JobOptions, const char*> test_cases[] = {
      {{.model = "svm"}, "--model is \"svm\""},
      {{.model = "fm"}, "--model fm requires --data"},
      {{.model = "custom"}, "requires --table"},
      {{.model = "custom", .tables = {"a:int64:1:add", "a:int64:2:add"}}, "\"a\" twice"},
      {{.model = "integer", .server_count = 1}, "--servers is 1"},
      {{.model = "integer", .key_count = 0}, "--keys is 0"},
      {{.input = input, .partition_count = 0}, "--partitions is 0"},
      {{.input = input, .clock_count = 5}, "--clocks requires a job without --data"},
      {{.input = input, .unit_size = 1000000}, "--unit-size is 1000000"},
      {{.input = input, .optimizer = "add"}, "--optimizer add requires"},
      {{.input = input, .optimizer = "adam"}, "--optimizer adam requires"},
      {{.model = "integer", .order = RowOrder::kTime}, "--order requires --data"},
      {{.input = input, .learning_rate = NAN}, "--learning-rate is nan"},
      {{.input = input, .l1 = 1}, "--l1 requires --optimizer ftrl"},
      {{.input = input, .factor_count = 4}, "--factors requires --model fm or mf"},
  };
  for (const auto& [options, expected_message] : test_cases) {
    EXPECT_THAT(plan_job(options, "").status().message(), HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace spotps::submit
