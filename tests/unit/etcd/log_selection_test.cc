#include "etcd/supervisor/log_selection.h"

#include <gtest/gtest.h>

#include "etcd/supervisor/cluster_identity.h"

namespace spotps::etcd {
namespace {

pb::MemberReport make_empty_report() {
  pb::MemberReport report;
  report.set_is_inspected(true);
  return report;
}

pb::MemberReport make_log_report(uint64_t bootstrap_term, int64_t revision,
                                 uint64_t cluster_id = 7) {
  pb::MemberReport report = make_empty_report();
  report.mutable_log()->mutable_records()->set_cluster_id(cluster_id);
  report.mutable_log()->mutable_records()->set_bootstrap_term(bootstrap_term);
  report.mutable_log()->set_revision(revision);
  return report;
}

pb::MemberReport make_legacy_report(uint64_t raft_term, uint64_t last_index) {
  pb::MemberReport report = make_log_report(2, static_cast<int64_t>(last_index));
  report.mutable_log()->mutable_legacy_log_end()->set_term(raft_term);
  report.mutable_log()->mutable_legacy_log_end()->set_index(last_index);
  return report;
}

pb::MemberReport make_branch_report(uint64_t bootstrap_term, uint64_t branch_term, uint64_t nonce) {
  pb::MemberReport report = make_log_report(bootstrap_term, 5);
  pb::HistoryBranch& branch = *report.mutable_log()->mutable_records()->add_branches();
  branch.set_bootstrap_term(branch_term);
  branch.set_nonce(nonce);
  return report;
}

// Returns the log of a bootstrap that has imported source, and then made write_count writes.
pb::MemberReport make_bootstrapped_report(const pb::MemberReport& source, uint64_t bootstrap_term,
                                          uint64_t nonce, uint64_t write_count) {
  pb::MemberReport report = make_log_report(bootstrap_term, 5);
  pb::LogSummary& log = *report.mutable_log();
  log.mutable_records()->set_bootstrap_nonce(nonce);
  extend_lineage(source.log(), *log.mutable_records());
  log.set_write_count(source.log().write_count() + write_count);
  return report;
}

TEST(SelectLatestLogTest, SelectsTheLatestLogOrRefuses) {
  const pb::MemberReport empty = make_empty_report();
  pb::MemberReport corrupt = empty;
  corrupt.set_has_corrupt_log(true);
  const pb::MemberReport backup = make_bootstrapped_report(empty, 0, 1, 10);
  const pb::MemberReport restored = make_bootstrapped_report(backup, 1, 2, 3);
  const struct {
    const char* name;
    pb::MemberReport a, b, c;
    std::string expected_address;  // Empty for an error.
  } test_cases[] = {
      {"first start", empty, empty, empty, "a"},
      {"one log", empty, empty, make_log_report(2, 9), "c"},
      {"longest log", make_log_report(2, 8), make_log_report(2, 9), empty, "b"},
      {"bootstrap term before revision", make_log_report(2, 99), empty, make_log_report(3, 9), "c"},
      {"longest legacy log", make_legacy_report(4, 8), make_legacy_report(4, 9), empty, "b"},
      {"legacy log of a deposed leader", make_legacy_report(4, 99), make_legacy_report(5, 9), empty,
       "b"},
      {"flushed log before legacy log", make_legacy_report(4, 99), empty, make_log_report(2, 9),
       "c"},
      {"tie", empty, make_log_report(2, 9), make_log_report(2, 9), "b"},
      {"a member runs", make_log_report(2, 9), empty, pb::MemberReport(), ""},
      {"only log is corrupt", empty, corrupt, empty, ""},
      {"two other logs are intact", corrupt, make_log_report(2, 9), make_log_report(2, 8), "b"},
      {"one foreign disk", make_log_report(9, 9, 8), make_log_report(2, 8), make_log_report(2, 9),
       "c"},
      {"no majority of one cluster", make_log_report(9, 9, 8), make_log_report(2, 9), empty, ""},
      {"disks from before a branch", make_log_report(2, 99), make_log_report(2, 99),
       make_branch_report(3, 3, 1), "c"},
      {"one branch", make_branch_report(3, 3, 1), make_branch_report(4, 3, 1), empty, "b"},
      {"a branch missed a bootstrap", make_log_report(3, 99), empty, make_branch_report(3, 3, 1),
       ""},
      {"a bootstrap missed a branch", make_log_report(4, 9), empty, make_branch_report(3, 3, 1),
       ""},
      {"ancestor", make_bootstrapped_report(empty, 0, 1, 99), restored, empty, "b"},
      {"repeated bootstrap term", make_bootstrapped_report(backup, 1, 3, 99), restored, restored,
       ""},
      {"higher term before a restore", make_bootstrapped_report(backup, 5, 3, 1), restored,
       restored, ""},
      {"inherited writes", make_bootstrapped_report(backup, 5, 3, 1),
       make_bootstrapped_report(restored, 2, 4, 0), empty, ""},
      {"abandoned bootstrap", make_bootstrapped_report(backup, 1, 3, 0),
       make_bootstrapped_report(backup, 2, 4, 1), empty, "b"},
      {"two branches", make_branch_report(4, 3, 2), empty, make_branch_report(3, 3, 1), ""},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const Result<std::string> selected_address =
        select_latest_log({{"a", test_case.a}, {"b", test_case.b}, {"c", test_case.c}}, true);
    EXPECT_EQ(selected_address.ok() ? *selected_address : "", test_case.expected_address);
  }
}

TEST(SelectLatestLogTest, BranchOfRelease040DoesNotSupersedeALongerLog) {
  for (const uint64_t returning_write_count : {9, 10, 11}) {
    pb::MemberReport branch = make_branch_report(3, 3, 1);
    pb::HistoryBranch& record = *branch.mutable_log()->mutable_records()->mutable_branches(0);
    record.mutable_origin()->set_write_count(10);
    pb::MemberReport returning = make_log_report(2, 9);
    returning.mutable_log()->set_write_count(returning_write_count);
    const Result<std::string> selected_address =
        select_latest_log({{"a", returning}, {"b", branch}, {"c", returning}}, true);
    EXPECT_EQ(selected_address.ok() ? *selected_address : "",
              returning_write_count > 10 ? "" : "b");
  }
}

TEST(CheckMissingCommitsTest, RefusesALogThatIsTwoWritesAheadOfTheHistory) {
  const pb::MemberReport empty = make_empty_report();
  const auto make_first_log = [&empty](uint64_t write_count) {
    return make_bootstrapped_report(empty, 0, 1, write_count);
  };
  const pb::MemberReport cluster = make_bootstrapped_report(make_first_log(10), 2, 2, 50);
  pb::MemberReport recovered = cluster;
  recovered.mutable_log()->mutable_records()->add_branches()->set_nonce(2);
  pb::MemberReport released = make_log_report(0, 9);
  released.mutable_log()->set_write_count(12);
  const struct {
    const char* name;
    pb::MemberReport cluster, returning;
    bool may_join;
  } test_cases[] = {
      {"lagging", cluster, make_first_log(3), true},
      {"imported", cluster, make_first_log(10), true},
      {"one unacknowledged write", cluster, make_first_log(11), true},
      {"two writes", cluster, make_first_log(12), false},
      {"accepted loss", recovered, make_first_log(12), true},
      {"same bootstrap", make_first_log(3), make_first_log(12), true},
      {"two bootstraps ago", make_bootstrapped_report(cluster, 3, 3, 5), make_first_log(12), false},
      {"abandoned bootstrap", cluster, make_bootstrapped_report(make_first_log(10), 1, 3, 0), true},
      {"other bootstrap", cluster, make_bootstrapped_report(make_first_log(5), 1, 3, 2), false},
      {"without a lineage", cluster, released, false},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const Status status = check_missing_commits(test_case.cluster.log().records(), "b",
                                                test_case.returning.log(), {"a", "b", "c"}, false);
    EXPECT_EQ(status.ok(), test_case.may_join);
    EXPECT_TRUE(status.ok() ||
                status.message().ends_with("`spotps recover --coordinators a,b,c --lost a,c`"));
  }
}

TEST(CheckLogMajorityTest, OneLogRequiresThatBothOthersAreDeclaredLost) {
  const pb::MemberReport log = make_log_report(2, 9);
  pb::MemberReport corrupt = make_empty_report();
  corrupt.set_has_corrupt_log(true);
  const std::optional<pb::MemberReport> others[] = {log, make_empty_report(), corrupt, {}};
  const std::set<std::string> declarations[] = {{}, {"a"}, {"c"}, {"a", "b"}, {"a", "c"}};
  for (const auto& first : others) {
    for (const auto& last : others) {
      MemberReports reports = {{"b", log}};
      if (first) reports["a"] = *first;
      if (last) reports["c"] = *last;
      const bool has_majority = (first && first->has_log()) || (last && last->has_log());
      for (const std::set<std::string>& lost : declarations) {
        const Status status = check_log_majority(reports, {"a", "b", "c"}, lost, false);
        EXPECT_EQ(status.ok(), has_majority || (lost.contains("a") && lost.contains("c")));
        EXPECT_TRUE(status.ok() ||
                    status.message().ends_with("`spotps recover --coordinators a,b,c --lost a,c`"))
            << status.message();
      }
    }
  }
}

TEST(CheckLogMajorityTest, UnusedLogSufficesUntilALaterBootstrapIsAccepted) {
  MemberReports reports = {
      {"a", make_log_report(2, 9)}, {"b", make_empty_report()}, {"c", make_empty_report()}};
  reports["a"].mutable_log()->set_is_unused(true);
  reports["c"].set_bootstrap_term(2);
  EXPECT_TRUE(check_log_majority(reports, {"a", "b", "c"}, {}, false).ok());
  reports["c"].set_bootstrap_term(3);
  EXPECT_FALSE(check_log_majority(reports, {"a", "b", "c"}, {}, false).ok());
}

TEST(SelectLatestLogTest, BootstrapsThatNoPeerHasJoinedDoNotMakeLogsDiverge) {
  const pb::MemberReport peer = make_bootstrapped_report(make_empty_report(), 0, 1, 10);
  pb::MemberReport latest = peer;
  for (uint64_t term = 1; term <= 200; ++term) {
    latest = make_bootstrapped_report(latest, term, 1 + term, 0);
  }
  EXPECT_EQ(latest.log().records().lineage_size(), 64);
  const Result<std::string> selected_address =
      select_latest_log({{"a", peer}, {"b", latest}, {"c", peer}}, true);
  EXPECT_EQ(selected_address.ok() ? *selected_address : selected_address.status().message(), "b");
}

TEST(SelectLatestLogTest, NeverCreatesAClusterWithoutEveryCoordinator) {
  EXPECT_EQ(select_latest_log({{"a", make_empty_report()}}, false).status().code(),
            ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace spotps::etcd
