#include "coordinator/scheduler/open_units.h"

namespace spotps::coordinator {

void RetryState::merge(const RetryState& other) {
  is_retry |= other.is_retry;
  if (!interrupted_at) interrupted_at = other.interrupted_at;
  if (!aborted_at) aborted_at = other.aborted_at;
  has_interrupted_read |= other.has_interrupted_read;
  for (const WorkerId worker_id : other.avoided_worker_ids) {
    if (!avoids_worker(worker_id)) avoided_worker_ids.push_back(worker_id);
  }
  requires_worker_with_commit |= other.requires_worker_with_commit;
  is_retried_singly |= other.is_retried_singly;
  move_count = std::max(move_count, other.move_count);
  run_length = std::max(run_length, other.run_length);
  aborted_end = std::max(aborted_end, other.aborted_end);
}

const OpenUnits::Ranges& OpenUnits::get_ranges(WorkerId assignee) const {
  static const Ranges kNoRanges;
  const auto entry = ranges_by_assignee_.find(assignee);
  return entry == ranges_by_assignee_.end() ? kNoRanges : entry->second;
}

void OpenUnits::insert_units(protocol::UnitRange units, WorkerId assignee, RetryState retry) {
  if (units.empty()) return;
  if (assignee != kNoWorker) retry.has_interrupted_read = false;
  assignees_.insert(units, assignee);
  ranges_by_assignee_[assignee].insert(units, std::move(retry));
}

RetryState OpenUnits::erase_units(protocol::UnitRange units) {
  RetryState retry;
  for (const auto& [part, assignee] : assignees_.erase(units)) {
    Ranges& ranges = ranges_by_assignee_.at(assignee);
    retry.merge(ranges.erase(part).front().value);
    if (ranges.empty()) ranges_by_assignee_.erase(assignee);
  }
  return retry;
}

void OpenUnits::move_units(protocol::UnitRange units, WorkerId source, WorkerId destination,
                           const RetryState& cause) {
  for (const protocol::UnitRange part : get_ranges(source).list_overlaps(units)) {
    RetryState retry = erase_units(part);
    retry.merge(cause);
    insert_units(part, destination, std::move(retry));
  }
}

}  // namespace spotps::coordinator
