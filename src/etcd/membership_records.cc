#include "etcd/membership_records.h"

#include <sstream>

namespace spotps::etcd {
namespace {

constexpr std::string_view kLearnerValuePrefix = "joining ";
constexpr std::string_view kVoterValuePrefix = "voter ";

std::string make_seed_key() { return fmt::format("{}seed", kRecordPrefix); }

std::string make_voter_key(std::string_view peer_url) {
  return fmt::format("{}voter/{}", kRecordPrefix, peer_url);
}

// The write is conditional on the value just read, so that a delayed copy of it cannot overwrite a
// later value.
Status replace_value(EtcdClient& client, const std::string& key, const std::string& value) {
  etcd_pb::RangeRequest request;
  request.set_key(key);
  request.set_is_serializable(true);
  ASSIGN_OR_RETURN(const auto current, client.read_range(request));
  const Transaction transaction{
      .condition = {key, current.entries().empty() ? "" : current.entries(0).value()},
      .puts = {{key, value}}};
  ASSIGN_OR_RETURN(const auto response,
                   client.execute_transaction(encode_transaction(transaction)));
  if (response.succeeded()) return flush_commit_index(client, response.header());
  return make_error(ErrorCode::kUnavailable, "the etcd key {} was modified concurrently", key);
}

}  // namespace

etcd_pb::RangeRequest make_records_request() {
  etcd_pb::RangeRequest request;
  request.set_key(std::string(kRecordPrefix));
  request.set_range_end(request.key() + '\xff');
  return request;
}

pb::MembershipRecords parse_records(const etcd_pb::RangeResponse& response) {
  pb::MembershipRecords records;
  uint64_t cluster_id = response.header().cluster_id();
  uint64_t seed_term = 0;
  const std::string voter_prefix = make_voter_key("");
  for (const etcd_pb::StoredValue& entry : response.entries()) {
    if (entry.key().starts_with(voter_prefix)) {
      records.set_is_initialized(true);
      const bool is_joining = entry.value().starts_with(kLearnerValuePrefix);
      if (is_joining) records.set_has_joining_member(true);
      if (is_joining || entry.value().starts_with(kVoterValuePrefix)) {
        records.set_are_writes_flushed(true);
      }
    } else if (entry.key() == make_seed_key()) {
      std::istringstream(entry.value()) >> cluster_id >> seed_term;
    }
  }
  records.set_cluster_id(cluster_id);
  records.set_seed_term(seed_term);
  return records;
}

Result<pb::MembershipRecords> read_records(EtcdClient& client) {
  // A linearizable read during the removal of the first leader would block all reads for 500 ms.
  etcd_pb::RangeRequest local_request = make_records_request();
  local_request.set_is_serializable(true);
  ASSIGN_OR_RETURN(const auto local_response, client.read_range(local_request));
  if (!parse_records(local_response).is_initialized()) {
    return Status(ErrorCode::kUnavailable, "no etcd member has registered yet");
  }
  ASSIGN_OR_RETURN(const auto response, client.read_range(make_records_request()));
  return parse_records(response);
}

Status write_seed_record(EtcdClient& client, uint64_t cluster_id, uint64_t seed_term) {
  return replace_value(client, make_seed_key(), fmt::format("{} {}", cluster_id, seed_term));
}

Status register_learner(EtcdClient& client, const std::string& peer_url, uint64_t member_id) {
  return replace_value(client, make_voter_key(peer_url),
                       fmt::format("{}{}", kLearnerValuePrefix, member_id));
}

Status register_voter(EtcdClient& client, const std::string& peer_url, uint64_t member_id) {
  return replace_value(client, make_voter_key(peer_url),
                       fmt::format("{}{}", kVoterValuePrefix, member_id));
}

// A header has the term of the member's last applied entry, so that term's leader has a current
// commit index and sends it with the next entry. Deleting an absent key creates no revision.
Status flush_commit_index(EtcdClient& client, const etcd_pb::ResponseHeader& header) {
  etcd_pb::TransactionRequest request;
  request.add_on_success()->mutable_delete_range()->set_key(std::string(kRecordPrefix));
  ASSIGN_OR_RETURN(const auto response, client.execute_transaction(request));
  if (response.header().raft_term() == header.raft_term()) return {};
  return {ErrorCode::kUnavailable, "etcd's leader changed while its commit index was flushed"};
}

}  // namespace spotps::etcd
