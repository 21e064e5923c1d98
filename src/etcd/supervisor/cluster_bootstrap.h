#pragma once

#include "etcd/supervisor/local_member.h"

namespace spotps::etcd {

// A stopped member's part in the start of a new etcd cluster. All coordinators publish a report of
// their logs. One of them, the bootstrap member, imports the log with the highest position, and the
// others then join it.
class ClusterBootstrap {
 public:
  struct Contents {
    pb::MembershipRecords identity;  // Its bootstrap_term is 0 for the first start.
    SharedEntries entries;           // Null for the first start.
  };

  // Publishes report, which is that of the stopped member.
  ClusterBootstrap(LocalMember& member, pb::MemberReport report);

  const pb::MemberReport& get_report() const { return report_; }
  void clear_new_cluster_request();

  // Fails unless this coordinator is the bootstrap member. The call may be repeated after an error.
  Result<Contents> prepare_contents();

  // Returns OK when the member is the only voter of a cluster with contents.
  Status start_cluster(const Contents& contents);

 private:
  Status inspect_own_log();
  Result<MemberReports> collect_inspected_reports();
  Status send_proposal(const MemberReports& reports, uint64_t term) const;

  LocalMember& member_;
  const MemberOptions& options_;
  pb::MemberReport report_;
  SharedEntries log_entries_;  // Of report_'s log.
};

}  // namespace spotps::etcd
