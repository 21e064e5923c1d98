#include "submit/export/commit_history.h"

#include <gtest/gtest.h>

namespace spotps::submit {
namespace {

TEST(HistoryCheckerTest, RequiresEveryUnitExactlyOnce) {
  pb::JobSpec spec;
  spec.set_partition_count(2);
  spec.set_clock_count(2);
  const struct {
    const char* name;
    std::vector<protocol::UnitId> units;
    bool is_valid_prefix;
    bool is_complete;
  } test_cases[] = {
      {"complete", {{1, 0}, {0, 1}, {0, 0}, {1, 1}}, true, true},
      {"missing", {{0, 0}, {0, 1}, {1, 1}}, true, false},
      {"repeated instead of another", {{0, 0}, {0, 1}, {0, 1}, {1, 1}}, false, false},
      {"unknown partition", {{0, 0}, {0, 1}, {0, 2}, {1, 1}}, false, false},
      {"unknown clock", {{0, 0}, {0, 1}, {1, 0}, {2, 0}}, false, false},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    HistoryChecker checker(spec);
    for (const protocol::UnitId unit : test_case.units) checker.add_unit(unit);
    EXPECT_EQ(checker.check_units(/*must_be_complete=*/false).ok(), test_case.is_valid_prefix);
    EXPECT_EQ(checker.check_units(/*must_be_complete=*/true).ok(), test_case.is_complete);
  }
}

}  // namespace
}  // namespace spotps::submit
