#include "etcd/seed_selection.h"

#include <gtest/gtest.h>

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
      {"seed term before revision", make_log_report(2, 99), empty, make_log_report(3, 9), "c"},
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

TEST(PlanRecoveryTest, GivesUpOnlyOnTrialsThatMayLackAQuorum) {
  // Coordinator "a" is the seed; a coordinator's address is also its peer URL.
  const auto make_report = [](uint64_t member_id, int64_t revision, uint64_t seed_term = 1) {
    pb::MemberReport report = make_log_report(seed_term, revision);
    report.mutable_log()->set_member_id(member_id);
    return report;
  };
  const pb::MemberReport b = make_report('b', 7);
  const pb::MemberReport c = make_report('c', 8);
  const pb::MemberReport empty = make_empty_report();
  const struct {
    const char* name;
    std::string registered_voters;
    pb::MemberReport b, c;
    int failure_count;
    RecoveryPlan expected_plan;
  } test_cases[] = {
      {"three logs", "abc", b, c, 99, {{"c", "b"}, false, true}},
      {"empty disk", "abc", b, empty, 99, {{"b"}, false, true}},
      {"replaced identity", "abc", b, make_report('x', 8), 99, {{"b"}, false, true}},
      {"earlier seed term", "abc", b, make_report('c', 99, 0), 99, {{"b"}, false, true}},
      {"two empty disks", "abc", empty, empty, 0, {{"b"}, true, false}},
      {"two empty disks, after failures", "abc", empty, empty, 2, {{}, true, false}},
      {"replacement in progress", "ab", b, c, 0, {{"b"}, false, false}},
      {"replacement and an empty disk", "ab", empty, c, 0, {}},
      {"deregistered seed", "bc", b, c, 0, {}},
      {"no records", "", b, c, 0, {{"c", "b"}, false, false}},
      {"no records, after failures", "", b, c, 2, {{"c"}, false, false}},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    pb::MemberReport a = make_report('a', 9);
    for (const char voter : test_case.registered_voters) {
      a.mutable_log()->mutable_records()->set_is_initialized(true);
      (*a.mutable_log()->mutable_records()->mutable_voter_ids())[std::string(1, voter)] =
          static_cast<uint8_t>(voter);
    }
    const RecoveryPlan plan =
        plan_recovery({{"a", a}, {"b", test_case.b}, {"c", test_case.c}}, "a", {"a", "b", "c"},
                      test_case.failure_count, /*accepts_data_loss=*/true);
    EXPECT_EQ(plan.partners, test_case.expected_plan.partners);
    EXPECT_EQ(plan.uses_empty_log, test_case.expected_plan.uses_empty_log);
    EXPECT_EQ(plan.needs_whole_log, test_case.expected_plan.needs_whole_log);
  }
}

TEST(PlanRecoveryTest, OmitsANecessaryTrialOnlyIfDataLossIsAccepted) {
  const struct {
    const char* name;
    std::string registered_urls;  // Of the members 0, 1 and 2.
    size_t log_count;
    size_t expected_partner_count;  // After many failures, without the acceptance.
    bool is_trial_necessary;
  } test_cases[] = {
      {"two empty disks", "abc", 1, 1, true},
      {"changed addresses", "xyz", 3, 2, true},
      {"changed addresses and two empty disks", "xyz", 1, 0, true},
      {"no records", "", 3, 2, true},
      {"replacement in progress", "ab", 3, 0, false},
  };
  const std::vector<std::string> peer_urls = {"a", "b", "c"};
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    MemberReports reports;
    for (size_t index = 0; index < peer_urls.size(); ++index) {
      pb::MemberReport report = make_log_report(1, 9);
      report.mutable_log()->set_member_id(index);
      reports[peer_urls[index]] = index < test_case.log_count ? report : make_empty_report();
    }
    pb::MembershipRecords& records = *reports["a"].mutable_log()->mutable_records();
    for (size_t index = 0; index < test_case.registered_urls.size(); ++index) {
      records.set_is_initialized(true);
      (*records.mutable_voter_ids())[test_case.registered_urls.substr(index, 1)] = index;
    }
    const RecoveryPlan plan = plan_recovery(reports, "a", peer_urls, 99, false);
    EXPECT_EQ(plan.partners.size(), test_case.expected_partner_count);
    EXPECT_EQ(plan.may_lose_writes, test_case.is_trial_necessary && plan.partners.empty());
    const RecoveryPlan accepted_plan = plan_recovery(reports, "a", peer_urls, 99, true);
    EXPECT_TRUE(accepted_plan.partners.empty());
    EXPECT_EQ(accepted_plan.may_lose_writes, test_case.is_trial_necessary);
  }
}

}  // namespace
}  // namespace spotps::etcd
