#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "etcd/member_options.h"

namespace spotps::etcd {

// The identity (see cluster_identity.h) of one coordinator's newest log. Thread-safe.
class MemberIdentity {
 public:
  explicit MemberIdentity(const MemberOptions& options) : options_(options) {}

  void set_records(const pb::MembershipRecords& identity);

  // Returns kFailedPrecondition unless the records, which endpoint has served, are of the cluster
  // of this coordinator's log. Without a log, only the addresses are compared.
  Status check_records(const std::string& endpoint, const pb::MembershipRecords& records) const;

  // Records that the cluster with bootstrap_nonce lacks no commit of this coordinator's log.
  void accept_bootstrap(uint64_t bootstrap_nonce);

  // For the store. As check_records, but also fails for a bootstrap that is neither the log's own
  // nor accepted: the coordinator would follow a history that may be discarded.
  Status check_store_records(const std::string& endpoint,
                             const pb::MembershipRecords& records) const;

  // Returns whether this coordinator has a log, of a cluster with another ID than that of records.
  bool is_of_other_cluster(const pb::MembershipRecords& records) const;

 private:
  const MemberOptions& options_;
  mutable std::mutex mutex_;
  std::optional<pb::MembershipRecords> identity_;
  std::optional<uint64_t> accepted_bootstrap_nonce_;
};

}  // namespace spotps::etcd
