#include "etcd/seed_selection.h"

#include <gtest/gtest.h>

namespace spotps::etcd {
namespace {

pb::MemberReport make_empty_report() {
  pb::MemberReport report;
  report.set_is_stopped(true);
  return report;
}

pb::MemberReport make_log_report(uint64_t term, uint64_t index, uint64_t cluster_id = 7) {
  pb::MemberReport report = make_empty_report();
  report.mutable_log()->set_cluster_id(cluster_id);
  report.mutable_log()->set_term(term);
  report.mutable_log()->set_index(index);
  return report;
}

TEST(SelectSeedTest, SelectsTheFreshestLogOrRefuses) {
  const pb::MemberReport empty = make_empty_report();
  pb::MemberReport corrupt = empty;
  corrupt.set_has_corrupt_log(true);
  const struct {
    const char* name;
    pb::MemberReport a, b, c;
    std::string expected_seed;  // Empty for an error.
  } test_cases[] = {
      {"first start", empty, empty, empty, "a"},
      {"one log", empty, empty, make_log_report(2, 9), "c"},
      {"longest log", make_log_report(2, 8), make_log_report(2, 9), empty, "b"},
      {"term before index", make_log_report(2, 99), empty, make_log_report(3, 9), "c"},
      {"tie", empty, make_log_report(2, 9), make_log_report(2, 9), "b"},
      {"a member runs", make_log_report(2, 9), empty, pb::MemberReport(), ""},
      {"only log is corrupt", empty, corrupt, empty, ""},
      {"another log is intact", corrupt, make_log_report(2, 9), empty, "b"},
      {"one foreign disk", make_log_report(9, 9, 8), make_log_report(2, 8), make_log_report(2, 9),
       "c"},
      {"no majority of one cluster", make_log_report(9, 9, 8), make_log_report(2, 9), empty, ""},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const Result<std::string> seed =
        select_seed({{"a", test_case.a}, {"b", test_case.b}, {"c", test_case.c}}, true);
    EXPECT_EQ(seed.ok() ? *seed : "", test_case.expected_seed);
  }
}

TEST(SelectSeedTest, NeverBootstrapsWithoutEveryCoordinator) {
  EXPECT_EQ(select_seed({{"a", make_empty_report()}}, false).status().code(), ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace spotps::etcd
