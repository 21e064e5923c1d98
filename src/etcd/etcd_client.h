#pragma once

#include <memory>
#include <string>

#include "etcd/etcd_api.pb.h"
#include "etcd/grpc_channel.h"
#include "etcd/key_value_store.h"

namespace spotps::etcd {

// Requires that condition.key has condition.value, or is absent if that value is empty.
void add_condition(KeyValue condition, etcd_pb::TransactionRequest& request);

// If the condition is false, the response's first operation has the current value of its key.
etcd_pb::TransactionRequest encode_transaction(Transaction transaction);

int count_voters(const etcd_pb::MemberListResponse& list);

// Blocking calls to one etcd member, with the errors of GrpcChannel. Not thread-safe.
class EtcdClient {
 public:
  // timeout applies to connecting, and to each call until set_timeout changes it.
  static Result<EtcdClient> connect(const std::string& address, const GrpcSecurity& security,
                                    base::Duration timeout, std::stop_token stop_token = {}) {
    ASSIGN_OR_RETURN(auto channel,
                     GrpcChannel::connect(address, security, timeout, std::move(stop_token)));
    return EtcdClient(std::move(channel), timeout);
  }

  EtcdClient(std::unique_ptr<GrpcChannel> channel, base::Duration timeout)
      : channel_(std::move(channel)), timeout_(timeout) {}

  void set_timeout(base::Duration timeout) { timeout_ = timeout; }

  // Linearizable, so success also shows that the member is a voter in a quorum.
  Result<etcd_pb::RangeResponse> read_range(const etcd_pb::RangeRequest& request) {
    return call<etcd_pb::RangeResponse>("KV/Range", request);
  }
  Result<etcd_pb::TransactionResponse> execute_transaction(
      const etcd_pb::TransactionRequest& request) {
    return call<etcd_pb::TransactionResponse>("KV/Txn", request);
  }
  Result<etcd_pb::Empty> compact(const etcd_pb::CompactionRequest& request) {
    return call<etcd_pb::Empty>("KV/Compact", request);
  }

  // These two report the member's local state, which can be stale.
  Result<etcd_pb::StatusResponse> get_status() {
    return call<etcd_pb::StatusResponse>("Maintenance/Status", etcd_pb::Empty());
  }
  Result<etcd_pb::MemberListResponse> list_members() {
    return call<etcd_pb::MemberListResponse>("Cluster/MemberList", etcd_pb::Empty());
  }

  Result<etcd_pb::MemberAddResponse> add_learner(const std::string& peer_url) {
    etcd_pb::MemberAddRequest request;
    request.add_peer_urls(peer_url);
    request.set_is_learner(true);
    return call<etcd_pb::MemberAddResponse>("Cluster/MemberAdd", request);
  }
  Status promote_member(uint64_t id) { return change_member("Cluster/MemberPromote", id); }
  Status remove_member(uint64_t id) { return change_member("Cluster/MemberRemove", id); }
  // Requires that this member leads.
  Status move_leader(uint64_t id) { return change_member("Maintenance/MoveLeader", id); }

 private:
  template <typename Response>
  Result<Response> call(const std::string& method, const google::protobuf::MessageLite& request) {
    Response response;
    RETURN_IF_ERROR(channel_->call("/etcdserverpb." + method, request, response, timeout_));
    return response;
  }

  Status change_member(const std::string& method, uint64_t id) {
    etcd_pb::MemberRequest request;
    request.set_id(id);
    return call<etcd_pb::Empty>(method, request).status();
  }

  std::unique_ptr<GrpcChannel> channel_;
  base::Duration timeout_;
};

}  // namespace spotps::etcd
