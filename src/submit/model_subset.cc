#include "submit/model_subset.h"

#include "base/ordered_tasks.h"
#include "models/store/load_units.h"
#include "models/store/model_scorer.h"
#include "protocol/hash_list.h"
#include "protocol/key_hash.h"
#include "protocol/table_spec.h"
#include "submit/shard_holders.h"
#include "table/part_format.h"
#include "table/shard_writer.h"

namespace spotps::submit {
namespace {

constexpr int kFrequentKeyBitCount = 17;
// One in this many cache misses replaces an entry. Rare keys then seldom evict frequent ones, and
// threads seldom write to shared cache lines.
constexpr size_t kCacheUpdateInterval = 32;
constexpr size_t kPrefetchDistance = 8;

// The records of a KeySet: each key and its values, which start as zeros.
class SubsetRecords {
 public:
  SubsetRecords(const pb::JobSpec& spec, const KeySet& keys)
      : dimension_(spec.tables(0).dimension()), keys_(keys) {
    for (const std::vector<uint64_t>& hashes : keys) {
      // The pages of a large allocation are not touched until a thread sets their values.
      void* const memory = std::calloc(hashes.size() + 1, get_record_bytes());
      SPOTPS_CHECK(memory != nullptr);
      shards_.emplace_back(static_cast<std::byte*>(memory), std::free);
    }
  }

  size_t get_value_bytes() const { return dimension_ * sizeof(float); }

  // Calls for different keys may run concurrently.
  void set_values(protocol::ShardId shard, size_t key_index, const std::byte* values) {
    std::memcpy(get_record(shard, key_index) + table::kKeyBytes, values, get_value_bytes());
  }

  Result<models::TableIndex> build_index() {
    ASSIGN_OR_RETURN(const pb::TableSpec spec,
                     protocol::parse_table_spec(fmt::format("values:float32:{}:add", dimension_)));
    models::TableIndex index(spec, shards_.size());
    const auto add_shard = [&](uint64_t shard) {
      for (size_t key_index = 0; key_index < keys_[shard].size(); ++key_index) {
        const uint64_t key = protocol::restore_key(keys_[shard][key_index]);
        std::memcpy(get_record(shard, key_index), &key, table::kKeyBytes);
      }
      const std::span records(get_record(shard, 0), get_record(shard, keys_[shard].size()));
      index.add_part(shard, {shards_[shard], records});
      return Status();
    };
    RETURN_IF_ERROR(base::run_parallel_tasks(shards_.size(), base::get_cpu_count(), add_shard));
    return index;
  }

 private:
  size_t get_record_bytes() const { return table::kKeyBytes + get_value_bytes(); }
  std::byte* get_record(protocol::ShardId shard, size_t key_index) const {
    return shards_[shard].get() + key_index * get_record_bytes();
  }

