#include "table/row_kernel.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <vector>

#include "base/bfloat16.h"
#include "base/hash.h"
#include "protocol/table_spec.h"

namespace spotps::table {
namespace {

using testing::ElementsAre;
using testing::FloatEq;
using testing::FloatNear;

// One float32 row of a table with float32 wire values.
class TestRow {
 public:
  explicit TestRow(const pb::TableSpec& spec, uint64_t key = 1)
      : kernel_(make_row_kernel(spec, 1, 0)), row_(kernel_->get_layout().row_bytes / 4, NAN) {
    kernel_->initialize_row(key, get_bytes());
  }
  explicit TestRow(const char* text) : TestRow(*protocol::parse_table_spec(text)) {}

  void apply_update(const std::vector<float>& update, float staleness_fraction = 0,
                    uint8_t admission_epoch = 0) {
    ASSERT_EQ(update.size(), kernel_->get_layout().push_dimension);
    std::byte* const rows[] = {get_bytes()};
    kernel_->apply_updates(rows, std::as_bytes(std::span(update)).data(), staleness_fraction,
                           admission_epoch);
  }

  std::vector<float> get_values() const {
    return {row_.begin(), row_.begin() + kernel_->get_layout().dimension};
  }
  std::byte* get_bytes() { return reinterpret_cast<std::byte*>(row_.data()); }

