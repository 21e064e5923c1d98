#include "protocol/quality.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace spotps::protocol {
namespace {

std::vector<ScoredLabel> make_rows(size_t row_count, double logit_stddev) {
  std::mt19937 generator(1);
  std::normal_distribution<double> logits(-2, logit_stddev);
  std::vector<ScoredLabel> rows;
  while (rows.size() < row_count) {
    const auto probability = static_cast<float>(1 / (1 + std::exp(-logits(generator))));
    rows.push_back(score_binary_label(
        probability, std::bernoulli_distribution(probability)(generator), 1 + rows.size() % 3));
  }
  return rows;
}

double compare_all_pairs(const std::vector<ScoredLabel>& rows) {
  double ordered_weight = 0;
  double total_weight = 0;
  for (const ScoredLabel& click : rows) {
    for (size_t index = 0; click.label == 1 && index < rows.size(); ++index) {
      const ScoredLabel& other = rows[index];
      const double weight = click.weight * other.weight * (1 - other.label);
      total_weight += weight;
      ordered_weight +=
          weight *
          (click.prediction == other.prediction ? 0.5 : click.prediction > other.prediction);
    }
  }
  return ordered_weight / total_weight;
}

TEST(QualityTest, AucIsExactLocallyAndCloseAfterTheLogAtAnySpread) {
  for (const double logit_stddev : {1e-4, 0.1, 3.0}) {
    SCOPED_TRACE(logit_stddev);
    const std::vector<ScoredLabel> rows = make_rows(3000, logit_stddev);
    QualityAccumulator local(kLocalResolution);
    pb::Quality totals;
    for (size_t first_row = 0; first_row < rows.size(); first_row += 500) {
      QualityAccumulator unit(kLoggedResolution);
      for (const ScoredLabel& row : std::span(rows).subspan(first_row, 500)) {
        unit.add_row({&row, 1});
        local.add_row({&row, 1});
      }
      add_logged_quality(unit.make_message(), totals);
    }
    const pb::QualityFigures expected = local.get_labels()[0].compute_figures();
    EXPECT_NEAR(expected.auc(), compare_all_pairs(rows), 1e-12);
    google::protobuf::RepeatedPtrField<pb::QualityFigures> figures;
    append_figures({&totals}, figures);
    EXPECT_NEAR(figures[0].auc(), expected.auc(), 5e-4);
    EXPECT_NEAR(figures[0].log_loss(), expected.log_loss(), 1e-12);
    EXPECT_NEAR(figures[0].calibration(), expected.calibration(), 1e-12);
    EXPECT_LT(totals.ByteSizeLong(), 4096);
  }
}

TEST(QualityTest, LoggedTotalsEqualThoseOfAnAccumulator) {
  const std::vector<std::string> slices = {"b", "", "\xff", "a"};
  pb::Quality totals;
  size_t unit_count = 0;
  for (const double logit_stddev : {0.1, 1e-4, 3.0, 0.1, 1.0, 1e-4}) {
    QualityAccumulator unit(kLoggedResolution);
    const std::string& slice = slices[unit_count++ % slices.size()];
    for (const ScoredLabel& row : make_rows(150 * unit_count, logit_stddev)) {
      // Sums of such predictions are exact in any order.
      ScoredLabel binary = row;
      binary.prediction = 0.25;
      binary.weight = 1;
      unit.add_row(std::vector{binary, score_real_label(2, row.label)}, &slice);
    }
    pb::Quality added = unit.make_message();
    LabelMoments moments;
    moments.add_row({1, 1, logit_stddev, 0}, 2, true);
    *added.add_moments() = moments.make_message();
    added.set_moment_example_count(1);
    QualityAccumulator expected(kLoggedResolution);
    expected.add_message(totals);
    expected.add_message(added);
    add_logged_quality(added, totals);
    ASSERT_EQ(totals.ShortDebugString(), expected.make_message().ShortDebugString());
  }
}

TEST(QualityTest, MissingLabelMasksOnlyItself) {
  QualityAccumulator quality(kLocalResolution);
  const std::string slice = "a";
  quality.add_row(std::vector{score_binary_label(0.5, 1), score_binary_label(0.5, NAN)}, &slice);
  quality.add_row(std::vector{score_binary_label(0.25, 0), score_binary_label(0.25, 1)}, &slice);
  for (const auto* labels : {&quality.get_labels(), &quality.get_slices().at(slice)}) {
    EXPECT_EQ((*labels)[0].compute_figures().auc(), 1);
    EXPECT_EQ((*labels)[1].compute_figures().example_count(), 1);
    EXPECT_FALSE((*labels)[1].compute_figures().has_auc());
  }
}

TEST(QualityTest, MalformedMessageIsMergedWithoutACrash) {
  pb::Quality message;
  pb::LabelQuality& label = *message.add_labels();
  label.set_bin_shift(UINT32_MAX);
  label.set_example_count(2);
  label.add_bin_index_steps(INT64_MAX);
  pb::Quality totals;
  add_logged_quality(message, totals);
  EXPECT_EQ(totals.labels(0).example_count(), 2);
  EXPECT_TRUE(totals.labels(0).bin_index_steps().empty());
}

TEST(QualityTest, SampleHasABoundedSize) {
  for (const uint64_t unit_count : {100, 100'000}) {
    int sampled_count = 0;
    for (uint64_t index = 0; index < unit_count; ++index)
      sampled_count += is_quality_sampled(index, unit_count);
    EXPECT_NEAR(sampled_count, std::min<double>(unit_count, 512), unit_count / 1000.0);
  }
}

}  // namespace
}  // namespace spotps::protocol
