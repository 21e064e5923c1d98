#include "models/training/local_pass.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "models/model.h"
#include "models/predictor.h"
#include "models/training/summed_gradients.h"

namespace spotps::models {
namespace {

using testing::FloatNear;
using testing::Pointwise;

constexpr uint32_t kKeyCount = 7;  // The last one is the intercept.

// The first unit of a long job, with random rows and parameters.
struct Problem {
  Problem(pb::ModelKind kind, uint32_t factor_count, size_t row_count) {
    workload.mutable_model()->set_kind(kind);
    workload.mutable_model()->set_factor_count(factor_count);
    workload.mutable_manifest()->set_mean_feature_count(3);
    pb::TrainingSettings& training = *workload.mutable_training();
    training.set_label_mean(0.5);
    training.set_label_stddev(1);
    training.set_weight_scale(1);
    training.set_value_scale(1);
    spec.set_partition_count(1);
    spec.set_clock_count(100);
    spec.set_estimated_example_count(1'000'000);
    pb::TableSpec& table = *spec.add_tables();
    table.set_dimension(1 + factor_count);
    table.set_optimizer(pb::OPTIMIZER_DAMPED_ADAGRAD);
    table.set_blends_updates(true);
    for (const uint32_t column_count : {1U, factor_count}) {
      if (column_count == 0) continue;
      pb::ColumnGroup& group = *table.add_column_groups();
      group.set_column_count(column_count);
      group.set_learning_rate(0.1F);
      group.set_initial_accumulator(1);
      group.set_shares_accumulator(true);
    }
    layout = protocol::make_row_layout(table);
    add_random_rows(row_count);
  }

  void add_random_rows(size_t row_count) {
    std::mt19937 random(1);
    examples.row_offsets = {0};
    for (size_t row = 0; row < row_count; ++row) {
      for (uint32_t field = 0; field < 3; ++field)
        examples.key_indexes.push_back(2 * field + random() % 2);
      examples.row_offsets.push_back(examples.key_indexes.size());
      examples.labels.push_back(static_cast<float>(random() % 2));
    }
    examples.keys = {0, 1, 2, 3, 4, 5, kInterceptKey};
    for (size_t index = 0; index < size_t{kKeyCount} * layout.pull_dimension; ++index) {
      const bool is_value = index % layout.pull_dimension < layout.dimension;
      pulled_rows.push_back(is_value ? std::normal_distribution(0.0F, 0.3F)(random) : 3);
    }
  }

  template <typename UpdateRule = LocalPass>
  std::vector<float> compute_updates(uint64_t in_flight_unit_count = 1) const {
    UnitExamples copy = examples;
    std::vector<float> updates;
    EXPECT_TRUE(UpdateRule(spec, workload)
                    .compute_updates(copy, pulled_rows, updates, in_flight_unit_count)
                    .ok());
    return updates;
  }

  // Sets the accumulators of a model that has seen each key in half of many rows.
  void add_history() {
    for (size_t index = 0; index < pulled_rows.size(); ++index) {
      const bool is_intercept = index / layout.pull_dimension == kKeyCount - 1;
      if (index % layout.pull_dimension >= layout.dimension)
        pulled_rows[index] = is_intercept ? 2e4 : 1e4;
    }
  }

  // Returns the derivative of the predictor's loss on the only row; of half of a squared error.
  double differentiate_loss(size_t key, size_t column) const {
    const Model& model = get_model(workload.model().kind());
    const std::vector<uint64_t> keys(examples.key_indexes.begin(), examples.key_indexes.end());
    const auto compute_shifted_loss = [&](float shift) {
      std::vector<float> rows = pulled_rows;
      rows[key * layout.pull_dimension + column] += shift;
      const auto look_up_rows = [&](std::span<const uint64_t> row_keys, std::span<float> values) {
        for (size_t index = 0; index < row_keys.size(); ++index) {
          const size_t row = std::min<uint64_t>(row_keys[index], kKeyCount - 1);
          std::copy_n(&rows[row * layout.pull_dimension], layout.dimension,
                      &values[index * layout.dimension]);
        }
      };
      std::vector<float> predictions;
      Predictor(workload.model())
          .predict({examples.labels, examples.row_offsets, keys, examples.values}, look_up_rows,
                   predictions);
      return model.compute_loss(predictions[0], examples.labels[0]) /
             (model.has_real_labels() ? 2 : 1);
    };
    return (compute_shifted_loss(0.01F) - compute_shifted_loss(-0.01F)) / 0.02;
  }

