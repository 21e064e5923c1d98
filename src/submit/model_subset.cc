#include "submit/model_subset.h"

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "base/ordered_tasks.h"
#include "submit/shard_holders.h"
#include "table/part_format.h"
#include "table/shard_writer.h"

namespace spotps::submit {
namespace {

struct ShardKeys {
  std::mutex mutex;
  absl::flat_hash_set<uint64_t> keys;
};

void add_keys(std::span<const uint64_t> keys, std::vector<ShardKeys>& shards) {
  thread_local std::vector<std::vector<uint64_t>> keys_by_shard;
  keys_by_shard.resize(shards.size());
  for (const uint64_t key : keys)
    keys_by_shard[protocol::get_shard(key, shards.size())].push_back(key);
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    const std::lock_guard lock(shards[shard].mutex);
    shards[shard].keys.insert(keys_by_shard[shard].begin(), keys_by_shard[shard].end());
    keys_by_shard[shard].clear();
  }
}

Result<models::MappedPart> fetch_records(ShardHolder& holder, std::span<const uint64_t> keys) {
  const size_t max_key_count = table::get_max_lookup_key_count(holder.job.spec().tables(0));
  pb::Message request;
  *request.mutable_lookup_request()->mutable_shard() = holder.describe_shard();
  const auto records = std::make_shared<std::vector<std::byte>>();
  while (!keys.empty()) {
    const std::span<const uint64_t> batch = keys.first(std::min(keys.size(), max_key_count));
    ASSIGN_OR_RETURN(const client::ServerReply reply,
                     holder.call_server(request, pb::Message::kLookupReply,
                                        base::Buffer::copy_from(std::as_bytes(batch))));
    records->insert(records->end(), reply.payload.span().begin(), reply.payload.span().end());
    keys = keys.subspan(batch.size());
  }
  return models::MappedPart{{records, records->data()}, *records};
}

}  // namespace

Result<models::TableIndex> fetch_model_subset(const RunOptions& options, const pb::JobReply& job,
                                              RowScan scan) {
  std::vector<ShardKeys> shards(job.shard_map().shards_size());
  add_keys({&models::kInterceptKey, 1}, shards);
  RETURN_IF_ERROR(scan([&](const data::ExampleBatch& batch) { add_keys(batch.keys, shards); }));
  models::TableIndex index(job.spec().tables(0), shards.size());
  RETURN_IF_ERROR(process_shards(options, job, base::kIoThreadCount, [&](ShardHolder& holder) {
    const absl::flat_hash_set<uint64_t>& keys = shards[holder.shard].keys;
    ASSIGN_OR_RETURN(models::MappedPart part,
                     fetch_records(holder, std::vector(keys.begin(), keys.end())));
    index.add_part(holder.shard, std::move(part));
    return Status();
  }));
  return index;
}

}  // namespace spotps::submit
