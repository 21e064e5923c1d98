#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "models/store/table_index.h"
#include "submit/run_job.h"

// Reads the values that some rows need from a predictive model, without indexing all of it.
namespace spotps::submit {

// For each shard, the distinct results of hash_key in ascending order.
using KeySet = std::vector<std::vector<uint64_t>>;

// Collects distinct keys, the intercept's included.
class KeyCollector {
 public:
  explicit KeyCollector(uint32_t shard_count);

  // Thread-safe.
  void add_keys(std::span<const uint64_t> keys);

  KeySet sort_keys() &&;

 private:
  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_set<uint64_t> keys;
  };

  // A direct-mapped cache of added keys, which spares the frequent ones the lock.
  std::vector<std::atomic<uint64_t>> frequent_keys_;
  std::vector<Shard> shards_;
};

enum class ModelVersion {
  kInitial,  // The loaded warm start. Fails with kAborted once a training unit is committed.
  kSealed,
};

// Fetches the values of keys from the servers. job must already have reached that version.
Result<models::TableIndex> fetch_model_subset(const RunOptions& options, const pb::JobReply& job,
                                              ModelVersion version, const KeySet& keys);

// Reads the values of keys from the files of the job's warm-start model, in one pass.
Result<models::TableIndex> read_model_subset(const RunOptions& options, const pb::JobSpec& spec,
                                             const std::string& location, const KeySet& keys);

}  // namespace spotps::submit
