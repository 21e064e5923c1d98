#include "coordinator/cluster/dense_placement.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "protocol/window_state.h"

namespace spotps::coordinator {
namespace {

// Returns the shard of each of the first shard_count dense keys; none without a windowed table.
std::vector<protocol::ShardId> list_dense_key_shards(const pb::JobSpec& spec,
                                                     uint32_t shard_count) {
  if (std::ranges::none_of(spec.tables(), protocol::is_windowed, &pb::TableSpec::optimizer))
    return {};
  const uint64_t first_key = spec.model() == "custom" ? protocol::kFirstCustomDenseKey : 0;
  std::vector<protocol::ShardId> shards(shard_count);
  for (uint32_t index = 0; index < shard_count; ++index)
    shards[index] = protocol::get_shard(first_key + index, shard_count);
  return shards;
}

}  // namespace

// The number of rows is unknown, but their keys are consecutive. So each key in turn puts its shard
// on the servers with the fewest earlier keys, which is about even wherever the keys end.
void spread_dense_rows(const pb::JobSpec& spec, pb::ShardMapChanged& first_map) {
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
  for (const protocol::ShardId key_shard : list_dense_key_shards(spec, shard_count)) {
    const auto shard = static_cast<int>(key_shard);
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

std::vector<protocol::ShardId> sort_shards_by_dense_keys(const pb::JobSpec& spec) {
  std::vector<size_t> first_key_indexes(spec.shard_count(), SIZE_MAX);
  size_t key_index = 0;
  for (const protocol::ShardId shard : list_dense_key_shards(spec, spec.shard_count()))
    first_key_indexes[shard] = std::min(first_key_indexes[shard], key_index++);
  std::vector<protocol::ShardId> shards(spec.shard_count());
  std::iota(shards.begin(), shards.end(), 0);
  std::ranges::stable_sort(shards, {},
                           [&](protocol::ShardId shard) { return first_key_indexes[shard]; });
  return shards;
}

}  // namespace spotps::coordinator
