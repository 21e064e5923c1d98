#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <random>

#include "data/batch_builder.h"
#include "models/dcn/additive_steps.h"
#include "models/dcn/dense_layout.h"
#include "models/dcn/feature_mapper.h"
#include "models/dcn/onednn_library.h"
#include "models/dcn/precision.h"
#include "models/dcn/preconditioner.h"
#include "models/dcn/scorer.h"
#include "models/dcn/weight_extrapolator.h"
#include "protocol/window_state.h"

namespace spotps::models::dcn {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::FloatNear;

constexpr size_t kFieldCount = 5;

pb::DcnSettings make_settings(uint32_t dimension, uint32_t cross_layer_count,
                              std::initializer_list<uint32_t> hidden_unit_counts,
                              int label_count = 1) {
  pb::DcnSettings settings;
  settings.set_embedding_dimension(dimension);
  settings.set_cross_layer_count(cross_layer_count);
  settings.set_cross_rank(4);
  settings.mutable_hidden_unit_counts()->Assign(hidden_unit_counts.begin(),
                                                hidden_unit_counts.end());
  settings.add_field_group_sizes(kFieldCount);
  settings.set_logit_offset(-0.5F);
  settings.mutable_further_logit_offsets()->Resize(label_count - 1, 0.25F);
  settings.set_dense_row_size(kMinDenseRowSize);
  settings.set_max_dense_block_side(16);
  settings.set_default_value_scale(1);
  return settings;
}

// Random weighted rows with lists, empty fields, real values, and keys that occur once; and a
// model.
class Problem {
 public:
  Problem(const pb::DcnSettings& settings, size_t row_count) : shape(settings) {
    *workload.mutable_model()->mutable_dcn() = settings;
    workload.mutable_training()->set_weight_scale(1);
    std::mt19937 random(1);
    std::normal_distribution<float> normal;
    data::BatchBuilder rows({.includes_fields = true});
    const std::unique_ptr<input::RunBuilder> builder = make_run_builder(workload);
    builder->start_run(0);
    for (size_t row = 0; row < row_count; ++row) {
      for (uint32_t field = 0; field < kFieldCount; ++field) {
        for (size_t count = random() % 3; count > 0; --count) {
          const uint64_t key = field == 0 ? random() : 10 * field + random() % 4;
          rows.add_feature(key, field == 1 ? normal(random) : 1);
        }
        rows.assign_field(field);
      }
      const float weight = static_cast<float>(random() % 4) / 2;
      std::vector<float> labels(shape.get_label_count());
      for (float& label : labels) {
        label = labels.size() > 1 && random() % 3 == 0 ? NAN : static_cast<float>(random() % 2);
      }
      rows.finish_row(labels, weight);
    }
    EXPECT_TRUE(rows.flush([&](const data::ExampleBatch& batch) {
                      builder->append_batch(batch);
                      return Status();
                    })
                    .ok());
    run = std::static_pointer_cast<Run>(builder->finish_run({0, 1})->examples);
    embeddings.resize(run->keys.size() * shape.embedding_dimension);
    std::ranges::generate(embeddings, [&] { return normal(random) / 2; });
    parameters.resize(shape.parameter_count);
    for (const Layer& layer : shape.layers) {
      const auto draw_weight = [&] { return normal(random) / std::sqrt(layer.input_count); };
      std::generate_n(&parameters[layer.weight_offset], layer.output_count * layer.input_count,
                      draw_weight);
      if (layer.has_bias)
        std::generate_n(&parameters[layer.bias_offset], layer.output_count, draw_weight);
    }
  }

