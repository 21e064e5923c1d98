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

std::vector<protocol::Slice> RetainedPulls::take_slices(protocol::AttemptId attempt_id) {
  Attempt attempt;
  if (auto node = attempts_.extract(attempt_id)) attempt = std::move(node.mapped());
  byte_count_ -= attempt.byte_count;
  if (!std::ranges::is_sorted(attempt.slices, {}, &protocol::Slice::shard)) {
    std::ranges::stable_sort(attempt.slices, {}, &protocol::Slice::shard);
  }
  return std::move(attempt.slices);
}

void RetainedPulls::drop_decided_attempts(const RetainedLog& log) {
  absl::erase_if(attempts_, [&](const auto& entry) {
    if (!log.is_decided(entry.first)) return false;
    byte_count_ -= entry.second.byte_count;
    return true;
  });
}

}  // namespace spotps::server
