#include "etcd/seed_selection.h"

#include <gtest/gtest.h>

#include "etcd/cluster_identity.h"

namespace spotps::etcd {
namespace {

pb::MemberReport make_empty_report() {
  pb::MemberReport report;
  report.set_is_inspected(true);
  return report;
}

pb::MemberReport make_log_report(uint64_t seed_term, int64_t revision, uint64_t cluster_id = 7) {
  pb::MemberReport report = make_empty_report();
  report.mutable_log()->mutable_records()->set_cluster_id(cluster_id);
  report.mutable_log()->mutable_records()->set_seed_term(seed_term);
  report.mutable_log()->set_revision(revision);
  return report;
}

pb::MemberReport make_legacy_report(uint64_t raft_term, uint64_t last_index) {
  pb::MemberReport report = make_log_report(2, static_cast<int64_t>(last_index));
  report.mutable_log()->mutable_legacy_log_end()->set_term(raft_term);
  report.mutable_log()->mutable_legacy_log_end()->set_index(last_index);
  return report;
}

pb::MemberReport make_branch_report(uint64_t seed_term, uint64_t branch_term, uint64_t nonce) {
  pb::MemberReport report = make_log_report(seed_term, 5);
  pb::HistoryBranch& branch = *report.mutable_log()->mutable_records()->add_branches();
  branch.set_seed_term(branch_term);
  branch.set_nonce(nonce);
  return report;
}

// Returns the log of a seed that has imported source, and then made write_count writes.
pb::MemberReport make_seeded_report(const pb::MemberReport& source, uint64_t seed_term,
                                    uint64_t nonce, uint64_t write_count) {
  pb::MemberReport report = make_log_report(seed_term, 5);
  pb::LogSummary& log = *report.mutable_log();
  log.mutable_records()->set_seed_nonce(nonce);
  extend_lineage(source.log(), *log.mutable_records());
  log.set_write_count(source.log().write_count() + write_count);
  return report;
}

TEST(SelectSeedTest, SelectsTheFreshestLogOrRefuses) {
  const pb::MemberReport empty = make_empty_report();
  pb::MemberReport corrupt = empty;
  corrupt.set_has_corrupt_log(true);
  const pb::MemberReport backup = make_seeded_report(empty, 0, 1, 10);
  const pb::MemberReport restored = make_seeded_report(backup, 1, 2, 3);
  const struct {
    const char* name;
    pb::MemberReport a, b, c;
    std::string expected_seed;  // Empty for an error.
  } test_cases[] = {
      {"first start", empty, empty, empty, "a"},
      {"one log", empty, empty, make_log_report(2, 9), "c"},
      {"longest log", make_log_report(2, 8), make_log_report(2, 9), empty, "b"},
      {"seed term before revision", make_log_report(2, 99), empty, make_log_report(3, 9), "c"},
      {"longest legacy log", make_legacy_report(4, 8), make_legacy_report(4, 9), empty, "b"},
      {"legacy log of a deposed leader", make_legacy_report(4, 99), make_legacy_report(5, 9), empty,
       "b"},
      {"flushed log before legacy log", make_legacy_report(4, 99), empty, make_log_report(2, 9),
       "c"},
      {"tie", empty, make_log_report(2, 9), make_log_report(2, 9), "b"},
      {"a member runs", make_log_report(2, 9), empty, pb::MemberReport(), ""},
      {"only log is corrupt", empty, corrupt, empty, ""},
      {"two other logs are intact", corrupt, make_log_report(2, 9), make_log_report(2, 8), "b"},
      {"two corrupt logs", corrupt, make_log_report(2, 9), corrupt, ""},
      {"a corrupt log and an empty disk", corrupt, make_log_report(2, 9), empty, ""},
      {"one foreign disk", make_log_report(9, 9, 8), make_log_report(2, 8), make_log_report(2, 9),
       "c"},
      {"no majority of one cluster", make_log_report(9, 9, 8), make_log_report(2, 9), empty, ""},
      {"disks from before a branch", make_log_report(2, 99), make_log_report(2, 99),
       make_branch_report(3, 3, 1), "c"},
      {"one branch", make_branch_report(3, 3, 1), make_branch_report(4, 3, 1), empty, "b"},
      {"a branch missed a seed", make_log_report(3, 99), empty, make_branch_report(3, 3, 1), ""},
      {"a seed missed a branch", make_log_report(4, 9), empty, make_branch_report(3, 3, 1), ""},
      {"ancestor", make_seeded_report(empty, 0, 1, 99), restored, empty, "b"},
      {"repeated seed term", make_seeded_report(backup, 1, 3, 99), restored, restored, ""},
      {"higher term before a restore", make_seeded_report(backup, 5, 3, 1), restored, restored, ""},
      {"inherited writes", make_seeded_report(backup, 5, 3, 1),
       make_seeded_report(restored, 2, 4, 0), empty, ""},
      {"abandoned seed", make_seeded_report(backup, 1, 3, 0), make_seeded_report(backup, 2, 4, 1),
       empty, "b"},
      {"two branches", make_branch_report(4, 3, 2), empty, make_branch_report(3, 3, 1), ""},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const Result<std::string> seed =
        select_seed({{"a", test_case.a}, {"b", test_case.b}, {"c", test_case.c}}, true);
    EXPECT_EQ(seed.ok() ? *seed : "", test_case.expected_seed);
  }
}

TEST(SelectSeedTest, ProvisionalBranchIsWithdrawnOnlyWhileNothingDependsOnIt) {
  const struct {
    const char* name;
    bool is_provisional;
    uint64_t branch_work_hash, checkpoint_index, returning_work_hash;
    int64_t returning_revision;
    bool is_withdrawn;
  } test_cases[] = {
      {"more work", true, 1, 20, 2, 10, true},
      {"declared lost", false, 1, 20, 2, 10, false},
      {"the branch has work", true, 3, 20, 2, 10, false},
      {"every shard has a checkpoint in the branch", true, 1, 21, 2, 10, false},
      {"longer log with the same work", true, 1, 20, 1, 10, false},
      {"shorter log", true, 1, 20, 2, 8, false},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    pb::MemberReport branch = make_branch_report(3, 3, 1);
    pb::LogSummary& log = *branch.mutable_log();
    log.mutable_work()->set_work_hash(test_case.branch_work_hash);
    log.mutable_work()->set_checkpoint_index(test_case.checkpoint_index);
    if (test_case.is_provisional) {
      pb::LogSummary& origin = *log.mutable_records()->mutable_branches(0)->mutable_origin();
      origin = make_log_report(2, 9).log();
      origin.mutable_work()->set_work_hash(1);
      origin.mutable_work()->set_log_index(20);
    }
    pb::MemberReport returning = make_log_report(2, test_case.returning_revision);
    returning.mutable_log()->mutable_work()->set_work_hash(test_case.returning_work_hash);
    const MemberReports reports = {{"a", returning}, {"b", branch}, {"c", returning}};
    EXPECT_EQ(find_outranking_log(reports, log), test_case.is_withdrawn ? "a" : "");
    const Result<std::string> seed = select_seed(reports, true);
    EXPECT_EQ(seed.ok() ? *seed : "", test_case.is_withdrawn ? "" : "b");
  }
}

TEST(SelectSeedTest, LongerLogOfAnUnfinishedJobOutranksABranchWithoutCommits) {
  const struct {
    const char* name;
    uint64_t branch_work_hash, first_provisional_index, returning_work_hash, returning_log_index;
    bool has_unfinished_job, is_withdrawn;
  } test_cases[] = {
      {"more batches with the same work", 1, 0, 1, 21, true, true},
      {"the same batches", 1, 0, 1, 20, true, false},
      {"more batches between jobs", 1, 0, 1, 21, false, false},
      {"the branch has only created a job", 3, 21, 2, 30, true, true},
      {"the branch has ended a job before", 3, 25, 2, 30, true, false},
      {"the returning job has ended", 3, 21, 2, 30, false, false},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    pb::LogSummary log = make_branch_report(3, 3, 1).log();
    log.mutable_work()->set_work_hash(test_case.branch_work_hash);
    log.mutable_work()->set_first_provisional_index(test_case.first_provisional_index);
    pb::LogSummary& origin = *log.mutable_records()->mutable_branches(0)->mutable_origin();
    origin = make_log_report(2, 9).log();
    origin.mutable_work()->set_work_hash(1);
    origin.mutable_work()->set_log_index(20);
    pb::LogSummary returning = make_log_report(2, 10).log();
    returning.mutable_work()->set_work_hash(test_case.returning_work_hash);
    returning.mutable_work()->set_log_index(test_case.returning_log_index);
    returning.mutable_work()->set_has_unfinished_job(test_case.has_unfinished_job);
    EXPECT_EQ(outranks_branch(returning, log), test_case.is_withdrawn);
  }
}

TEST(SelectSeedTest, RecoveryWithoutACoordinatorAcceptsACorruptLog) {
  pb::MemberReport corrupt = make_empty_report();
  corrupt.set_has_corrupt_log(true);
  const Result<std::string> seed =
      select_seed({{"a", corrupt}, {"b", make_log_report(2, 9)}}, false);
  EXPECT_EQ(seed.ok() ? *seed : "", "b");
}

TEST(SelectSeedTest, SeedsThatNoPeerHasJoinedDoNotMakeLogsDiverge) {
  const pb::MemberReport peer = make_seeded_report(make_empty_report(), 0, 1, 10);
  pb::MemberReport latest = peer;
  for (uint64_t term = 1; term <= 200; ++term) {
    latest = make_seeded_report(latest, term, 1 + term, 0);
  }
  EXPECT_EQ(latest.log().records().lineage_size(), 64);
  const Result<std::string> seed = select_seed({{"a", peer}, {"b", latest}, {"c", peer}}, true);
  EXPECT_EQ(seed.ok() ? *seed : seed.status().message(), "b");
}

TEST(SelectSeedTest, NeverBootstrapsWithoutEveryCoordinator) {
  EXPECT_EQ(select_seed({{"a", make_empty_report()}}, false).status().code(), ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace spotps::etcd
