#include "models/training/gradient.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "models/predictor.h"
#include "models/training/principal_component.h"
#include "models/training/residual_centering.h"

namespace spotps::models {
namespace {

constexpr size_t kKeyCount = 7;  // With the intercept.

// Random rows of 0 to 4 features, which may repeat, and a random model.
class GradientProblem {
 public:
  GradientProblem(pb::ModelKind kind, uint32_t factor_count, bool has_values) {
    workload.mutable_model()->set_kind(kind);
    workload.mutable_model()->set_factor_count(factor_count);
    workload.mutable_training()->set_label_stddev(1);
    table.set_dimension(1 + factor_count);
    std::mt19937 random(1);
    std::normal_distribution<float> normal(0, 0.3F);
    examples.row_offsets = {0};
    for (int row = 0; row < 20; ++row) {
      for (int feature = 0; feature < row % 5; ++feature) {
        examples.key_indexes.push_back(random() % (kKeyCount - 1));
        if (has_values) examples.values.push_back(4 * normal(random));
      }
      examples.row_offsets.push_back(examples.key_indexes.size());
      examples.labels.push_back(random() % 2);
    }
    examples.keys = {0, 1, 2, 3, 4, 5, kInterceptKey};
    rows.resize(kKeyCount * table.dimension());
    for (float& value : rows) value = normal(random);
  }

  double compute_predictor_loss() const {
    const std::vector<uint64_t> keys(examples.key_indexes.begin(), examples.key_indexes.end());
    const auto look_up_rows = [&](std::span<const uint64_t> row_keys, std::span<float> values) {
      for (size_t index = 0; index < row_keys.size(); ++index) {
        std::copy_n(&rows[std::min<uint64_t>(row_keys[index], kKeyCount - 1) * table.dimension()],
                    table.dimension(), &values[index * table.dimension()]);
      }
    };
    std::vector<float> predictions;
    Predictor(workload.model())
        .predict({examples.labels, examples.row_offsets, keys, examples.values}, look_up_rows,
                 predictions);
    double loss_sum = 0;
    for (size_t row = 0; row < predictions.size(); ++row) {
      loss_sum += compute_loss(workload.model().kind(), predictions[row], examples.labels[row]);
    }
    return loss_sum;
  }

  double compute_numerical_derivative(size_t index) {
    constexpr float kStep = 1e-2F;
    const float value = rows[index];
    rows[index] = value + kStep;
    const double upper_loss = compute_predictor_loss();
    rows[index] = value - kStep;
    const double lower_loss = compute_predictor_loss();
    rows[index] = value;
    return (upper_loss - lower_loss) / (2 * kStep);
  }

  Result<double> compute_updates() {
    return GradientComputer(spec, workload).compute_updates(examples, rows, updates);
  }

