#include "input/input_pipeline.h"

#include <absl/strings/numbers.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "base/background_threads.h"
#include "base/environment.h"
#include "base/free_memory.h"
#include "data/input_segments.h"
#include "input/memory_reservation.h"
#include "object_store/http_client.h"
#include "object_store/read_buffer.h"

namespace spotps::input {
namespace {

// The memory of one entry: in a builder, which keeps it; in a prepared run, at most; and in a
// shuffled source.
constexpr uint64_t kBuilderEntrySize = 24;
constexpr uint64_t kPreparedEntrySize = 8;
constexpr uint64_t kShuffledEntrySize = 10;
constexpr uint64_t kMaxBufferCapacity = 512 << 20;  // Two row groups of the largest common size.
// The rows that a scan takes along for other streams, which hardly delay its own.
constexpr uint64_t kMaxCompanionSize = 4 << 20;
constexpr uint64_t kMaxCompanionDistance = 8192;  // In units. Bounds a source's index.
// The assignments of one message from the coordinator arrive within this time.
constexpr std::chrono::milliseconds kCompanionDelay(20);
constexpr size_t kMaxRetainedBufferCount = 2;

// The coordinator retries a split, and needs the error within seconds to name the cause.
constexpr std::chrono::seconds kRetryTimeout(3);
// Gives an attempt three quarters of a core that it shares with a preparing thread.
constexpr int kNicenessIncrement = 5;

// Returns the bytes that `spotps train` leaves to each of its workers, or else UINT64_MAX.
uint64_t read_memory_share() {
  constexpr uint64_t kMinShare = 16 << 20;
  uint64_t share = 0;
  return absl::SimpleAtoi(base::get_environment_value({"SPOTPS_INPUT_MEMORY_SHARE"}), &share)
             ? std::max(share, kMinShare)
             : UINT64_MAX;
}

// A worker with fewer threads than cores probably shares its machine with other workers.
uint64_t choose_default_budget(uint32_t thread_count) {
  constexpr uint64_t kMinSharedBudget = 2ULL << 30;  // Holds a shuffled split.
  const uint64_t byte_count = base::measure_free_memory() / 2;
  return std::min({byte_count, read_memory_share(),
                   std::max(byte_count * thread_count / base::get_cpu_count(), kMinSharedBudget)});
}

bool ranges_overlap(UnitRange first, UnitRange second) {
  return std::max(first.begin, second.begin) < std::min(first.end, second.end);
}

// What the pipeline needs to know of an input.
struct InputTraits {
  explicit InputTraits(const UnitInput& input)
      : input(input),
        is_remote(data::has_remote_files(input.get_manifest())),
        has_free_seeks(data::has_free_seeks(input.get_manifest())),
        is_sequential(!input.is_shuffled() && data::has_compressed_files(input.get_manifest())),
        segment_length(data::get_mean_segment_length(input.get_manifest())),
        has_seekable_segments(!data::has_compressed_files(input.get_manifest())),
        has_overlapping_parts(input.is_shuffled() || segment_length > 1),
        stored_entry_size(data::get_bytes_per_position(input.get_manifest()) *
                          input.get_manifest().position_count() /
                          (input.get_manifest().estimated_row_count() + 1) /
                          (input.get_manifest().mean_feature_count() + 1)) {}

  uint64_t estimate_entry_count(UnitRange units) const {
    return input.get_mean_entry_count() * units.get_length();
  }

  bool has_parallel_scans() const { return input.is_shuffled() && !has_free_seeks; }

  // Returns whether a scan for the units decodes about all of their split, as for any other units.
  bool scans_whole_split(UnitRange units) const {
    if (!has_parallel_scans() || !has_seekable_segments) return false;
    const std::vector<PositionRange> ranges = input.list_ranges({units.begin, units.begin + 1});
    uint64_t unit_length = 0;
    for (const PositionRange& range : ranges) unit_length += range.get_length();
    return ranges.size() * units.get_length() * segment_length >
           unit_length * input.find_split(units.begin).get_length();
  }

  // Returns the memory of an open source.
  uint64_t estimate_source_size(UnitRange units) const {
    return input.is_shuffled() ? estimate_entry_count(units) * kShuffledEntrySize
                               : input.get_manifest().reader_byte_count();
  }

