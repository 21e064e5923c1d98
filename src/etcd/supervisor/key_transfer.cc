#include "etcd/supervisor/key_transfer.h"

#include "etcd/membership_records.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

// etcd accepts 128 operations and 1.5 MiB in a transaction.
constexpr int kMaxBatchEntryCount = 128;
constexpr size_t kMaxBatchBytes = 1 << 20;

}  // namespace

Result<std::vector<KeyValue>> export_entries(EtcdClient& client) {
  client.set_timeout(rpc::kReassignmentDeadline);
  etcd_pb::RangeRequest request;
  request.set_key(std::string(1, '\0'));
  request.set_range_end(request.key());  // No upper bound.
  request.set_limit(kMaxBatchEntryCount);
  request.set_is_serializable(true);
  std::vector<KeyValue> entries;
  while (true) {
    ASSIGN_OR_RETURN(auto response, client.read_range(request));
    if (response.entries().empty()) return entries;
    if (request.revision() == 0) request.set_revision(response.header().revision());
    for (etcd_pb::StoredValue& entry : *response.mutable_entries()) {
      request.set_key(entry.key() + '\0');
      if (entry.key().starts_with(kRecordPrefix)) continue;
      entries.push_back({entry.key(), std::move(*entry.mutable_value())});
    }
  }
}

Status import_entries(EtcdClient& client, const std::vector<KeyValue>& entries,
                      const std::vector<KeyValue>& conditions) {
  client.set_timeout(rpc::kReassignmentDeadline);
  for (auto entry = entries.begin(); entry != entries.end();) {
    etcd_pb::TransactionRequest request;
    for (const KeyValue& condition : conditions) add_condition(condition, request);
    for (size_t byte_count = 0;
         entry != entries.end() && request.on_success_size() < kMaxBatchEntryCount; ++entry) {
      byte_count += entry->key.size() + entry->value.size();
      if (byte_count > kMaxBatchBytes && !request.on_success().empty()) break;
      etcd_pb::PutRequest& put = *request.add_on_success()->mutable_put();
      put.set_key(entry->key);
      put.set_value(entry->value);
    }
    ASSIGN_OR_RETURN(const auto response, client.execute_transaction(request));
    if (!response.succeeded()) {
      return {ErrorCode::kAborted, "the etcd cluster is not the one that awaits this import"};
    }
  }
  return {};
}

}  // namespace spotps::etcd
