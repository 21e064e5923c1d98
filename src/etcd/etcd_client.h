#pragma once

#include <memory>
#include <string>

#include "etcd/etcd_api.pb.h"
#include "etcd/grpc_channel.h"

namespace spotps {

// Blocking calls to one etcd member, with the errors of GrpcChannel. Not thread-safe.
class EtcdClient {
 public:
  // timeout applies to connecting, and to each call until set_timeout changes it.
  static Result<EtcdClient> connect(const std::string& address, const GrpcSecurity& security,
                                    Duration timeout) {
    ASSIGN_OR_RETURN(auto channel, GrpcChannel::connect(address, security, timeout));
    return EtcdClient(std::move(channel), timeout);
  }

  void set_timeout(Duration timeout) { timeout_ = timeout; }

  // Linearizable, so success also shows that the member is a voter in a quorum.
  Result<etcd::RangeResponse> read_range(const etcd::RangeRequest& request) {
    return call<etcd::RangeResponse>("KV/Range", request);
  }
  Result<etcd::TransactionResponse> execute_transaction(const etcd::TransactionRequest& request) {
    return call<etcd::TransactionResponse>("KV/Txn", request);
  }
  Result<etcd::Empty> compact(const etcd::CompactionRequest& request) {
    return call<etcd::Empty>("KV/Compact", request);
  }

  // These two report the member's local state, which can be stale.
  Result<etcd::StatusResponse> get_status() {
    return call<etcd::StatusResponse>("Maintenance/Status", etcd::Empty());
  }
  Result<etcd::MemberListResponse> list_members() {
    return call<etcd::MemberListResponse>("Cluster/MemberList", etcd::Empty());
  }

  Result<etcd::MemberAddResponse> add_learner(const std::string& peer_url) {
    etcd::MemberAddRequest request;
    request.add_peer_urls(peer_url);
    request.set_is_learner(true);
    return call<etcd::MemberAddResponse>("Cluster/MemberAdd", request);
  }
  Status promote_member(uint64_t id) { return change_member("Cluster/MemberPromote", id); }
  Status remove_member(uint64_t id) { return change_member("Cluster/MemberRemove", id); }
  Status update_member(uint64_t id, const std::string& peer_url) {
    return change_member("Cluster/MemberUpdate", id, peer_url);
  }

 private:
  EtcdClient(std::unique_ptr<GrpcChannel> channel, Duration timeout)
      : channel_(std::move(channel)), timeout_(timeout) {}

  template <typename Response>
  Result<Response> call(const std::string& method, const google::protobuf::MessageLite& request) {
    Response response;
    RETURN_IF_ERROR(channel_->call("/etcdserverpb." + method, request, response, timeout_));
    return response;
  }

  Status change_member(const std::string& method, uint64_t id, const std::string& peer_url = {}) {
    etcd::MemberRequest request;
    request.set_id(id);
    if (!peer_url.empty()) request.add_peer_urls(peer_url);
    return call<etcd::Empty>(method, request).status();
  }

  std::unique_ptr<GrpcChannel> channel_;
  Duration timeout_;
};

}  // namespace spotps
