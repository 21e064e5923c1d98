#include "server/services/retained_pulls.h"

#include <algorithm>

namespace spotps::server {

bool RetainedPulls::add_slices(protocol::AttemptId attempt_id,
                               std::vector<protocol::Slice> slices) {
  uint64_t byte_count = 0;
  for (const protocol::Slice& slice : slices) byte_count += sizeof(slice) + slice.bytes.size();
  if (byte_count_ + byte_count > max_bytes_) return false;
  Attempt& attempt = attempts_[attempt_id];
  attempt.slices.insert(attempt.slices.end(), std::move_iterator(slices.begin()),
                        std::move_iterator(slices.end()));
  attempt.byte_count += byte_count;
  byte_count_ += byte_count;
  return true;
}

std::optional<std::vector<protocol::Slice>> RetainedPulls::take_slices(
    protocol::AttemptId attempt_id, std::span<const protocol::ShardId> shards) {
  Attempt attempt;
  if (auto node = attempts_.extract(attempt_id)) attempt = std::move(node.mapped());
  byte_count_ -= attempt.byte_count;
  std::vector<protocol::Slice>& retained = attempt.slices;
  if (!std::ranges::is_sorted(retained, {}, &protocol::Slice::shard)) {
    std::ranges::stable_sort(retained, {}, &protocol::Slice::shard);
  }
  std::vector<protocol::Slice> slices;
  slices.reserve(retained.size());
  auto next = retained.begin();
  for (const protocol::ShardId shard : shards) {
    const auto end =
        std::ranges::upper_bound(next, retained.end(), shard, {}, &protocol::Slice::shard);
    if (end == next || std::prev(end)->shard != shard) return std::nullopt;
    slices.push_back(std::move(*std::prev(end)));
    next = end;
  }
  return slices;
}

void RetainedPulls::drop_decided_attempts(const RetainedLog& log) {
  absl::erase_if(attempts_, [&](const auto& entry) {
    if (!log.is_decided(entry.first)) return false;
    byte_count_ -= entry.second.byte_count;
    return true;
  });
}

}  // namespace spotps::server
