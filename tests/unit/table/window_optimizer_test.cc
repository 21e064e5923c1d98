#include <gmock/gmock.h>

#include "protocol/table_spec.h"
#include "table/adam_step_counts.h"
#include "table/shard_rows.h"

namespace spotps::table {
namespace {

using protocol::Operation;
using testing::ElementsAre;
using testing::FloatNear;
using testing::Pointwise;

constexpr std::array<uint64_t, 1> kKeys = {7};

// Uses only integer arithmetic, so the values are the same with every standard library.
std::vector<float> generate_values(size_t count, uint64_t seed) {
  std::vector<float> values(count);
  for (float& value : values) value = static_cast<int16_t>(seed = base::mix64(seed)) / 1024.0F;
  return values;
}

// One row in a job of 400 clocks, so that muon's first step is learning_rate / 20.
class WindowedRow {
 public:
  explicit WindowedRow(const std::string& table, uint32_t rule_version = protocol::kRuleVersion)
      : schema_(make_spec(table, rule_version)) {}

  // prefix is the values, and optionally the descriptors; the remaining state is zero.
  void assign_row(std::vector<float> prefix, Operation operation = Operation::kAssign) {
    prefix.resize(schema_.get_kernel(0).get_layout().row_bytes / sizeof(float));
    apply_values(operation, prefix);
  }
  void add_gradient(const std::vector<float>& values) { apply_values(Operation::kUpdate, values); }
  void close_window(protocol::Clock clock) { rows_->close_window(clock, clock + 1); }

  std::vector<float> read_values() const {
    std::vector<float> values(schema_.get_kernel(0).get_layout().dimension);
    rows_->read_slice(
        protocol::decode_slices(protocol::encode_slice(0, 0, Operation::kRead, kKeys))->front(),
        reinterpret_cast<std::byte*>(values.data()));
    return values;
  }

  void restore_from_scan() {
    const base::Buffer packed_rows = ShardCursor(rows_, 1 << 20).read_chunk().packed_rows;
    rows_ = make_rows();
    ASSERT_TRUE(rows_->insert_packed_rows(0, packed_rows.span()).ok());
  }

 private:
  static pb::JobSpec make_spec(const std::string& table, uint32_t rule_version) {
    pb::JobSpec spec;
    spec.set_rule_version(rule_version);
    spec.set_shard_count(1);
    spec.set_clock_count(400);
    *spec.add_tables() = *protocol::parse_table_spec(table);
    return spec;
  }
  std::shared_ptr<ShardRows> make_rows() const {
    return std::make_shared<ShardRows>(schema_, std::make_shared<MemoryPool>(4096), 7);
  }
  void apply_values(Operation operation, const std::vector<float>& values) {
    const base::Buffer payload =
        protocol::encode_slice(0, 0, operation, kKeys, std::as_bytes(std::span(values)));
    rows_->apply_slice(protocol::decode_slices(payload)->front(), 0);
  }

