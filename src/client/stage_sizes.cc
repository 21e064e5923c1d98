#include "client/stage_sizes.h"

#include "protocol/row_layout.h"
#include "protocol/slice.h"

namespace spotps::client {

StageSizer::StageSizer(const pb::JobSpec& spec) {
  // A server's pages are at least two thirds full.
  for (const pb::TableSpec& table : spec.tables()) {
    const uint64_t row_bytes = protocol::make_row_layout(table).server_row_bytes;
    row_memory_bytes_.push_back((sizeof(uint64_t) + row_bytes) * 3 / 2);
  }
}

std::vector<pb::StageSize> StageSizer::compute_sizes(std::span<const base::Buffer> slices,
                                                     const pb::ShardMap& map) const {
  std::vector<pb::StageSize> sizes(map.servers_size());
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    uint64_t total_bytes = slices[shard].size();
    for (const protocol::BlockHeader& header : protocol::list_block_headers(slices[shard])) {
      // The servers refuse an unknown table.
      if (header.table < row_memory_bytes_.size())
        total_bytes += header.key_count * row_memory_bytes_[header.table];
    }
    for (const pb::ShardMap::Replica& replica : map.shards(shard).replicas()) {
      pb::StageSize& size = sizes[replica.server_id()];
      size.set_payload_bytes(size.payload_bytes() + slices[shard].size());
      size.set_total_bytes(size.total_bytes() + total_bytes);
    }
  }
  return sizes;
}

}  // namespace spotps::client