  // The formulas of docs/models.md, in float64.
  std::vector<double> compute_logits(size_t row) const {
    const size_t dimension = shape.embedding_dimension;
    std::vector<double> inputs(shape.input_width);
    for (size_t offset = run->row_offsets[row]; offset < run->row_offsets[row + 1]; ++offset) {
      for (size_t column = 0; column < dimension; ++column) {
        inputs[run->fields[offset] * dimension + column] +=
            run->values[offset] * embeddings[run->key_indexes[offset] * dimension + column];
      }
    }
    std::vector<double> state = inputs;
    size_t index = 0;
    for (; index < 2 * shape.cross_layer_count; index += 2) {
      const std::vector<double> gates = apply_layer(index + 1, apply_layer(index, state));
      for (size_t column = 0; column < state.size(); ++column)
        state[column] += inputs[column] * gates[column];
    }
    for (; index + 1 < shape.layers.size(); ++index) {
      state = apply_layer(index, state);
      for (double& value : state) value = std::max(value, 0.0);
    }
    state = apply_layer(index, state);
    std::ranges::transform(state, shape.logit_offsets, state.begin(), std::plus());
    return state;
  }

  double compute_loss_sum() const {
    double sum = 0;
    for (size_t row = 0; row < run->get_row_count(); ++row) {
      const float* labels = &run->get_all_labels()[row * shape.get_label_count()];
      for (const double logit : compute_logits(row)) {
        const float label = *labels++;
        if (!std::isnan(label))
          sum += run->weights[row] * (std::log1p(std::exp(logit)) - label * logit);
      }
    }
    return sum;
  }

  // value is an element of embeddings or parameters.
  double compute_finite_difference(double& value) const {
    constexpr double kStep = 1e-7;
    const double original = std::exchange(value, value + kStep);
    const double higher_loss = compute_loss_sum();
    value = original - kStep;
    const double lower_loss = compute_loss_sum();
    value = original;
    return (higher_loss - lower_loss) / (2 * kStep);
  }

  pb::Workload workload;
  Shape shape;
  std::shared_ptr<Run> run;
  std::vector<double> embeddings;
  std::vector<double> parameters;

 private:
  std::vector<double> apply_layer(size_t index, const std::vector<double>& inputs) const {
    const Layer& layer = shape.layers[index];
    std::vector<double> outputs(layer.output_count);
    for (size_t output = 0; output < outputs.size(); ++output) {
      outputs[output] = std::inner_product(
          inputs.begin(), inputs.end(), &parameters[layer.weight_offset + output * inputs.size()],
          layer.has_bias ? parameters[layer.bias_offset + output] : 0.0);
    }
    return outputs;
  }
};

struct Gradient {
  Gradient(const Problem& problem, RunGradient& computer, size_t thread_count,
           GradientOptions options = {})
      : embeddings(problem.embeddings.size(), NAN), parameters(problem.parameters.size(), NAN) {
    const std::vector<float> embedding_values(problem.embeddings.begin(), problem.embeddings.end());
    const std::vector<float> parameter_values(problem.parameters.begin(), problem.parameters.end());
    base::BackgroundThreads threads;
    loss_sum =
        computer.compute_gradient(*problem.run, {embedding_values, parameter_values},
                                  {embeddings, parameters}, {&threads, thread_count}, options);
  }

  std::vector<float> embeddings;
  std::vector<float> parameters;
  double loss_sum = 0;
};

std::unique_ptr<RunGradient> make_float32_gradient(const Shape& shape) {
  return list_precisions()[0].make_run_gradient(shape);
}

class DcnTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(load_onednn().ok()) << load_onednn().message(); }
};

TEST_F(DcnTest, GradientMatchesFiniteDifferences) {
  for (const pb::DcnSettings& settings :
       {make_settings(3, 3, {7, 5}), make_settings(16, 1, {3}), make_settings(2, 0, {9, 1, 4}),
        make_settings(3, 1, {5}, 3), make_settings(1, 0, {2}, 7)}) {
    SCOPED_TRACE(settings.ShortDebugString());
    Problem problem(settings, 8);
    const Gradient gradient(problem, *make_float32_gradient(problem.shape), 1);
    EXPECT_NEAR(gradient.loss_sum, problem.compute_loss_sum(), 1e-4);
    const auto check_values = [&](std::vector<double>& values, const std::vector<float>& actual) {
      for (size_t index = 0; index < values.size(); ++index) {
        ASSERT_NEAR(actual[index], problem.compute_finite_difference(values[index]), 1e-4) << index;
      }
      EXPECT_GT(std::ranges::max(actual), 1e-3);
    };
    check_values(problem.embeddings, gradient.embeddings);
    check_values(problem.parameters, gradient.parameters);
  }
}

