#include "models/training/local_pass.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <random>

#include "models/model.h"
#include "models/predictor.h"
#include "protocol/vector_batch.h"
#include "reference/map_table.h"

namespace spotps::models {
namespace {

constexpr uint32_t kKeyCount = 7;  // The last one is the intercept.

// Rounds factors so that a pull does not change them.
void make_factors_exact(std::span<float> factors) {
  float scale = 0;
  for (const float factor : factors) scale = std::max(scale, std::abs(factor) / INT16_MAX);
  for (float& factor : factors) {
    factor = std::round(factor / scale) * base::decode_bfloat16(base::encode_bfloat16(scale));
  }
}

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
    spec.set_shard_count(3);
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
    dimension = table.dimension();
    pull_dimension = dimension + table.column_groups_size();
    push_dimension = pull_dimension + table.column_groups_size();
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
    for (size_t index = 0; index < size_t{kKeyCount} * pull_dimension; ++index) {
      const bool is_value = index % pull_dimension < dimension;
      pulled_rows.push_back(is_value ? std::normal_distribution(0.0F, 0.3F)(random) : 3);
    }
    for (size_t key = 0; key < kKeyCount; ++key) {
      make_factors_exact(std::span(pulled_rows).subspan(key * pull_dimension + 1, dimension - 1));
    }
  }

  // Fills table with pulled_rows. Rows of weight 0 can make every key a repeated one.
  Result<RunUpdate> run_pass(MapTable& table, bool has_singletons,
                             uint64_t in_flight_unit_count = 1) const {
    table.configure(spec);
    for (size_t key = 0; key < kKeyCount; ++key) {
      std::copy_n(&pulled_rows[key * pull_dimension], dimension + table.get_layout().state_count,
                  table.find_or_create_row(examples.keys[key]));
    }
    RunCollector collector(spec, workload);
    EncodedRun run;
    collector.start_examples(run);
    const std::vector<uint64_t> keys(examples.key_indexes.begin(), examples.key_indexes.end());
    data::ExampleBatch batch = {examples.labels, examples.row_offsets, keys, examples.values, 0,
                                examples.weights};
    collector.append_batch(batch, run);
    const std::vector<float> zeros(examples.get_row_count());
    batch.weights = zeros;
    if (!has_singletons) collector.append_batch(batch, run);
    RETURN_IF_ERROR(collector.finish_examples(run));
    return LocalPass(spec, workload)
        .compute_update(run, table.answer_pull(run.key_slices), in_flight_unit_count);
  }

  // Returns the changes of pulled_rows.
  std::vector<float> train_table(bool has_singletons, float staleness_fraction = 0) const {
    MapTable table;
    table.apply_push(run_pass(table, has_singletons)->slices, staleness_fraction);
    std::vector<float> changes = pulled_rows;
    for (size_t index = 0; index < changes.size(); ++index) {
      changes[index] =
          table.find_row(examples.keys[index / pull_dimension])[index % pull_dimension] -
          changes[index];
    }
    return changes;
  }

  // Returns the decoded push of a run without singletons.
  std::vector<float> compute_updates(uint64_t in_flight_unit_count = 1) const {
    MapTable table;
    const RunUpdate run_update = *run_pass(table, /*has_singletons=*/true, in_flight_unit_count);
    std::vector<float> updates(kKeyCount * push_dimension);
    for (const base::Buffer& bytes : run_update.slices) {
      const protocol::Slice slice = protocol::decode_slices(bytes)->front();
      if (slice.blocks.empty()) continue;
      EXPECT_EQ(slice.blocks[kSingletonList].key_count, 0);
      const protocol::Block& block = slice.blocks[kRepeatedList];
      const std::byte* next_row = block.values;
      for (const uint64_t key : protocol::decode_keys(block)) {
        const std::byte* const row = std::exchange(next_row, next_row + block.row_bytes);
        protocol::FieldReader reader(row);
        float* const update = &updates[std::min<uint64_t>(key, kKeyCount - 1) * push_dimension];
        for (const size_t column : {size_t{0}, dimension, dimension + 1}) {
          update[column] = reader.read_number<protocol::Float32>();
        }
        if (dimension == 1) continue;
        protocol::VectorBatch<int16_t, size_t> vectors(dimension - 1);
        vectors.decode(row + 3 * sizeof(float), 0, 1);
        std::copy_n(vectors.get_values(0), dimension - 1, update + 1);
        reader.skip_vector<int16_t>(dimension - 1);
        update[dimension + 2] = reader.read_number<protocol::Bfloat16>();
        update[dimension + 3] = reader.read_number<protocol::Bfloat16>();
      }
    }
    return updates;
  }

