#pragma once

#include <span>
#include <vector>

#include "client/job_layout.h"
#include "client/key_partition.h"

namespace spotps::client {

// Encodes the requests of one pull and decodes its answer. The layout must outlive it.
class PullPlan {
 public:
  // operation is kRead, kReadExported, or kReadQuantized with a bit_count. kRead takes the
  // table's wire format, which seed may dither.
  static Result<PullPlan> create(const JobLayout& layout, TableId table,
                                 std::span<const uint64_t> keys,
                                 protocol::Operation operation = protocol::Operation::kRead,
                                 uint32_t bit_count = 0, uint64_t seed = 0);

  // Returns a read for each shard that has some of the keys.
  std::vector<ShardRead> encode_reads() const { return partition_.get_slices().get_reads(); }

  // Stores the row of keys[i] at values[i * dimension]. Value is float or int64_t. The plan's reads
  // start at first_read_index among those of pulled. Only quantized rows use parallelism.
  template <typename Value>
  Status decode_values(const PulledValues& pulled, std::span<Value> values,
                       size_t first_read_index = 0, base::Parallelism parallelism = {}) const;

  const KeyPartition& get_partition() const { return partition_; }

 private:
  PullPlan(const JobLayout& layout, TableId table, std::span<const uint64_t> keys,
           const BlockFormat& format)
      : layout_(&layout), format_(format), partition_(table, keys, layout.shard_count, format) {}

  const JobLayout* layout_;
  BlockFormat format_;
  KeyPartition partition_;
};

}  // namespace spotps::client