TEST_F(DcnTest, ConfidentRowsOfEachLabelHaveAGradient) {
  for (const float sign : {-1.0F, 1.0F}) {
    pb::DcnSettings settings = make_settings(4, 0, {4});
    settings.set_logit_offset(sign * 20);
    Problem problem(settings, 8);
    std::ranges::fill(problem.parameters, 0);
    std::ranges::fill(problem.run->labels, sign > 0 ? 1 : 0);
    const Gradient gradient(problem, *make_float32_gradient(problem.shape), 1);
    EXPECT_NEAR(gradient.parameters[problem.shape.layers.back().bias_offset] * std::exp(20.0),
                -sign * problem.run->weight_sum, 1e-3);
  }
}

TEST(DcnAdditiveStepsTest, MispredictedHeavyRowMovesTheInterceptByLessThanItsRate) {
  Problem problem(make_settings(4, 0, {4}), 8);
  std::ranges::fill(problem.run->labels, 1);
  problem.run->weights[0] = 1e4;
  pb::JobSpec spec;
  spec.set_clock_count(16);
  spec.set_partition_count(10);
  std::vector<float> steps(problem.shape.parameter_count);
  AdditiveSteps(problem.shape, spec, /*is_shuffled=*/false)
      .set_intercept_steps(*problem.run, std::vector<float>(8, 0), steps);
  EXPECT_GT(steps[problem.shape.intercept_offset], 0);
  EXPECT_LT(steps[problem.shape.intercept_offset], 0.125);
}

TEST_F(DcnTest, GradientIsTheSameOnAnyThreadCountAndAfterOtherRuns) {
  const pb::DcnSettings settings = make_settings(16, 2, {24, 8});
  const Shape shape(settings);
  const std::unique_ptr<RunGradient> reused_computer = make_float32_gradient(shape);
  for (const size_t row_count : {1100, 1, 257}) {
    const Problem problem(settings, row_count);
    const Gradient expected(problem, *make_float32_gradient(shape), 1);
    for (const size_t thread_count : {7, 2}) {
      const Gradient actual(problem, *reused_computer, thread_count);
      EXPECT_NEAR(actual.loss_sum, problem.compute_loss_sum(), 1e-2);
      EXPECT_THAT(actual.embeddings, testing::Pointwise(FloatNear(2e-3), expected.embeddings));
      EXPECT_THAT(actual.parameters, testing::Pointwise(FloatNear(2e-3), expected.parameters));
    }
  }
}

double compute_relative_error(std::span<const float> actual, std::span<const float> expected) {
  double error_sum = 0;
  double square_sum = 0;
  for (size_t index = 0; index < actual.size(); ++index) {
    error_sum += std::pow(actual[index] - expected[index], 2);
    square_sum += std::pow(expected[index], 2);
  }
  return std::sqrt(error_sum / square_sum);
}

// Rounding also switches some ReLUs, which changes those rows' gradients by much more than 2^-8.
TEST_F(DcnTest, GradientOfEachPrecisionIsNearThatOfFloat32) {
  for (const pb::DcnSettings& settings :
       {make_settings(16, 3, {96, 64}), make_settings(3, 1, {33, 7}), make_settings(1, 0, {1}),
        make_settings(16, 1, {32}, 3)}) {
    const Shape shape(settings);
    const Problem problems[] = {{settings, 401}, {settings, 70}};
    for (const Precision& precision : list_precisions()) {
      const std::unique_ptr<RunGradient> computer = precision.make_run_gradient(shape);
      for (const Problem& problem : problems) {
        const size_t row_count = problem.run->get_row_count();
        SCOPED_TRACE(
            fmt::format("{}, {} rows, {}", precision.name, row_count, settings.ShortDebugString()));
        const Gradient expected(problem, *make_float32_gradient(shape), 1);
        for (const size_t thread_count : {1, 3}) {
          const Gradient actual(problem, *computer, thread_count);
          EXPECT_NEAR(actual.loss_sum / expected.loss_sum, 1, 0.005);
          EXPECT_NEAR(computer->get_logits().back(), problem.compute_logits(row_count - 1).back(),
                      0.05);
          EXPECT_LT(compute_relative_error(actual.embeddings, expected.embeddings), 0.1);
          EXPECT_LT(compute_relative_error(actual.parameters, expected.parameters), 0.1);
        }
      }
    }
  }
}