  const size_t dimension_;
  const KeySet& keys_;
  std::vector<std::shared_ptr<std::byte>> shards_;
};

Result<base::Buffer> fetch_values(ShardHolder& holder, ModelVersion version,
                                  std::span<const uint64_t> hashes) {
  const protocol::HashListShape shape(hashes.size(), protocol::count_extra_bits(hashes));
  const base::Buffer list(shape.get_size());
  protocol::encode_hash_list(hashes, shape.extra_bit_count, list.data());
  pb::Message request;
  pb::LookupRequest& lookup = *request.mutable_lookup_request();
  *lookup.mutable_shard() = holder.describe_shard();
  lookup.set_hash_count(shape.hash_count);
  lookup.set_extra_bit_count(shape.extra_bit_count);
  if (version == ModelVersion::kInitial) {
    lookup.set_reads_initial_rows(true);
    lookup.mutable_shard()->set_sealed_index(holder.job.log_index());
  }
  ASSIGN_OR_RETURN(const client::ServerReply reply,
                   holder.call_server(request, pb::Message::kLookupReply, list));
  return reply.payload;
}

}  // namespace

KeyCollector::KeyCollector(uint32_t shard_count)
    : frequent_keys_(size_t{1} << kFrequentKeyBitCount), shards_(shard_count) {
  shards_[protocol::get_shard(models::kInterceptKey, shard_count)].keys.insert(
      models::kInterceptKey);
  for (std::atomic<uint64_t>& entry : frequent_keys_) {
    entry.store(models::kInterceptKey, std::memory_order_relaxed);
  }
}

void KeyCollector::add_keys(std::span<const uint64_t> keys) {
  const auto get_entry = [entries = frequent_keys_.data()](uint64_t key) -> std::atomic<uint64_t>& {
    return entries[key * 0x9e3779b97f4a7c15 >> (64 - kFrequentKeyBitCount)];
  };
  const auto missed_keys = std::make_unique_for_overwrite<uint64_t[]>(keys.size());
  size_t miss_count = 0;
  for (const uint64_t key : keys) {
    missed_keys[miss_count] = key;
    miss_count += size_t{get_entry(key).load(std::memory_order_relaxed) != key};
  }
  thread_local std::vector<std::vector<uint64_t>> keys_by_shard;
  keys_by_shard.resize(shards_.size());
  for (size_t index = 0; index < miss_count; ++index) {
    const uint64_t key = missed_keys[index];
    if (index % kCacheUpdateInterval == 0) get_entry(key).store(key, std::memory_order_relaxed);
    keys_by_shard[protocol::get_shard(key, shards_.size())].push_back(key);
  }
  // Threads start at different shards, so that they do not queue for the same locks.
  const size_t first_shard = base::mix64(miss_count) % shards_.size();
  for (size_t offset = 0; offset < shards_.size(); ++offset) {
    const size_t shard = (first_shard + offset) % shards_.size();
    std::vector<uint64_t>& shard_keys = keys_by_shard[shard];
    if (shard_keys.empty()) continue;
    const std::lock_guard lock(shards_[shard].mutex);
    for (size_t index = 0; index < shard_keys.size() + kPrefetchDistance; ++index) {
      if (index < shard_keys.size()) shards_[shard].keys.prefetch(shard_keys[index]);
      if (index >= kPrefetchDistance)
        shards_[shard].keys.insert(shard_keys[index - kPrefetchDistance]);
    }
    shard_keys.clear();
  }
}

KeySet KeyCollector::sort_keys() && {
  KeySet hashes(shards_.size());
  const auto sort_shard = [&](uint64_t shard) {
    const absl::flat_hash_set<uint64_t> keys = std::move(shards_[shard].keys);
    hashes[shard].resize(keys.size());
    std::ranges::transform(keys, hashes[shard].begin(), protocol::hash_key);
    std::ranges::sort(hashes[shard]);
    return Status();
  };
  SPOTPS_CHECK(base::run_parallel_tasks(shards_.size(), base::get_cpu_count(), sort_shard).ok());
  return hashes;
}

Result<models::TableIndex> fetch_model_subset(const RunOptions& options, const pb::JobReply& job,
                                              ModelVersion version, const KeySet& keys) {
  SubsetRecords records(job.spec(), keys);
  const size_t max_key_count = table::get_max_lookup_key_count(job.spec().tables(0));
  const size_t value_bytes = records.get_value_bytes();
  RETURN_IF_ERROR(process_shards(options, job, base::kIoThreadCount, [&](ShardHolder& holder) {
    const std::span<const uint64_t> hashes = keys[holder.shard];
    for (size_t first_index = 0; first_index < hashes.size(); first_index += max_key_count) {
      const size_t key_count = std::min(hashes.size() - first_index, max_key_count);
      ASSIGN_OR_RETURN(const base::Buffer values,
                       fetch_values(holder, version, hashes.subspan(first_index, key_count)));
      if (values.size() != key_count * value_bytes)
        return holder.report_failure("values are missing");
      for (size_t index = 0; index < key_count; ++index) {
        records.set_values(holder.shard, first_index + index, values.data() + index * value_bytes);
      }
    }
    return Status();
  }));
  return records.build_index();
}

Result<models::TableIndex> read_model_subset(const RunOptions& options, const pb::JobSpec& spec,
                                             const std::string& location, const KeySet& keys) {
  ASSIGN_OR_RETURN(const models::LoadUnits units,
                   models::LoadUnits::open(location, spec, {.stop_token = options.stop_token}));
  RETURN_IF_ERROR(models::check_predictive(units.get_metadata()));
  const pb::TableSpec& table = units.get_metadata().tables(0).spec();
  RETURN_IF_ERROR(protocol::check_warm_start_compatible(table, spec.tables(0)));
  const size_t record_bytes = table::get_record_bytes(protocol::make_row_layout(table));
  SubsetRecords subset(spec, keys);
  const auto select_records = [&](std::span<const std::byte> records) {
    for (size_t offset = 0; offset < records.size(); offset += record_bytes) {
      const auto key = table::load_unaligned<uint64_t>(&records[offset]);
      const protocol::ShardId shard = protocol::get_shard(key, keys.size());
      const auto entry = std::ranges::lower_bound(keys[shard], protocol::hash_key(key));
      if (entry == keys[shard].end() || *entry != protocol::hash_key(key)) continue;
      subset.set_values(shard, entry - keys[shard].begin(), &records[offset + table::kKeyBytes]);
    }
  };
  const auto read_unit = [&](uint64_t unit_index) {
    RETURN_IF_ERROR(options.check_interrupt());
    ASSIGN_OR_RETURN(const models::RecordBlock block, units.read_unit(unit_index));
    std::ranges::for_each(block.ranges, select_records);
    return Status();
  };
  RETURN_IF_ERROR(
      base::run_parallel_tasks(units.get_unit_count(), base::kIoThreadCount, read_unit));
  return subset.build_index();
}

}  // namespace spotps::submit
