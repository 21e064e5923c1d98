#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "migration/legacy_update_rule.h"
#include "protocol/table_spec.h"

namespace spotps::migration {
namespace {

TEST(LegacyZeroGradientTest, FtrlShrinksAValueWithoutAGradientAsItsReleaseDid) {
  const LegacyUpdateRule rule(pb::JobSpec(), *protocol::parse_table_spec("t:float32:2:ftrl:l1=1"),
                              /*table_index=*/0);
  std::vector<float> row = {1, 1};
  row.resize(rule.get_kernel().get_layout().row_bytes / sizeof(float));
  const std::array<float, 2> gradients = {1, 0};
  rule.apply_update(reinterpret_cast<std::byte*>(row.data()),
                    reinterpret_cast<const std::byte*>(gradients.data()), /*staleness_fraction=*/0);
  EXPECT_LT(row[0], 1);
  EXPECT_LT(row[1], 1);
}

}  // namespace
}  // namespace spotps::migration
