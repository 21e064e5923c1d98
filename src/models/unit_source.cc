#include "models/unit_source.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <map>

#include "base/background_threads.h"
#include "base/free_memory.h"
#include "base/hash.h"
#include "data/stored_batch.h"
#include "models/read_locality.h"
#include "object_store/byte_source.h"

namespace spotps::models {
namespace {

constexpr size_t kReadAheadThreadCount = 8;
// Each read-ahead of a partition covers this many times the clocks of the previous one.
constexpr int64_t kGrowthFactor = 6;
// A partition that was not read for this many clocks has another owner.
constexpr int64_t kMaxIdleClockCount = 8;

using UnitRows = Result<std::vector<data::StoredBatch>>;

struct UnitRequest {
  uint32_t partition = 0;
  int64_t clock = 0;
  std::promise<UnitRows> promise;
  std::vector<data::StoredBatch> batches;
  size_t remaining_range_count = 0;
};

// Reads the ranges of all units in one ascending pass, and fulfills each promise.
void read_requested_units(const UnitLocator& locator, data::ExampleReader& reader,
                          std::span<UnitRequest> requests, const std::stop_token& stop_token) {
  std::vector<std::pair<PositionRange, UnitRequest*>> parts;
  for (UnitRequest& request : requests) {
    for (const PositionRange& range : locator.list_ranges(request.partition, request.clock)) {
      parts.emplace_back(range, &request);
      ++request.remaining_range_count;
    }
    if (request.remaining_range_count == 0) request.promise.set_value(std::move(request.batches));
  }
  std::ranges::sort(parts, {}, [](const auto& part) { return part.first.begin; });
  std::vector<PositionRange> ranges;
  ranges.reserve(parts.size());
  for (const auto& part : parts) ranges.push_back(part.first);
  reader.prefetch_ranges(ranges);
  Status status;
  for (const auto& part : parts) {
    UnitRequest& request = *part.second;
    if (stop_token.stop_requested()) status = {ErrorCode::kAborted, "interrupted"};
    if (status.ok()) {
      status = reader.read_range(part.first.begin, part.first.end, [&](const auto& batch) {
        request.batches.emplace_back(batch);
        return Status();
      });
    }
    if (--request.remaining_range_count > 0) continue;
    request.promise.set_value(status.ok() ? UnitRows(std::move(request.batches)) : status);
  }
}

}  // namespace

// Thread-safe.
class ReadAheadCache {
 public:
  ReadAheadCache(pb::Manifest manifest, UnitLocator locator, int64_t clock_count,
                 double unit_byte_count, data::ReaderOptions options)
      : manifest_(std::move(manifest)),
        locator_(std::move(locator)),
        clock_count_(clock_count),
        options_(options),
        max_unit_count_(std::min(kReadAheadByteCount, base::measure_free_memory() / 4) /
                        std::max(unit_byte_count, 4096.0)) {}

  // Schedules the next clocks of the partitions, and removes the units from the cache. The future
  // of an absent unit is invalid.
  std::vector<std::future<UnitRows>> take_units(uint32_t first_partition, uint32_t unit_count,
                                                int64_t clock) {
    const std::lock_guard lock(mutex_);
    std::vector<std::future<UnitRows>> futures(unit_count);
    for (uint32_t index = 0; index < unit_count; ++index) {
      Partition& partition = partitions_[first_partition + index];
      partition.last_read_clock = std::max(partition.last_read_clock, clock);
    }
    int64_t free_count = max_unit_count_ - evict_units(clock - kMaxIdleClockCount);
    auto requests = std::make_shared<std::vector<UnitRequest>>();
    for (uint32_t index = 0; index < unit_count; ++index) {
      add_requests(first_partition + index, clock, free_count, *requests);
      if (auto node = partitions_[first_partition + index].units.extract(clock)) {
        futures[index] = std::move(node.mapped());
      }
    }
    if (requests->empty()) return futures;
    threads_.submit([this, requests] {
      const object_store::ShortRetryScope retry_scope;
      read_requested_units(locator_, *data::make_example_reader(manifest_, options_), *requests,
                           stop_source_.get_token());
    });
    return futures;
  }

  ~ReadAheadCache() { stop_source_.request_stop(); }

 private:
  struct Partition {
    std::map<int64_t, std::future<UnitRows>> units;  // By clock.
    int64_t last_read_clock = 0;
    // The clocks of the latest read-ahead. The next starts when the first of them is read.
    int64_t begin_clock = 0;
    int64_t end_clock = 0;
    int64_t read_ahead_length = 1;
  };

