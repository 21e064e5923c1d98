#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "input/run_builder.h"
#include "input/split_buffers.h"

namespace spotps::input {

// Consecutive units that one thread at a time reads. A split starts as one stream.
struct Stream {
  const InputTraits& traits;
  UnitRange units;  // Those that no task has taken.
  uint64_t run_length;
  MemoryReservation memory;  // Of source.
  data::SeekHint seek_hint;  // The assignment's, or the last one that was reported.
  std::shared_ptr<SplitBuffer> buffer = nullptr;
  std::optional<UnitSource> source = std::nullopt;
  bool is_busy = false;  // A task opens source, or reads the units that end at units.begin.
  bool has_restarted_scans = false;
};

struct PooledBuilder {
  std::unique_ptr<RunBuilder> builder;
  MemoryReservation memory;
};

// The opening of a stream's source, which waits for its bytes, or the preparation of one run.
struct Task {
  Task(UnitRange units, InputBudget& budget, std::shared_ptr<Stream> stream)
      : units(units),
        memory(budget.make_reservation()),
        seek_hint(stream->seek_hint),
        stream(std::move(stream)) {}

  bool is_opening() const { return builder == nullptr; }

  void add_companion(const std::shared_ptr<Stream>& companion);
  // Frees stream and the companions for other tasks. The task has read its units before end_unit.
  void release_stream(uint64_t end_unit, bool has_succeeded);

  UnitRange units;  // Empty while opening.
  MemoryReservation memory;
  const data::SeekHint seek_hint;
  std::shared_ptr<Stream> stream;  // Null once the rows are read.
  // Busy streams whose rows the same scan reads, and the memory for more until that starts.
  std::vector<std::shared_ptr<Stream>> companions;
  uint64_t companion_capacity = 0;
  std::unique_ptr<PooledBuilder> builder;
  std::atomic<bool> is_cancelled = false;
};

// A pipeline's unprepared units: each is in a stream or in a task. Starts no task and performs no
// I/O. Not thread-safe.
class StreamSet {
 public:
  // The arguments must outlive the set.
  StreamSet(const std::vector<UnitInput>& inputs, InputBudget& budget, SplitBuffers& buffers)
      : inputs_(inputs.begin(), inputs.end()), budget_(budget), buffers_(buffers) {}

  std::vector<std::shared_ptr<Stream>>& get_streams() { return streams_; }
  std::list<Task>& get_tasks() { return tasks_; }

  // Adds a stream for each input that has some of the units.
  void add_streams(UnitRange units, uint64_t run_length, const data::SeekHint& seek_hint);
  // Moves the units from first_unit to a new stream, which shares what stream has read.
  void divide_stream(Stream& stream, uint64_t first_unit);
  // Cancels the tasks and the fetches that then have no use. A cancelled task's other units get new
  // streams.
  void remove_units(UnitRange units);

  // The range is urgent until all its units are prepared, or any is removed.
  void add_urgent_range(UnitRange units) { urgent_ranges_.push_back(units); }
  void record_prepared_units(UnitRange units);
  std::optional<UnitRange> find_urgent_range(uint64_t unit) const;

  // Returns the units of remote input that wait only for their decoding.
  std::vector<UnitRange> list_fetched_ranges() const;

 private:
  bool has_unprepared_units(UnitRange range) const;
  // Returns the task that is opening the source of stream, or null.
  Task* find_scan(const Stream& stream);
  bool is_needed(const SplitBuffer& buffer) const;

  const std::vector<InputTraits> inputs_;
  InputBudget& budget_;
  SplitBuffers& buffers_;
  std::vector<std::shared_ptr<Stream>> streams_;
  std::list<Task> tasks_;
  std::vector<UnitRange> urgent_ranges_;
};

}  // namespace spotps::input
