#include "etcd/durable_client.h"

#include <algorithm>

#include "etcd/membership_records.h"

namespace spotps::etcd {
namespace {

Status check_voter_count(int voter_count, int required_count) {
  if (voter_count >= required_count) return {};
  return make_error(ErrorCode::kUnavailable, "etcd has {} voting members; {} are required",
                    voter_count, required_count);
}

}  // namespace

Status check_membership(const EtcdStoreOptions& options, EtcdClient& client,
                        const std::string& endpoint, bool is_initial) {
  if (is_initial) {
    ASSIGN_OR_RETURN(const auto status, client.get_status());
    if (status.leader_id() != status.header().member_id()) {
      return make_error(ErrorCode::kUnavailable, "{} is not etcd's leader", endpoint);
    }
  }
  ASSIGN_OR_RETURN(const auto records, read_records(client));
  if (options.check_identity) RETURN_IF_ERROR(options.check_identity(endpoint, records));
  ASSIGN_OR_RETURN(const auto list, client.list_members());
  const int member_count = options.supervised_member_count;
  const int min_count = std::min(member_count, kMinVoterCount);
  RETURN_IF_ERROR(check_voter_count(count_voters(list), is_initial ? member_count : min_count));
  return check_voter_count(static_cast<int>(records.voter_count()), min_count);
}

Result<etcd_pb::TransactionResponse> DurableClient::execute_transaction(
    etcd_pb::TransactionRequest request, bool is_provisional) {
  if (supervised_member_count_ == 0) return client_.execute_transaction(request);
  *request.add_on_success()->mutable_range() = make_records_request();
  *request.add_on_failure()->mutable_range() = make_records_request();
  ASSIGN_OR_RETURN(auto response, client_.execute_transaction(request));
  if (response.responses().empty()) {
    return Status(ErrorCode::kUnavailable, "etcd's response lacks the membership records");
  }
  const etcd_pb::ResponseHeader& header = response.header();
  // A write flushes its predecessors only if its leader was in office before it was sent.
  const bool has_same_leader = std::exchange(raft_term_, header.raft_term()) == header.raft_term();
  int flush_count = is_provisional && response.succeeded() && has_same_leader ? 0 : 1;
  const pb::MembershipRecords records = parse_records(response.responses().rbegin()->range());
  RETURN_IF_ERROR(check_voter_count(static_cast<int>(records.voter_count()),
                                    std::min(supervised_member_count_, kMinVoterCount)));
  // One flush can count the vote of a member whose stored state is still a learner's.
  if (records.has_joining_member()) ++flush_count;
  if (header.revision() > flushed_revision_) {
    for (int index = 0; index < flush_count; ++index)
      RETURN_IF_ERROR(flush_commit_index(client_, header));
    if (!is_provisional) flushed_revision_ = header.revision();
  }
  response.mutable_responses()->RemoveLast();
  return response;
}

}  // namespace spotps::etcd
