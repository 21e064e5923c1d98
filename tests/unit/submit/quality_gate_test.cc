#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "models/model.h"
#include "protocol/loss_trend.h"
#include "submit/evaluation/custom_validation.h"
#include "submit/evaluation/label_check.h"
#include "submit/evaluation/validation.h"
#include "submit/training/divergence.h"

namespace spotps::submit {
namespace {

// Draws one row.
using RowSource = std::function<void(std::mt19937_64&, LossAccumulator&)>;

double measure_rejection_rate(pb::ModelKind kind, int row_count, const RowSource& add_row) {
  const int trial_count = std::min(4000, 500'000 / row_count);
  std::mt19937_64 generator(row_count);
  int rejection_count = 0;
  for (int trial = 0; trial < trial_count; ++trial) {
    LossAccumulator losses(kind);
    for (int row = 0; row < row_count; ++row) add_row(generator, losses);
    rejection_count += losses.compare_with_constant().is_significantly_worse();
  }
  return static_cast<double>(rejection_count) / trial_count;
}

// Non-clicks are kept with probability 1 / negative_weight.
RowSource make_click_source(double click_rate, float prediction, float negative_weight = 1) {
  const double sampled_rate = click_rate / (click_rate + (1 - click_rate) / negative_weight);
  return [=](std::mt19937_64& generator, LossAccumulator& losses) {
    const bool is_click = std::bernoulli_distribution(sampled_rate)(generator);
    losses.add_example(prediction, is_click, is_click ? 1 : negative_weight);
  };
}

// Learns a signal of variance 1, and adds an error of variance 1.
void add_noisy_rating(std::mt19937_64& generator, LossAccumulator& losses) {
  std::normal_distribution<float> normal;
  const float signal = 1000 + normal(generator);
  const float prediction = signal + normal(generator);
  losses.add_example(prediction, signal + normal(generator), 1);
}

// Right in 70% of the rows, but so overconfident that its expected loss is ln(2).
void add_overconfident_click(std::mt19937_64& generator, LossAccumulator& losses) {
  const bool is_click = std::bernoulli_distribution(0.5)(generator);
  const bool is_right = std::bernoulli_distribution(0.7)(generator);
  losses.add_example(is_click == is_right ? 0.8584F : 0.1416F, is_click, 1);
}

TEST(LossComparisonTest, RarelyRejectsAModelThatIsAsGoodAsTheConstant) {
  const std::tuple<const char*, pb::ModelKind, RowSource> test_cases[] = {
      {"frequent clicks", pb::MODEL_LR, make_click_source(0.25, 0.25)},
      {"rare clicks", pb::MODEL_LR, make_click_source(0.003, 0.003)},
      {"weighted rows", pb::MODEL_LR, make_click_source(0.03, 0.03, 10)},
      {"overconfident", pb::MODEL_LR, add_overconfident_click},
      {"ratings", pb::MODEL_MF, add_noisy_rating},
  };
  for (const auto& [name, kind, source] : test_cases) {
    for (const int row_count : {1, 2, 3, 10, 30, 100, 1000}) {
      const double rate = measure_rejection_rate(kind, row_count, source);
      fmt::print("{}, {} rows: {:.3f}% rejected\n", name, row_count, 100 * rate);
      EXPECT_LE(rate, 0.01);
    }
  }
}

TEST(LossComparisonTest, RejectsATenthOfTheClickRate) {
  EXPECT_EQ(measure_rejection_rate(pb::MODEL_LR, 500, make_click_source(0.25, 0.025)), 1);
}

TEST(LossComparisonTest, TheMarginOfARegressionIsThreeStandardErrorsOfTheRowsDifferences) {
  constexpr int kRowCount = 20'000;
  constexpr double kLostShare = 0.1;
  for (const pb::ModelKind kind : {pb::MODEL_LR, pb::MODEL_MF}) {
    const models::Model& model = models::get_model(kind);
    std::mt19937_64 generator(kind);
    std::uniform_real_distribution<float> draw_prediction(0.1F, 0.9F);
    LossAccumulator losses(kind);
    double difference_sum = 0;
    double squared_difference_sum = 0;
    for (int row = 0; row < kRowCount; ++row) {
      const float label = row % 4 == 0 ? 1 : 0;
      const float prediction = draw_prediction(generator);
      const float initial_prediction = draw_prediction(generator);
      losses.add_example(prediction, label, 1, initial_prediction);
      const double difference = model.compute_loss(prediction, label) -
                                std::lerp(model.compute_loss(initial_prediction, label),
                                          model.compute_loss(0.25, label), kLostShare);
      difference_sum += difference;
      squared_difference_sum += difference * difference;
    }
    const double mean = difference_sum / kRowCount;
    const double variance = squared_difference_sum / kRowCount - mean * mean;
    const LossComparison comparison = losses.compare_with_initial_model(kLostShare);
    EXPECT_NEAR(comparison.loss - comparison.baseline_loss, mean, 1e-9);
    EXPECT_NEAR(comparison.margin, 3 * std::sqrt(variance / kRowCount), 1e-9);
  }
}

TEST(LossComparisonTest, RejectsASingleEnormousPrediction) {
  for (const float prediction : {1e6F, INFINITY, NAN}) {
    LossAccumulator losses(pb::MODEL_MF);
    for (int row = 0; row < 1000; ++row) losses.add_example(row % 5, row % 5, 1);
    losses.add_example(prediction, 1, 1);
    EXPECT_TRUE(losses.compare_with_constant().is_significantly_worse()) << prediction;
  }
}

TEST(LossComparisonTest, HeavyTailedWeightsRarelyRejectTheTrueMean) {
  for (const pb::ModelKind kind : {pb::MODEL_LR, pb::MODEL_MF}) {
    for (const int row_count : {10, 40, 100, 1000}) {
      const double rate = measure_rejection_rate(
          kind, row_count, [](std::mt19937_64& generator, LossAccumulator& losses) {
            const float weight = std::lognormal_distribution<float>(0, 4)(generator);
            losses.add_example(0.5F, std::bernoulli_distribution(0.5)(generator), weight);
          });
      fmt::print("{} rows: {:.3f}% rejected\n", row_count, 100 * rate);
      EXPECT_LE(rate, 0.01);
    }
  }
}

TEST(LossComparisonTest, AFewHeavyClicksRarelyRejectTheTrueMean) {
  const double rate = measure_rejection_rate(
      pb::MODEL_LR, 2000, [](std::mt19937_64& generator, LossAccumulator& losses) {
        const bool is_click = std::bernoulli_distribution(0.005)(generator);
        losses.add_example(0.5F, is_click, is_click ? 199 : 1);
      });
  EXPECT_LE(rate, 0.01);
}

TEST(LossComparisonTest, AnInvertedModelNeverPassesWhateverTheWeights) {
  std::mt19937_64 generator(1);
  for (const float log_stddev : {0, 1, 2, 4, 8}) {
    for (int trial = 0; trial < 200; ++trial) {
      LossAccumulator losses(pb::MODEL_LR);
      for (int row = 0; row < 1000; ++row) {
        const float click_rate = row % 2 == 0 ? 0.05F : 0.4F;
        losses.add_example(1 - click_rate, std::bernoulli_distribution(click_rate)(generator),
                           std::exp(log_stddev * std::normal_distribution<float>()(generator)));
      }
      const LossComparison comparison = losses.compare_with_constant();
      ASSERT_TRUE(comparison.is_significantly_worse() || comparison.is_inconclusive())
          << "log_stddev " << log_stddev << ", trial " << trial;
    }
  }
}

TEST(LossComparisonTest, WeightsThatDependOnlyOnTheLabelAreNeverInconclusive) {
  std::mt19937_64 generator(1);
  for (const float negative_weight : {0.001F, 1.0F, 1000.0F}) {
    LossAccumulator losses(pb::MODEL_LR);
    for (int row = 0; row < 300; ++row) {
      make_click_source(0.01, 0.02F, negative_weight)(generator, losses);
      ASSERT_FALSE(losses.compare_with_constant().is_inconclusive());
    }
  }
}

TEST(LabelAgreementTest, ContradictsOnlyUnrelatedOrOpposedLabels) {
  const auto count_contradictions = [](double slope, double bias, int row_count) {
    std::mt19937_64 generator(row_count);
    const models::Model& model = models::get_model(pb::MODEL_LR);
    int count = 0;
    for (int trial = 0; trial < 100; ++trial) {
      LabelAgreement agreement(pb::MODEL_LR);
      for (int row = 0; row < row_count; ++row) {
        const float score = std::normal_distribution<float>()(generator);
        const float click_rate = model.compute_prediction(slope * score + bias);
        agreement.add_example(model.compute_prediction(score - 1.5F),
                              std::bernoulli_distribution(click_rate)(generator));
      }
      count += agreement.contradicts_model();
    }
    return count;
  };
  for (const int row_count : {2, 30, 300, 3000}) {
    for (const double bias : {-5, -1, 2}) {
      EXPECT_EQ(count_contradictions(1, bias, row_count), 0) << row_count << " " << bias;
    }
  }
  EXPECT_EQ(count_contradictions(0.2, -1.5, 16'000), 0);
  EXPECT_EQ(count_contradictions(0, -1.5, 2000), 100);
  EXPECT_EQ(count_contradictions(-1, 1.5, 300), 100);
}

TEST(LabelAgreementTest, LacksAValueOnlyIfManyOfItsRowsArePredicted) {
  const struct {
    const char* name;
    int row_count;
    int click_count;
    double negative_sampling_rate;
    bool lacks_value;
  } test_cases[] = {
      {"no click", 5000, 0, 1, true},
      {"only clicks", 500, 500, 1, true},
      {"a few stray clicks", 50'000, 5, 1, true},
      {"a tenth of the clicks", 50'000, 500, 1, false},
      {"few rows", 500, 0, 1, false},
      {"few sampled non-clicks", 500, 0, 0.01, true},
  };
  for (const auto& test_case : test_cases) {
    LabelAgreement agreement(pb::MODEL_LR, test_case.negative_sampling_rate);
    for (int row = 0; row < test_case.row_count; ++row) {
      const bool is_click = row < test_case.click_count;
      agreement.add_example(row % 2 == 0 ? 0.05F : 0.15F, is_click,
                            is_click ? 1 : 1 / test_case.negative_sampling_rate);
    }
    EXPECT_EQ(agreement.lacks_predicted_value(), test_case.lacks_value) << test_case.name;
  }
}

TEST(LossComparisonTest, MergedMomentsOfUnitsGiveTheComparisonOfTheirRows) {
  std::mt19937_64 generator(1);
  LossAccumulator losses(pb::MODEL_LR);
  pb::Quality totals;
  for (int unit = 0; unit < 10; ++unit) {
    LossAccumulator unit_losses(pb::MODEL_LR);
    for (int row = 0; row < 100; ++row) {
      const float prediction = std::uniform_real_distribution(0.1F, 0.9F)(generator);
      const float label = std::bernoulli_distribution(prediction)(generator);
      const float weight = std::lognormal_distribution<float>(0, 2)(generator);
      losses.add_example(prediction, label, weight);
      unit_losses.add_example(prediction, label, weight);
    }
    pb::Quality message;
    *message.add_moments() = unit_losses.get_moments().make_message();
    protocol::add_logged_quality(message, totals);
  }
  protocol::LabelMoments moments;
  moments.add_message(totals.moments(0));
  const LossComparison expected = losses.compare_with_constant();
  const LossComparison actual = LossAccumulator(moments).compare_with_constant();
  EXPECT_EQ(actual.row_count, 1000U);
  EXPECT_NEAR(actual.loss, expected.loss, 1e-12);
  EXPECT_NEAR(actual.baseline_loss, expected.baseline_loss, 1e-12);
  EXPECT_NEAR(actual.margin, expected.margin, 1e-12);
  EXPECT_NEAR(actual.effective_row_count, expected.effective_row_count, 1e-9);
  EXPECT_TRUE(actual.has_uneven_weights);
}

TEST(LossComparisonTest, TheMarginsWithoutPairsOrRowLossesCoverTheExactOnes) {
  std::mt19937_64 generator(1);
  const models::Model& model = models::get_model(pb::MODEL_LR);
  for (const float bias : {0, -5}) {
    LossAccumulator paired_losses(pb::MODEL_LR);
    LossAccumulator initial_losses(pb::MODEL_LR);
    for (int row = 0; row < 100'000; ++row) {
      const float score = std::normal_distribution<float>()(generator);
      const float initial_prediction = model.compute_prediction(score + bias);
      const float label = std::bernoulli_distribution(initial_prediction)(generator);
      paired_losses.add_example(model.compute_prediction(score / 2 + bias), label, 1,
                                initial_prediction);
      initial_losses.add_example(initial_prediction, label, 1);
    }
    const LossComparison paired = paired_losses.compare_with_initial_model(0.1);
    const LossComparison initial = initial_losses.compare_with_constant();
    const LossComparison unpaired =
        compare_unpaired_models(paired_losses.compare_with_constant(), initial, 0.1).limit;
    EXPECT_NEAR(unpaired.baseline_loss, paired.baseline_loss, 1e-12);
    EXPECT_GE(unpaired.margin, paired.margin);
    const LossComparison of_mean =
        LossAccumulator(initial_losses.get_moments(), initial.loss).compare_with_constant();
    EXPECT_GE(of_mean.margin, initial.margin);
    EXPECT_LE(of_mean.margin, 3 * initial.margin);
  }
}

TEST(QualityMetricsTest, AWeightCountsAsRepeatedRows) {
  QualityMetrics weighted_metrics(pb::MODEL_LR);
  QualityMetrics repeated_metrics(pb::MODEL_LR);
  for (int weight = 0; weight < 8; ++weight) {
    const float prediction = 0.1F * (weight + 1);
    const float label = weight % 3 == 0;
    weighted_metrics.add_example(weighted_metrics.score_label(prediction, label, weight));
    for (int count = 0; count < weight; ++count)
      repeated_metrics.add_example(repeated_metrics.score_label(prediction, label));
  }
  for (const char* name : {"log_loss", "base_log_loss", "auc", "calibration"}) {
    EXPECT_NEAR(weighted_metrics.convert_to_json()[name], repeated_metrics.convert_to_json()[name],
                1e-12)
        << name;
  }
}

TEST(QualityMetricsTest, DecilesHaveEveryRowUnderFractionalWeights) {
  constexpr int kRowCount = 5000;
  for (int seed = 0; seed < 30; ++seed) {
    std::mt19937_64 generator(seed);
    QualityMetrics metrics(pb::MODEL_LR);
    for (int row = 0; row < kRowCount; ++row) {
      const float prediction = std::uniform_real_distribution(0.0F, 1.0F)(generator);
      const float weight = std::pow(std::uniform_real_distribution(0.0F, 1.0F)(generator), 8.0F);
      metrics.add_example(metrics.score_label(prediction, row % 3 == 0, weight));
    }
    const protocol::Json deciles = metrics.convert_to_json()["calibration_deciles"];
    int row_count = 0;
    for (const protocol::Json& decile : deciles) row_count += decile["example_count"].get<int>();
    EXPECT_EQ(deciles.size(), 10U) << seed;
    EXPECT_EQ(row_count, kRowCount) << seed;
  }
}

TEST(DivergenceTest, JudgesTheRecentLossAgainstTheInitialOne) {
  const struct {
    const char* name;
    std::vector<std::pair<double, int>> losses_and_unit_counts;
    double label_sum;
    bool is_stopped;
    bool is_rejected;
  } test_cases[] = {
      {"no loss", {{0, 50}}, 0, false, false},
      {"large squared errors", {{1e6, 1}, {5e5, 50}}, 0, false, false},
      {"warm start on rows without clicks", {{0.001, 1}, {0.4, 50}}, 10, false, false},
      {"one outlier at the end", {{1, 50}, {1000, 1}}, 0, false, false},
      {"recovery", {{0.7, 1}, {30, 20}, {0.5, 50}}, 10, false, false},
      {"moderate divergence", {{0.7, 1}, {2.8, 50}}, 10, false, true},
      {"binary labels, high from the start", {{194, 50}}, 10, false, true},
      {"explosion", {{0.7, 1}, {3e6, 3}}, 0, true, true},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    pb::LossTrend trend;
    pb::JobStatus status;
    pb::UnitMetrics& metrics = *status.mutable_totals();
    metrics.set_example_count(100);
    metrics.set_label_sum(test_case.label_sum);
    for (const auto& [loss, unit_count] : test_case.losses_and_unit_counts) {
      metrics.set_loss_sum(100 * loss);
      for (int count = 0; count < unit_count; ++count) protocol::update_loss_trend(metrics, trend);
    }
    status.set_initial_loss(protocol::get_initial_loss(trend));
    status.set_smoothed_loss(protocol::get_recent_loss(trend));
    EXPECT_EQ(!find_stop_reason({}, {}, status).empty(), test_case.is_stopped);
    EXPECT_EQ(!find_final_divergence({}, {}, status).empty(), test_case.is_rejected);
  }
}

TEST(LossComparisonTest, RefutesConstantOnlyIfLabelsFollowPredictions) {
  constexpr int kTrialCount = 500;
  std::mt19937_64 generator(1);
  // Returns the number of trials that refute the constant, and of those beyond the whole margin.
  const auto count_results = [&](double score_stddev, bool is_shuffled) {
    std::pair<int, int> counts;
    for (int trial = 0; trial < kTrialCount; ++trial) {
      LossAccumulator losses(pb::MODEL_LR);
      for (int row = 0; row < 2000; ++row) {
        const double score = std::normal_distribution(-1.5, score_stddev)(generator);
        const double prediction = 1 / (1 + std::exp(-score));
        losses.add_example(static_cast<float>(prediction),
                           std::bernoulli_distribution(is_shuffled ? 0.19 : prediction)(generator),
                           std::lognormal_distribution<float>(0, 1)(generator));
      }
      const LossComparison comparison = losses.compare_with_constant();
      counts.first += comparison.refutes_baseline();
      counts.second += comparison.is_significantly_better();
    }
    return counts;
  };
  for (const double score_stddev : {0.1, 0.3, 0.6}) {
    EXPECT_LE(count_results(score_stddev, /*is_shuffled=*/true).first, 2) << score_stddev;
  }
  const auto [refuted_count, better_count] = count_results(0.6, /*is_shuffled=*/false);
  EXPECT_GT(refuted_count, 0.9 * kTrialCount);
  EXPECT_LT(better_count, 0.7 * kTrialCount);
}

TEST(InitModelClocksTest, ScoresLargeModelOnlyOnRequest) {
  pb::ModelMetadata metadata;
  (*metadata.mutable_job_settings())["reports-predictions"] = "true";
  pb::ModelTable& table = *metadata.add_tables();
  table.mutable_spec()->set_dimension(16);
  table.add_parts()->set_row_count(1 << 26);
  for (const bool is_requested : {false, true}) {
    pb::JobSpec spec;
    spec.set_init_model_location("model");
    spec.set_validation_clock_count(1);
    add_init_model_clocks(metadata, is_requested, spec);
    EXPECT_EQ(spec.validates_init_model(), is_requested);
  }
}

}  // namespace
}  // namespace spotps::submit
