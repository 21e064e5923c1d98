#include "etcd/etcd_client.h"

#include <algorithm>

namespace spotps::etcd {

void add_condition(KeyValue condition, etcd_pb::TransactionRequest& request) {
  etcd_pb::Comparison& comparison = *request.add_comparisons();
  comparison.set_key(std::move(condition.key));
  if (condition.value.empty()) {
    comparison.set_version(0);
  } else {
    comparison.set_target(etcd_pb::Comparison::VALUE);
    comparison.set_value(std::move(condition.value));
  }
}

etcd_pb::TransactionRequest encode_transaction(Transaction transaction) {
  etcd_pb::TransactionRequest request;
  add_condition(transaction.condition, request);
  for (KeyValue& entry : transaction.puts) {
    etcd_pb::PutRequest& put = *request.add_on_success()->mutable_put();
    put.set_key(std::move(entry.key));
    put.set_value(std::move(entry.value));
  }
  for (KeyRange& range : transaction.deletions) {
    etcd_pb::DeleteRangeRequest& deletion = *request.add_on_success()->mutable_delete_range();
    deletion.set_key(std::move(range.begin));
    deletion.set_range_end(std::move(range.end));
  }
  request.add_on_failure()->mutable_range()->set_key(std::move(transaction.condition.key));
  return request;
}

int count_voters(const etcd_pb::MemberListResponse& list) {
  return static_cast<int>(std::ranges::count(list.members(), false, &etcd_pb::Member::is_learner));
}

}  // namespace spotps::etcd
