#include "etcd/membership_records.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <sstream>

#include "etcd/value_checksum.h"

namespace spotps::etcd {
namespace {

constexpr std::string_view kLearnerValuePrefix = "joining ";
constexpr std::string_view kVoterValuePrefix = "voter ";

std::string make_bootstrap_key() { return fmt::format("{}seed", kRecordPrefix); }

std::string make_voter_key(std::string_view peer_url) {
  return fmt::format("{}voter/{}", kRecordPrefix, peer_url);
}

std::string make_revoked_value(uint64_t member_id) {
  return fmt::format("{}{} revoked", kLearnerValuePrefix, member_id);
}

std::string encode_bootstrap_record(const pb::MembershipRecords& identity) {
  return fmt::format("{} {} {}", identity.cluster_id(), identity.bootstrap_term(),
                     absl::BytesToHexString(serialize_with_checksum(identity)));
}

void decode_bootstrap_record(const std::string& value, pb::MembershipRecords& records) {
  uint64_t cluster_id = 0;
  uint64_t bootstrap_term = 0;
  std::string identity_text;
  std::istringstream(value) >> cluster_id >> bootstrap_term >> identity_text;
  records.set_cluster_id(cluster_id);
  records.set_bootstrap_term(bootstrap_term);
  if (value == fmt::format("{} {}", cluster_id, bootstrap_term)) return;
  pb::MembershipRecords identity;
  if (parse_with_checksum(absl::HexStringToBytes(identity_text), identity) &&
      value == encode_bootstrap_record(identity)) {
    records.MergeFrom(identity);
  } else {
    records.set_is_damaged(true);
  }
}

// make_value takes the current value, which is empty if key is absent.
// The write is conditional on the value and the bootstrap record just read, so that a delayed copy
// of it can neither overwrite a later value nor apply to a later cluster.
Status replace_value(EtcdClient& client, const std::string& key,
                     absl::FunctionRef<Result<std::string>(const std::string&)> make_value) {
  etcd_pb::RangeRequest request = make_records_request();
  request.set_is_serializable(true);
  ASSIGN_OR_RETURN(const auto current, client.read_range(request));
  const auto make_condition = [&current](const std::string& condition_key) {
    const auto entry =
        std::ranges::find(current.entries(), condition_key, &etcd_pb::StoredValue::key);
    return KeyValue{condition_key, entry == current.entries().end() ? "" : entry->value()};
  };
  const KeyValue condition = make_condition(key);
  ASSIGN_OR_RETURN(const std::string value, make_value(condition.value));
  etcd_pb::TransactionRequest transaction =
      encode_transaction({.condition = condition, .puts = {{key, value}}});
  add_condition(make_condition(make_bootstrap_key()), transaction);
  ASSIGN_OR_RETURN(const auto response, client.execute_transaction(transaction));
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
  records.set_cluster_id(response.header().cluster_id());
  const std::string voter_prefix = make_voter_key("");
  for (const etcd_pb::StoredValue& entry : response.entries()) {
    if (entry.key().starts_with(voter_prefix)) {
      records.set_is_initialized(true);
      const bool is_joining = entry.value().starts_with(kLearnerValuePrefix);
      if (is_joining) records.set_has_joining_member(true);
      const bool is_voter = entry.value().starts_with(kVoterValuePrefix);
      if (is_voter) records.set_voter_count(records.voter_count() + 1);
      if (is_joining || is_voter) records.set_are_writes_flushed(true);
    } else if (entry.key() == make_bootstrap_key()) {
      decode_bootstrap_record(entry.value(), records);
    }
  }
  return records;
}

bool has_sole_voter(const etcd_pb::RangeResponse& response) {
  const auto& entries = response.entries();
  const std::string own_value =
      fmt::format("{}{}", kVoterValuePrefix, response.header().member_id());
  const auto member_count = std::ranges::count_if(
      entries, [](const auto& entry) { return entry.key().starts_with(make_voter_key("")); });
  return member_count <= 2 && parse_records(response).voter_count() == 1 &&
         std::ranges::count(entries, own_value, &etcd_pb::StoredValue::value) == 1;
}

Result<pb::MembershipRecords> read_local_records(EtcdClient& client) {
  etcd_pb::RangeRequest request = make_records_request();
  request.set_is_serializable(true);
  ASSIGN_OR_RETURN(const auto response, client.read_range(request));
  return parse_records(response);
}

Result<pb::MembershipRecords> read_records(EtcdClient& client) {
  // A linearizable read during the removal of the first leader would block all reads for 500 ms.
  ASSIGN_OR_RETURN(const auto local_records, read_local_records(client));
  if (!local_records.is_initialized()) {
    return Status(ErrorCode::kUnavailable, "no etcd member has registered yet");
  }
  ASSIGN_OR_RETURN(const auto response, client.read_range(make_records_request()));
  return parse_records(response);
}

Status write_bootstrap_record(EtcdClient& client, const pb::MembershipRecords& identity) {
  const KeyValue record{make_bootstrap_key(), encode_bootstrap_record(identity)};
  ASSIGN_OR_RETURN(const auto response, client.execute_transaction(encode_transaction(
                                            {.condition = {record.key, ""}, .puts = {record}})));
  if (response.succeeded()) return {};
  for (const auto& operation : response.responses()) {
    for (const etcd_pb::StoredValue& entry : operation.range().entries()) {
      if (entry.value() == record.value) return {};
    }
  }
  return make_error(ErrorCode::kAborted, "the new etcd cluster has the key {} of another bootstrap",
                    record.key);
}

std::vector<KeyValue> make_import_conditions(const pb::MembershipRecords& identity,
                                             const std::string& peer_url) {
  return {{make_bootstrap_key(), encode_bootstrap_record(identity)},
          {make_voter_key(peer_url), ""}};
}

Status register_learner(EtcdClient& client, const std::string& peer_url, uint64_t member_id) {
  return replace_value(client, make_voter_key(peer_url),
                       [&](const std::string& value) -> Result<std::string> {
                         return value == make_revoked_value(member_id)
                                    ? value
                                    : fmt::format("{}{}", kLearnerValuePrefix, member_id);
                       });
}

Status register_voter(EtcdClient& client, const std::string& peer_url, uint64_t member_id) {
  return replace_value(
      client, make_voter_key(peer_url), [&](const std::string& value) -> Result<std::string> {
        if (value != make_revoked_value(member_id))
          return fmt::format("{}{}", kVoterValuePrefix, member_id);
        return make_error(ErrorCode::kAborted,
                          "another coordinator is removing the etcd member {:x}", member_id);
      });
}

// The members are listed after the value is read, and by the same member. So the value that is
// replaced is neither this ID's registration as a voter nor the record of a later ID.
Status revoke_learner(EtcdClient& client, const std::string& peer_url, uint64_t member_id) {
  return replace_value(
      client, make_voter_key(peer_url), [&](const std::string&) -> Result<std::string> {
        ASSIGN_OR_RETURN(const auto list, client.list_members());
        const auto member = std::ranges::find(list.members(), member_id, &etcd_pb::Member::id);
        if (member != list.members().end() && member->is_learner())
          return make_revoked_value(member_id);
        return make_error(ErrorCode::kUnavailable, "the etcd member {:x} is no longer a learner",
                          member_id);
      });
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
