#include "etcd/supervisor/key_transfer.h"

#include <algorithm>

#include "etcd/membership_records.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

// etcd accepts 128 operations and 1.5 MiB in a transaction.
constexpr int kMaxBatchEntryCount = 128;
constexpr size_t kMaxBatchBytes = 1 << 20;

// etcd's error for a read at a revision that a compaction has removed.
constexpr std::string_view kCompactedRevisionError = "required revision has been compacted";

// Returns the first key after all that start with prefix, or etcd's value for no upper bound.
std::string get_prefix_end(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

}  // namespace

// etcd visits every key of a range, whatever the limit. So the range of a page is only the common
// prefix of the previous page's keys, and that prefix is shortened whenever it has no more keys.
Result<ExportedEntries> export_entries(EtcdClient& client, const ProgressCallback& on_progress) {
  client.set_timeout(rpc::kReassignmentDeadline);
  etcd_pb::RangeRequest request;
  request.set_key(std::string(1, '\0'));
  request.set_limit(kMaxBatchEntryCount);
  request.set_is_serializable(true);
  ExportedEntries exported;
  uint64_t byte_count = 0;
  for (std::string prefix;;) {
    request.set_range_end(get_prefix_end(prefix));
    Result<etcd_pb::RangeResponse> response = client.read_range(request);
    if (request.revision() != 0 &&
        response.status().message().find(kCompactedRevisionError) != std::string::npos) {
      request.clear_revision();
      exported.has_one_revision = false;
      continue;
    }
    RETURN_IF_ERROR(response.status());
    if (request.revision() == 0) request.set_revision(response->header().revision());
    auto& page = *response->mutable_entries();
    for (etcd_pb::StoredValue& entry : page) {
      // The key that etcd returns is stored with the value, so it can differ from the indexed one.
      if (entry.key() < request.key() || !entry.key().starts_with(prefix))
        return Status(ErrorCode::kDataLoss, "etcd returns its keys out of order");
      request.set_key(entry.key() + '\0');
      byte_count += entry.key().size() + entry.value().size();
      if (entry.key().starts_with(kRecordPrefix)) continue;
      exported.entries.push_back({entry.key(), std::move(*entry.mutable_value())});
    }
    if (on_progress) on_progress(byte_count);
    if (response->has_more() && !page.empty()) {
      const std::string& first_key = page.begin()->key();
      prefix.assign(first_key.begin(), std::ranges::mismatch(first_key, page.rbegin()->key()).in1);
    } else if (request.range_end() == get_prefix_end("")) {
      return exported;
    } else {
      request.set_key(request.range_end());
      prefix.pop_back();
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
