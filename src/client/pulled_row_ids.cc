#include "client/pulled_row_ids.h"

#include <algorithm>
#include <cstring>

namespace spotps::client {
namespace {

using protocol::RowId;

// pulled_row_ids may be unaligned.
void match_subsequence(std::span<const uint64_t> pulled_keys, const std::byte* pulled_row_ids,
                       std::span<const uint64_t> keys, RowId* row_ids) {
  size_t match_count = 0;
  for (size_t index = 0; index < pulled_keys.size() && match_count < keys.size(); ++index) {
    std::memcpy(&row_ids[match_count], pulled_row_ids + index * sizeof(RowId), sizeof(RowId));
    match_count += size_t{keys[match_count] == pulled_keys[index]};
  }
  std::fill(row_ids + match_count, row_ids + keys.size(), protocol::kNoRowId);
}

}  // namespace

PulledRowIds::PulledRowIds(const PullPlan& plan, const PulledValues& pulled,
                           size_t first_read_index)
    : partition_(plan.get_partition().reads_row_ids() ? &plan.get_partition() : nullptr),
      replies_(std::span(pulled.values).subspan(first_read_index)) {}

std::vector<RowId> PulledRowIds::find_row_ids(const KeyPartition& partition) const {
  if (partition_ == nullptr) return {};
  SPOTPS_CHECK(partition.get_table() == partition_->get_table());
  std::vector<RowId> row_ids(partition.get_key_count(), protocol::kNoRowId);
  std::vector<uint64_t> pulled_key_buffer;
  std::vector<uint64_t> key_buffer;
  size_t offset = 0;
  size_t reply_index = 0;
  for (protocol::ShardId shard = 0; shard < partition.get_shard_count(); ++shard) {
    RowId* const output = row_ids.data() + offset;
    offset += partition.get_indexes(shard).size();
    const size_t pulled_key_count = partition_->get_indexes(shard).size();
    if (pulled_key_count == 0) continue;
    const auto bytes = replies_[reply_index++].span().last(pulled_key_count * sizeof(RowId));
    if (&partition == partition_ ||
        partition.get_read_slice(shard).view() == partition_->get_read_slice(shard).view()) {
      std::memcpy(output, bytes.data(), bytes.size());
    } else {
      match_subsequence(partition_->unpack_keys(shard, pulled_key_buffer), bytes.data(),
                        partition.unpack_keys(shard, key_buffer), output);
    }
  }
  return row_ids;
}

}  // namespace spotps::client