TEST_F(DcnTest, CenteringRemovesEachRowsShareOfTheSum) {
  const Shape shape(make_settings(1, 0, {2}));
  const std::vector<float> gradients = {4, 0, 1, 0, 0, /**/ 0, 8, 3, 0, 0, /**/ 0, 0, 0, 0, 0};
  std::vector<float> centered = gradients;
  center_input_gradients(shape, std::vector<float>(3), 0.5F, centered);
  EXPECT_EQ(centered, gradients);
  center_input_gradients(shape, std::vector<float>{1, 3, 0}, 0.5F, centered);
  EXPECT_THAT(centered, ElementsAre(3.5, -1, 0.5, 0, 0, /**/ -1.5, 5, 1.5, 0, 0, 0, 0, 0, 0, 0));
}

TEST_F(DcnTest, CenteringChangesOnlyTheGradientsOfTheEmbeddings) {
  const Problem problem(make_settings(16, 1, {3}), 8);
  const std::unique_ptr<RunGradient> computer = make_float32_gradient(problem.shape);
  const Gradient exact(problem, *computer, 1);
  const Gradient centered(problem, *computer, 1, {.centering_fraction = 1});
  EXPECT_EQ(centered.parameters, exact.parameters);
  EXPECT_GT(compute_relative_error(centered.embeddings, exact.embeddings), 0.05);
}

TEST_F(DcnTest, SampleHasTheFirstRowsInEachPrecision) {
  const Problem problem(make_settings(16, 1, {8}), 700);
  std::vector<float> expected_inputs(700 * problem.shape.input_width);
  const std::vector<float> embeddings(problem.embeddings.begin(), problem.embeddings.end());
  pool_embeddings(problem.shape, problem.run->get_rows(0, 700), embeddings.data(), expected_inputs);
  for (const Precision& precision : list_precisions()) {
    Preconditioner preconditioner(problem.shape);
    RunSample* const sample = preconditioner.start_run(*problem.run).sample;
    ASSERT_NE(sample, nullptr);
    const Gradient gradient(problem, *precision.make_run_gradient(problem.shape), 3,
                            {.sample = sample});
    EXPECT_EQ(sample->row_count, 512U);
    EXPECT_LT(compute_relative_error(sample->layer_inputs[0], expected_inputs), 0.01)
        << precision.name;
  }
}

TEST_F(DcnTest, SampleHasTheInputsOfEveryCrossLayerInEachPrecision) {
  const Problem problem(make_settings(16, 3, {8}), 700);
  const auto sample_inputs = [&](const Precision& precision) {
    Preconditioner preconditioner(problem.shape);
    RunSample* const sample = preconditioner.start_run(*problem.run).sample;
    const Gradient gradient(problem, *precision.make_run_gradient(problem.shape), 3,
                            {.sample = sample});
    return sample->layer_inputs;
  };
  const std::vector<std::vector<float>> expected = sample_inputs(list_precisions()[0]);
  for (const Precision& precision : list_precisions()) {
    const std::vector<std::vector<float>> actual = sample_inputs(precision);
    for (size_t index = 0; index < expected.size(); ++index) {
      EXPECT_LT(compute_relative_error(actual[index], expected[index]), 0.05)
          << precision.name << ", layer " << index;
    }
  }
}

