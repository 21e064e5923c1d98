#include "data/long_rows.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "base/step_timer.h"
#include "data/example_reader.h"
#include "data/file_reader.h"
#include "data/input_files.h"
#include "data/input_segments.h"
#include "data/range_scan.h"
#include "object_store/read_buffer.h"

namespace spotps::data {
namespace {

constexpr size_t kMaxFileCount = 256;
// A dense range has this many times the mean stored bytes per position, and at least this size.
constexpr double kMinDensityRatio = 1.5;
constexpr uint64_t kMinDenseByteCount = 1 << 20;
// The scan ends after this many entries: in a dense range, and in any other.
constexpr uint64_t kMaxDenseEntryCount = 1 << 28;
constexpr uint64_t kMaxOtherEntryCount = 1 << 26;
// One in this many entries, and of distinct keys, is sampled.
constexpr uint64_t kSamplingInterval = 1024;
constexpr size_t kMaxKeySampleCount = 1 << 22;  // A frequent key has a sample for each occurrence.

struct Candidate {
  StoredRange range;
  bool is_dense = false;
};

double get_density(const StoredRange& range) {
  return static_cast<double>(range.byte_count) / range.positions.get_length();
}

// The worker that reads a malformed range reports it. Skipping an outage would wait once per file.
bool is_outage(const Status& status) { return status.code() == ErrorCode::kUnavailable; }

// Returns the indexes of the densest files whose positions are rows, ascending.
std::vector<int> select_files(const pb::Manifest& manifest) {
  std::vector<int> indexes;
  for (int index = 0; index < manifest.files_size(); ++index) {
    const pb::InputFile& file = manifest.files(index);
    if (!is_text_file(file) && get_file_range(manifest, index).get_length() > 0) {
      indexes.push_back(index);
    }
  }
  std::ranges::stable_sort(indexes, std::greater(), [&](int index) {
    return get_density({get_file_range(manifest, index), manifest.files(index).byte_count()});
  });
  indexes.resize(std::min(indexes.size(), kMaxFileCount));
  std::ranges::sort(indexes);
  return indexes;
}

Result<std::vector<StoredRange>> list_file_ranges(const pb::Manifest& manifest, int file_index) {
  ASSIGN_OR_RETURN(auto source, open_input_file(manifest.files(file_index)));
  ASSIGN_OR_RETURN(const auto reader,
                   open_file_reader(manifest, file_index, std::move(source), {}));
  return reader->list_stored_ranges();
}

// Returns ascending, non-empty ranges of the manifest's positions.
Result<std::vector<StoredRange>> list_stored_ranges(const pb::Manifest& manifest) {
  const std::vector<int> file_indexes = select_files(manifest);
  // The readers' memory allows few threads, each of which would wait for two round trips per file.
  LongRows::prefetch_footers(manifest);
  std::vector<StoredRange> ranges;
  const auto list_file = [&](uint64_t index, int) -> Result<base::Completion> {
    const uint64_t offset = get_file_range(manifest, file_indexes[index]).begin;
    auto file_ranges = list_file_ranges(manifest, file_indexes[index]);
    if (is_outage(file_ranges.status())) return file_ranges.status();
    return base::Completion([&ranges, offset, file_ranges = std::move(file_ranges)] {
      if (!file_ranges.ok()) return Status();
      for (const auto& [positions, byte_count] : *file_ranges) {
        if (positions.get_length() == 0) continue;
        ranges.push_back({{offset + positions.begin, offset + positions.end}, byte_count});
      }
      return Status();
    });
  };
  const int thread_count = count_sampling_threads(
      manifest.reader_byte_count(), std::max<int>(base::get_cpu_count(), base::kIoThreadCount));
  RETURN_IF_ERROR(base::run_ordered_tasks(file_indexes.size(), thread_count, list_file));
  return ranges;
}

// Returns the dense ranges, and those long enough for their mean to hide long rows, densest first.
std::vector<Candidate> list_candidates(const std::vector<StoredRange>& ranges,
                                       uint64_t unit_length) {
  double byte_count = 0;
  double position_count = 0;
  for (const StoredRange& range : ranges) {
    byte_count += range.byte_count;
    position_count += range.positions.get_length();
  }
  std::vector<Candidate> candidates;
  for (const StoredRange& range : ranges) {
    const bool is_dense = get_density(range) > kMinDensityRatio * byte_count / position_count;
    if (is_dense && !candidates.empty() && candidates.back().is_dense &&
        candidates.back().range.positions.end == range.positions.begin) {
      candidates.back().range.positions.end = range.positions.end;
      candidates.back().range.byte_count += range.byte_count;
    } else if (is_dense || range.positions.get_length() > unit_length) {
      candidates.push_back({range, is_dense});
    }
  }
  // Consecutive keys compress so well that even a small range may hold millions.
  for (Candidate& candidate : candidates) {
    if (candidate.range.byte_count < kMinDenseByteCount) candidate.is_dense = false;
  }
  std::ranges::stable_sort(candidates, std::greater(),
                           [](const Candidate& candidate) { return get_density(candidate.range); });
  return candidates;
}

}  // namespace

void LongRows::prefetch_footers(const pb::Manifest& manifest) {
  for (const int index : select_files(manifest)) {
    const pb::InputFile& file = manifest.files(index);
    if (!object_store::is_url(file.location())) continue;
    if (const auto source = open_input_file(file); source.ok())
      prefetch_file_header(file, **source);
  }
}

Result<LongRows> LongRows::scan(const pb::Manifest& manifest, uint64_t unit_length) {
  const base::StepTimer timer("searching for long rows");
  const auto buffer = object_store::ReadBuffer::get_shared_buffer();  // Keeps remote footers.
  ASSIGN_OR_RETURN(const std::vector<StoredRange> ranges, list_stored_ranges(manifest));
  LongRows rows;
  const uint64_t step = std::max<uint64_t>(unit_length / kMaxDivisor, 1);
  const std::unique_ptr<ExampleReader> reader = make_example_reader(manifest);
  uint64_t entry_count = 0;
  uint64_t position = 0;
  const auto sample_batch = [&](const ExampleBatch& batch) {
    entry_count += batch.get_row_count() + batch.keys.size();
    while (rows.entries_.size() < entry_count / kSamplingInterval) {
      rows.entries_.push_back({position, rows.entries_.size()});
    }
    for (const uint64_t key : batch.keys) {
      if (base::mix64(key) % kSamplingInterval == 0 && rows.keys_.size() < kMaxKeySampleCount) {
        rows.keys_.push_back({position, key});
      }
    }
    return Status();
  };
  for (const auto& [range, is_dense] : list_candidates(ranges, unit_length)) {
    const uint64_t max_entry_count = is_dense ? kMaxDenseEntryCount : kMaxOtherEntryCount;
    const uint64_t end = range.positions.end;
    reader->prefetch_ranges({&range.positions, 1});
    for (position = range.positions.begin; position < end && entry_count < max_entry_count;
         position += step) {
      const Status status =
          reader->read_range(position, std::min(position + step, end), sample_batch);
      if (is_outage(status)) return status;
      if (!status.ok()) break;
    }
  }
  std::ranges::sort(rows.entries_, {}, &Sample::position);
  std::ranges::sort(rows.keys_, {}, &Sample::position);
  return rows;
}

RangeLoad LongRows::find_max_load(uint64_t length) const {
  return {find_max_distinct_count(entries_, length) * kSamplingInterval,
          find_max_distinct_count(keys_, length) * kSamplingInterval};
}

uint64_t LongRows::find_max_distinct_count(const std::vector<Sample>& samples, uint64_t length) {
  absl::flat_hash_map<uint64_t, uint32_t> counts;  // By key, from first to the current sample.
  size_t max_count = 0;
  auto first = samples.begin();
  for (const Sample& sample : samples) {
    ++counts[sample.key];
    for (; sample.position - first->position >= std::max<uint64_t>(length, 1); ++first) {
      if (--counts[first->key] == 0) counts.erase(first->key);
    }
    max_count = std::max(max_count, counts.size());
  }
  return max_count;
}

}  // namespace spotps::data
