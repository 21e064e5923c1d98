#include "submit/planning/plan_job.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "models/predictor.h"
#include "models/training/unit_examples.h"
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

models::UnitExamples read_unit(const Plan& plan, int64_t clock) {
  models::UnitExamples examples;
  models::UnitReader reader(plan.workload, plan.spec.partition_count(), plan.spec.clock_count());
  EXPECT_TRUE(reader.read_unit(0, clock, examples).ok());
  return examples;
}

TEST(PlanJobTest, LargeJobRampsUpToLargeUnitsInInputOrder) {
  const Plan plan =
      make_plan("rows=3e9,click_rate=0.03", {.worker_count = 800, .server_count = 24});
  EXPECT_EQ(plan.spec.partition_count(), 1600);
  EXPECT_EQ(plan.spec.shard_count(), 144);
  EXPECT_EQ(protocol::make_row_layout(plan.spec.tables(0)).row_bytes, 8);
  EXPECT_EQ(plan.workload.layout().shuffle_block_size(), 0);
  EXPECT_EQ(read_unit(plan, 0).get_row_count(), 256);
  EXPECT_NEAR(read_unit(plan, plan.spec.clock_count() - 1).get_row_count(), 16384, 200);
}

TEST(PlanJobTest, UnitsCoverEveryRowForAnyFleet) {
  for (const uint64_t row_count : {1, 17, 3000}) {
    for (const JobOptions& options :
         {JobOptions{.worker_count = 800}, JobOptions{.partition_count = 100},
          JobOptions{.model = "integer", .epoch_count = 3}, JobOptions{.unit_size = 700}}) {
      const Plan plan = make_plan(fmt::format("rows={}", row_count), options);
      models::UnitReader reader(plan.workload, plan.spec.partition_count(),
                                plan.spec.clock_count());
      models::UnitExamples examples;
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

TEST(PlanJobTest, DuplicateFieldsLowerTheLearningRate) {
  const auto get_learning_rate = [](const char* parameters) {
    return make_plan(parameters).spec.tables(0).column_groups(0).learning_rate();
  };
  EXPECT_NEAR(get_learning_rate("rows=1e6"), 0.1, 0.01);
  EXPECT_NEAR(get_learning_rate("rows=1e6,duplicate_fields=26"), 0.025, 0.005);
}

TEST(PlanJobTest, OnlySmallJobsWithDampingHaveWeakerCentering) {
  const struct {
    const char* parameters;
    JobOptions options;
    float expected_centering;
    float expected_factor_centering;
  } test_cases[] = {{"rows=2000", {.model = "fm"}, 0.75F, 0.3F},
                    {"rows=2e5", {.model = "fm"}, 0.825F, 0.6F},
                    {"rows=4e5", {.model = "fm"}, 0.9F, 0.9F},
                    {"rows=2e5", {.model = "fm", .epoch_count = 2}, 0.9F, 0.9F},
                    {"rows=2000", {.model = "fm", .optimizer = "adagrad"}, 0.9F, 0.9F},
                    {"rows=2000,ratings=1", {.model = "mf"}, 0.5F, 0.5F}};
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.parameters);
    const Plan plan = make_plan(test_case.parameters, test_case.options);
    const pb::TrainingSettings& training = plan.workload.training();
    EXPECT_NEAR(training.centering(), test_case.expected_centering, 0.005);
    EXPECT_NEAR(training.factor_centering(), test_case.expected_factor_centering, 0.005);
  }
}

TEST(PlanJobTest, SmallJobRaisesOnlyTheDefaultRateOfDuplicateFields) {
  const auto plan_rate = [](const std::string& rows, const JobOptions& options) {
    const Plan plan = make_plan("duplicate_fields=26," + rows, options);
    return plan.spec.tables(0).column_groups(0).learning_rate();
  };
  EXPECT_GT(plan_rate("rows=4e4", {}), 1.3 * plan_rate("rows=1e7", {}));
  EXPECT_EQ(plan_rate("rows=4e4", {.learning_rate = 0.03F}), 0.03F);
}

TEST(PlanJobTest, TinyJobHasConstantDampingUnlessItsStepsAreSpecified) {
  const auto plan_fraction = [](const std::string& parameters, const JobOptions& options) {
    return make_plan(parameters, options).spec.tables(0).min_staleness_fraction();
  };
  EXPECT_EQ(plan_fraction("rows=2000", {}), 1);
  EXPECT_EQ(plan_fraction("rows=30000", {}), 0);
  EXPECT_EQ(plan_fraction("rows=2000", {.optimizer = "ftrl"}), 0);
  EXPECT_EQ(plan_fraction("rows=2000", {.learning_rate = 0.1F}), 0);
  EXPECT_EQ(plan_fraction("rows=2000", {.damping = 5}), 0);
}

TEST(PlanJobTest, WarmStartRevertsTheConstantDampingOfATinyJob) {
  Plan plan = make_plan("rows=2000");
  for (int call = 0; call < 2; ++call) {
    adapt_to_warm_start(10'000, plan.spec);
    const pb::TableSpec& table = plan.spec.tables(0);
    EXPECT_EQ(table.min_staleness_fraction(), 0);
    EXPECT_NEAR(table.column_groups(0).damping(), 9.75, 0.01);
    EXPECT_NEAR(table.column_groups(0).learning_rate(), 0.1, 0.03);
    EXPECT_NEAR(table.column_groups(0).initial_accumulator(), 6, 0.5);
  }
}

TEST(PlanJobTest, LateKeysIncreaseTheClockCount) {
  const auto get_clock_count = [](const char* parameters) {
    return make_plan(parameters, {.worker_count = 800}).spec.clock_count();
  };
  EXPECT_LT(get_clock_count("rows=1e8"), 110);
  EXPECT_GT(get_clock_count("rows=1e8,drift=0.8"), 220);
  EXPECT_GT(get_clock_count("rows=1e8,drift=0.3"), 220);
}

TEST(PlanJobTest, WarmStartAddsTheStalenessMultiplierToDampedTables) {
  Plan plan = make_plan("rows=1000");
  adapt_to_warm_start(29000, plan.spec);
  EXPECT_FLOAT_EQ(plan.spec.tables(0).max_staleness_multiplier(), 30);
  EXPECT_EQ(protocol::make_row_layout(plan.spec.tables(0)).row_bytes, 8);
  Plan integer_plan = make_plan("rows=1000", {.model = "integer"});
  adapt_to_warm_start(29000, integer_plan.spec);
  EXPECT_EQ(protocol::make_row_layout(integer_plan.spec.tables(0)).push_dimension, 2);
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