// A network without cross layers whose first layer has two blocks, and whose sample is constant.
class PreconditionerTest : public DcnTest {
 protected:
  static constexpr size_t kDimension = 32;

  // Fills the sample with value, and preconditions gradients of 1 +- alternating_value.
  Gradient precondition_ones(float value, float alternating_value) {
    Preconditioner preconditioner(problem_.shape);
    RunSample& sample = *preconditioner.start_run(*problem_.run).sample;
    for (std::vector<float>& inputs : sample.layer_inputs) std::ranges::fill(inputs, value);
    std::ranges::fill(sample.input_gradients, value);
    Gradient gradient(problem_, *make_float32_gradient(problem_.shape), 1);
    for (std::vector<float>* values : {&gradient.embeddings, &gradient.parameters}) {
      for (size_t index = 0; index < values->size(); ++index) {
        (*values)[index] = 1 + (index % 2 == 0 ? alternating_value : -alternating_value);
      }
    }
    base::BackgroundThreads threads;
    preconditioner.apply(*problem_.run, /*embedding_scale=*/0.5F,
                         {gradient.embeddings, gradient.parameters}, {&threads, 3});
    return gradient;
  }

  const Problem problem_{make_settings(kDimension, 0, {2}), 20};
};

TEST_F(PreconditionerTest, ShrinksTheSampledDirectionAndEnlargesTheOthers) {
  const Gradient gradient = precondition_ones(1, 0.25F);
  // A block of n ones has one eigenvalue of n. The ridge is 0.1.
  const float* const weights = &gradient.parameters[problem_.shape.layers[0].weight_offset];
  EXPECT_NEAR(weights[0], 1 / 128.1 + 0.25 / 0.1, 0.01);
  EXPECT_NEAR(weights[159], 1 / 33.1 - 0.25 / 0.1 - 0.25 / 0.1 / 33, 0.01);
  // The sampled direction has all of the gradients' mean square, so it keeps its length.
  const double gain = std::sqrt((kDimension + 0.1) / 0.1);
  EXPECT_NEAR(gradient.embeddings.front(), 0.5 * (1 + 0.25 * gain), 0.01);
  EXPECT_NEAR(gradient.embeddings.back(), 0.5 * (1 - 0.25 * gain), 0.01);
}

TEST_F(PreconditionerTest, GivesFiniteGradientsForAnySample) {
  for (const float value : {0.0F, 1e-22F, 1e-15F, 1e15F, 1e30F}) {
    const Gradient gradient = precondition_ones(value, 0);
    EXPECT_THAT(gradient.embeddings, Each(FloatNear(0.5, 0.01))) << value;
    EXPECT_THAT(gradient.parameters, Each(FloatNear(0, 11))) << value;
  }
}

TEST(WeightExtrapolatorTest, RepeatsTheLastChangeForAtMostTheDelay) {
  WeightExtrapolator extrapolator;
  const auto extrapolate = [&](uint64_t unit_index, float weight) {
    extrapolator.extrapolate(unit_index, /*max_delay=*/10, {&weight, 1});
    return weight;
  };
  EXPECT_EQ(extrapolate(100, 1), 1);
  EXPECT_EQ(extrapolate(105, 2), 3);
  EXPECT_EQ(extrapolate(145, 6), 7);  // The worker was idle.
  EXPECT_EQ(extrapolate(90, 8), 8);   // It repeats a lost worker's unit.
}