  const UnitInput& input;
  const bool is_remote;
  const bool has_free_seeks;
  const bool is_sequential;
  const double segment_length;
  const bool has_seekable_segments;
  const bool has_overlapping_parts;  // The parts of a split need some of the same bytes.
  const double stored_entry_size;
};

// The fetched bytes that the streams of a split share.
struct SplitBuffer {
  UnitRange split;
  std::shared_ptr<object_store::ReadBuffer> buffer;
  MemoryReservation memory;
};

// Consecutive units that one thread at a time reads. A split starts as one stream.
struct Stream {
  const InputTraits& traits;
  UnitRange units;  // Those that no task has taken.
  uint64_t run_length;
  MemoryReservation memory;  // Of source.
  const data::SeekHint seek_hint;
  std::shared_ptr<SplitBuffer> buffer = nullptr;
  std::optional<UnitSource> source = std::nullopt;
  bool is_busy = false;  // A task opens source, or reads the units that end at units.begin.
};

struct PooledBuilder {
  std::unique_ptr<RunBuilder> builder;
  MemoryReservation memory;
};

// The opening of a stream's source, which waits for its bytes, or the preparation of one run.
struct Task {
  Task(UnitRange units, std::atomic<uint64_t>& used_size, std::shared_ptr<Stream> stream)
      : units(units), memory(used_size), seek_hint(stream->seek_hint), stream(std::move(stream)) {}

  bool is_opening() const { return builder == nullptr; }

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

}  // namespace

class InputPipeline::State : public std::enable_shared_from_this<State> {
 public:
  explicit State(PipelineOptions options)
      : options_(std::move(options)),
        inputs_(options_.inputs.begin(), options_.inputs.end()),
        budget_(options_.memory_byte_count > 0 ? options_.memory_byte_count
                                               : choose_default_budget(options_.thread_count)),
        max_entry_count_(std::clamp<uint64_t>(
            budget_ / 3 / (kBuilderEntrySize + kPreparedEntrySize), 1, kMaxRunEntryCount)),
        entry_limit_(max_entry_count_) {
    spdlog::debug("the input memory is {} MiB", budget_ >> 20);
  }

  void add_split(UnitRange units, uint64_t run_length, const data::SeekHint& seek_hint) {
    const std::lock_guard lock(mutex_);
    add_streams(units, run_length, seek_hint);
    start_tasks();
  }

  void prioritize_units(UnitRange units) {
    const std::lock_guard lock(mutex_);
    urgent_ranges_.push_back(units);
    start_tasks();
  }

  void remove_units(UnitRange units) {
    const std::lock_guard lock(mutex_);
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
        task.stream->buffer->buffer->cancel_reads();
        std::erase(retained_buffers_, task.stream->buffer);
      }
    }
    start_tasks();
  }

  void shut_down() {
    remove_units({0, UINT64_MAX});
    threads_.shut_down();
    const std::lock_guard lock(mutex_);
    tasks_.clear();
    streams_.clear();
    retained_buffers_.clear();
    idle_builders_.clear();
  }

  uint64_t get_progress_count() const {
    return progress_count_ + object_store::get_transfer_event_count();
  }

  bool is_waiting_for_memory() {
    const std::lock_guard lock(mutex_);
    return tasks_.empty() && !streams_.empty();
  }

  std::vector<UnitRange> list_fetched_ranges() {
    const std::lock_guard lock(mutex_);
    std::vector<UnitRange> ranges;
    for (const std::shared_ptr<Stream>& stream : streams_) {
      if (!stream->traits.is_remote || !stream->source) continue;
      if (!stream->buffer || !stream->buffer->buffer->is_fetching())
        ranges.push_back(stream->units);
    }
    return ranges;
  }

 private:
  // The functions up to open_source require mutex_.

  void add_streams(UnitRange units, uint64_t run_length, const data::SeekHint& seek_hint) {
    for (const InputTraits& traits : inputs_) {
      const auto [begin, end] = traits.input.get_units();
      if (!ranges_overlap(units, {begin, end})) continue;
      streams_.emplace_back(new Stream{traits,
                                       {std::max(units.begin, begin), std::min(units.end, end)},
                                       run_length,
                                       MemoryReservation(used_size_),
                                       seek_hint});
    }
  }

  bool has_unprepared_units(UnitRange range) const {
    const auto overlaps_range = std::bind_front(ranges_overlap, range);
    return std::ranges::any_of(streams_, overlaps_range, &Stream::units) ||
           std::ranges::any_of(tasks_, overlaps_range, &Task::units);
  }