  pb::JobSpec spec;
  pb::Workload workload;
  protocol::RowLayout layout;
  UnitExamples examples;
  std::vector<float> pulled_rows;
};

constexpr std::pair<pb::ModelKind, uint32_t> kModels[] = {
    {pb::MODEL_LR, 0}, {pb::MODEL_FM, 3}, {pb::MODEL_FM, 16}, {pb::MODEL_MF, 21}};

TEST(LocalPassTest, OneRowGivesAnAdagradStepAlongThePredictorGradient) {
  for (const auto& [kind, factor_count] : kModels) {
    for (const std::vector<float>& values : {std::vector<float>(), {0.5F, -2, 1}}) {
      SCOPED_TRACE(fmt::format("{} factors, {} values", factor_count, values.size()));
      Problem problem(kind, factor_count, 1);
      problem.examples.values = values;
      const std::vector<float> updates = problem.compute_updates();
      for (size_t key = 0; key < kKeyCount; ++key) {
        const float* const update = &updates[key * problem.layout.push_dimension];
        const float* const group_terms = update + problem.layout.dimension;
        EXPECT_NEAR(group_terms[0], std::pow(problem.differentiate_loss(key, 0), 2), 2e-3);
        for (size_t column = 0; column <= factor_count; ++column) {
          const double step_size = 0.1 / std::sqrt(4 + group_terms[column == 0 ? 0 : 2]);
          EXPECT_NEAR(update[column], -step_size * problem.differentiate_loss(key, column), 2e-5);
        }
      }
    }
  }
}

TEST(LocalPassTest, DampingChangesNothingWithoutConcurrentUpdates) {
  Problem problem(pb::MODEL_FM, 16, 500);
  const std::vector<float> changes = problem.compute_updates();
  problem.workload.mutable_training()->set_damping_per_feature(1);
  problem.workload.mutable_training()->set_factor_damping_per_feature(1);
  const std::vector<float> updates = problem.compute_updates();
  for (size_t column = 0; column < problem.layout.dimension; ++column) {
    const float contraction = updates[problem.layout.dimension + (column == 0 ? 1 : 3)];
    EXPECT_THAT(contraction, testing::AllOf(testing::Gt(0.5), testing::Lt(1)));
    EXPECT_NEAR(updates[column] - contraction * problem.pulled_rows[column], changes[column], 1e-6);
  }
}

TEST(LocalPassTest, ConcurrentPassesAddUpToASequentialPassOverAllTheirRows) {
  constexpr uint32_t kPassCount = 8;
  constexpr size_t kRowCount = 1000;
  for (const auto& model : kModels) {
    // Rows repeat with a period of 8, so all passes have the same ones.
    const auto compute_changes = [&](size_t row_count, uint32_t in_flight_unit_count) {
      Problem problem(model.first, model.second, row_count);
      problem.pulled_rows = Problem(model.first, model.second, 0).pulled_rows;
      problem.add_history();
      for (size_t row = 0; row < row_count; ++row) {
        problem.examples.labels[row] = row % 2 == 0 ? 0.3F : 0.7F;
        for (uint32_t field = 0; field < 3; ++field) {
          problem.examples.key_indexes[3 * row + field] = 2 * field + (row >> field) % 2;
        }
      }
      std::vector<float> updates = problem.compute_updates(in_flight_unit_count);
      updates.resize(problem.layout.dimension);
      return updates;
    };
    const std::vector<float> expected_changes = compute_changes(kPassCount * kRowCount, 1);
    const auto compute_relative_error = [&](uint32_t in_flight_unit_count) {
      const std::vector<float> changes = compute_changes(kRowCount, in_flight_unit_count);
      float error = 0;
      float norm = 0;
      for (size_t column = 0; column < changes.size(); ++column) {
        error = std::hypot(error, kPassCount * changes[column] - expected_changes[column]);
        norm = std::hypot(norm, expected_changes[column]);
      }
      return error / norm;
    };
    EXPECT_LT(compute_relative_error(kPassCount), 0.2) << model.second;
    EXPECT_GT(compute_relative_error(1), 0.3) << model.second;
  }
}

TEST(LocalPassTest, KeyWithoutHistoryIsNotAmplified) {
  Problem problem(pb::MODEL_LR, 0, 2000);
  problem.add_history();
  problem.workload.mutable_training()->set_damping_per_feature(50);
  problem.pulled_rows[1] = 0;
  const std::vector<float> updates = problem.compute_updates(10);
  // A saturated c is 1 / amplification.
  EXPECT_NEAR(updates[2], 1, 0.01);
  EXPECT_NEAR(updates[5], 0.1, 0.01);
}

TEST(LocalPassTest, RowWeightsSetTheFittedClickRate) {
  Problem problem(pb::MODEL_LR, 0, 20000);
  problem.workload.mutable_training()->set_weight_scale(1000);
  std::ranges::fill(problem.examples.row_offsets, 0);
  for (const float label : problem.examples.labels)
    problem.examples.weights.push_back(label > 0 ? 1000 : 9000);
  const float intercept = problem.pulled_rows.end()[-2] + problem.compute_updates().end()[-3];
  EXPECT_NEAR(intercept, std::log(1.0 / 9), 0.1);
}

TEST(LocalPassTest, WeightChangesAreInverseToLargeValues) {
  const auto compute_score_change = [](float value) {
    Problem problem(pb::MODEL_LR, 0, 100);
    std::ranges::fill(problem.pulled_rows, 0);
    problem.examples.values.assign(problem.examples.get_feature_count(), value);
    return problem.compute_updates()[0] * value;
  };
  EXPECT_GT(std::abs(compute_score_change(10)), 0.01);
  EXPECT_NEAR(compute_score_change(1e9), compute_score_change(10), 1e-4);
}

TEST(LocalPassTest, AdmissionAppendsOccurrenceCounts) {
  Problem problem(pb::MODEL_LR, 0, 20);
  problem.spec.mutable_tables(0)->set_admission_count(5);
  const std::vector<float> updates = problem.compute_updates();
  for (uint32_t key = 0; key + 1 < kKeyCount; ++key) {
    EXPECT_EQ(updates[4 * key + 3], std::ranges::count(problem.examples.key_indexes, key));
  }
  EXPECT_GE(updates.back(), 5);
}

TEST(LocalPassTest, OverflowIsAnError) {
  Problem problem(pb::MODEL_FM, 4, 20);
  std::ranges::fill(problem.pulled_rows, 1e30F);
  std::vector<float> updates;
  const Result<double> loss = LocalPass(problem.spec, problem.workload)
                                  .compute_updates(problem.examples, problem.pulled_rows, updates);
  EXPECT_THAT(loss.status().message(), testing::HasSubstr("training diverged"));
}

TEST(SummedGradientsTest, ReleasedTableGetsGradientsAndItsExtraColumns) {
  for (const auto& [kind, factor_count] : kModels) {
    Problem problem(kind, factor_count, 1);
    pb::TableSpec& table = *problem.spec.mutable_tables(0);
    table.set_blends_updates(false);
    table.set_has_rate_multiplier(true);
    table.set_admission_count(2);
    problem.layout = protocol::make_row_layout(table);
    problem.pulled_rows.assign(size_t{kKeyCount} * table.dimension(), 0.1F);
    problem.examples.values = {2, 1, -1};
    const size_t key = problem.examples.key_indexes[0];
    std::vector<float> expected_update;
    for (size_t column = 0; column <= factor_count; ++column) {
      expected_update.push_back(static_cast<float>(problem.differentiate_loss(key, column)));
    }
    expected_update.insert(expected_update.end(), {0.5F, 1});
    const std::vector<float> updates = problem.compute_updates<SummedGradients>();
    const auto update =
        updates.begin() + static_cast<ptrdiff_t>(key * problem.layout.push_dimension);
    EXPECT_THAT(std::vector(update, update + problem.layout.push_dimension),
                Pointwise(FloatNear(2e-3), expected_update));
  }
}

}  // namespace
}  // namespace spotps::models