TEST_F(DcnTest, ScorerComputesTheNetworkOfTheDenseRows) {
  const pb::DcnSettings settings = make_settings(16, 2, {40, 8});
  Problem problem(settings, 300);
  dcn::Run& run = *problem.run;
  std::ranges::fill(run.values, 1);  // The scorer maps the values itself.
  const DenseLayout layout(settings);
  const std::vector<float> parameters(problem.parameters.begin(), problem.parameters.end());
  std::vector<float> rows(layout.get_value_count());
  for (size_t index = 0; index < layout.get_row_count(); ++index) {
    layout.pack_row(index, parameters,
                    std::span(rows).subspan(index * kMinDenseRowSize, kMinDenseRowSize));
  }
  const std::vector<uint64_t> row_ids(run.key_indexes.begin(), run.key_indexes.end());
  const auto look_up_rows = [&](std::span<const uint64_t> ids, std::span<float> values) {
    for (size_t index = 0; index < ids.size(); ++index) {
      std::copy_n(&problem.embeddings[ids[index] * 16], 16, &values[index * 16]);
    }
  };
  std::vector<float> predictions;
  make_scorer(settings, rows)
      ->predict({.labels = run.labels,
                 .row_offsets = run.row_offsets,
                 .keys = row_ids,
                 .fields = run.fields},
                row_ids, look_up_rows, predictions);
  ASSERT_EQ(predictions.size(), run.get_row_count());
  for (size_t row = 0; row < predictions.size(); ++row) {
    EXPECT_NEAR(predictions[row], 1 / (1 + std::exp(-problem.compute_logits(row).front())), 1e-5);
  }
}

std::vector<float> list_initial_values(const DenseLayout& layout) {
  std::vector<float> values;
  for (size_t index = 0; index < layout.get_row_count(); ++index) {
    const std::vector<float> row = layout.make_initial_row(index, 1);
    values.insert(values.end(), row.begin(), row.begin() + std::ptrdiff_t(layout.get_row_size()));
  }
  return values;
}

TEST(DcnLayoutTest, StoresEachWeightOnceInADescribedBlock) {
  pb::DcnSettings settings = make_settings(16, 2, {300, 17, 1});
  settings.add_field_group_sizes(1);
  settings.add_field_group_sizes(20);
  const DenseLayout layout(settings);
  size_t weight_count = 0;
  for (const Layer& layer : Shape(settings).layers) {
    weight_count += layer.output_count * (layer.input_count + size_t{layer.has_bias});
  }
  std::vector<float> rows(layout.get_value_count());
  size_t described_count = 0;
  for (size_t index = 0; index < layout.get_row_count(); ++index) {
    std::array<protocol::RowMatrix, protocol::kMaxRowMatrixCount> blocks;
    std::memcpy(static_cast<void*>(&blocks), &layout.make_initial_row(index, 1)[kMinDenseRowSize],
                sizeof(blocks));
    size_t size = 0;
    for (const protocol::RowMatrix& block : blocks)
      size += static_cast<size_t>(block.row_count * block.column_count);
    ASSERT_LE(size, kMinDenseRowSize);
    std::fill_n(&rows[index * kMinDenseRowSize], size, 1);
    described_count += size;
  }
  EXPECT_EQ(described_count, weight_count);
  EXPECT_EQ(std::ranges::count(layout.unpack_rows(rows), 1), weight_count);
}

TEST(DcnLayoutTest, AddedFieldsMoveNoWeightAndStartAtZero) {
  const pb::DcnSettings old_settings = make_settings(8, 2, {30, 6});
  pb::DcnSettings new_settings = old_settings;
  new_settings.add_field_group_sizes(3);
  const DenseLayout new_layout(new_settings);
  std::vector<float> rows(DenseLayout(old_settings).get_value_count());
  std::iota(rows.begin(), rows.end(), 1);
  const std::vector<float> old_parameters = DenseLayout(old_settings).unpack_rows(rows);
  const std::vector<float> initial_values = list_initial_values(new_layout);
  ASSERT_GT(initial_values.size(), rows.size());
  rows.insert(rows.end(), initial_values.begin() + std::ssize(rows), initial_values.end());
  const std::vector<float> new_parameters = new_layout.unpack_rows(rows);

  const Shape old_shape(old_settings);
  const Shape new_shape(new_settings);
  std::vector<float> expected(new_shape.parameter_count);
  for (size_t index = 0; index < old_shape.layers.size(); ++index) {
    const Layer& source = old_shape.layers[index];
    const Layer& target = new_shape.layers[index];
    for (size_t output = 0; output < source.output_count; ++output) {
      std::copy_n(&old_parameters[source.weight_offset + output * source.input_count],
                  source.input_count,
                  &expected[target.weight_offset + output * target.input_count]);
      if (source.has_bias)
        expected[target.bias_offset + output] = old_parameters[source.bias_offset + output];
    }
  }
  EXPECT_EQ(new_parameters, expected);
}