  TableSchema schema_;
  std::shared_ptr<ShardRows> rows_ = make_rows();
};

TEST(WindowOptimizerTest, MuonAddsToAnAdditiveMatrixEvenInTheLastWindow) {
  WindowedRow row("w:float32:2:muon:learning_rate=20:weight_decay=40");
  row.assign_row({1, 2, 1, 2, protocol::kAdditiveStepScale, -1});
  row.add_gradient({0.5, -3});
  row.add_gradient({0.25, 0});
  row.close_window(399);
  EXPECT_THAT(row.read_values(), testing::ElementsAre(1.75, -1));
}

TEST(WindowOptimizerTest, MuonStepsAlongTheWindowSumWhenItCloses) {
  WindowedRow row("w:float32:2:muon:learning_rate=20:weight_decay=40");
  row.assign_row({1, 1});
  row.add_gradient({1, -4});
  row.add_gradient({2, 0});
  EXPECT_THAT(row.read_values(), ElementsAre(1, 1));
  row.close_window(0);
  EXPECT_THAT(row.read_values(), Pointwise(FloatNear(1e-6), {0.9F - 0.6F, 0.9F + 0.8F}));
}

TEST(WindowOptimizerTest, ValuesWithoutGradientsDoNotChange) {
  for (const auto& [optimizer, rule_version] :
       {std::pair{"muon", protocol::kRuleVersion}, std::pair{"adam", 2U}}) {
    SCOPED_TRACE(optimizer);
    WindowedRow row(fmt::format("w:float32:6:{}:weight_decay=5", optimizer), rule_version);
    row.assign_row({1, 2, 3, 4, 5, 6, /* 2 x 2 */ 2, 2, 1, 1, /* 1 x 2 */ 1, 2, 1, 1});
    row.add_gradient({1, 0, 2, 0, 0, 0});
    row.close_window(0);
    EXPECT_THAT(row.read_values(), ElementsAre(testing::Lt(1), 2, testing::Lt(3), 4, 5, 6));
  }
}

TEST(WindowOptimizerTest, AdamDecaysEveryValueOfAParameterWithAGradient) {
  WindowedRow row("w:float32:6:adam:learning_rate=0.1:weight_decay=5");
  row.assign_row({2, 2, 2, 2, 2, 2, /* a vector */ 1, 2, 1, 0, /* 2 x 1 and a bias */ 2, 2, 1, 1});
  row.add_gradient({1, 0, 1, 0, 0, 0});
  row.close_window(0);
  EXPECT_THAT(row.read_values(), Pointwise(FloatNear(1e-5), {0.9, 1.0, 0.9, 2.0, 1.0, 2.0}));
}

TEST(WindowOptimizerTest, AdamCountsTheStepsOfEachParameter) {
  WindowedRow row("w:float32:3:adam:learning_rate=1");
  row.assign_row({0, 0, 0, /* a weight and a bias */ 1, 2, 1, 1, /* a vector */ 1, 1, 1, 0});
  for (protocol::Clock clock = 0; clock < 100; ++clock) {
    row.add_gradient({1, clock >= 90 ? 1.0F : 0, clock >= 95 ? 1.0F : 0});
    row.close_window(clock);
    row.restore_from_scan();
  }
  EXPECT_THAT(row.read_values(), Pointwise(FloatNear(2e-3), {-100, -10, -5}));
}

TEST(WindowOptimizerTest, FindsTheStepCountOfAnEarlierReleasesRow) {
  float bias_correction = 0;
  for (uint32_t step_count = 0; step_count < 1000; ++step_count) {
    ASSERT_EQ(find_step_count(bias_correction), step_count);
    bias_correction = 0.999F * bias_correction + (1 - 0.999F);
  }
  EXPECT_EQ(find_step_count(1), kMaxAdamStepCount);
  EXPECT_THAT(compute_bias_corrections(kMaxAdamStepCount), ElementsAre(1, 1));
}

TEST(WindowOptimizerTest, IgnoresDescriptorsThatDoNotFitTheRow) {
  WindowedRow expected_row("w:float32:2:muon");
  expected_row.add_gradient({3, 4});
  expected_row.close_window(0);
  for (const float count : {-1.0F, 0.5F, 2.0F, 1e30F}) {
    WindowedRow row("w:float32:2:muon");
    row.assign_row({0, 0, count, count, 1, 1});
    row.add_gradient({3, 4});
    row.close_window(0);
    EXPECT_EQ(row.read_values(), expected_row.read_values()) << count;
  }
}

TEST(WindowOptimizerTest, AScanOfAnOpenWindowContinuesWithTheSameBits) {
  for (const std::string optimizer : {"muon", "adam"}) {
    WindowedRow row("w:float32:12:" + optimizer);
    WindowedRow restored_row("w:float32:12:" + optimizer);
    for (protocol::Clock clock = 0; clock < 9; ++clock) {
      // Some windows have no gradient, and others none after the scan.
      for (int index = 0; index < clock % 3; ++index) {
        row.add_gradient(generate_values(12, clock + index));
        restored_row.add_gradient(generate_values(12, clock + index));
      }
      restored_row.restore_from_scan();
      row.close_window(clock);
      restored_row.close_window(clock);
      ASSERT_EQ(restored_row.read_values(), row.read_values()) << optimizer << " at " << clock;
    }
    EXPECT_THAT(row.read_values(), testing::Each(testing::Ne(0)));
  }
}

TEST(AssignIfAbsentTest, TheFirstAssignmentWins) {
  WindowedRow row("w:float32:2:sgd:learning_rate=1:initial_stddev=1");
  row.assign_row({1, 2}, Operation::kAssignIfAbsent);
  row.add_gradient({4, 4});
  row.assign_row({8, 9}, Operation::kAssignIfAbsent);
  EXPECT_THAT(row.read_values(), ElementsAre(-3, -2));
}

// An unfinished job of an earlier release must replay its commits to the same bits.
TEST(RuleVersionTest, OnlyVersion0MovesAValueWithoutAGradient) {
  for (const uint32_t rule_version : {0U, protocol::kRuleVersion}) {
    SCOPED_TRACE(rule_version);
    WindowedRow ftrl_row("t:float32:2:ftrl:l1=1", rule_version);
    ftrl_row.assign_row({1, 1});
    ftrl_row.add_gradient({1, 0});
    EXPECT_EQ(ftrl_row.read_values()[1] != 1, rule_version == 0);

    WindowedRow adam_row("t:float32:2:adam", rule_version);
    adam_row.assign_row({1, 1, /*row_count=*/1, /*column_count=*/2, 1, 1});
    adam_row.add_gradient({1, 1});
    adam_row.close_window(0);
    const float bias = adam_row.read_values()[1];
    adam_row.add_gradient({1, 0});
    adam_row.close_window(1);
    EXPECT_EQ(adam_row.read_values()[1] != bias, rule_version == 0);
  }
}

// Returns the hash of the values after windows that train all columns, only biases, and no biases.
uint64_t hash_trained_row(const std::string& optimizer, uint32_t rule_version) {
  constexpr size_t kColumnCount = 21;
  constexpr size_t kDimension = (40 + 9 + 1) * kColumnCount;
  WindowedRow row(fmt::format("t:float32:{}:{}:weight_decay=3", kDimension, optimizer),
                  rule_version);
  std::vector<float> prefix = generate_values(kDimension, 9);
  prefix.insert(prefix.end(),
                {40, kColumnCount, 2, 1, 9, kColumnCount, 1, -1, 1, kColumnCount, 1, 0});
  row.assign_row(prefix);
  for (protocol::Clock clock = 0; clock < 6; ++clock) {
    std::vector<float> gradients = generate_values(kDimension, clock);
    for (size_t index = 0; index < kDimension; ++index) {
      const bool is_bias = index % kColumnCount == kColumnCount - 1;
      if (index % 11 == 0 || clock % 3 == (is_bias ? 2 : 1)) gradients[index] = 0;
    }
    row.add_gradient(gradients);
    row.close_window(clock);
  }
  const std::vector<float> values = row.read_values();
  return base::hash_bytes(std::as_bytes(std::span(values)));
}

// The hashes of versions 0 and 1 are those of release 0.4.0.
TEST(RuleVersionTest, EachVersionKeepsTheBitsOfItsSteps) {
  EXPECT_EQ(hash_trained_row("muon", 0), 11122673854863403186U);
  EXPECT_EQ(hash_trained_row("muon", 1), 9407969366936172299U);
  EXPECT_EQ(hash_trained_row("adam", 0), 10599761459493147470U);
  EXPECT_EQ(hash_trained_row("adam", 1), 14442816485961017587U);
  EXPECT_EQ(hash_trained_row("muon", 2), 8749580281179871416U);
  EXPECT_EQ(hash_trained_row("adam", 2), 14442816485961017587U);
  EXPECT_EQ(hash_trained_row("muon", 3), 8749580281179871416U);
  EXPECT_EQ(hash_trained_row("adam", 3), 17502146932863858639U);
}

TEST(RuleVersionTest, OnlyVersion0TakesAKeyThatIsNotAdmittedForPresent) {
  for (const uint32_t rule_version : {0U, protocol::kRuleVersion}) {
    WindowedRow row("t:float32:1:add:admission_count=5", rule_version);
    row.add_gradient({1, /*occurrence_count=*/1});
    row.assign_row({7}, Operation::kAssignIfAbsent);
    EXPECT_THAT(row.read_values(), ElementsAre(rule_version == 0 ? 0 : 7));
  }
}

}  // namespace
}  // namespace spotps::table
