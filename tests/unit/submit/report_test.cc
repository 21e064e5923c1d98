#include <gmock/gmock.h>

#include <cmath>

#include "base/text_format.h"
#include "client/job_status.h"
#include "submit/evaluation/validation.h"
#include "submit/planning/job_settings.h"
#include "submit/training/progress_display.h"

namespace spotps::submit {
namespace {

TEST(QualityMetricsTest, MatchesTheDefinitions) {
  QualityMetrics metrics(pb::MODEL_LR);
  metrics.add_example(metrics.score_label(0.25, 0));
  metrics.add_example(metrics.score_label(0.5, 0));
  metrics.add_example(metrics.score_label(0.5, 1));
  metrics.add_example(metrics.score_label(0.875, 1));
  const protocol::Json json = metrics.convert_to_json();
  EXPECT_NEAR(json["log_loss"], -std::log(0.75 * 0.5 * 0.5 * 0.875) / 4, 1e-12);
  EXPECT_NEAR(json["base_log_loss"], std::log(2), 1e-12);
  EXPECT_EQ(json["auc"], 3.5 / 4);
  EXPECT_EQ(json["calibration"], 2.125 / 2);
}

TEST(QualityMetricsTest, HandlesCertainPredictionsAndEqualLabels) {
  QualityMetrics metrics(pb::MODEL_LR);
  metrics.add_example(metrics.score_label(0, 0));
  metrics.add_example(metrics.score_label(1, 0));
  const protocol::Json json = metrics.convert_to_json();
  EXPECT_TRUE(std::isfinite(json["log_loss"].get<double>()));
  EXPECT_TRUE(json["auc"].is_null());
  EXPECT_TRUE(json["calibration"].is_null());
}

TEST(QualityMetricsTest, ReportsRmseForRatings) {
  QualityMetrics metrics(pb::MODEL_MF);
  metrics.add_example(metrics.score_label(2, 1));
  metrics.add_example(metrics.score_label(4, 5));
  const protocol::Json json = metrics.convert_to_json();
  EXPECT_EQ(json["rmse"], 1);
  EXPECT_EQ(json["base_rmse"], 2);
}

TEST(ProgressTest, CountsExamplesAndShowsTheWaitReason) {
  pb::JobStatus status;
  status.set_phase(pb::PHASE_RUNNING);
  status.set_min_clock(5);
  status.set_clock_count(10);
  status.set_partition_count(4);
  status.set_committed_unit_count(20);
  status.set_estimated_example_count(8'000'000);
  status.mutable_totals()->set_example_count(2'000'000);
  status.set_examples_per_second(50'000);
  status.set_units_per_second(1);
  status.set_sustained_examples_per_second(50'000);
  status.set_sustained_units_per_second(1);
  status.set_recent_loss(0.45);
  status.set_worker_count(8);
  EXPECT_EQ(format_progress(status),
            " 25% clock 5/10  2.00M examples  50.0k/s  loss 0.4500  8 workers  2m00s left");
  status.set_wait_reason("waiting for \033[2Jworker");
  EXPECT_EQ(format_progress(status), " 25% clock 5/10  8 workers  waiting for ?[2Jworker");
}

TEST(ProgressTest, CountsUnitsInACustomJob) {
  pb::JobStatus status;
  status.set_phase(pb::PHASE_RUNNING);
  status.set_model("custom");
  status.set_min_clock(9);
  status.set_clock_count(10);
  status.set_partition_count(4);
  status.set_committed_unit_count(36);
  status.set_estimated_example_count(1000);
  status.mutable_totals()->set_example_count(450);
  status.set_examples_per_second(25);
  status.set_sustained_examples_per_second(25);
  status.set_sustained_units_per_second(2);
  EXPECT_EQ(format_progress(status), " 90% clock 9/10  450 examples  25/s  0 workers  2.0s left");
}

TEST(FormatTest, RoundsAtTheBoundariesOfUnits) {
  EXPECT_EQ(base::format_count(999), "999");
  EXPECT_EQ(base::format_count(999.6), "1.00k");
  EXPECT_EQ(base::format_count(999'999), "1.00M");
  EXPECT_EQ(base::format_count(3e9), "3.00G");
  EXPECT_EQ(base::format_seconds(59.96), "1m00s");
  EXPECT_EQ(base::format_seconds(3725), "1h02m");
}

TEST(SettingsTest, NamesEveryDifference) {
  pb::JobSpec running_spec;
  running_spec.mutable_settings()->insert({{"seed", "1"}, {"staleness", "3"}});
  pb::JobSpec requested_spec = running_spec;
  EXPECT_TRUE(check_same_settings(running_spec, requested_spec).ok());
  (*requested_spec.mutable_settings())["staleness"] = "2";
  (*requested_spec.mutable_settings())["epochs"] = "4";
  EXPECT_THAT(
      check_same_settings(running_spec, requested_spec).message(),
      testing::EndsWith(R"(epochs was unset and is now "4"; staleness was "3" and is now "2")"));
}

}  // namespace
}  // namespace spotps::submit