 private:
  std::unique_ptr<RowKernel> kernel_;
  std::vector<float> row_;
};

TEST(RowKernelTest, OptimizersFollowTheirFormulas) {
  const std::pair<const char*, float> test_cases[] = {
      {"add", 4},
      {"sgd:learning_rate=0.5", -2},
      {"adagrad:learning_rate=0.5:initial_accumulator=9", -4 * 0.5F / 5},
      {"damped-adagrad:learning_rate=0.5:initial_accumulator=9:damping=2", -4.0F / (10 + 8)},
      {"ftrl:learning_rate=0.5:initial_accumulator=9:l1=1:l2=2", -3.0F / (10 + 2)},
      {"ftrl:l1=5", 0},
  };
  for (const auto& [optimizer, expected_value] : test_cases) {
    SCOPED_TRACE(optimizer);
    TestRow scalar_row(fmt::format("t:float32:1:{}", optimizer).c_str());
    scalar_row.apply_update({4}, 0.25F);
    EXPECT_THAT(scalar_row.get_values(), ElementsAre(FloatEq(expected_value)));
    TestRow vector_row(fmt::format("t:float32:3:{}", optimizer).c_str());
    vector_row.apply_update({4, 0, -4}, 0.25F);
    EXPECT_THAT(vector_row.get_values(),
                ElementsAre(FloatEq(expected_value), 0, FloatEq(-expected_value)));
  }
}

TEST(RowKernelTest, FtrlWithoutPenaltiesEqualsDampedAdagrad) {
  TestRow ftrl_row("t:float32:2:ftrl:damping=12:initial_stddev=0.1");
  TestRow adagrad_row("t:float32:2:damped-adagrad:damping=12:initial_stddev=0.1");
  std::mt19937 random(1);
  std::normal_distribution<float> gradient;
  for (int step = 0; step < 100; ++step) {
    const std::vector<float> update = {gradient(random), gradient(random)};
    ftrl_row.apply_update(update, 0.1F);
    adagrad_row.apply_update(update, 0.1F);
  }
  EXPECT_THAT(ftrl_row.get_values(),
              testing::Pointwise(FloatNear(1e-5F), adagrad_row.get_values()));
}

TEST(RowKernelTest, ColumnGroupsHaveTheirOwnRatesAndAccumulators) {
  pb::TableSpec spec =
      *protocol::parse_table_spec("t:float32:1:adagrad:learning_rate=1:initial_accumulator=9");
  pb::ColumnGroup& factors = *spec.add_column_groups();
  factors.set_column_count(2);
  factors.set_learning_rate(2);
  factors.set_initial_accumulator(11);
  factors.set_shares_accumulator(true);
  spec.set_dimension(3);
  ASSERT_EQ(protocol::make_row_layout(spec).row_bytes, 20);
  TestRow row(spec);
  row.apply_update({4, 1, 7});  // The factors' mean square is 25.
  EXPECT_THAT(row.get_values(),
              ElementsAre(FloatEq(-0.8F), FloatEq(-2.0F / 6), FloatEq(-14.0F / 6)));
}

// Expiry adds metadata to a row, which selects the kernel that updates one row at a time.
TEST(RowKernelTest, BatchedAdagradEqualsRowByRowUpdatesAlsoForRepeatedRows) {
  pb::TableSpec spec = *protocol::parse_table_spec("t:float32:1:damped-adagrad:initial_stddev=1");
  pb::ColumnGroup factors = spec.column_groups(0);
  factors.set_column_count(16);
  factors.set_learning_rate(2);
  factors.set_shares_accumulator(true);
  *spec.add_column_groups() = factors;
  spec.set_dimension(17);
  pb::TableSpec expiring_spec = spec;
  expiring_spec.set_expiry_run_count(1);
  constexpr size_t kRowCount = 40;
  std::vector<TestRow> actual_rows;
  std::vector<TestRow> expected_rows;
  for (uint64_t key = 0; key < kRowCount; ++key) {
    actual_rows.emplace_back(spec, key);
    expected_rows.emplace_back(expiring_spec, key);
  }
  std::mt19937 random(1);
  std::normal_distribution<float> gradient;
  std::vector<std::byte*> rows(150);
  std::vector<float> updates;
  for (std::byte*& row : rows) {
    const size_t row_index = random() % kRowCount;
    row = actual_rows[row_index].get_bytes();
    std::vector<float> update(spec.dimension());
    for (float& value : update) value = updates.emplace_back(gradient(random));
    expected_rows[row_index].apply_update(update, 0.1F);
  }
  make_row_kernel(spec, 1, 0)
      ->apply_updates(rows, std::as_bytes(std::span(updates)).data(), 0.1F, 0);
  for (size_t index = 0; index < kRowCount; ++index) {
    EXPECT_EQ(actual_rows[index].get_values(), expected_rows[index].get_values());
  }
}

TEST(RowKernelTest, KeyIsTrainedAndExportedFromItsAdmission) {
  pb::TableSpec spec = *protocol::parse_table_spec("t:float32:1:sgd:learning_rate=1");
  spec.set_admission_count(4);
  TestRow row(spec);
  row.apply_update({1, 3});
  EXPECT_THAT(row.get_values(), ElementsAre(0));
  EXPECT_FALSE(protocol::is_row_exported(spec, protocol::make_row_layout(spec), row.get_bytes()));
  row.apply_update({2, 1e9});
  row.apply_update({3, -5});
  EXPECT_THAT(row.get_values(), ElementsAre(-5));
  EXPECT_TRUE(protocol::is_row_exported(spec, protocol::make_row_layout(spec), row.get_bytes()));
}

TEST(RowKernelTest, UpdateRestartsExpiry) {
  const pb::TableSpec spec = *protocol::parse_table_spec("t:float32:1:add:expiry_runs=1");
  const protocol::RowLayout layout = protocol::make_row_layout(spec);
  TestRow row(spec);
  protocol::convert_row_for_next_job(layout, TestRow(spec).get_bytes(), layout, row.get_bytes());
  EXPECT_FALSE(protocol::is_row_exported(spec, layout, row.get_bytes()));
  row.apply_update({0});
  EXPECT_TRUE(protocol::is_row_exported(spec, layout, row.get_bytes()));
}

TEST(RowKernelTest, AbsentRowReadsAsItsInitialRow) {
  for (const char* text : {"t:float32:1:sgd", "t:float32:1000:adagrad:initial_stddev=0.5"}) {
    pb::TableSpec spec = *protocol::parse_table_spec(text);
    spec.mutable_intercept()->set_key(7);
    spec.mutable_intercept()->set_initial_value(-3);
    for (const uint64_t key : {uint64_t{0}, uint64_t{7}, UINT64_MAX}) {
      std::vector<float> values(spec.dimension(), NAN);
      const std::byte* const rows[] = {nullptr};
      make_row_kernel(spec, 1, 0)
          ->read_rows({&key, 1}, rows, reinterpret_cast<std::byte*>(values.data()));
      EXPECT_EQ(values, TestRow(spec, key).get_values());
      EXPECT_EQ(values[0] == -3, key == 7);
    }
  }
}

TEST(RowKernelTest, InitialValuesHaveTheRequestedDeviation) {
  double sum = 0;
  double square_sum = 0;
  for (const float value : TestRow("t:float32:10000:add:initial_stddev=0.5").get_values()) {
    sum += value;
    square_sum += value * value;
  }
  EXPECT_NEAR(sum / 10000, 0, 0.02);
  EXPECT_NEAR(std::sqrt(square_sum / 10000), 0.5, 0.01);
}

// A stored job's absent rows depend on these bits.
TEST(RowKernelTest, InitialValuesAreConsecutiveFieldsOfTheKeysHashes) {
  const uint64_t first_input = base::mix64(base::mix64(base::mix64(/*seed*/ 1)) ^ /*key*/ 5);
  const std::vector<float> values =
      TestRow(*protocol::parse_table_spec("t:float32:19:add:initial_stddev=0.5"), 5).get_values();
  for (size_t column = 0; column < values.size(); ++column) {
    const auto field =
        static_cast<int16_t>(base::mix64(first_input + column / 4) >> (column % 4 * 16));
    EXPECT_EQ(values[column], (field + 0.5F) * (0.5F * (1.7320508F / 32768))) << column;
  }
}

TEST(RowKernelTest, IntegersWrapAndRepeatedRowsAccumulate) {
  const auto kernel = make_row_kernel(*protocol::parse_table_spec("t:int64:2:add"), 1, 0);
  int64_t row[] = {INT64_MAX, 5};
  std::byte* const rows[] = {reinterpret_cast<std::byte*>(row), reinterpret_cast<std::byte*>(row)};
  const int64_t updates[] = {1, -2, 1, -4};
  kernel->apply_updates(rows, reinterpret_cast<const std::byte*>(updates), 0, 0);
  EXPECT_THAT(row, ElementsAre(INT64_MIN + 1, -1));
}

TEST(RowKernelTest, DetectsNonFiniteUpdates) {
  const auto float_kernel = make_row_kernel(*protocol::parse_table_spec("t:float32:1:add"), 1, 0);
  const auto bfloat_kernel =
      make_row_kernel(*protocol::parse_table_spec("t:float32:1:add:wire=bfloat16"), 1, 0);
  for (const float value : {3e38F, 0.0F, NAN, INFINITY, -INFINITY}) {
    std::vector<float> floats(37, 1);
    std::vector<uint16_t> bfloats(37, base::encode_bfloat16(1));
    floats.back() = value;
    bfloats.back() = std::bit_cast<uint32_t>(value) >> 16;
    EXPECT_EQ(float_kernel->are_updates_finite(std::as_bytes(std::span(floats))),
              std::isfinite(value));
    EXPECT_EQ(bfloat_kernel->are_updates_finite(std::as_bytes(std::span(bfloats))),
              std::isfinite(value));
  }
}

// Replicas on different machines and builds must agree, so the exact bits are part of the format.
TEST(RowKernelTest, ResultBitsAreStable) {
  uint64_t digest = 0;
  for (const char* text : {"t:float32:1:damped-adagrad", "t:float32:19:sgd:initial_stddev=1",
                           "t:float32:19:damped-adagrad", "t:float32:19:ftrl:l1=0.1:damping=3"}) {
    for (const bool shares_accumulator : {false, true}) {
      pb::TableSpec spec = *protocol::parse_table_spec(text);
      spec.mutable_column_groups(0)->set_shares_accumulator(shares_accumulator);
      TestRow row(spec);
      uint64_t counter = 0;
      for (int step = 0; step < 50; ++step) {
        std::vector<float> update(spec.dimension());
        for (float& value : update) value = static_cast<int32_t>(base::mix64(++counter)) * 1e-9F;
        row.apply_update(update, 0.03F);
      }
      digest =
          base::hash_bytes({row.get_bytes(), protocol::make_row_layout(spec).row_bytes}, digest);
    }
  }
  EXPECT_EQ(digest, 6472768342078545637U);
}

TEST(RowKernelTest, AdmissionCountsTheOccurrencesOfOneEpoch) {
  const struct {
    const char* name;
    std::vector<uint8_t> epochs;  // Of the occurrences.
    bool is_admitted;
  } test_cases[] = {
      {"two in each epoch", {0, 0, 1, 1, 2, 2}, false},
      {"three in a later epoch", {0, 1, 1, 1}, true},
      {"a late commit does not count", {1, 1, 0}, false},
      {"a late commit does not reset the count", {1, 1, 0, 1}, true},
      {"first seen in epoch 200", {200, 200, 200}, true},
      {"the epoch wraps", {255, 0, 0, 0}, true},
  };
  for (const auto& test_case : test_cases) {
    TestRow row("t:float32:1:sgd:admission_count=3");
    for (const uint8_t epoch : test_case.epochs) row.apply_update({1, 1}, 0, epoch);
    EXPECT_EQ(row.get_values()[0] != 0, test_case.is_admitted) << test_case.name;
  }
}

}  // namespace
}  // namespace spotps::table