  std::optional<UnitRange> find_urgent_range(uint64_t unit) const {
    const auto range = std::ranges::find_if(
        urgent_ranges_, std::bind_front(ranges_overlap, UnitRange{unit, unit + 1}));
    return range == urgent_ranges_.end() ? std::nullopt : std::optional(*range);
  }

  // Moves the units from first_unit to a new stream, which shares what stream has read.
  void divide_stream(Stream& stream, uint64_t first_unit) {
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
      add_companion(*scan, streams_.back());
      stream.memory.set_size(stream.traits.estimate_source_size(stream.units));
    }
  }

  // Returns the task that is opening the source of stream, or null.
  Task* find_scan(const Stream& stream) {
    const auto task = std::ranges::find_if(tasks_, [&](const Task& candidate) {
      return !candidate.is_cancelled &&
             (candidate.stream.get() == &stream ||
              std::ranges::count(candidate.companions, &stream, &std::shared_ptr<Stream>::get) > 0);
    });
    return task == tasks_.end() ? nullptr : &*task;
  }

  static void add_companion(Task& scan, const std::shared_ptr<Stream>& stream) {
    stream->is_busy = true;
    stream->memory.set_size(stream->traits.estimate_source_size(stream->units));
    scan.companions.push_back(stream);
  }

  // A scan of its own would fetch and decode the same bytes, and delay the other.
  bool try_join_scan(const std::shared_ptr<Stream>& stream) {
    if (stream->source) return false;
    const uint64_t unit = stream->units.begin;
    const uint64_t size = stream->traits.estimate_source_size(stream->units);
    for (Task& task : tasks_) {
      if (size >= task.companion_capacity || task.is_cancelled ||
          &task.stream->traits != &stream->traits ||
          stream->traits.input.find_split(unit) !=
              stream->traits.input.find_split(task.units.begin) ||
          std::max(unit, task.units.begin) - std::min(unit, task.units.begin) >
              kMaxCompanionDistance ||
          !make_room(*stream, size)) {
        continue;
      }
      task.companion_capacity -= size;
      add_companion(task, stream);
      return true;
    }
    return false;
  }

  bool is_needed(const SplitBuffer& buffer) const {
    return std::ranges::any_of(streams_,
                               [&](const auto& stream) {
                                 return stream->buffer.get() == &buffer &&
                                        stream->units.get_length() > 0;
                               }) ||
           std::ranges::any_of(tasks_, [&](const Task& task) {
             return !task.is_cancelled && task.stream && task.stream->buffer.get() == &buffer;
           });
  }

  void start_tasks() {
    // Freeing a stream can take long, and the caller may be the network thread.
    for (std::shared_ptr<Stream>& stream : streams_) {
      if (stream->is_busy || stream->units.get_length() > 0) continue;
      threads_.submit([this, stream = std::move(stream)]() mutable {
        stream.reset();
        const std::lock_guard lock(mutex_);
        start_tasks();
      });
    }
    std::erase(streams_, nullptr);
    while (start_idle_streams() && divide_oldest_stream()) {
    }
  }

  // Returns whether every stream is now busy.
  bool start_idle_streams() {
    std::ranges::sort(streams_, {}, [](const auto& stream) { return stream->units.begin; });
    start_urgent_streams();
    for (const std::shared_ptr<Stream>& stream : std::vector(streams_)) {
      if (stream->is_busy || find_urgent_range(stream->units.begin)) continue;
      if (try_join_scan(stream)) continue;
      // An opening can take seconds, so one of later units does not delay this stream.
      const size_t task_count = std::ranges::count_if(tasks_, [&](const Task& task) {
        return stream->source ? !task.is_opening()
                              : task.is_opening() && task.units.begin <= stream->units.begin;
      });
      // The scan of a shuffled split has threads of its own.
      const bool starts_scan = !stream->source && stream->traits.has_parallel_scans();
      if (task_count >= (starts_scan ? 1 : options_.thread_count)) continue;
      if (!(stream->source ? try_start_run(stream) : try_start_opening(stream))) return false;
    }
    return std::ranges::all_of(streams_, &Stream::is_busy);
  }

  // Opens every urgent stream, and prepares one run of them at a time.
  void start_urgent_streams() {
    if (urgent_ranges_.empty()) return;
    for (const std::shared_ptr<Stream>& stream : std::vector(streams_)) {
      if (stream->is_busy || !find_urgent_range(stream->units.begin)) continue;
      const auto is_urgent_run = [this](const Task& task) {
        return task.stream && !task.is_opening() && find_urgent_range(task.units.begin);
      };
      if (!stream->source) {
        if (!try_join_scan(stream)) try_start_opening(stream);
      } else if (std::ranges::none_of(tasks_, is_urgent_run)) {
        try_start_run(stream);
      }
    }
  }

  // While few runs are ready, idle threads share a split, at the cost of one more reader each.
  bool divide_oldest_stream() {
    if (tasks_.size() + ready_units_.size() / 2 >= options_.thread_count) return false;
    for (const std::shared_ptr<Stream>& entry : streams_) {
      Stream& stream = *entry;
      const bool is_shuffled = stream.traits.input.is_shuffled();
      if (stream.units.get_length() == 0 || stream.traits.is_sequential || !stream.source) continue;
      if (!is_shuffled && used_size_ > budget_ / 2) return false;
      const uint64_t run_count = (stream.units.get_length() - 1) / stream.run_length + 1;
      divide_stream(stream, stream.units.begin + run_count / 2 * stream.run_length);
      return true;
    }
    return false;
  }

  UnitRange get_next_run(const Stream& stream) const {
    const uint64_t begin = stream.units.begin;
    const auto max_length =
        static_cast<uint64_t>(entry_limit_ / stream.traits.input.get_mean_entry_count());
    return {begin, begin + std::min({stream.units.get_length(), stream.run_length,
                                     std::max<uint64_t>(max_length, 1),
                                     options_.partition_count - begin % options_.partition_count})};
  }

  // Shuffled units are read as many at a time as the budget holds, unless seeks are free. Urgent
  // units are read alone if that is sooner, or if their source may exceed the budget.
  UnitRange choose_source_units(const Stream& stream) const {
    const bool is_shuffled = stream.traits.input.is_shuffled();
    const UnitRange run = get_next_run(stream);
    const std::optional<UnitRange> urgent_range = find_urgent_range(run.begin);
    const uint64_t run_size = stream.traits.estimate_source_size(run) + 1;
    const uint64_t extra_run_count = get_companion_capacity(stream.traits, run) / 2 / run_size;
    const uint64_t end = urgent_range && (is_shuffled || used_size_ > budget_ / 2)
                             ? std::clamp(urgent_range->end + extra_run_count * run.get_length(),
                                          run.end, stream.units.end)
                             : stream.units.end;
    if (!is_shuffled) return {run.begin, end};
    if (stream.traits.has_free_seeks) return run;
    const uint64_t run_count = budget_ * 2 / 3 / run_size;
    return {run.begin, std::clamp(run.begin + run_count * run.get_length(), run.end, end)};
  }

  uint64_t get_companion_capacity(const InputTraits& traits, UnitRange units) const {
    return traits.scans_whole_split(units) ? std::min(budget_ / 4, kMaxCompanionSize) : 0;
  }

  uint64_t get_buffer_capacity() const { return std::min(budget_ / 4, kMaxBufferCapacity); }

  uint64_t estimate_buffer_size(const InputTraits& traits, UnitRange split) const {
    return std::min<uint64_t>(get_buffer_capacity(),
                              traits.estimate_entry_count(split) * traits.stored_entry_size);
  }

  std::shared_ptr<SplitBuffer> make_buffer(const InputTraits& traits, UnitRange split,
                                           UnitRange units) {
    std::shared_ptr<SplitBuffer> buffer(
        new SplitBuffer{split,
                        std::make_shared<object_store::ReadBuffer>(get_buffer_capacity(),
                                                                   kRetryTimeout, units.begin),
                        MemoryReservation(used_size_)});
    buffer->memory.set_size(estimate_buffer_size(traits, split));
    if (units != split && traits.has_overlapping_parts) retained_buffers_.push_back(buffer);
    if (retained_buffers_.size() > kMaxRetainedBufferCount) retained_buffers_.pop_front();
    return buffer;
  }

  bool try_start_opening(const std::shared_ptr<Stream>& stream) {
    const InputTraits& traits = stream->traits;
    const UnitRange units = choose_source_units(*stream);
    const uint64_t reader_size = traits.input.get_manifest().reader_byte_count();
    // One thread may be waiting for remote bytes.
    const uint64_t scan_thread_count = std::clamp<uint64_t>(
        budget_ / 8 / (reader_size + 1), 1,
        traits.has_parallel_scans() ? options_.thread_count + traits.is_remote : 1);
    const uint64_t scan_size = traits.input.is_shuffled() ? scan_thread_count * reader_size : 0;
    const UnitRange split = traits.input.find_split(units.begin);
    const auto retained = std::ranges::find(retained_buffers_, split, &SplitBuffer::split);
    if (!stream->buffer && retained != retained_buffers_.end()) stream->buffer = *retained;
    const bool needs_buffer = traits.is_remote && !stream->buffer;
    const uint64_t buffer_size = needs_buffer ? estimate_buffer_size(traits, split) : 0;
    // Sources must leave room for a run.
    const bool has_builder =
        !idle_builders_.empty() || !std::ranges::all_of(tasks_, &Task::is_opening);
    const uint64_t run_size = traits.estimate_entry_count(get_next_run(*stream)) *
                              (kPreparedEntrySize + (has_builder ? 0 : kBuilderEntrySize));
    if (!make_room(*stream,
                   traits.estimate_source_size(units) + scan_size + buffer_size + run_size))
      return false;

    if (units.end < stream->units.end) divide_stream(*stream, units.end);
    stream->memory.set_size(traits.estimate_source_size(units));
    if (needs_buffer) stream->buffer = make_buffer(traits, split, units);
    const data::RangeScanOptions options = {
        .buffer = stream->buffer ? stream->buffer->buffer : nullptr,
        .thread_count = static_cast<int>(scan_thread_count)};
    Task& opening =
        add_task(stream, units.begin, [=, this](Task& task) { open_source(task, options); });
    opening.memory.set_size(scan_size);
    opening.companion_capacity = get_companion_capacity(traits, units);
    return true;
  }

  bool try_start_run(const std::shared_ptr<Stream>& stream) {
    const UnitRange run = get_next_run(*stream);
    const uint64_t entry_count = stream->traits.estimate_entry_count(run);
    const uint64_t kept_size =
        idle_builders_.empty() ? 0 : idle_builders_.back()->memory.get_size();
    const uint64_t builder_size = std::max(entry_count * kBuilderEntrySize, kept_size);
    if (!make_room(*stream, entry_count * kPreparedEntrySize + builder_size - kept_size))
      return false;
    std::unique_ptr<PooledBuilder> builder = take_builder();
    builder->memory.set_size(builder_size);
    add_task(
        stream, run.end, [this](Task& task) { prepare_run(task); }, std::move(builder))
        .memory.set_size(entry_count * kPreparedEntrySize);
    return true;
  }

  // Gives a new task the stream, and its units before end_unit.
  Task& add_task(const std::shared_ptr<Stream>& stream, uint64_t end_unit,
                 std::function<void(Task&)> run_task,
                 std::unique_ptr<PooledBuilder> builder = nullptr) {
    stream->is_busy = true;
    const UnitRange units = {std::exchange(stream->units.begin, end_unit), end_unit};
    const auto task = tasks_.emplace(tasks_.end(), units, used_size_, stream);
    task->builder = std::move(builder);
    threads_.submit([this, task, run_task = std::move(run_task)] {
      pthread_setname_np(pthread_self(), "spotps-input");
      setpriority(PRIO_PROCESS, gettid(), niceness_);
      options_.on_activity(true);
      run_task(*task);
      options_.on_activity(false);
      const std::lock_guard lock(mutex_);
      if (task->builder) idle_builders_.push_back(std::move(task->builder));
      tasks_.erase(task);
      start_tasks();
    });
    return *task;
  }

  // Returns whether stream may take byte_count more bytes. The oldest stream, and an urgent one,
  // always prepare one run while another trains.
  bool make_room(const Stream& stream, uint64_t byte_count) {
    while (used_size_ + byte_count > budget_ && idle_builders_.size() > 1) {
      idle_builders_.erase(idle_builders_.begin());
    }
    if (used_size_ + byte_count > budget_) {
      std::erase_if(retained_buffers_, [](const auto& buffer) { return buffer.use_count() == 1; });
    }
    if (used_size_ + byte_count <= budget_) return true;
    const uint64_t unit = stream.units.begin;
    if (const std::optional<UnitRange> range = find_urgent_range(unit);
        range &&
        std::distance(ready_units_.lower_bound(range->begin), ready_units_.lower_bound(unit)) < 2) {
      return true;
    }
    return &stream == streams_.front().get() && std::ranges::none_of(tasks_, [&](const Task& task) {
      return task.units.begin < unit;
    }) && (ready_units_.size() < 2 || *std::next(ready_units_.begin()) > unit);
  }

  std::unique_ptr<PooledBuilder> take_builder() {
    if (idle_builders_.empty()) {
      idle_builders_.emplace_back(new PooledBuilder{nullptr, MemoryReservation(used_size_)});
    }
    std::unique_ptr<PooledBuilder> builder = std::move(idle_builders_.back());
    idle_builders_.pop_back();
    return builder;
  }

  void open_source(Task& task, data::RangeScanOptions options) {
    Stream& stream = *task.stream;
    std::unique_lock lock(mutex_);
    if (task.companion_capacity > 0) {
      lock.unlock();
      std::this_thread::sleep_for(kCompanionDelay);
      lock.lock();
      task.companion_capacity = 0;
    }
    const UnitRange units = stream.units;
    std::vector<UnitRange> further_ranges;
    further_ranges.reserve(task.companions.size());
    for (const auto& companion : task.companions) further_ranges.push_back(companion->units);
    lock.unlock();
    options.check_progress = [&] { return check_progress(task); };
    Result<UnitSource> source = UnitSource::open(stream.traits.input, units, std::move(options),
                                                 task.seek_hint, std::move(further_ranges));
    const Status status = source.status();
    if (status.ok()) {
      lock.lock();
      stream.source = *std::move(source);
      if (stream.traits.input.is_shuffled()) stream.buffer.reset();
      lock.unlock();
    }
    release_stream(task, units.begin, status.ok());
    if (!status.ok() && !task.is_cancelled) options_.on_failure(units.begin, status);
  }

  void prepare_run(Task& task) {
    if (!task.builder->builder) task.builder->builder = options_.make_builder();
    uint64_t end_unit = task.units.begin;
    const Result<uint64_t> entry_count = read_rows(task, end_unit);
    if (entry_count.ok()) report_seek_hint(*task.stream, end_unit);
    release_stream(task, end_unit, entry_count.ok());
    Result<PreparedRun> run =
        entry_count.ok() ? task.builder->builder->finish_run(task.units) : entry_count.status();

    std::unique_lock lock(mutex_);
    const UnitRange units = std::exchange(task.units, {task.units.begin, task.units.begin});
    if (task.is_cancelled) return;
    if (!run.ok()) {
      lock.unlock();
      return options_.on_failure(entry_count.ok() ? units.begin : end_unit, run.status());
    }
    if (run->has_too_many_keys && units.get_length() > 1) {
      entry_limit_ = std::min(entry_limit_.load(), *entry_count / 2);
      return add_streams(units, units.get_length() / 2, task.seek_hint);
    }
    entry_limit_ = std::min(entry_limit_ + entry_limit_ / 16, max_entry_count_);
    task.memory.set_size(0);
    std::erase_if(urgent_ranges_, [&](UnitRange range) {
      return ranges_overlap(units, range) && !has_unprepared_units(range);
    });
    std::shared_ptr<void> examples = track_run(units, *std::move(run));
    lock.unlock();
    spdlog::debug("prepared units [{}, {}); {} bytes of input memory are in use", units.begin,
                  units.end, used_size_.load());
    options_.on_ready(units, std::move(examples));
  }

  void report_seek_hint(Stream& stream, uint64_t end_unit) {
    if (const std::lock_guard lock(mutex_); end_unit < stream.units.end) return;
    data::SeekHint hint = stream.source->get_seek_hint();
    if (!hint.empty()) options_.on_seek_hint(end_unit, std::move(hint));
  }

  // Advances end_unit past each unit that it has read. Returns the number of entries.
  Result<uint64_t> read_rows(Task& task, uint64_t& end_unit) {
    Stream& stream = *task.stream;
    RunBuilder& builder = *task.builder->builder;
    builder.start_run(stream.traits.estimate_entry_count(task.units));
    uint64_t entry_count = 0;
    uint64_t unit_entry_count = 0;
    const auto append_batch = [&](const data::ExampleBatch& batch) {
      unit_entry_count += batch.get_row_count() + batch.keys.size();
      if (unit_entry_count > kMaxUnitEntryCount) {
        return make_error(ErrorCode::kInvalidArgument,
                          "a unit has more than {} rows and features, where the input's sample "
                          "predicted {:.0f}; cancel the job, and train with a smaller --unit-size",
                          kMaxUnitEntryCount, stream.traits.input.get_mean_entry_count());
      }
      builder.append_batch(batch);
      return check_progress(task);
    };
    // The next unit is expected to be like the previous one.
    for (; end_unit < task.units.end && entry_count + unit_entry_count <= entry_limit_ * 9 / 8;
         ++end_unit) {
      unit_entry_count = 0;
      RETURN_IF_ERROR(stream.source->read_unit(end_unit, append_batch));
      entry_count += unit_entry_count;
    }
    return entry_count;
  }

  Status check_progress(const Task& task) {
    progress_count_.fetch_add(1, std::memory_order_relaxed);
    return task.is_cancelled ? Status(ErrorCode::kAborted, "interrupted") : Status();
  }

  // Lets another thread read on, while this one finishes the run.
  void release_stream(Task& task, uint64_t end_unit, bool has_succeeded) {
    const std::lock_guard lock(mutex_);
    Stream& stream = *std::exchange(task.stream, nullptr);
    stream.is_busy = false;
    for (const std::shared_ptr<Stream>& companion : std::exchange(task.companions, {})) {
      companion->is_busy = false;
      if (stream.source) companion->source = stream.source->share_rows();
      companion->memory.set_size(
          stream.source ? stream.traits.estimate_source_size(companion->units) : 0);
    }
    if (!task.is_cancelled && has_succeeded) {
      stream.units.begin = task.units.end = end_unit;
    } else if (!task.is_cancelled) {
      stream.units.end = stream.units.begin;
    }
    stream.memory.set_size(stream.source ? stream.traits.estimate_source_size(stream.units) : 0);
    start_tasks();
  }

  // Requires mutex_.
  std::shared_ptr<void> track_run(UnitRange units, PreparedRun run) {
    used_size_ += run.byte_count;
    void* const examples = run.examples.get();
    return {examples, [weak_self = weak_from_this(), entry = ready_units_.insert(units.begin),
                       run = std::move(run)](void*) mutable {
              run.examples.reset();
              const std::shared_ptr<State> self = weak_self.lock();
              if (!self) return;
              const std::lock_guard lock(self->mutex_);
              self->used_size_ -= run.byte_count;
              self->ready_units_.erase(entry);
              self->start_tasks();
            }};
  }

  const PipelineOptions options_;
  const std::vector<InputTraits> inputs_;
  const uint64_t budget_;
  const uint64_t max_entry_count_;

  const int niceness_ = getpriority(PRIO_PROCESS, getpid()) + kNicenessIncrement;
  std::atomic<uint64_t> used_size_ = 0;
  // Of one run. It drops after a run with too many keys, and then recovers.
  std::atomic<uint64_t> entry_limit_;
  std::atomic<uint64_t> progress_count_ = 0;

  std::mutex mutex_;
  std::vector<std::shared_ptr<Stream>> streams_;
  std::vector<UnitRange> urgent_ranges_;  // Until all their units are prepared.
  // Of the latest splits that were read in part.
  std::list<std::shared_ptr<SplitBuffer>> retained_buffers_;
  std::list<Task> tasks_;
  std::vector<std::unique_ptr<PooledBuilder>> idle_builders_;
  std::multiset<uint64_t> ready_units_;  // The first of each prepared run.
  base::BackgroundThreads threads_;
};

InputPipeline::InputPipeline(PipelineOptions options)
    : state_(std::make_shared<State>(std::move(options))) {}

InputPipeline::~InputPipeline() { state_->shut_down(); }

void InputPipeline::add_split(UnitRange units, uint64_t run_length,
                              const data::SeekHint& seek_hint) {
  spdlog::debug("reading units [{}, {}) in runs of {}", units.begin, units.end, run_length);
  state_->add_split(units, run_length, seek_hint);
}

void InputPipeline::remove_units(UnitRange units) {
  spdlog::debug("abandoning units [{}, {})", units.begin, units.end);
  state_->remove_units(units);
}

void InputPipeline::prioritize_units(UnitRange units) { state_->prioritize_units(units); }

uint64_t InputPipeline::get_progress_count() const { return state_->get_progress_count(); }

bool InputPipeline::is_waiting_for_memory() const { return state_->is_waiting_for_memory(); }

std::vector<UnitRange> InputPipeline::list_fetched_ranges() const {
  return state_->list_fetched_ranges();
}

}  // namespace spotps::input
