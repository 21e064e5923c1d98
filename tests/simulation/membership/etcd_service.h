#pragma once

#include <google/protobuf/message_lite.h>

#include "simulation/membership/raft_model.h"

namespace spotps::simulation {

// The methods of etcd's gRPC API that EtcdClient calls, on a RaftModel.
class EtcdService {
 public:
  // Takes the serialized response. It is not called for a request that etcd drops.
  using ReplyCallback = std::function<void(Result<std::string>)>;

  EtcdService(Simulator& simulator, MachineNetwork& network, RaftModel& raft)
      : simulator_(simulator), network_(network), raft_(raft) {}

  struct Call {
    RaftModel::MemberPointer member;
    std::string method;
    std::string request;
    ReplyCallback reply;
    int retry_count = 0;
  };

  void handle_call(const Call& call);

  // Returns the response of "KV/Range" from member's local state.
  static std::string read_range(const RaftMember& member, const std::string& request);

 private:
  void retry_call(Call call);
  void handle_at_leader(const Call& call, RaftMember& leader);
  void change_membership(const Call& call, RaftMember& leader);
  void run_after_commit(const Call& call, const RaftMember& leader, const RaftEntry& entry,
                        std::function<Result<std::string>()> make_reply);

  Simulator& simulator_;
  MachineNetwork& network_;
  RaftModel& raft_;
};

}  // namespace spotps::simulation
