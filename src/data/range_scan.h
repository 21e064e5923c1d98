#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <span>

#include "data/example_reader.h"
#include "data/stored_batch.h"

namespace spotps::data {

struct RangeScanOptions {
  ReaderOptions reader;
  std::shared_ptr<object_store::ReadBuffer> buffer;  // As for make_example_reader.
  int thread_count = 0;  // Each thread has a reader. 0 selects count_sampling_threads.
  // If set, it is called concurrently for each batch that is read. An error stops the scan.
  std::function<Status()> check_progress;
};

// Reads many short ranges, sorted by their starts, so that each segment is fetched and decoded
// once; without options.thread_count, a long row group is divided among the CPUs. Reads in
// parallel, and calls consume(range_index, batch) for one batch at a time, in order. Fails as
// ExampleReader::read_range does for the first range that fails.
Status scan_sorted_ranges(const pb::Manifest& manifest, std::span<const PositionRange> ranges,
                          const RangeScanOptions& options,
                          absl::FunctionRef<Status(size_t, StoredBatch)> consume);

// As scan_sorted_ranges, but stores no batch: consume is called concurrently for different ranges.
Status visit_sorted_ranges(const pb::Manifest& manifest, std::span<const PositionRange> ranges,
                           const RangeScanOptions& options,
                           absl::FunctionRef<void(size_t, const ExampleBatch&)> consume);

// Returns how many readers of reader_byte_count each the planner may use at once.
int count_sampling_threads(uint64_t reader_byte_count, int max_thread_count);

}  // namespace spotps::data
