#include "data/range_scan.h"

#include <algorithm>

#include "base/ordered_tasks.h"
#include "data/input_segments.h"

namespace spotps::data {
namespace {

constexpr uint64_t kSampleReaderMemory = 768 << 20;  // For all threads.
// A remote task starts with a round trip, so each thread gets only one.
constexpr size_t kLocalTasksPerThread = 8;
// Each reader of a Parquet row group decodes its dictionaries and a page of every column again.
constexpr double kMinSharedSegmentBytes = 16 << 20;

// Returns the index of each task's first range, and then the number of ranges. A long Parquet
// segment has up to max_reader_count tasks, and any other has one.
std::vector<size_t> divide_ranges(const pb::Manifest& manifest,
                                  std::span<const PositionRange> ranges, size_t task_count,
                                  size_t max_reader_count) {
  std::vector<size_t> offsets = {0};
  const size_t min_length = (ranges.size() + task_count - 1) / task_count;
  const double min_shared_length = kMinSharedSegmentBytes / get_bytes_per_position(manifest);
  while (offsets.back() < ranges.size()) {
    size_t end = std::min(offsets.back() + min_length, ranges.size());
    const PositionRange segment = find_segment(manifest, ranges[end - 1].begin);
    const auto is_task_full = [&] {
      const uint64_t length =
          ranges[end].begin - std::max(ranges[offsets.back()].begin, segment.begin);
      return length >= min_shared_length && length * max_reader_count >= segment.get_length() &&
             !manifest.files(find_file_index(manifest, segment.begin)).is_compressed();
    };
    while (end < ranges.size() && ranges[end].begin < segment.end && !is_task_full()) ++end;
    offsets.push_back(end);
  }
  return offsets;
}

using RangeConsumer = absl::FunctionRef<void(size_t, const ExampleBatch&)>;
// Passes the batches of one task's ranges to a consumer.
using TaskReader = absl::FunctionRef<Status(RangeConsumer)>;

Status run_scan_tasks(const pb::Manifest& manifest, std::span<const PositionRange> ranges,
                      const RangeScanOptions& options,
                      absl::FunctionRef<Result<base::Completion>(TaskReader)> process_task) {
  const int thread_count =
      options.thread_count > 0
          ? options.thread_count
          : count_sampling_threads(manifest.reader_byte_count(), base::kIoThreadCount);
  const std::vector<size_t> offsets = divide_ranges(
      manifest, ranges, thread_count * (has_remote_files(manifest) ? 1 : kLocalTasksPerThread),
      options.thread_count > 0 ? 1 : std::min(thread_count, base::get_cpu_count()));
  const auto run_task = [&](uint64_t task, int /*thread_index*/) {
    return process_task([&](RangeConsumer consume) -> Status {
      const auto reader = make_example_reader(manifest, options.reader, options.buffer);
      reader->prefetch_ranges(ranges.subspan(offsets[task], offsets[task + 1] - offsets[task]));
      for (size_t index = offsets[task]; index < offsets[task + 1]; ++index) {
        const auto pass_batch = [&](const ExampleBatch& batch) {
          consume(index, batch);
          return options.check_progress ? options.check_progress() : Status();
        };
        RETURN_IF_ERROR(reader->read_range(ranges[index].begin, ranges[index].end, pass_batch));
      }
      return {};
    });
  };
  return base::run_ordered_tasks(offsets.size() - 1, thread_count, run_task);
}

}  // namespace

Status scan_sorted_ranges(const pb::Manifest& manifest, std::span<const PositionRange> ranges,
                          const RangeScanOptions& options,
                          absl::FunctionRef<Status(size_t, StoredBatch)> consume) {
  return run_scan_tasks(
      manifest, ranges, options, [&](TaskReader read_task) -> Result<base::Completion> {
        std::vector<std::pair<size_t, StoredBatch>> batches;
        RETURN_IF_ERROR(read_task(
            [&](size_t index, const ExampleBatch& batch) { batches.emplace_back(index, batch); }));
        return base::Completion([consume, batches = std::move(batches)]() mutable -> Status {
          for (auto& [index, batch] : batches) RETURN_IF_ERROR(consume(index, std::move(batch)));
          return {};
        });
      });
}

Status visit_sorted_ranges(const pb::Manifest& manifest, std::span<const PositionRange> ranges,
                           const RangeScanOptions& options, RangeConsumer consume) {
  return run_scan_tasks(manifest, ranges, options,
                        [&](TaskReader read_task) -> Result<base::Completion> {
                          RETURN_IF_ERROR(read_task(consume));
                          return base::Completion(+[] { return Status(); });
                        });
}

int count_sampling_threads(uint64_t reader_byte_count, int max_thread_count) {
  return std::clamp<uint64_t>(kSampleReaderMemory / (reader_byte_count + 1), 1, max_thread_count);
}

}  // namespace spotps::data
