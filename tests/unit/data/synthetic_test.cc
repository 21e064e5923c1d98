#include <cmath>
#include <set>

#include "base/hash.h"
#include "data/synthetic/higher_order_terms.h"
#include "data/synthetic/text_export.h"
#include "unit/data/input_fixture.h"

namespace spotps::data {
namespace {

using testing::HasSubstr;

class SyntheticTest : public InputTest {
 protected:
  void SetUp() override {
    InputTest::SetUp();
    options_.label_type = pb::LABEL_REAL;
  }

  std::vector<Row> generate_rows(const std::string& parameters) const {
    return read_location("synthetic:" + parameters).rows;
  }
};

double compute_mean(const std::vector<Row>& rows, auto compute_value) {
  double sum = 0;
  for (const Row& row : rows) sum += compute_value(row);
  return sum / rows.size();
}

double compute_deviation(const std::vector<Row>& rows, auto compute_value) {
  const double mean = compute_mean(rows, compute_value);
  return std::sqrt(
      compute_mean(rows, [&](const Row& row) { return std::pow(compute_value(row) - mean, 2); }));
}

std::set<uint64_t> collect_keys(std::span<const Row> rows, size_t field_index) {
  std::set<uint64_t> keys;
  for (const Row& row : rows) keys.insert(row.keys[field_index]);
  return keys;
}

// Benchmarks and reference results depend on the exact rows.
TEST_F(SyntheticTest, RowsAreStable) {
  uint64_t digest = 0;
  for (const Row& row : generate_rows("rows=10000,seed=1,click_rate=0.03,scale=45")) {
    digest = base::hash_bytes(std::as_bytes(std::span(row.keys)), digest + (row.label == 1));
  }
  EXPECT_EQ(digest, 10799379895169810454U);
}

TEST_F(SyntheticTest, ExportedTextParsesToTheSameRows) {
  const std::pair<const char*, pb::InputFormat> test_cases[] = {
      {"seed=2", pb::FORMAT_CRITEO},
      {"seed=2", pb::FORMAT_CSV},
      {"pairwise,scale=250", pb::FORMAT_LIBSVM},
      {"drift=0.5,duplicate_fields=13,sorted_by_label,cluster_run_length=7", pb::FORMAT_CRITEO},
      {"real_values,uneven_lengths,soft_labels", pb::FORMAT_DETECT},
      {"ad_log,day=3,click_farm", pb::FORMAT_DETECT},
      {"interactions", pb::FORMAT_DETECT},
      {"higher_order", pb::FORMAT_CRITEO},
      {"ratings", pb::FORMAT_DETECT}};
  int case_index = 0;
  for (const auto& [parameters, format] : test_cases) {
    const pb::Manifest manifest = get_manifest({fmt::format("synthetic:rows=5000,{}", parameters)});
    const std::string directory = get_path(std::to_string(case_index++));
    ASSERT_TRUE(export_synthetic_text(manifest.synthetic(), format, directory, 3).ok());
    EXPECT_TRUE(read_location(directory) == *read_contents(manifest, 777)) << parameters;
  }
}

TEST_F(SyntheticTest, ThePlantedModelIsCalibrated) {
  for (const double click_rate : {0.03, 0.25}) {
    for (const char* variant : {"", "pairwise", "real_values", "duplicate_fields=26", "held_out"}) {
      const auto rows = generate_rows(
          fmt::format("rows=30000,soft_labels,click_rate={},{}", click_rate, variant));
      const auto get_logit = [](const Row& row) { return std::log(row.label / (1 - row.label)); };
      EXPECT_NEAR(compute_mean(rows, std::mem_fn(&Row::label)), click_rate, 0.05 * click_rate)
          << variant;
      EXPECT_NEAR(compute_deviation(rows, get_logit), 1.3, 0.15) << variant;
    }
  }
}

TEST_F(SyntheticTest, FirstRowContinuesTheSequenceAndHeldOutRowsAreDisjoint) {
  const std::vector<Row> rows = generate_rows("rows=2000");
  EXPECT_EQ(generate_rows("rows=1,first_row=1999")[0], rows.back());
  std::set<std::vector<uint64_t>> training_rows;
  for (const Row& row : rows) training_rows.insert(row.keys);
  for (const Row& row : generate_rows("rows=2000,held_out"))
    EXPECT_FALSE(training_rows.contains(row.keys));
}

TEST_F(SyntheticTest, VariantsHaveTheirProperties) {
  const std::vector<Row> sorted_rows = generate_rows("rows=1000,sorted_by_label");
  EXPECT_EQ(std::ranges::find(sorted_rows, 1, &Row::label) - sorted_rows.begin(), 750);
  EXPECT_TRUE(std::ranges::is_sorted(sorted_rows, {}, &Row::label));

  const std::vector<Row> drifting_rows = generate_rows("rows=1000,drift=0.8");
  const std::set<uint64_t> early_keys = collect_keys(std::span(drifting_rows).first(800), 21);
  for (const uint64_t key : collect_keys(std::span(drifting_rows).last(200), 21)) {
    EXPECT_FALSE(early_keys.contains(key));
  }

  std::set<std::pair<uint64_t, uint64_t>> pairs;
  const std::vector<Row> duplicated_rows = generate_rows("rows=5000,duplicate_fields=2");
  for (const Row& row : duplicated_rows) pairs.emplace(row.keys[37], row.keys[38]);
  EXPECT_LT(pairs.size(), 1.15 * collect_keys(duplicated_rows, 38).size());

  std::set<size_t> lengths;
  for (const Row& row : generate_rows("rows=5000,uneven_lengths")) lengths.insert(row.keys.size());
  EXPECT_EQ(*lengths.begin(), 1);
  EXPECT_EQ(*lengths.rbegin(), 2000);

  const std::vector<Row> ratings = generate_rows("rows=50000,ratings,noise=0.5");
  EXPECT_NEAR(compute_deviation(ratings, std::mem_fn(&Row::label)), std::sqrt(1.25), 0.05);
}

TEST_F(SyntheticTest, AdLogHasCorrelatedFieldsAndDrifts) {
  constexpr size_t kAdField = 13;
  constexpr size_t kCampaignField = 15;
  const std::vector<Row> rows = generate_rows("rows=60000,ad_log,soft_labels,click_rate=0.05");
  EXPECT_NEAR(compute_mean(rows, std::mem_fn(&Row::label)), 0.05, 0.003);
  std::set<std::pair<uint64_t, uint64_t>> pairs;
  for (const Row& row : rows) pairs.emplace(row.keys[kAdField], row.keys[kCampaignField]);
  EXPECT_EQ(pairs.size(), collect_keys(rows, kAdField).size());

  std::set<double> click_rates;
  for (auto first = rows.begin(); first != rows.end(); first += 10000) {
    click_rates.insert(compute_mean({first, first + 10000}, std::mem_fn(&Row::label)));
  }
  EXPECT_GT(*click_rates.rbegin(), 1.3 * *click_rates.begin());

  const std::set<uint64_t> campaigns = collect_keys(std::span(rows).first(10000), kCampaignField);
  const auto has_early_campaign = [&](const Row& row) {
    return campaigns.contains(row.keys[kCampaignField]);
  };
  EXPECT_GT(compute_mean({&rows[10000], &rows[10500]}, has_early_campaign), 0.7);
  EXPECT_LT(compute_mean(generate_rows("rows=500,ad_log,held_out"), has_early_campaign), 0.3);
}

TEST_F(SyntheticTest, InteractionsAreCalibrated) {
  const std::vector<Row> rows = generate_rows("rows=30000,interactions,soft_labels");
  const auto get_logit = [](const Row& row) { return std::log(row.label / (1 - row.label)); };
  EXPECT_NEAR(compute_mean(rows, std::mem_fn(&Row::label)), 0.25, 0.01);
  EXPECT_NEAR(compute_deviation(rows, get_logit), std::hypot(0.7, 1.4), 0.1);
}

TEST_F(SyntheticTest, HigherOrderTermsChangeOnlyTheLabels) {
  for (const std::string parameters : {"rows=20000,soft_labels", "rows=20000,soft_labels,ad_log"}) {
    SCOPED_TRACE(parameters);
    const std::vector<Row> plain_rows = generate_rows(parameters);
    std::vector<Row> rows = generate_rows(parameters + ",higher_order");
    EXPECT_NEAR(compute_mean(rows, std::mem_fn(&Row::label)), 0.25, 0.02);
    const auto get_logit = [](const Row& row) { return std::log(row.label / (1 - row.label)); };
    for (size_t index = 0; index < rows.size(); ++index) {
      ASSERT_EQ(rows[index].keys, plain_rows[index].keys);
      rows[index].label = get_logit(rows[index]) - get_logit(plain_rows[index]);
    }
    EXPECT_NEAR(compute_deviation(rows, std::mem_fn(&Row::label)), 1.5, 0.4);
  }
}

TEST(HigherOrderTermsTest, AreNoSumOfPairwiseTerms) {
  // The third difference of any sum of terms with two keys is 0.
  std::vector<uint64_t> keys(3);
  double third_difference = 0;
  for (unsigned corner = 0; corner < 8; ++corner) {
    for (size_t index = 0; index < keys.size(); ++index)
      keys[index] = 10 * index + (corner >> index & 1);
    third_difference += (std::popcount(corner) % 2 == 0 ? 1 : -1) * sum_higher_order_terms(1, keys);
  }
  EXPECT_GT(std::abs(third_difference), 0.1);
}

TEST_F(SyntheticTest, NamesAnInvalidParameter) {
  EXPECT_THAT(get_location_error("synthetic:higher_order,ratings"),
              HasSubstr("higher_order excludes"));
  EXPECT_THAT(get_location_error("synthetic:ad_log,ratings"), HasSubstr("exclude each other"));
  EXPECT_THAT(get_location_error("synthetic:day=1"), HasSubstr("require ad_log"));
  EXPECT_THAT(get_location_error("synthetic:row=5"),
              HasSubstr("unknown synthetic parameter \"row\""));
  EXPECT_THAT(get_location_error("synthetic:rows=1.5"),
              HasSubstr("rows is \"1.5\"; expected an integer"));
  EXPECT_THAT(get_location_error("synthetic:click-rate=nan"), HasSubstr("click_rate is \"nan\""));
}

}  // namespace
}  // namespace spotps::data
