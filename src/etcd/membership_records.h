#pragma once

#include <string>

#include "etcd/etcd_client.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// The supervisors' own keys, which tell a recovery how to interpret a stopped member's state:
//   seed            "CLUSTER_ID SEED_TERM"; absent before the first recovery
//   voter/PEER_URL  "joining MEMBER_ID" before the member's promotion, "voter MEMBER_ID" after it
// Version 0.2.0 wrote only the ID, and flushes every write while any voter key has another value.
constexpr std::string_view kRecordPrefix = "_etcd/v1/";

etcd_pb::RangeRequest make_records_request();
pb::MembershipRecords parse_records(const etcd_pb::RangeResponse& response);

// Linearizable, so success also shows that the member is a voter in a quorum. Fails until the
// cluster is initialized.
Result<pb::MembershipRecords> read_records(EtcdClient& client);

// These are idempotent, and flush the commit index.
Status write_seed_record(EtcdClient& client, uint64_t cluster_id, uint64_t seed_term);
Status register_learner(EtcdClient& client, const std::string& peer_url, uint64_t member_id);
Status register_voter(EtcdClient& client, const std::string& peer_url, uint64_t member_id);

// Returns when a quorum has stored a commit index that covers the response with header, so that
// `etcd --force-new-cluster` keeps them. A member syncs that index only with later entries.
Status flush_commit_index(EtcdClient& client, const etcd_pb::ResponseHeader& header);

}  // namespace spotps::etcd
