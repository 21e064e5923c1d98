#include "coordinator/log/log_cache.h"

#include <algorithm>

namespace spotps::coordinator {

std::optional<uint64_t> LogCache::find_hash(protocol::LogIndex index) const {
  if (index < get_base_index() || index > get_tail_index()) return std::nullopt;
  return index == get_base_index() ? base_state_.get_log_hash() : get_entry(index).hash;
}

protocol::LogIndex LogCache::find_batch_by_size(protocol::LogIndex first_index,
                                                uint64_t byte_count) const {
  if (first_index > get_tail_index()) return get_tail_index() + 1;
  const Entry& first = get_entry(first_index);
  const auto last = std::ranges::lower_bound(
      entries_, first.end_offset - first.batch.size() + byte_count, {}, &Entry::end_offset);
  return get_base_index() + 1 + (last - entries_.begin());
}

void LogCache::replay_batches(protocol::LogIndex index, protocol::JobState& state) const {
  while (state.get_log_index() < index) {
    SPOTPS_CHECK(state.apply_batch(get_batch(state.get_log_index() + 1)).ok());
  }
}

Status LogCache::append_batch(std::string batch) {
  RETURN_IF_ERROR(state_.apply_batch(batch).status());
  appended_bytes_ += batch.size();
  entries_.push_back({.batch = std::move(batch),
                      .hash = state_.get_log_hash(),
                      .committed_unit_count = state_.get_committed_unit_count(),
                      .end_offset = appended_bytes_});
  return {};
}

void LogCache::set_base_state(protocol::JobState base_state) {
  const protocol::LogIndex base_index = base_state.get_log_index();
  SPOTPS_CHECK(base_index >= get_base_index());
  for (auto index = get_base_index(); index < base_index && !entries_.empty(); ++index) {
    truncated_bytes_ = entries_.front().end_offset;
    entries_.pop_front();
  }
  if (base_index > get_tail_index()) state_ = base_state;
  base_state_ = std::move(base_state);
}

void LogCache::set_tail(pb::LogTail tail, std::string tail_value) {
  tail_ = std::move(tail);
  tail_value_ = std::move(tail_value);
}

}  // namespace spotps::coordinator
