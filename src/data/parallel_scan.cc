#include "data/parallel_scan.h"

#include <algorithm>
#include <vector>

#include "data/range_scan.h"

namespace spotps::data {
namespace {

constexpr double kFeaturesPerChunk = 320'000;

uint64_t get_positions_per_chunk(const pb::Manifest& manifest) {
  const double row_count =
      std::min(kFeaturesPerChunk / (manifest.mean_feature_count() + 1), 32768.0);
  const double positions_per_row = static_cast<double>(manifest.position_count()) /
                                   std::max<uint64_t>(manifest.estimated_row_count(), 1);
  return std::max<uint64_t>(row_count * positions_per_row, 1);
}

// Reads a range again with the remaining budget, so that the error names the offending row.
Status describe_excess_bad_row(pb::Manifest manifest, uint64_t begin, uint64_t end,
                               uint64_t earlier_bad_row_count) {
  const uint64_t limit = manifest.max_bad_row_count();
  manifest.set_max_bad_row_count(limit - earlier_bad_row_count);
  const Status status = make_example_reader(manifest)->read_range(
      begin, end, [](const ExampleBatch&) { return Status(); });
  return make_error(ErrorCode::kInvalidArgument, "more than {} malformed rows: {}", limit,
                    status.message());
}

Status check_search_progress(absl::FunctionRef<bool()> should_stop) {
  return should_stop() ? Status(ErrorCode::kAborted, "the search was stopped") : Status();
}

}  // namespace

Result<RowCounts> scan_chunks(
    const pb::Manifest& manifest, int thread_count,
    absl::FunctionRef<Result<base::Completion>(ChunkReader)> process_chunk, ReaderOptions options) {
  const uint64_t chunk_size = get_positions_per_chunk(manifest);
  std::vector<std::unique_ptr<ExampleReader>> readers(thread_count);
  RowCounts totals;
  const auto run_chunk = [&](uint64_t chunk_index, int thread_index) -> Result<base::Completion> {
    std::unique_ptr<ExampleReader>& reader = readers[thread_index];
    if (!reader) reader = make_example_reader(manifest, options);
    const uint64_t begin = chunk_index * chunk_size;
    const uint64_t end = std::min(begin + chunk_size, manifest.position_count());
    RowCounts counts;
    const auto read_chunk = [&](BatchCallback callback) {
      return reader->read_range(begin, end, [&](const ExampleBatch& batch) {
        counts.row_count += batch.get_row_count();
        counts.bad_row_count += batch.bad_row_count;
        return callback(batch);
      });
    };
    ASSIGN_OR_RETURN(base::Completion completion, process_chunk(read_chunk));
    return base::Completion([&, begin, end, counts, completion = std::move(completion)]() mutable {
      if (totals.bad_row_count + counts.bad_row_count > manifest.max_bad_row_count()) {
        return describe_excess_bad_row(manifest, begin, end, totals.bad_row_count);
      }
      totals.row_count += counts.row_count;
      totals.bad_row_count += counts.bad_row_count;
      return completion();
    });
  };
  const uint64_t chunk_count = (manifest.position_count() + chunk_size - 1) / chunk_size;
  RETURN_IF_ERROR(base::run_ordered_tasks(chunk_count, thread_count, run_chunk));
  return totals;
}

Status check_rows(const pb::Manifest& manifest) {
  if (manifest.files().empty()) return {};
  return scan_rows<bool>(
             manifest, [](const ExampleBatch&, bool&) {}, [](bool&) { return Status(); })
      .status();
}

std::string describe_first_bad_row(pb::Manifest manifest, absl::FunctionRef<bool()> should_stop) {
  if (manifest.files().empty()) return "";
  manifest.set_max_bad_row_count(0);
  const auto check_chunk = [&](ChunkReader read_chunk) -> Result<base::Completion> {
    RETURN_IF_ERROR(read_chunk([](const ExampleBatch&) { return Status(); }));
    return base::Completion([should_stop] { return check_search_progress(should_stop); });
  };
  const int thread_count =
      count_sampling_threads(manifest.reader_byte_count(), base::get_cpu_count());
  const Status error = scan_chunks(manifest, thread_count, check_chunk).status();
  return error.code() == ErrorCode::kInvalidArgument ? error.message() : "";
}

std::string describe_bad_row(pb::Manifest manifest, std::vector<PositionRange> ranges,
                             absl::FunctionRef<bool()> should_stop) {
  manifest.set_max_bad_row_count(0);
  std::ranges::sort(ranges, {}, &PositionRange::begin);
  RangeScanOptions options;
  options.check_progress = [should_stop] { return check_search_progress(should_stop); };
  const Status error =
      visit_sorted_ranges(manifest, ranges, options, [](size_t, const ExampleBatch&) {});
  return error.code() == ErrorCode::kInvalidArgument ? error.message() : "";
}

Result<RowCounts> scan_samples(const pb::Manifest& manifest, std::span<const PositionRange> ranges,
                               BatchCallback callback, ReaderOptions options) {
  RowCounts totals;
  size_t range_index = 0;
  uint64_t earlier_bad_row_count = 0;  // Of the ranges before range_index.
  const auto consume = [&](size_t index, const StoredBatch& stored_batch) {
    if (std::exchange(range_index, index) != index) earlier_bad_row_count = totals.bad_row_count;
    const ExampleBatch batch = stored_batch.get_batch();
    totals.row_count += batch.get_row_count();
    totals.bad_row_count += batch.bad_row_count;
    if (totals.bad_row_count <= manifest.max_bad_row_count()) return callback(batch);
    return describe_excess_bad_row(manifest, ranges[index].begin, ranges[index].end,
                                   earlier_bad_row_count);
  };
  RETURN_IF_ERROR(scan_sorted_ranges(manifest, ranges, {.reader = options}, consume));
  return totals;
}

}  // namespace spotps::data
