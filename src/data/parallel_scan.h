#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "base/ordered_tasks.h"
#include "data/example_reader.h"

namespace spotps::data {

struct RowCounts {
  uint64_t row_count = 0;
  uint64_t bad_row_count = 0;
};

// Passes the batches of one chunk of consecutive rows to a callback.
using ChunkReader = absl::FunctionRef<Status(BatchCallback)>;

// Cuts the input into chunks, independently of thread_count, and runs process_chunk on each as in
// run_ordered_tasks. Fails if the input has more bad rows than the manifest allows.
Result<RowCounts> scan_chunks(
    const pb::Manifest& manifest, int thread_count,
    absl::FunctionRef<Result<base::Completion>(ChunkReader)> process_chunk,
    ReaderOptions options = {});

// Passes the rows of ascending, disjoint ranges to callback, in order. Applies the limit on bad
// rows to all ranges together.
Result<RowCounts> scan_samples(const pb::Manifest& manifest, std::span<const PositionRange> ranges,
                               BatchCallback callback, ReaderOptions options = {});

// Fails if the input is unreadable, or has more bad rows than the manifest allows.
Status check_rows(const pb::Manifest& manifest);

// Returns the error that names the first malformed row. Returns an empty string if there is none,
// if the input is unreadable, or once should_stop, which any thread may call, returns true.
std::string describe_first_bad_row(pb::Manifest manifest, absl::FunctionRef<bool()> should_stop);

// As describe_first_bad_row, for the rows of ranges.
std::string describe_bad_row(pb::Manifest manifest, std::vector<PositionRange> ranges,
                             absl::FunctionRef<bool()> should_stop);

// Processes every row in parallel and delivers the results in input order. Each chunk of some
// thousand rows gets a default-constructed Output. accumulate runs concurrently for different
// chunks; consume runs for one chunk at a time, in order, on any thread.
template <typename Output>
Result<RowCounts> scan_rows(const pb::Manifest& manifest,
                            absl::FunctionRef<void(const ExampleBatch&, Output&)> accumulate,
                            absl::FunctionRef<Status(Output&)> consume,
                            int thread_count = base::get_cpu_count(), ReaderOptions options = {}) {
  return scan_chunks(
      manifest, thread_count,
      [&](ChunkReader read_chunk) -> Result<base::Completion> {
        Output output{};
        RETURN_IF_ERROR(read_chunk([&](const ExampleBatch& batch) {
          accumulate(batch, output);
          return Status();
        }));
        return base::Completion(
            [consume, output = std::move(output)]() mutable { return consume(output); });
      },
      options);
}

}  // namespace spotps::data