  // Sets the accumulators of a model that has seen each key in half of many rows.
  void add_history() {
    for (size_t index = 0; index < pulled_rows.size(); ++index) {
      const bool is_intercept = index / pull_dimension == kKeyCount - 1;
      if (index % pull_dimension >= dimension) pulled_rows[index] = is_intercept ? 2e4 : 1e4;
    }
  }

  // Returns the derivative of the predictor's loss on the only row; of half of a squared error.
  double differentiate_loss(size_t key, size_t column) const {
    const Model& model = get_model(workload.model().kind());
    const std::vector<uint64_t> keys(examples.key_indexes.begin(), examples.key_indexes.end());
    const auto compute_shifted_loss = [&](float shift) {
      std::vector<float> rows = pulled_rows;
      rows[key * pull_dimension + column] += shift;
      const auto look_up_rows = [&](std::span<const uint64_t> row_keys, std::span<float> values) {
        for (size_t index = 0; index < row_keys.size(); ++index) {
          const size_t row = std::min<uint64_t>(row_keys[index], kKeyCount - 1);
          std::copy_n(&rows[row * pull_dimension], dimension, &values[index * dimension]);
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
  size_t dimension;
  size_t pull_dimension;  // The values and accumulators.
  size_t push_dimension;  // u for each value, then q and c for each group.
  UnitExamples examples;
  std::vector<float> pulled_rows;
};

// Returns the largest error of column of a row whose factors have been rounded to 16 bits.
float get_rounding_error(std::span<const float> row, size_t column) {
  float max_factor = 0;
  for (const float factor : row.subspan(1)) max_factor = std::max(max_factor, std::abs(factor));
  return column == 0 ? 0 : max_factor / 64'000;
}

constexpr std::pair<pb::ModelKind, uint32_t> kModels[] = {
    {pb::MODEL_LR, 0}, {pb::MODEL_FM, 3}, {pb::MODEL_FM, 16}, {pb::MODEL_MF, 21}};

TEST(LocalPassTest, OneRowGivesAnAdagradStepAlongThePredictorGradient) {
  for (const auto& [kind, factor_count] : kModels) {
    for (const std::vector<float>& values : {std::vector<float>(), {0.5F, -2, 1}}) {
      SCOPED_TRACE(fmt::format("{} factors, {} values", factor_count, values.size()));
      Problem problem(kind, factor_count, 1);
      problem.examples.values = values;
      for (const bool has_singletons : {false, true}) {
        const std::vector<float> changes = problem.train_table(has_singletons);
        for (size_t key = 0; key < kKeyCount; ++key) {
          const std::span change(&changes[key * problem.pull_dimension], problem.dimension);
          const float* const square_sums = change.data() + problem.dimension;
          EXPECT_NEAR(square_sums[0], std::pow(problem.differentiate_loss(key, 0), 2), 2e-3);
          for (size_t column = 0; column <= factor_count; ++column) {
            const double step_size = 0.1 / std::sqrt(4 + square_sums[column == 0 ? 0 : 1]);
            EXPECT_NEAR(change[column], -step_size * problem.differentiate_loss(key, column),
                        2e-5 + get_rounding_error(change, column));
          }
        }
      }
    }
  }
}

TEST(LocalPassTest, ServerStepEqualsLocalStepWhateverTheScales) {
  for (const float value_scale : {1.0F, 0.01F}) {
    Problem problem(pb::MODEL_MF, 16, 1);
    pb::TrainingSettings& training = *problem.workload.mutable_training();
    training.set_label_stddev(4);
    training.set_value_scale(value_scale);
    training.set_weight_scale(10);
    training.set_factor_decay(5);
    problem.examples.values = {value_scale, -2 * value_scale, 30 * value_scale};
    problem.examples.weights = {20};
    const std::vector<float> expected_changes = problem.train_table(/*has_singletons=*/false);
    const std::vector<float> changes = problem.train_table(/*has_singletons=*/true);
    for (size_t offset = 0; offset < changes.size(); offset += problem.pull_dimension) {
      const std::span expected(&expected_changes[offset], problem.dimension);
      for (size_t column = 0; column < problem.dimension; ++column) {
        EXPECT_NEAR(changes[offset + column], expected[column],
                    1e-6 + 3 * get_rounding_error(expected, column));
      }
    }
  }
}

TEST(LocalPassTest, InterceptIgnoresTheValueScale) {
  Problem problem(pb::MODEL_LR, 0, 20);
  problem.examples.values.assign(problem.examples.get_feature_count(), 0);
  const std::vector<float> expected_changes = problem.train_table(/*has_singletons=*/true);
  problem.workload.mutable_training()->set_value_scale(0.1F);
  EXPECT_EQ(problem.train_table(/*has_singletons=*/true), expected_changes);
}

TEST(LocalPassTest, SgdBlendsEvenAKeyThatOccursOnce) {
  Problem problem(pb::MODEL_LR, 0, 1);
  problem.spec.mutable_tables(0)->set_optimizer(pb::OPTIMIZER_SGD);
  MapTable table;
  table.apply_push(problem.run_pass(table, /*has_singletons=*/true)->slices, 0);
  for (const uint32_t key : problem.examples.key_indexes) {
    EXPECT_NEAR(*table.find_row(key) - problem.pulled_rows[key * problem.pull_dimension],
                -0.1 * problem.differentiate_loss(key, 0), 2e-5);
  }
}

TEST(LocalPassTest, DelayShortensTheStepOfASingletonWithHistory) {
  Problem problem(pb::MODEL_LR, 0, 1);
  problem.add_history();
  problem.workload.mutable_training()->set_damping_per_feature(0.5);
  const size_t index = problem.examples.key_indexes[0] * problem.pull_dimension;
  // sqrt(H) / rate is 1,000, and d * L * s * H is 4,000.
  EXPECT_NEAR(problem.train_table(true, 0)[index] / problem.train_table(true, 0.2F)[index], 4,
              0.02);
}

TEST(LocalPassTest, SmallFormatsStayCloseToFloat32) {
  const struct {
    size_t row_count;
    float row_weight;  // Only unweighted rows have 8-bit scalars.
    double max_relative_error;
  } test_cases[] = {{1, 1, 0.15}, {200, 1, 0.15}, {1, 1e4F, 0.02}, {200, 3, 0.02}};
  for (const auto& [kind, factor_count] : kModels) {
    for (const auto& [row_count, row_weight, max_relative_error] : test_cases) {
      Problem problem(kind, factor_count, row_count);
      if (row_weight != 1) problem.examples.weights.assign(row_count, row_weight);
      const std::vector<float> expected_changes = problem.train_table(/*has_singletons=*/true);
      problem.spec.mutable_tables(0)->set_bfloat16_wire(true);
      const std::vector<float> changes = problem.train_table(/*has_singletons=*/true);
      // Of the weights, the factors and the accumulators.
      std::array<double, 3> errors = {};
      std::array<double, 3> norms = {};
      for (size_t index = 0; index < changes.size(); ++index) {
        const size_t column = index % problem.pull_dimension;
        const size_t part = column < problem.dimension ? std::min<size_t>(column, 1) : 2;
        errors[part] = std::hypot(errors[part], changes[index] - expected_changes[index]);
        norms[part] = std::hypot(norms[part], expected_changes[index]);
      }
      for (size_t part = 0; part < errors.size(); ++part) {
        EXPECT_LE(errors[part], max_relative_error * norms[part])
            << factor_count << " factors, " << row_count << " rows, part " << part;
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
  for (size_t column = 0; column < problem.dimension; ++column) {
    const float contraction = updates[problem.dimension + (column == 0 ? 1 : 3)];
    EXPECT_THAT(contraction, testing::AllOf(testing::Gt(0.5), testing::Lt(1)));
    EXPECT_NEAR(updates[column] - contraction * problem.pulled_rows[column], changes[column],
                1e-6 + get_rounding_error({updates.data(), problem.dimension}, column) +
                    get_rounding_error({changes.data(), problem.dimension}, column));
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
      updates.resize(problem.dimension);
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

TEST(LocalPassTest, OnlyFrequentFactorsTakeLongerFirstStepsInALargeJob) {
  for (const bool is_frequent : {false, true}) {
    Problem problem(pb::MODEL_FM, 16, 1);
    if (is_frequent) problem.add_history();
    const std::vector<float> small_job_changes = problem.train_table(/*has_singletons=*/false);
    problem.workload.mutable_manifest()->set_estimated_row_count(1'000'000'000);
    const std::vector<float> changes = problem.train_table(/*has_singletons=*/false);
    const size_t offset = problem.examples.key_indexes[0] * problem.pull_dimension;
    const auto compute_factor_norm = [&](const float* values) {
      return std::sqrt(std::inner_product(values + 1, values + problem.dimension, values + 1, 0.0));
    };
    EXPECT_EQ(changes[offset], small_job_changes[offset]);
    EXPECT_NEAR(
        compute_factor_norm(&changes[offset]) / compute_factor_norm(&small_job_changes[offset]),
        is_frequent ? 6 : 1, 0.1);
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

TEST(LocalPassTest, AdmissionCountsEveryOccurrence) {
  for (const size_t row_count : {3, 20}) {
    Problem problem(pb::MODEL_LR, 0, row_count);
    problem.spec.mutable_tables(0)->set_admission_count(50);
    MapTable table;
    table.apply_push(problem.run_pass(table, /*has_singletons=*/true)->slices, 0);
    const auto get_missing_count = [&](uint64_t key) {
      return protocol::read_row_metadata(table.get_layout(),
                                         reinterpret_cast<const std::byte*>(table.find_row(key)))
          .missing_occurrence_count;
    };
    for (uint32_t key = 0; key + 1 < kKeyCount; ++key) {
      EXPECT_EQ(get_missing_count(key), 50 - std::ranges::count(problem.examples.key_indexes, key));
    }
    EXPECT_EQ(get_missing_count(kInterceptKey), 0);
  }
}

TEST(LocalPassTest, OverflowIsAnError) {
  Problem problem(pb::MODEL_FM, 4, 20);
  std::ranges::fill(problem.pulled_rows, 1e30F);
  MapTable table;
  EXPECT_THAT(problem.run_pass(table, /*has_singletons=*/true).status().message(),
              testing::HasSubstr("training diverged"));
}

TEST(LocalPassTest, PushesTheSameBytesWithAnyDictionaryAndThreadCount) {
  for (const auto& [kind, factor_count] : {std::pair(pb::MODEL_LR, 0), {pb::MODEL_FM, 16}}) {
    const Problem problem(kind, factor_count, 40000);
    MapTable table;
    table.configure(problem.spec);
    const auto compute_slices = [&](RunCollector& collector, uint64_t seed, size_t thread_count) {
      std::mt19937_64 random(seed);
      std::vector<uint64_t> keys(problem.examples.get_feature_count());
      for (uint64_t& key : keys) key = random() >> (40 + random() % 24);
      EncodedRun run;
      collector.start_examples(run);
      collector.append_batch({problem.examples.labels, problem.examples.row_offsets, keys}, run);
      EXPECT_TRUE(collector.finish_examples(run).ok());
      return LocalPass(problem.spec, problem.workload)
          .compute_update(run, table.answer_pull(run.key_slices), 4, thread_count)
          ->slices;
    };
    RunCollector used_collector(problem.spec, problem.workload);
    table.apply_push(compute_slices(used_collector, 1, 1), 0);
    RunCollector new_collector(problem.spec, problem.workload);
    EXPECT_TRUE(std::ranges::equal(compute_slices(used_collector, 2, 3),
                                   compute_slices(new_collector, 2, 1), {}, &base::Buffer::view,
                                   &base::Buffer::view));
  }
}

}  // namespace
}  // namespace spotps::models
