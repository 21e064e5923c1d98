#include "coordinator/cluster/dense_placement.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <vector>

#include "protocol/identifiers.h"
#include "protocol/window_state.h"

namespace spotps::coordinator {

// The number of rows is unknown, but their keys are consecutive. So each key in turn puts its shard
// on the servers with the fewest earlier keys, which is about even wherever the keys end.
void spread_dense_rows(const pb::JobSpec& spec, pb::ShardMapChanged& first_map) {
  if (std::ranges::none_of(spec.tables(), protocol::is_windowed, &pb::TableSpec::optimizer)) return;
  auto& placements = *first_map.mutable_placements();
  const int shard_count = placements.size();
  std::vector<int> replica_counts(protocol::kMaxServerCount);
  std::vector<int> preferred_counts(protocol::kMaxServerCount);
  const auto get_rank = [&](int shard) {
    const auto& servers = placements[shard].server_ids();
    int max_count = 0;
    int total_count = 0;
    for (const protocol::ServerId server : servers) {
      max_count = std::max(max_count, replica_counts[server]);
      total_count += replica_counts[server];
    }
    return std::tuple(max_count, total_count, preferred_counts[servers[0]]);
  };
  std::vector<int> unplaced_shards(shard_count);
  std::iota(unplaced_shards.begin(), unplaced_shards.end(), 0);
  const uint64_t first_key = spec.model() == "custom" ? protocol::kFirstCustomDenseKey : 0;
  for (uint64_t key = first_key; key < first_key + shard_count; ++key) {
    const auto shard = static_cast<int>(protocol::get_shard(key, shard_count));
    auto& servers = *placements[shard].mutable_server_ids();
    if (std::ranges::binary_search(unplaced_shards, shard)) {
      servers.Swap(
          placements[std::ranges::min(unplaced_shards, {}, get_rank)].mutable_server_ids());
      std::erase(unplaced_shards, shard);
    }
    for (const protocol::ServerId server : servers) ++replica_counts[server];
    ++preferred_counts[servers[0]];
  }
}

}  // namespace spotps::coordinator
