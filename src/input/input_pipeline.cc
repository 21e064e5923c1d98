#include "input/input_pipeline.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "base/background_threads.h"
#include "input/stream_set.h"
#include "object_store/http_client.h"

namespace spotps::input {
namespace {

constexpr uint64_t kMaxCompanionDistance = 8192;  // In units. Bounds a source's index.
// The assignments of one message from the coordinator arrive within this time.
constexpr std::chrono::milliseconds kCompanionDelay(20);
// A run of remote input ends after this time, so that a slow link does not delay its first units.
constexpr std::chrono::seconds kMaxRunReadTime(2);
// Gives an attempt three quarters of a core that it shares with a preparing thread.
constexpr int kNicenessIncrement = 5;

}  // namespace

// Decides which streams get a task, and runs the tasks.
class InputPipeline::State : public std::enable_shared_from_this<State> {
 public:
  explicit State(PipelineOptions options)
      : options_(std::move(options)), budget_(options_.memory_byte_count, options_.thread_count) {}

  void add_split(UnitRange units, uint64_t run_length, const data::SeekHint& seek_hint) {
    const std::lock_guard lock(mutex_);
    units_.add_streams(units, run_length, seek_hint);
    start_tasks();
  }

  void prioritize_units(UnitRange units) {
    const std::lock_guard lock(mutex_);
    units_.add_urgent_range(units);
    start_tasks();
  }

  void remove_units(UnitRange units) {
    const std::lock_guard lock(mutex_);
    units_.remove_units(units);
    start_tasks();
  }

  void shut_down() {
    remove_units({0, UINT64_MAX});
    threads_.shut_down();
    const std::lock_guard lock(mutex_);
    tasks_.clear();
    streams_.clear();
    buffers_.drop_unused_buffers();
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
    return units_.list_fetched_ranges();
  }

 private:
  // The functions up to open_source require mutex_.

  static bool may_share_scan(const Stream& stream, const Task& task) {
    const uint64_t unit = stream.units.begin;
    return task.is_opening() && task.stream && &task.stream->traits == &stream.traits &&
           stream.traits.input.find_split(unit) ==
               stream.traits.input.find_split(task.units.begin) &&
           std::max(unit, task.units.begin) - std::min(unit, task.units.begin) <=
               kMaxCompanionDistance;
  }

  // Cancels the scans of later units of the stream's split, once for each stream. Side by side,
  // each would take twice as long. Their streams then join its scan or follow it. Returns whether
  // any of them has yet to end.
  bool restart_later_scans(Stream& stream, UnitRange units) {
    if (!stream.traits.scans_whole_split(units)) return false;
    const bool may_cancel = !std::exchange(stream.has_restarted_scans, true);
    const auto is_later = [&](const auto& other) { return other->units.begin > units.begin; };
    bool must_wait = false;
    for (Task& task : tasks_) {
      if (!may_share_scan(stream, task) || !is_later(task.stream) ||
          !std::ranges::all_of(task.companions, is_later)) {
        continue;
      }
      if (may_cancel) task.is_cancelled = true;
      must_wait |= task.is_cancelled;
    }
    return must_wait;
  }

