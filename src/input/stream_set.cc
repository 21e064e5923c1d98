#include "input/stream_set.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace spotps::input {

void Task::add_companion(const std::shared_ptr<Stream>& companion) {
  companion->is_busy = true;
  companion->memory.set_size(companion->traits.estimate_source_size(companion->units));
  companions.push_back(companion);
}

void Task::release_stream(uint64_t end_unit, bool has_succeeded) {
  const std::shared_ptr<Stream> released = std::exchange(stream, nullptr);
  released->is_busy = false;
  for (const std::shared_ptr<Stream>& companion : std::exchange(companions, {})) {
    companion->is_busy = false;
    if (released->source) companion->source = released->source->share_rows();
    companion->memory.set_size(
        released->source ? released->traits.estimate_source_size(companion->units) : 0);
  }
  if (!is_cancelled && has_succeeded) {
    released->units.begin = units.end = end_unit;
  } else if (!is_cancelled) {
    released->units.end = released->units.begin;
  }
  released->memory.set_size(
      released->source ? released->traits.estimate_source_size(released->units) : 0);
}

void StreamSet::add_streams(UnitRange units, uint64_t run_length, const data::SeekHint& seek_hint) {
  for (const InputTraits& traits : inputs_) {
    const auto [begin, end] = traits.input.get_units();
    if (!ranges_overlap(units, {begin, end})) continue;
    streams_.emplace_back(new Stream{traits,
                                     {std::max(units.begin, begin), std::min(units.end, end)},
                                     run_length,
                                     budget_.make_reservation(),
                                     seek_hint});
  }
}

std::optional<UnitRange> StreamSet::find_urgent_range(uint64_t unit) const {
  const auto range = std::ranges::find_if(
      urgent_ranges_, std::bind_front(ranges_overlap, UnitRange{unit, unit + 1}));
  return range == urgent_ranges_.end() ? std::nullopt : std::optional(*range);
}

void StreamSet::divide_stream(Stream& stream, uint64_t first_unit) {
  add_streams({first_unit, std::exchange(stream.units.end, first_unit)}, stream.run_length,
              stream.seek_hint);
  Stream& tail = *streams_.back();
  if (!stream.traits.input.is_shuffled()) {
    tail.buffer = stream.buffer;
  } else if (stream.source) {
    tail.source = stream.source->share_rows();
    tail.memory.set_size(stream.traits.estimate_source_size(tail.units));
    stream.memory.set_size(stream.traits.estimate_source_size(stream.units));
  } else if (Task* scan = find_scan(stream)) {
    scan->add_companion(streams_.back());
    stream.memory.set_size(stream.traits.estimate_source_size(stream.units));
  }
}

void StreamSet::remove_units(UnitRange units) {
  std::erase_if(urgent_ranges_, std::bind_front(ranges_overlap, units));
  for (const std::shared_ptr<Stream>& stream : std::vector(streams_)) {
    if (!ranges_overlap(stream->units, units)) continue;
    if (units.end < stream->units.end) divide_stream(*stream, units.end);
    stream->units.end = std::max(stream->units.begin, units.begin);
  }
  for (Task& task : tasks_) {
    if (!ranges_overlap(task.units, units) || task.is_cancelled.exchange(true)) continue;
    add_streams({task.units.begin, units.begin}, task.units.get_length(), task.seek_hint);
    add_streams({units.end, task.units.end}, task.units.get_length(), task.seek_hint);
  }
  for (Task& task : tasks_) {
    const auto is_empty = [](const auto& stream) { return stream->units.get_length() == 0; };
    if (task.is_opening() && task.stream && is_empty(task.stream) &&
        std::ranges::all_of(task.companions, is_empty)) {
      task.is_cancelled = true;
    }
    if (task.is_cancelled && task.stream && task.stream->buffer &&
        !is_needed(*task.stream->buffer)) {
      buffers_.cancel_buffer(task.stream->buffer);
    }
  }
}

void StreamSet::record_prepared_units(UnitRange units) {
  std::erase_if(urgent_ranges_, [&](UnitRange range) {
    return ranges_overlap(units, range) && !has_unprepared_units(range);
  });
}

std::vector<UnitRange> StreamSet::list_fetched_ranges() const {
  std::vector<UnitRange> ranges;
  for (const std::shared_ptr<Stream>& stream : streams_) {
    if (!stream->traits.is_remote || !stream->source) continue;
    if (!stream->buffer || !stream->buffer->buffer->is_fetching()) ranges.push_back(stream->units);
  }
  return ranges;
}

bool StreamSet::has_unprepared_units(UnitRange range) const {
  const auto overlaps_range = std::bind_front(ranges_overlap, range);
  return std::ranges::any_of(streams_, overlaps_range, &Stream::units) ||
         std::ranges::any_of(tasks_, overlaps_range, &Task::units);
}

Task* StreamSet::find_scan(const Stream& stream) {
  const auto task = std::ranges::find_if(tasks_, [&](const Task& candidate) {
    return !candidate.is_cancelled &&
           (candidate.stream.get() == &stream ||
            std::ranges::count(candidate.companions, &stream, &std::shared_ptr<Stream>::get) > 0);
  });
  return task == tasks_.end() ? nullptr : &*task;
}

bool StreamSet::is_needed(const SplitBuffer& buffer) const {
  return std::ranges::any_of(streams_,
                             [&](const auto& stream) {
                               return stream->buffer.get() == &buffer &&
                                      stream->units.get_length() > 0;
                             }) ||
         std::ranges::any_of(tasks_, [&](const Task& task) {
           return !task.is_cancelled && task.stream && task.stream->buffer.get() == &buffer;
         });
}

}  // namespace spotps::input
