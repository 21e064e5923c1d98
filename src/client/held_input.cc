#include "client/held_input.h"

#include <utility>

namespace spotps::client {
namespace {

// Bounds a report's size. Each grant causes another report, which lists the next ready runs.
constexpr int kMaxReportedRunCount = 64;
// Keeps a report below net::kMaxFrameHeaderBytes. Further hints are dropped.
constexpr size_t kMaxReportedHintWordCount = 1 << 19;

void append_range(protocol::UnitRange units, google::protobuf::RepeatedField<int64_t>& bounds) {
  bounds.Add(units.begin);
  bounds.Add(units.end);
}

void merge_range(protocol::UnitRange units, google::protobuf::RepeatedField<int64_t>& bounds) {
  if (bounds.empty() || *bounds.rbegin() != units.begin) return append_range(units, bounds);
  *bounds.rbegin() = units.end;
}

}  // namespace

void HeldInput::stop() {
  release_units({0, protocol::kAllUnits.end});
  callbacks_ = {};
}

bool HeldInput::handle_update(const pb::WorkerUpdate& update, base::TimePoint now) {
  if (update.input_sequence() <= sequence_) return false;
  sequence_ = update.input_sequence();
  for (const auto& range : update.revoked_ranges()) release_units({range.begin(), range.end()});
  if (unprepared_units_.empty()) progress_time_ = now;
  for (const auto& assignment : update.assignments()) {
    add_assignment({{assignment.begin(), assignment.end()},
                    assignment.run_length(),
                    {assignment.seek_hint().begin(), assignment.seek_hint().end()},
                    {assignment.begin(), assignment.begin() + assignment.urgent_unit_count()}},
                   now);
  }
  return true;
}

// Omits the units that are held already.
void HeldInput::add_assignment(const Assignment& assignment, base::TimePoint now) {
  if (!callbacks_.on_assigned) return;
  protocol::RangeMap<HeldRead> new_units;
  new_units.insert(assignment.units, {++assignment_count_, now});
  for (const auto& [end, entry] : unprepared_units_) new_units.erase(entry.units);
  for (const auto& [end, entry] : runs_) new_units.erase(entry.units);
  for (const auto& [end, entry] : new_units) {
    unprepared_units_.insert(entry.units, entry.value);
    callbacks_.on_assigned({entry.units, assignment.run_length, assignment.seek_hint,
                            entry.units.intersect(assignment.urgent_units)});
  }
}

void HeldInput::add_ready_run(protocol::UnitRange units, PreparedRun prepared) {
  if (unprepared_units_.covers(units)) runs_.insert(units, {std::move(prepared)});
  if (const auto* entry = unprepared_units_.find(units.begin)) {
    for (const protocol::UnitRange rest : list_unprepared_ranges(entry->value.assignment_id)) {
      unprepared_units_.at(rest.begin).has_new_run = true;
    }
  }
  unprepared_units_.erase(units);
}

std::vector<protocol::UnitRange> HeldInput::list_unprepared_ranges(uint64_t assignment_id) const {
  std::vector<protocol::UnitRange> ranges;
  for (const auto& [end, entry] : unprepared_units_) {
    if (entry.value.assignment_id == assignment_id) ranges.push_back(entry.units);
  }
  return ranges;
}

void HeldInput::add_seek_hint(protocol::UnitIndex index, const std::vector<uint64_t>& hint) {
  size_t word_count = hint.size();
  for (const pb::HeldUnits::SeekHint& earlier : seek_hints_) word_count += earlier.words_size();
  if (word_count > kMaxReportedHintWordCount) return;
  pb::HeldUnits::SeekHint& entry = *seek_hints_.Add();
  entry.set_unit_index(index);
  entry.mutable_words()->Assign(hint.begin(), hint.end());
}

bool HeldInput::fail_read(protocol::UnitIndex index) {
  const auto* entry = unprepared_units_.find(index);
  if (entry == nullptr) return false;
  for (const protocol::UnitRange units : list_unprepared_ranges(entry->value.assignment_id)) {
    release_units(units);
  }
  return true;
}

void HeldInput::release_units(protocol::UnitRange units) {
  unprepared_units_.erase(units);
  runs_.erase_entries(units);
  if (callbacks_.on_revoked) callbacks_.on_revoked(units);
}

std::optional<PreparedRun> HeldInput::start_attempt(protocol::UnitRange units,
                                                    protocol::AttemptId attempt_id) {
  const auto* run = runs_.find(units.begin);
  if (run == nullptr || run->units != units || run->value.attempt_id != 0) return std::nullopt;
  runs_.at(units.begin).attempt_id = attempt_id;
  return run->value.prepared;
}

void HeldInput::end_attempt(protocol::UnitRange units, protocol::AttemptId attempt_id,
                            bool keeps_run) {
  const auto* run = runs_.find(units.begin);
  if (run == nullptr || run->value.attempt_id != attempt_id) return;
  runs_.at(units.begin).attempt_id = 0;
  if (!keeps_run) runs_.erase(units);
}

void HeldInput::fill_report(pb::WorkerReport& report, base::TimePoint now) {
  if (!callbacks_.on_assigned && sequence_ == 0) return;
  pb::HeldUnits& input = *report.mutable_input();
  input.set_sequence(sequence_);
  input.set_read_depth(callbacks_.read_depth);
  *input.mutable_seek_hints() = std::exchange(seek_hints_, {});
  for (const auto& [end, run] : runs_) {
    merge_range(run.units, *input.mutable_prepared_bounds());
    // The first run of a range may repeat an aborted attempt, and is then granted before older
    // ones.
    const bool starts_range =
        input.prepared_bounds(input.prepared_bounds_size() - 2) == run.units.begin;
    if (run.value.attempt_id == 0 &&
        (starts_range || input.ready_run_bounds_size() < 2 * kMaxReportedRunCount)) {
      append_range(run.units, *input.mutable_ready_run_bounds());
    }
  }
  if (!unprepared_units_.empty()) add_reads(input, now);
}

void HeldInput::add_reads(pb::HeldUnits& input, base::TimePoint now) {
  const InputProgress progress =
      callbacks_.get_progress ? callbacks_.get_progress() : InputProgress{progress_counter_ + 1};
  for (const auto& [end, entry] : unprepared_units_) {
    HeldRead& read = unprepared_units_.at(entry.units.begin);
    if (std::exchange(read.has_new_run, false) || progress.is_waiting_for_memory)
      read.waiting_since = now;
    pb::HeldUnits::UnpreparedRange& range = *input.add_unprepared_ranges();
    range.set_begin(entry.units.begin);
    range.set_end(end);
    range.set_waiting_ms((now - read.waiting_since) / std::chrono::milliseconds(1));
    range.set_is_fetched(std::ranges::any_of(
        progress.fetched_ranges, std::bind_front(&protocol::UnitRange::overlaps, entry.units)));
  }
  if (std::exchange(progress_counter_, progress.counter) != progress.counter ||
      progress.is_waiting_for_memory) {
    progress_time_ = now;
  }
  input.set_is_waiting_for_memory(progress.is_waiting_for_memory);
  input.set_link_limited_ms(progress.link_limited_time / std::chrono::milliseconds(1));
  input.set_inactive_ms((now - progress_time_) / std::chrono::milliseconds(1));
}

}  // namespace spotps::client
