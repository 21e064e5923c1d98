#pragma once

#include <map>
#include <set>
#include <string>

#include "base/errors.h"
#include "etcd/etcd_api.pb.h"

namespace spotps::simulation {

// What an etcd member has after it has applied a prefix of the Raft log. Without earlier revisions.
struct EtcdState {
  bool is_voter(uint64_t member_id) const;

  etcd_pb::RangeResponse read_range(const etcd_pb::RangeRequest& request) const;
  etcd_pb::TransactionResponse execute_transaction(const etcd_pb::TransactionRequest& request);

  Status add_member(const etcd_pb::Member& member);
  Status promote_member(uint64_t member_id);
  Status remove_member(uint64_t member_id);

  int64_t revision = 1;
  std::map<std::string, std::string> values;
  std::map<uint64_t, etcd_pb::Member> members;
  std::set<uint64_t> removed_ids;
};

}  // namespace spotps::simulation