  // Returns the number of units that remain.
  int64_t evict_units(int64_t min_clock) {
    std::erase_if(partitions_,
                  [&](const auto& entry) { return entry.second.last_read_clock < min_clock; });
    int64_t unit_count = 0;
    for (auto& [index, partition] : partitions_) {
      partition.units.erase(partition.units.begin(), partition.units.lower_bound(min_clock));
      unit_count += std::ssize(partition.units);
    }
    return unit_count;
  }

  void add_requests(uint32_t partition_index, int64_t clock, int64_t& free_count,
                    std::vector<UnitRequest>& requests) {
    Partition& partition = partitions_[partition_index];
    const int64_t begin_clock = std::max(partition.end_clock, clock);
    if (clock < partition.begin_clock || begin_clock >= clock_count_ || free_count <= 0) return;
    if (clock >= partition.end_clock) partition.read_ahead_length = 1;
    // One read-ahead is consumed while the next is in progress.
    const int64_t max_length = std::max<int64_t>(max_unit_count_ / 2 / std::ssize(partitions_), 1);
    partition.read_ahead_length = std::min(kGrowthFactor * partition.read_ahead_length, max_length);
    int64_t end_clock =
        std::min(begin_clock + std::min(partition.read_ahead_length, free_count), clock_count_);
    if (end_clock < clock_count_) {  // A part of the next window would cost additional seeks.
      const int64_t window_clock = locator_.get_window(end_clock).first;
      if (window_clock > begin_clock) end_clock = window_clock;
    }
    partition.begin_clock = begin_clock;
    partition.end_clock = end_clock;
    for (int64_t next_clock = begin_clock; next_clock < end_clock; ++next_clock, --free_count) {
      requests.push_back({partition_index, next_clock});
      partition.units[next_clock] = requests.back().promise.get_future();
    }
  }

  const pb::Manifest manifest_;
  const UnitLocator locator_;
  const int64_t clock_count_;
  const data::ReaderOptions options_;
  const int64_t max_unit_count_;
  std::stop_source stop_source_;
  std::mutex mutex_;
  std::map<uint32_t, Partition> partitions_;
  base::BackgroundThreads threads_{kReadAheadThreadCount};  // Last, so that it is joined first.
};

UnitSource::UnitSource(const pb::Workload& workload, uint32_t partition_count, int64_t clock_count,
                       data::ReaderOptions options)
    : locator_(workload.layout(), workload.manifest().position_count(), partition_count,
               clock_count),
      reader_(data::make_example_reader(workload.manifest(), options)) {
  if (get_seek_cost(workload.manifest()) == SeekCost::kNone) return;
  const uint64_t job_hash =
      base::hash_bytes(fmt::format("{} {} {} {}", partition_count, clock_count,
                                   options.includes_fields, workload.SerializeAsString()));
  static std::mutex mutex;
  static std::map<uint64_t, std::weak_ptr<ReadAheadCache>> caches;
  const std::lock_guard lock(mutex);
  std::erase_if(caches, [](const auto& entry) { return entry.second.expired(); });
  cache_ = caches[job_hash].lock();
  if (cache_) return;
  caches[job_hash] = cache_ = std::make_shared<ReadAheadCache>(
      workload.manifest(), locator_, clock_count,
      estimate_decoded_size(workload) / partition_count / clock_count, options);
}

Status UnitSource::read_units(uint32_t first_partition, uint32_t unit_count, int64_t clock,
                              data::BatchCallback callback) {
  if (!cache_) {
    for (const PositionRange& range : locator_.list_ranges(first_partition, clock, unit_count)) {
      RETURN_IF_ERROR(reader_->read_range(range.begin, range.end, callback));
    }
    return {};
  }
  std::vector<std::future<UnitRows>> futures =
      cache_->take_units(first_partition, unit_count, clock);
  // A failed read-ahead counts as a miss, because its error may be stale or another unit's.
  std::vector<std::vector<data::StoredBatch>> units(unit_count);
  std::vector<UnitRequest> requests;
  for (uint32_t index = 0; index < unit_count; ++index) {
    if (futures[index].valid()) {
      if (UnitRows rows = futures[index].get(); rows.ok()) {
        units[index] = *std::move(rows);
        continue;
      }
    }
    requests.push_back({first_partition + index, clock});
    futures[index] = requests.back().promise.get_future();
  }
  read_requested_units(locator_, *reader_, requests, {});
  for (uint32_t index = 0; index < unit_count; ++index) {
    if (futures[index].valid()) {
      ASSIGN_OR_RETURN(units[index], futures[index].get());
    }
    for (const data::StoredBatch& batch : units[index])
      RETURN_IF_ERROR(callback(batch.get_batch()));
  }
  return {};
}

}  // namespace spotps::models
