#include <gmock/gmock.h>

#include "protocol/table_spec.h"
#include "table/row_kernel.h"

namespace spotps::table {
namespace {

using testing::ElementsAre;

// One row of a float32 table that blends updates.
class BlendedRow {
 public:
  explicit BlendedRow(std::string_view table_text, uint32_t factor_count = 0) {
    pb::TableSpec spec = *protocol::parse_table_spec(table_text);
    spec.set_blends_updates(true);
    if (factor_count > 0) {
      pb::ColumnGroup factors = spec.column_groups(0);
      factors.set_column_count(factor_count);
      factors.set_shares_accumulator(true);
      *spec.add_column_groups() = factors;
      spec.set_dimension(1 + factor_count);
    }
    EXPECT_TRUE(protocol::validate_table_spec(spec).ok());
    kernel_ = make_row_kernel(spec, 1, 0);
    row_.resize(kernel_->get_layout().row_bytes);
    kernel_->initialize_row(kKey, row_.data());
  }

  // Returns the next pull.
  std::vector<float> push_update(const std::vector<float>& update) {
    SPOTPS_CHECK(update.size() == kernel_->get_layout().push_dimension);
    std::byte* const row = row_.data();
    kernel_->apply_updates({&row, 1}, reinterpret_cast<const std::byte*>(update.data()), 0.5F);
    std::vector<float> values(kernel_->get_layout().pull_dimension);
    kernel_->read_rows({&kKey, 1}, {&row, 1}, reinterpret_cast<std::byte*>(values.data()));
    return values;
  }

 private:
  static constexpr uint64_t kKey = 7;

  std::unique_ptr<RowKernel> kernel_;
  std::vector<std::byte> row_;
};

TEST(BlendedUpdatesTest, ContractionInterpolatesBetweenAddingAndReplacing) {
  BlendedRow row("w:float32:1:damped-adagrad");
  EXPECT_THAT(row.push_update({2, 3, 0}), ElementsAre(2, 3));
  EXPECT_THAT(row.push_update({2, 3, 0}), ElementsAre(4, 6));
  EXPECT_THAT(row.push_update({2, 1, 0.25}), ElementsAre(5, 7));
  EXPECT_THAT(row.push_update({-1, 1, 1}), ElementsAre(-1, 8));
}

TEST(BlendedUpdatesTest, EachGroupHasItsOwnAccumulatorAndContraction) {
  for (const uint32_t factor_count : {3, 16}) {
    BlendedRow row("w:float32:1:adagrad", factor_count);
    std::vector<float> update(1 + factor_count, 4);
    update.insert(update.end(), {1, 0.5, 10, 0.25});
    row.push_update(update);
    std::vector<float> expected_values(1 + factor_count, 7);
    expected_values[0] = 6;
    expected_values.insert(expected_values.end(), {2, 20});
    EXPECT_EQ(row.push_update(update), expected_values);
  }
}

TEST(BlendedUpdatesTest, SgdHasNoState) {
  EXPECT_THAT(BlendedRow("w:float32:1:sgd").push_update({2, 3, 0}), ElementsAre(2));
}

TEST(BlendedUpdatesTest, FtrlKeepsAWeightAtZeroUntilItsChangesExceedThePenalty) {
  BlendedRow row("w:float32:1:ftrl:learning_rate=1:l1=3");
  EXPECT_EQ(row.push_update({2, 0, 0})[0], 0);
  EXPECT_EQ(row.push_update({2, 0, 0})[0], 1);
}

TEST(BlendedUpdatesTest, UpdatesBeforeAdmissionAreDiscarded) {
  BlendedRow row("w:float32:1:adagrad:admission_count=3");
  EXPECT_THAT(row.push_update({2, 3, 0, 2}), ElementsAre(0, 0));
  EXPECT_THAT(row.push_update({2, 3, 0, 1}), ElementsAre(2, 3));
}

}  // namespace
}  // namespace spotps::table
