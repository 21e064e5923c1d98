#include "coordinator/scheduler/standby_readers.h"

namespace spotps::coordinator {
namespace {

// The parts of a split go to any workers. One of two is always not the reader of the oldest part.
constexpr size_t kMaxStandbyCount = 2;
// A larger update takes no further hint, which keeps it below net::kMaxFrameHeaderBytes.
constexpr size_t kMaxUpdateBytes = 64 << 10;

}  // namespace

void StandbyReaders::adopt_standby_hints(const WorkerState& worker, const pb::HeldUnits& input) {
  for (const pb::HeldUnits::SeekHint& hint : input.seek_hints()) {
    if (!std::ranges::binary_search(progress_.get_split_ends(), hint.standby_split_end())) continue;
    standby_readers_[hint.standby_split_end()].try_emplace(worker.id, hint.unit_index());
  }
}

void StandbyReaders::update_standby_readers() {
  if (context_.fixed_assignment) return;
  for (UnitIndex index = 0; const auto* hint = seek_hints_.find_next_hint(index);) {
    const std::optional<UnitIndex> split_end = progress_.find_split_end(hint->unit_index());
    if (!split_end) break;
    index = *split_end;
    if (find_standby_hint(index) != nullptr) standby_readers_.try_emplace(index);
  }
  for (auto entry = standby_readers_.begin(); entry != standby_readers_.end();) {
    auto& [split_end, readers] = *entry;
    std::erase_if(readers, [this](const auto& reader) {
      return !fleet_.get_workers().contains(reader.first);
    });
    if (const pb::HeldUnits::SeekHint* hint = find_standby_hint(split_end)) {
      send_standby_hint(split_end, *hint, readers);
      ++entry;
      continue;
    }
    for (const auto& [worker_id, hint_index] : readers) {
      pb::HeldUnits::SeekHint& release = *context_.effects.updates[worker_id].add_standby_hints();
      release.set_unit_index(split_end - 1);
      release.set_standby_split_end(split_end);
    }
    entry = standby_readers_.erase(entry);
  }
}

WorkerState* StandbyReaders::find_standby_decoder(UnitRange units, const RetryState& retry) {
  const auto entry = standby_readers_.find(progress_.find_split_end(units.begin).value_or(0));
  const bool is_interrupted = retry.is_retry || units.begin < retry.aborted_end;
  if (entry == standby_readers_.end() || !is_interrupted ||
      context_.failure_policy.has_suspect(units))
    return nullptr;
  const pb::HeldUnits::SeekHint* hint = find_standby_hint(entry->first);
  if (hint == nullptr || hint->standby_need() != pb::HeldUnits::STANDBY_DECODER) return nullptr;
  for (const auto& [worker_id, hint_index] : entry->second) {
    WorkerState* worker = fleet_.find_worker(worker_id);
    if (worker != nullptr && fleet_.can_read(*worker) && !retry.avoids_worker(worker_id) &&
        !worker->has_attempt(units)) {
      return worker;
    }
  }
  return nullptr;
}

// Returns the hint for the oldest unit of the split, because a decoder cannot go back. Returns null
// if that needs no standby.
const pb::HeldUnits::SeekHint* StandbyReaders::find_standby_hint(UnitIndex split_end) const {
  const UnitIndex index = progress_.find_oldest_split_unit(split_end);
  const pb::HeldUnits::SeekHint* hint = seek_hints_.find_nearest_hint(index);
  const bool needs_standby = index < split_end && hint != nullptr &&
                             hint->standby_need() != pb::HeldUnits::STANDBY_NONE &&
                             progress_.find_split_end(hint->unit_index()) == split_end;
  return needs_standby ? hint : nullptr;
}

void StandbyReaders::send_standby_hint(UnitIndex split_end, const pb::HeldUnits::SeekHint& hint,
                                       HintIndexes& readers) {
  const UnitIndex index = progress_.find_oldest_split_unit(split_end);
  const auto* run = leases_.get_runs().find(index);
  const WorkerId holder_id = run != nullptr
                                 ? leases_.get_owner(run->value.attempt_ids.front()).id
                                 : leases_.get_open_units().get_assignees().find(index)->value;
  if (holder_id == kNoWorker) return;
  const auto is_other_standby = [&](const auto& reader) {
    return reader.first != holder_id && !fleet_.get_workers().at(reader.first).is_draining;
  };
  // A new decoder starts at the frame's first byte, which would delay a takeover on a shared link.
  const ReadState* read = fleet_.get_workers().at(holder_id).find_read({index, index + 1});
  const bool is_taking_over = hint.standby_need() == pb::HeldUnits::STANDBY_DECODER &&
                              readers.contains(holder_id) && read != nullptr &&
                              read->units.begin == index &&
                              context_.now - read->assigned_at < rpc::kReassignmentDeadline;
  if (readers.size() < kMaxStandbyCount && !is_taking_over &&
      std::ranges::none_of(readers, is_other_standby)) {
    if (const WorkerState* worker = choose_standby_reader(holder_id)) readers[worker->id] = -1;
  }
  const bool holds_whole_split =
      leases_.get_open_units().get_ranges(holder_id).find(split_end - 1) != nullptr;
  for (auto& [worker_id, hint_index] : readers) {
    if ((worker_id == holder_id && holds_whole_split) || hint_index == hint.unit_index()) continue;
    pb::WorkerUpdate& update = context_.effects.updates[worker_id];
    if (update.ByteSizeLong() > kMaxUpdateBytes) continue;
    hint_index = hint.unit_index();
    (*update.add_standby_hints() = hint).set_standby_split_end(split_end);
  }
}

// Returns the worker that is a standby for the fewest splits, a preferred one if any, or null.
const WorkerState* StandbyReaders::choose_standby_reader(WorkerId holder_id) const {
  absl::flat_hash_map<WorkerId, int> split_counts;
  for (const auto& [split_end, readers] : standby_readers_) {
    for (const auto& [worker_id, hint_index] : readers) ++split_counts[worker_id];
  }
  const WorkerState* reader = nullptr;
  std::pair<bool, int> min_rank;
  for (const auto& [worker_id, worker] : fleet_.get_workers()) {
    if (worker_id == holder_id || !fleet_.can_read(worker)) continue;
    const std::pair<bool, int> rank = {!fleet_.is_preferred(worker), split_counts[worker_id]};
    if (reader != nullptr && rank >= min_rank) continue;
    reader = &worker;
    min_rank = rank;
  }
  return reader;
}

}  // namespace spotps::coordinator