  pb::Workload workload;
  pb::JobSpec spec;
  pb::TableSpec& table = *spec.add_tables();
  UnitExamples examples;
  std::vector<float> rows;
  std::vector<float> updates;
};

TEST(GradientTest, UncenteredUpdateIsTheDerivativeOfThePredictorLoss) {
  const std::pair<pb::ModelKind, uint32_t> models[] = {
      {pb::MODEL_LR, 0}, {pb::MODEL_FM, 3}, {pb::MODEL_FM, 16}, {pb::MODEL_MF, 21}};
  for (const auto& [kind, factor_count] : models) {
    for (const bool has_values : {false, true}) {
      SCOPED_TRACE(fmt::format("factor_count {}, has_values {}", factor_count, has_values));
      GradientProblem problem(kind, factor_count, has_values);
      const Result<double> loss_sum = problem.compute_updates();
      ASSERT_TRUE(loss_sum.ok());
      EXPECT_NEAR(*loss_sum, problem.compute_predictor_loss(), 1e-3);
      const double loss_scale = kind == pb::MODEL_MF ? 0.5 : 1;
      for (size_t index = 0; index < problem.rows.size(); ++index) {
        const double expected = loss_scale * problem.compute_numerical_derivative(index);
        EXPECT_NEAR(problem.updates[index], expected, 5e-3 * (1 + std::abs(expected))) << index;
      }
    }
  }
}

TEST(GradientTest, AdmissionAppendsOccurrenceCounts) {
  GradientProblem problem(pb::MODEL_LR, 0, false);
  problem.table.set_admission_count(3);
  ASSERT_TRUE(problem.compute_updates().ok());
  const size_t push_dimension = problem.updates.size() / kKeyCount;
  for (uint32_t key = 0; key + 1 < kKeyCount; ++key) {
    EXPECT_EQ(problem.updates[(key + 1) * push_dimension - 1],
              std::ranges::count(problem.examples.key_indexes, key));
  }
}

TEST(GradientTest, ExpectedAccumulatorFollowsTheKeyFrequencyAndTheHistory) {
  GradientProblem problem(pb::MODEL_MF, 0, false);
  problem.table.set_has_rate_multiplier(true);
  problem.workload.mutable_training()->set_long_row_length(4);
  problem.workload.mutable_training()->set_value_scale(1);
  problem.spec.set_initial_example_count(20000);
  problem.table.set_max_staleness_multiplier(21);
  std::ranges::fill(problem.rows, 0);
  std::ranges::fill(problem.examples.labels, 1);
  ASSERT_TRUE(problem.compute_updates().ok());
  for (uint32_t key = 0; key + 1 < kKeyCount; ++key) {
    const double frequency = std::ranges::count(problem.examples.key_indexes, key) / 20.0;
    EXPECT_FLOAT_EQ(problem.updates[3 * key + 1], 1);
    EXPECT_FLOAT_EQ(problem.updates[3 * key + 2], 0.5 * 20000 * frequency);
  }
}

TEST(GradientTest, RateMultiplierScalesLargeValuesDownToTheValueScale) {
  for (const auto& [value, expected_multiplier] :
       {std::pair(-200.0F, 0.0025F), {0.1F, 1}, {0, 1}}) {
    GradientProblem problem(pb::MODEL_LR, 0, true);
    problem.table.set_has_rate_multiplier(true);
    problem.workload.mutable_training()->set_value_scale(0.5);
    std::ranges::fill(problem.examples.values, value);
    ASSERT_TRUE(problem.compute_updates().ok());
    EXPECT_FLOAT_EQ(problem.updates[1], expected_multiplier);
    EXPECT_FLOAT_EQ(problem.updates.back(), 0.5);  // The intercept's value is 1.
  }
}

TEST(GradientTest, ZerosDoNotRaiseTheRateMultiplier) {
  GradientProblem problem(pb::MODEL_LR, 0, true);
  problem.table.set_has_rate_multiplier(true);
  problem.workload.mutable_training()->set_value_scale(1);
  const uint32_t key_index = problem.examples.key_indexes[0];
  ASSERT_GT(std::ranges::count(problem.examples.key_indexes, key_index), 1);
  std::ranges::fill(problem.examples.values, 0);
  problem.examples.values[0] = 4;
  ASSERT_TRUE(problem.compute_updates().ok());
  EXPECT_FLOAT_EQ(problem.updates[2 * key_index + 1], 0.25);
}

TEST(GradientTest, LongRowsHaveLessWeight) {
  GradientProblem problem(pb::MODEL_LR, 0, false);
  problem.workload.mutable_training()->set_max_full_weight_row_length(2);
  std::ranges::fill(problem.rows, 0);
  std::ranges::fill(problem.examples.labels, 0);
  ASSERT_TRUE(problem.compute_updates().ok());
  // Four rows of each length from 0 to 4, each with a residual of 0.5.
  EXPECT_FLOAT_EQ(problem.updates.back(), 4 * 0.5 * (1 + 1 + 1 + 2.0 / 3 + 2.0 / 4));
}

TEST(GradientTest, OverflowIsAnError) {
  GradientProblem problem(pb::MODEL_FM, 4, false);
  problem.rows[1] = 1e30F;
  EXPECT_THAT(problem.compute_updates().status().message(), testing::HasSubstr("diverged"));
}

// Rows of 6 features: a common latent value with alternating signs, and a little noise.
UnitExamples make_correlated_examples(std::span<const float> latent_values) {
  std::mt19937 random(1);
  std::normal_distribution<float> noise(0, 0.05F);
  UnitExamples examples = {.row_offsets = {0}, .keys = {0, 1, 2, 3, 4, 5, kInterceptKey}};
  for (const float latent_value : latent_values) {
    for (uint32_t key = 0; key + 1 < kKeyCount; ++key) {
      examples.key_indexes.push_back(key);
      examples.values.push_back((key % 2 == 0 ? latent_value : -latent_value) + noise(random));
    }
    examples.row_offsets.push_back(examples.key_indexes.size());
    examples.labels.push_back(latent_value > 1);
  }
  return examples;
}

std::vector<float> make_latent_values() {
  std::vector<float> latent_values(1000);
  std::mt19937 random(2);
  for (float& value : latent_values) value = std::normal_distribution<float>()(random);
  return latent_values;
}

TEST(PrincipalComponentTest, ScoresFollowTheLatentValueDespiteALargeIndependentFeature) {
  const std::vector<float> latent_values = make_latent_values();
  UnitExamples examples = make_correlated_examples(latent_values);
  for (size_t row = 0; row < latent_values.size(); ++row) {
    examples.values[examples.row_offsets[row]] = row % 2 == 0 ? 1e4 : -1e4;
  }
  const std::vector<float> scores =
      estimate_principal_scores(examples, std::vector<float>(kKeyCount, latent_values.size()));
  const auto compute_dot_product = [&](const std::vector<float>& values) {
    return std::inner_product(values.begin(), values.end(), latent_values.begin(), 0.0);
  };
  EXPECT_NEAR(std::abs(compute_dot_product(scores)) /
                  std::sqrt(compute_dot_product(latent_values) * scores.size()),
              1, 0.02);
}

TEST(GradientTest, CenteringShrinksTheUpdateAlongThePrincipalComponent) {
  for (const uint32_t factor_count : {0, 1}) {
    GradientProblem problem(factor_count == 0 ? pb::MODEL_LR : pb::MODEL_FM, factor_count, true);
    problem.examples = make_correlated_examples(make_latent_values());
    for (size_t index = 0; index < problem.rows.size(); ++index) {
      problem.rows[index] = index / (1 + factor_count) % 2 == 0 ? 0.01F : -0.01F;
    }
    problem.workload.mutable_training()->set_centering(0.9F);
    problem.workload.mutable_training()->set_factor_centering(0.9F);
    const auto compute_first_key_update = [&](bool centers_principal_component) {
      problem.workload.mutable_training()->set_centers_principal_component(
          centers_principal_component);
      EXPECT_TRUE(problem.compute_updates().ok());
      return problem.updates[factor_count];  // The factor's if there is one, else the weight's.
    };
    const float expected_update = 0.1F * compute_first_key_update(false);
    EXPECT_NEAR(compute_first_key_update(true), expected_update, 0.5 * std::abs(expected_update))
        << factor_count;
  }
}

TEST(GradientTest, FactorCenteringShrinksTheUpdateAlongTheFactorSums) {
  GradientProblem problem(pb::MODEL_FM, 1, true);
  problem.examples = make_correlated_examples(make_latent_values());
  std::ranges::fill(problem.rows, 0);
  problem.rows[1] = 0.01F;  // A row's factor sum is then proportional to the first key's value.
  problem.workload.mutable_training()->set_centering(1);
  ASSERT_TRUE(problem.compute_updates().ok());
  const float full_update = problem.updates[0];
  problem.workload.mutable_training()->set_factor_centering(0.3F);
  ASSERT_TRUE(problem.compute_updates().ok());
  EXPECT_NEAR(problem.updates[0] / full_update, 0.7, 0.01);
}

TEST(GradientTest, UnitWithoutAPrincipalComponentKeepsItsUpdate) {
  const std::vector<float> latent_values = make_latent_values();
  for (const size_t row_count : {1, 8}) {
    GradientProblem problem(pb::MODEL_FM, 2, true);
    problem.examples = make_correlated_examples(std::span(latent_values).first(row_count));
    if (row_count > 1) std::ranges::fill(problem.examples.values, 0);
    problem.workload.mutable_training()->set_centering(0.9F);
    ASSERT_TRUE(problem.compute_updates().ok());
    const std::vector<float> expected_updates = problem.updates;
    problem.workload.mutable_training()->set_centers_principal_component(true);
    ASSERT_TRUE(problem.compute_updates().ok());
    EXPECT_THAT(problem.updates, testing::Pointwise(testing::FloatNear(1e-5F), expected_updates));
  }
}

TEST(ResidualCenteringTest, ShrinksTheFittedComponentAndKeepsTheRest) {
  constexpr size_t kRowCount = 4000;
  const std::vector<float> curvatures(kRowCount, 0.25F);
  std::vector<float> factor_sums;
  std::vector<float> residuals;
  std::vector<float> expected_residuals;
  for (size_t row = 0; row < kRowCount; ++row) {
    factor_sums.push_back(row % 2);
    const float fitted_component = 0.3F + 0.5F * factor_sums.back();
    const float orthogonal_component = row % 4 < 2 ? 1 : -1;
    residuals.push_back(fitted_component + orthogonal_component);
    expected_residuals.push_back(0.1F * fitted_component + orthogonal_component);
  }
  shrink_linear_fit(0.9F, curvatures, {factor_sums.data(), 1, 1}, residuals);
  shrink_constant_fit(0.9F, curvatures, residuals);
  EXPECT_THAT(residuals, testing::Pointwise(testing::FloatNear(0.01F), expected_residuals));
}

}  // namespace
}  // namespace spotps::models
