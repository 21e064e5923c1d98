#include "simulation/membership/etcd_service.h"

namespace spotps::simulation {
namespace {

// etcd holds a request for 5 s while it has no leader.
constexpr base::Duration kRetryDelay = 50ms;
constexpr int kMaxRetryCount = 100;

template <typename Message>
Message parse_message(const std::string& bytes) {
  Message message;
  SPOTPS_CHECK(message.ParseFromString(bytes));
  return message;
}

template <typename Response>
std::string serialize_response(Response response, const RaftMember& member,
                               const RaftEntry& entry) {
  etcd_pb::ResponseHeader& header = *response.mutable_header();
  header.set_cluster_id(member.cluster_id);
  header.set_member_id(member.id);
  header.set_revision(entry.state->revision);
  header.set_raft_term(entry.term);
  return response.SerializeAsString();
}

void add_members(const EtcdState& state, auto& response) {
  for (const auto& [id, member] : state.members) *response.add_members() = member;
}

}  // namespace

std::string EtcdService::read_range(const RaftMember& member, const std::string& request) {
  return serialize_response(
      member.get_state().read_range(parse_message<etcd_pb::RangeRequest>(request)), member,
      *member.commit);
}

void EtcdService::retry_call(Call call) {
  if (++call.retry_count > kMaxRetryCount) return;
  simulator_.schedule(kRetryDelay, [this, call] {
    network_.send(call.member->machine, call.member->machine, [this, call] { handle_call(call); });
  });
}

void EtcdService::handle_call(const Call& call) {
  const RaftMember& member = *call.member;
  if (!member.is_running) return call.reply(Status(ErrorCode::kUnavailable, "connection reset"));
  if (!member.get_state().members.contains(member.id)) return retry_call(call);
  const RaftModel::MemberPointer leader = member.leader.lock();
  if (call.method == "Maintenance/Status") {
    etcd_pb::StatusResponse response;
    response.set_leader_id(leader ? leader->id : 0);
    return call.reply(serialize_response(response, member, *member.commit));
  }
  if (call.method == "KV/Range" &&
      parse_message<etcd_pb::RangeRequest>(call.request).is_serializable()) {
    return call.reply(read_range(member, call.request));
  }
  if (!member.get_state().is_voter(member.id))
    return call.reply(Status(ErrorCode::kFailedPrecondition, "rpc not supported for learner"));
  if (call.method == "Cluster/MemberList") {
    etcd_pb::MemberListResponse response;
    add_members(member.get_state(), response);
    return call.reply(serialize_response(response, member, *member.commit));
  }
  if (!leader) return retry_call(call);
  network_.send(member.machine, leader->machine, [this, call, leader] {
    if (leader->is_running && leader->is_leader) handle_at_leader(call, *leader);
  });
}

void EtcdService::handle_at_leader(const Call& call, RaftMember& leader) {
  const RaftMember& member = *call.member;
  if (call.method == "KV/Range") {
    if (!raft_.confirm_leadership(leader)) return retry_call(call);
    return run_after_commit(call, leader, *leader.commit, [&member, request = call.request] {
      return read_range(member, request);
    });
  }
  if (call.method != "KV/Txn") return change_membership(call, leader);
  EtcdState state = *leader.last->state;
  const auto response =
      state.execute_transaction(parse_message<etcd_pb::TransactionRequest>(call.request));
  const RaftEntry& entry = raft_.append_entry(leader, std::move(state));
  run_after_commit(call, leader, entry, [response, &member, &entry] {
    return serialize_response(response, member, entry);
  });
}

void EtcdService::change_membership(const Call& call, RaftMember& leader) {
  // Raft drops a change while another is pending.
  if (leader.commit->index < leader.pending_change_index) return;
  EtcdState state = *leader.last->state;
  Status status;
  etcd_pb::MemberAddResponse response;
  if (call.method == "Cluster/MemberAdd") {
    const auto request = parse_message<etcd_pb::MemberAddRequest>(call.request);
    etcd_pb::Member& member = *response.mutable_member();
    member.set_id(simulator_.generate_random());
    member.add_peer_urls(request.peer_urls(0));
    member.set_is_learner(request.is_learner());
    status = state.add_member(member);
    add_members(state, response);
  } else if (const uint64_t id = parse_message<etcd_pb::MemberRequest>(call.request).id();
             call.method == "Cluster/MemberRemove") {
    status = state.remove_member(id);
  } else {
    SPOTPS_CHECK(call.method == "Cluster/MemberPromote");
    status = 10 * leader.followers[id].match_index >= 9 * leader.last->index
                 ? state.promote_member(id)
                 : Status(ErrorCode::kFailedPrecondition, "the learner is not in sync");
  }
  simulator_.trace(fmt::format("{} through machine {}: {}", call.method, call.member->machine,
                               status.ok() ? "appended" : status.message()));
  if (!status.ok())
    return run_after_commit(call, leader, *leader.commit, [status] { return status; });
  leader.pending_change_index = leader.last->index + 1;
  run_after_commit(call, leader, raft_.append_entry(leader, std::move(state)),
                   [response] { return response.SerializeAsString(); });
}

// Replies once call's member has applied entry, and never if another entry replaces it.
void EtcdService::run_after_commit(const Call& call, const RaftMember& leader,
                                   const RaftEntry& entry,
                                   std::function<Result<std::string>()> make_reply) {
  auto try_reply = [&member = *call.member, &entry, reply = call.reply,
                    make_reply = std::move(make_reply)] {
    if (member.commit->index < entry.index) return false;
    if (member.commit->descends_from(entry)) reply(make_reply());
    return true;
  };
  network_.send(leader.machine, call.member->machine,
                [member = call.member, try_reply = std::move(try_reply)] {
                  if (member->is_running && !try_reply())
                    member->commit_callbacks.emplace_back(try_reply);
                });
}

}  // namespace spotps::simulation
