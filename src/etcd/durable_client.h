#pragma once

#include "etcd/etcd_client.h"
#include "etcd/etcd_store.h"

namespace spotps::etcd {

// Fails unless a store may use client's supervised member. A member never changes its cluster, and
// DurableClient counts the voters again in each response. With is_initial, all members must vote,
// so that a job starts with full redundancy, and only their leader is used, which saves each write
// two hops.
Status check_membership(const EtcdStoreOptions& options, EtcdClient& client,
                        const std::string& endpoint, bool is_initial);

// A connection to one member. A recovery keeps only the writes below a stored commit index, which a
// member syncs together with the next write. So a result is withheld until that write, its flush.
class DurableClient {
 public:
  DurableClient(EtcdClient client, int supervised_member_count)
      : client_(std::move(client)), supervised_member_count_(supervised_member_count) {}

  EtcdClient& get_client() { return client_; }

  // See Transaction::is_provisional.
  Result<etcd_pb::TransactionResponse> execute_transaction(etcd_pb::TransactionRequest request,
                                                           bool is_provisional = false);

 private:
  EtcdClient client_;
  int supervised_member_count_;
  int64_t flushed_revision_ = 0;
  uint64_t raft_term_ = 0;  // Of the last response.
};

}  // namespace spotps::etcd
