#include "submit/evaluation/validation.h"

#include <gtest/gtest.h>

#include "models/workload.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {
namespace {

TEST(ValidationTest, RetainedRowsGiveTheMetricsOfASecondRead) {
  JobOptions job;
  job.model = "lr";
  job.input.locations = {"synthetic:rows=100,real_values=1"};
  const pb::JobSpec spec = *plan_job(job, "");
  const pb::Workload workload = *models::parse_workload(spec.workload());
  SubmitterOptions options;
  options.validation_paths = {"synthetic:rows=30000,real_values=1,held_out=1"};
  ValidationInput input = *ValidationPrefetch(options, spec, workload).take_input();
  ASSERT_GT(input.chunks.size(), 1U);
  ModelSubset model(input.keys, workload.model());
  model.set_dense_rows({});
  for (uint64_t index = 0; index < input.keys.get_key_count(); ++index) {
    const float weight = static_cast<float>(index % 101) / 500 - 0.1F;
    model.set_values({&index, 1}, reinterpret_cast<const std::byte*>(&weight), 0);
  }
  const protocol::Json metrics =
      validate_model(options, workload.model(), model, input)->convert_to_json();
  EXPECT_EQ(metrics["example_count"], 30000);
  input.chunks.clear();
  EXPECT_EQ(validate_model(options, workload.model(), model, input)->convert_to_json(), metrics);
}

}  // namespace
}  // namespace spotps::submit
