#pragma once

#include <string>

#include "etcd/etcd_client.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// The supervisors' own keys, which tell a recovery how to interpret a stopped member's state:
//   seed            "CLUSTER_ID BOOTSTRAP_TERM IDENTITY", the last being MembershipRecords with a
//                   checksum, in hexadecimal; see cluster_identity.h
//   voter/PEER_URL  "voter MEMBER_ID" after the member's promotion, and "joining MEMBER_ID" before
//                   it and before its removal. With " revoked" appended, that ID never
//                   registers as a voter.
// Up to 0.3.0 the seed key had no IDENTITY, and was absent before the first recovery.
// Version 0.2.0 wrote only the ID, and flushes every write while any voter key has another value.
constexpr std::string_view kRecordPrefix = "_etcd/v1/";

// With fewer voters, a write would be on one disk.
constexpr int kMinVoterCount = 2;

etcd_pb::RangeRequest make_records_request();
pb::MembershipRecords parse_records(const etcd_pb::RangeResponse& response);

// Returns whether the member that has answered make_records_request is the only registered voter,
// with at most one other that is joining. Every write of that cluster is then on this member's
// disk: two others can form a quorum only after it has stored the records of both.
bool has_sole_voter(const etcd_pb::RangeResponse& response);

// From the member's local state, which can be stale.
Result<pb::MembershipRecords> read_local_records(EtcdClient& client);

// Linearizable, so success also shows that the member is a voter in a quorum. Fails until the
// cluster is initialized.
Result<pb::MembershipRecords> read_records(EtcdClient& client);

// The first write to a new cluster. Idempotent. Returns kAborted if it has another bootstrap
// record.
Status write_bootstrap_record(EtcdClient& client, const pb::MembershipRecords& identity);

// Returns conditions that hold only from write_bootstrap_record to the registration of that
// bootstrap member.
std::vector<KeyValue> make_import_conditions(const pb::MembershipRecords& identity,
                                             const std::string& peer_url);

// These are idempotent, and flush the commit index.
Status register_learner(EtcdClient& client, const std::string& peer_url, uint64_t member_id);
// Returns kAborted if member_id is revoked.
Status register_voter(EtcdClient& client, const std::string& peer_url, uint64_t member_id);
// Fails unless member_id is a learner. After a success, it has not registered as a voter, and never
// will.
Status revoke_learner(EtcdClient& client, const std::string& peer_url, uint64_t member_id);

// Returns when a quorum has stored a commit index that covers the response with header, so that
// `etcd --force-new-cluster` keeps them. A member syncs that index only with later entries.
Status flush_commit_index(EtcdClient& client, const etcd_pb::ResponseHeader& header);

}  // namespace spotps::etcd