  // A scan of its own would fetch and decode the same bytes, and delay the other.
  bool try_join_scan(const std::shared_ptr<Stream>& stream) {
    if (stream->source) return false;
    const uint64_t size = stream->traits.estimate_source_size(stream->units);
    for (Task& task : tasks_) {
      if (size >= task.companion_capacity || task.is_cancelled || !may_share_scan(*stream, task) ||
          !make_room(*stream, size)) {
        continue;
      }
      task.companion_capacity -= size;
      task.add_companion(stream);
      return true;
    }
    return false;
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
      if (stream->is_busy || units_.find_urgent_range(stream->units.begin)) continue;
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
    for (const std::shared_ptr<Stream>& stream : std::vector(streams_)) {
      if (stream->is_busy || !units_.find_urgent_range(stream->units.begin)) continue;
      const auto is_urgent_run = [this](const Task& task) {
        return task.stream && !task.is_opening() && units_.find_urgent_range(task.units.begin);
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
      if (!is_shuffled && budget_.get_used_size() > budget_.get_size() / 2) return false;
      const uint64_t run_count = (stream.units.get_length() - 1) / stream.run_length + 1;
      units_.divide_stream(stream, stream.units.begin + run_count / 2 * stream.run_length);
      return true;
    }
    return false;
  }

  UnitRange get_next_run(const Stream& stream) const {
    const uint64_t begin = stream.units.begin;
    const auto max_length = static_cast<uint64_t>(budget_.get_entry_limit() /
                                                  stream.traits.input.get_mean_entry_count());
    return {begin, begin + std::min({stream.units.get_length(), stream.run_length,
                                     std::max<uint64_t>(max_length, 1),
                                     options_.partition_count - begin % options_.partition_count})};
  }

  // Shuffled units are read as many at a time as the budget holds, unless seeks are free. Urgent
  // units are read alone if that is sooner, or if their source may exceed the budget.
  UnitRange choose_source_units(const Stream& stream) const {
    const bool is_shuffled = stream.traits.input.is_shuffled();
    const UnitRange run = get_next_run(stream);
    const std::optional<UnitRange> urgent_range = units_.find_urgent_range(run.begin);
    const uint64_t run_size = stream.traits.estimate_source_size(run) + 1;
    const uint64_t extra_run_count =
        budget_.get_companion_capacity(stream.traits, run) / 2 / run_size;
    const uint64_t end =
        urgent_range && (is_shuffled || budget_.get_used_size() > budget_.get_size() / 2)
            ? std::clamp(urgent_range->end + extra_run_count * run.get_length(), run.end,
                         stream.units.end)
            : stream.units.end;
    if (!is_shuffled) return {run.begin, end};
    if (stream.traits.has_free_seeks) return run;
    const uint64_t run_count = budget_.get_size() * 2 / 3 / run_size;
    return {run.begin, std::clamp(run.begin + run_count * run.get_length(), run.end, end)};
  }

  bool try_start_opening(const std::shared_ptr<Stream>& stream) {
    const InputTraits& traits = stream->traits;
    const UnitRange units = choose_source_units(*stream);
    const uint64_t reader_size = traits.input.get_manifest().reader_byte_count();
    // One thread may be waiting for remote bytes.
    const uint64_t scan_thread_count = std::clamp<uint64_t>(
        budget_.get_size() / 8 / (reader_size + 1), 1,
        traits.has_parallel_scans() ? options_.thread_count + traits.is_remote : 1);
    const uint64_t scan_size = traits.input.is_shuffled() ? scan_thread_count * reader_size : 0;
    const UnitRange split = traits.input.find_split(units.begin);
    if (!stream->buffer) stream->buffer = buffers_.find_retained_buffer(split);
    const bool needs_buffer = traits.is_remote && !stream->buffer;
    const uint64_t buffer_size = needs_buffer ? buffers_.estimate_size(traits, split) : 0;
    // Sources must leave room for a run.
    const bool has_builder =
        !idle_builders_.empty() || !std::ranges::all_of(tasks_, &Task::is_opening);
    const uint64_t run_size = traits.estimate_entry_count(get_next_run(*stream)) *
                              (kPreparedEntrySize + (has_builder ? 0 : kBuilderEntrySize));
    if (!make_room(*stream,
                   traits.estimate_source_size(units) + scan_size + buffer_size + run_size))
      return false;
    if (restart_later_scans(*stream, units)) return false;

    if (units.end < stream->units.end) units_.divide_stream(*stream, units.end);
    stream->memory.set_size(traits.estimate_source_size(units));
    if (needs_buffer) {
      stream->buffer = buffers_.make_buffer(traits, split, units);
      if (tasks_.empty() && ready_units_.empty() && !traits.input.is_shuffled())
        stream->buffer->buffer->mark_awaited();
    }
    const data::RangeScanOptions options = {
        .buffer = stream->buffer ? stream->buffer->buffer : nullptr,
        .thread_count = static_cast<int>(scan_thread_count)};
    Task& opening =
        add_task(stream, units.begin, [=, this](Task& task) { open_source(task, options); });
    opening.memory.set_size(scan_size);
    opening.companion_capacity = budget_.get_companion_capacity(traits, units);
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
    const auto task = tasks_.emplace(tasks_.end(), units, budget_, stream);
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
    while (!budget_.has_room(byte_count) && idle_builders_.size() > 1) {
      idle_builders_.erase(idle_builders_.begin());
    }
    if (!budget_.has_room(byte_count)) buffers_.drop_unused_buffers();
    if (budget_.has_room(byte_count)) return true;
    const uint64_t unit = stream.units.begin;
    if (const std::optional<UnitRange> range = units_.find_urgent_range(unit);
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
      idle_builders_.emplace_back(new PooledBuilder{nullptr, budget_.make_reservation()});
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
      budget_.lower_entry_limit(*entry_count / 2);
      return units_.add_streams(units, units.get_length() / 2, task.seek_hint);
    }
    budget_.raise_entry_limit();
    task.memory.set_size(0);
    units_.record_prepared_units(units);
    std::shared_ptr<void> examples = track_run(units, *std::move(run));
    lock.unlock();
    spdlog::debug("prepared units [{}, {}); {} bytes of input memory are in use", units.begin,
                  units.end, budget_.get_used_size());
    options_.on_ready(units, std::move(examples));
  }

  // The hint at a stream's end serves the split's next part. Each seek point of a compressed file
  // also serves the reader that replaces this one.
  void report_seek_hint(Stream& stream, uint64_t end_unit) {
    std::unique_lock lock(mutex_);
    if (end_unit < stream.units.end && !stream.traits.input.has_compressed_file()) return;
    lock.unlock();
    data::SeekHint hint = stream.source->get_seek_hint();
    lock.lock();
    if (hint.empty() || hint == stream.seek_hint) return;
    stream.seek_hint = hint;
    lock.unlock();
    options_.on_seek_hint(end_unit, std::move(hint));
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
    const auto deadline = std::chrono::steady_clock::now() + kMaxRunReadTime;
    // The next unit is expected to be like the previous one.
    while (end_unit < task.units.end &&
           entry_count + unit_entry_count <= budget_.get_entry_limit() * 9 / 8) {
      unit_entry_count = 0;
      RETURN_IF_ERROR(stream.source->read_unit(end_unit, append_batch));
      entry_count += unit_entry_count;
      ++end_unit;
      // Only a source that fetches while it is read has a buffer.
      if (stream.buffer && std::chrono::steady_clock::now() > deadline) break;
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
    task.release_stream(end_unit, has_succeeded);
    start_tasks();
  }

  // Requires mutex_.
  std::shared_ptr<void> track_run(UnitRange units, PreparedRun run) {
    budget_.add_run(run.byte_count);
    void* const examples = run.examples.get();
    return {examples, [weak_self = weak_from_this(), entry = ready_units_.insert(units.begin),
                       run = std::move(run)](void*) mutable {
              run.examples.reset();
              const std::shared_ptr<State> self = weak_self.lock();
              if (!self) return;
              const std::lock_guard lock(self->mutex_);
              self->budget_.remove_run(run.byte_count);
              self->ready_units_.erase(entry);
              self->start_tasks();
            }};
  }

  const PipelineOptions options_;
  const int niceness_ = getpriority(PRIO_PROCESS, getpid()) + kNicenessIncrement;
  InputBudget budget_;
  std::atomic<uint64_t> progress_count_ = 0;

  std::mutex mutex_;
  SplitBuffers buffers_{budget_};
  StreamSet units_{options_.inputs, budget_, buffers_};
  std::vector<std::shared_ptr<Stream>>& streams_ = units_.get_streams();
  std::list<Task>& tasks_ = units_.get_tasks();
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
