#include "etcd/supervisor/member_identity.h"

#include "etcd/supervisor/cluster_identity.h"

namespace spotps::etcd {

void MemberIdentity::set_records(const pb::MembershipRecords& identity) {
  const std::lock_guard lock(mutex_);
  identity_ = identity;
}

Status MemberIdentity::check_records(const std::string& endpoint,
                                     const pb::MembershipRecords& records) const {
  RETURN_IF_ERROR(check_coordinator_addresses(endpoint, records, options_.coordinator_addresses));
  const std::lock_guard lock(mutex_);
  if (!identity_ || continues_history(records, *identity_)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the etcd of {} is {}, but {} has the log of {}. {}If that log is out of date, "
                    "start this coordinator with an empty directory",
                    endpoint, describe_history(records), options_.data_directory,
                    describe_history(*identity_),
                    identity_->cluster_id() == records.cluster_id()
                        ? ""
                        : "If the others have started without their disks, restart them on those, "
                          "which keeps that log's commits. ");
}

void MemberIdentity::accept_bootstrap(uint64_t bootstrap_nonce) {
  const std::lock_guard lock(mutex_);
  accepted_bootstrap_nonce_ = bootstrap_nonce;
}

Status MemberIdentity::check_store_records(const std::string& endpoint,
                                           const pb::MembershipRecords& records) const {
  RETURN_IF_ERROR(check_records(endpoint, records));
  const std::lock_guard lock(mutex_);
  if (!identity_ || records.bootstrap_nonce() == identity_->bootstrap_nonce() ||
      records.bootstrap_nonce() == accepted_bootstrap_nonce_) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "the etcd of {} may lack commits of the log in {}",
                    endpoint, options_.data_directory);
}

bool MemberIdentity::is_of_other_cluster(const pb::MembershipRecords& records) const {
  const std::lock_guard lock(mutex_);
  return identity_ && identity_->cluster_id() != records.cluster_id();
}

}  // namespace spotps::etcd