TEST(DcnLayoutTest, AdditiveRowsFollowTheirFieldGroupAndStartAtZero) {
  pb::DcnSettings settings = make_settings(16, 2, {30, 6});
  settings.add_field_group_sizes(20);
  std::vector<float> rows;
  // A model of release 0.5.0, its warm start, and one that adds fields.
  for (const int job_index : {0, 1, 2}) {
    if (job_index == 1) settings.set_first_additive_group_number(2);
    if (job_index == 2) settings.add_field_group_sizes(30);
    const DenseLayout layout(settings);
    const Shape shape(settings);
    const std::vector<float> initial_values = list_initial_values(layout);
    ASSERT_GT(initial_values.size(), rows.size());
    rows.insert(rows.end(), initial_values.begin() + std::ssize(rows), initial_values.end());
    const auto count_stored_values = [&] {
      const std::vector<float> parameters = layout.unpack_rows(rows);
      return std::ranges::count(std::span(parameters).subspan(shape.intercept_offset), 7);
    };
    const size_t value_count =
        shape.default_embedding_offset + shape.input_width - shape.intercept_offset;
    EXPECT_EQ(count_stored_values(), job_index == 2 ? value_count - size_t{30} * 16 : 0);
    std::ranges::fill(rows, 7);
    EXPECT_EQ(count_stored_values(), job_index == 0 ? 0 : value_count);
  }
}

TEST(DcnFeatureMapperTest, ScalesAndCompressesValuesAndDropsUnknownFields) {
  pb::DcnSettings settings = make_settings(4, 0, {4});
  settings.add_scaled_keys(7);
  settings.add_value_scales(1000);
  const uint64_t keys[] = {7, 7, 8, 8, 9};
  const float values[] = {1000, -10, 1, 1e19F, 1};
  const uint32_t fields[] = {1, 1, 2, 2, kFieldCount};
  const data::ExampleBatch batch = {.keys = keys, .values = values, .fields = fields};
  FeatureMapper::Buffers buffers;
  FeatureMapper(settings).map_batch(batch, buffers);
  EXPECT_THAT(buffers.values,
              ElementsAre(1, FloatNear(-0.011346, 1e-6), 1, FloatNear(16.4614, 1e-4), 0));
  EXPECT_THAT(buffers.fields, ElementsAre(1, 1, 2, 2, 0));

  FeatureMapper(settings).map_batch({.keys = keys}, buffers);
  EXPECT_THAT(buffers.values, Each(testing::IsNan()));

  settings.set_field_source(pb::FIELDS_FROM_KEY_MODULO);
  FeatureMapper(settings).map_batch(batch, buffers);
  EXPECT_THAT(buffers.fields, ElementsAre(2, 2, 3, 3, 4));
}

TEST(DcnFeatureMapperTest, AveragesOnlyTheLongListsOfEachRow) {
  const uint32_t row_offsets[] = {0, 9, 9, 13};
  const uint32_t fields[] = {1, 1, 1, 1, 0, 1, 1, 1, 1, 1, 1, 1, 1};
  const uint64_t keys[std::size(fields)] = {};
  FeatureMapper::Buffers buffers;
  FeatureMapper(make_settings(4, 0, {4}))
      .map_batch({.row_offsets = row_offsets, .keys = keys, .fields = fields}, buffers);
  EXPECT_THAT(buffers.values, ElementsAre(0.5, 0.5, 0.5, 0.5, 1, 0.5, 0.5, 0.5, 0.5, 1, 1, 1, 1));
}

}  // namespace
}  // namespace spotps::models::dcn
