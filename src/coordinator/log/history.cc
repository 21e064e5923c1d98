#include "coordinator/log/history.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <bit>

#include "etcd/value_checksum.h"

namespace spotps::coordinator {
namespace {

// See HistoryPage.runs.
constexpr int64_t kHasLength = 1;
constexpr int64_t kHasClockDelta = 2;
constexpr int64_t kRunFlagCombinationCount = 4;

struct UnitRun {
  protocol::UnitId first_unit;
  uint32_t length = 1;
  protocol::AttemptId attempt_id = 0;
};

struct DecodedPage {
  std::vector<UnitRun> runs;
  uint64_t first_unit_index = 0;
  uint64_t end_unit_index = 0;
};

UnitRun find_run(const pb::HistoryReply& units, int first_index) {
  UnitRun run{.first_unit = {.clock = units.clocks(first_index),
                             .partition = units.partitions(first_index)},
              .attempt_id = units.attempt_ids(first_index)};
  for (int index = first_index + 1; index < units.partitions_size(); ++index, ++run.length) {
    if (units.attempt_ids(index) != run.attempt_id || units.clocks(index) != run.first_unit.clock ||
        units.partitions(index) != run.first_unit.partition + run.length) {
      break;
    }
  }
  return run;
}

// Only the pages up to format 3, which have no runs, lack a checksum.
bool parse_page(std::string_view value, pb::HistoryPage& page) {
  return etcd::parse_with_checksum(value, page) ||
         (etcd::parse_without_checksum(value, page) && page.runs().empty() &&
          !page.partition_deltas().empty());
}

std::optional<DecodedPage> decode_page(const etcd::KeyValue& entry) {
  pb::HistoryPage page;
  DecodedPage decoded;
  if (!parse_page(entry.value, page) ||
      !absl::SimpleAtoi(entry.key.substr(entry.key.rfind('/') + 1), &decoded.end_unit_index) ||
      page.clock_deltas_size() != page.partition_deltas_size() ||
      page.attempt_id_deltas_size() != page.partition_deltas_size()) {
    return std::nullopt;
  }
  decoded.first_unit_index = decoded.end_unit_index;
  const auto add_run = [&decoded](int64_t partition_delta, int64_t clock_delta, int64_t length,
                                  int64_t attempt_id_delta) {
    UnitRun run = decoded.runs.empty() ? UnitRun() : decoded.runs.back();
    run.first_unit.partition += run.length - 1 + partition_delta;
    run.first_unit.clock += clock_delta;
    run.length = length;
    run.attempt_id += attempt_id_delta;
    decoded.runs.push_back(run);
    decoded.first_unit_index -= run.length;
  };
  for (int index = 0; index < page.partition_deltas_size(); ++index) {
    add_run(page.partition_deltas(index), page.clock_deltas(index), 1,
            page.attempt_id_deltas(index));
  }
  for (int index = 0; index < page.runs_size();) {
    const int64_t header = page.runs(index++);
    const int64_t flags = header & (kRunFlagCombinationCount - 1);
    if (index + std::popcount(static_cast<uint64_t>(flags)) >= page.runs_size())
      return std::nullopt;
    const int64_t clock_delta = (flags & kHasClockDelta) != 0 ? page.runs(index++) : 0;
    const int64_t length = (flags & kHasLength) != 0 ? page.runs(index++) : 1;
    add_run((header - flags) / kRunFlagCombinationCount, clock_delta, length, page.runs(index++));
  }
  return decoded;
}

Status make_page_error(const StoreKeys& keys, uint64_t first_unit_index) {
  return make_error(ErrorCode::kDataLoss, "etcd has no valid history page from key {}",
                    keys.get_history_range(first_unit_index).begin);
}

}  // namespace

protocol::LogIndex find_batch_by_unit_count(const LogCache& cache, uint64_t unit_count) {
  protocol::LogIndex begin = cache.get_base_index() + 1;
  protocol::LogIndex end = cache.get_tail_index() + 1;
  while (begin < end) {
    const protocol::LogIndex middle = begin + (end - begin) / 2;
    if (cache.get_committed_unit_count(middle) < unit_count) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

protocol::LogIndex find_page_end(const LogCache& cache, const LogOptions& options,
                                 uint64_t first_unit_index) {
  const protocol::LogIndex first_index = find_batch_by_unit_count(cache, first_unit_index + 1);
  return std::min(
      {cache.get_tail_index(), cache.find_batch_by_size(first_index, options.max_replay_bytes),
       find_batch_by_unit_count(cache, first_unit_index + options.history_page_unit_count)});
}

pb::HistoryReply list_cached_units(const LogCache& cache, uint64_t first_unit_index,
                                   protocol::LogIndex last_index) {
  const protocol::LogIndex first_index = find_batch_by_unit_count(cache, first_unit_index + 1);
  uint64_t unit_index = first_index == cache.get_base_index() + 1
                            ? cache.get_base_state().get_committed_unit_count()
                            : cache.get_committed_unit_count(first_index - 1);
  pb::HistoryReply units;
  pb::LogBatch batch;
  for (protocol::LogIndex index = first_index; index <= last_index; ++index) {
    SPOTPS_CHECK(batch.ParseFromString(cache.get_batch(index)));
    for (const auto& record : batch.records()) {
      const auto& commit = record.unit_committed();
      if (!record.has_unit_committed() || commit.clock() == protocol::kLoadClock) continue;
      for (uint32_t offset = 0; offset <= commit.further_unit_count(); ++offset) {
        if (unit_index++ < first_unit_index) continue;
        units.add_partitions(commit.partition() + offset);
        units.add_clocks(commit.clock());
        units.add_attempt_ids(commit.attempt_id());
      }
    }
  }
  return units;
}

std::string encode_history_page(const pb::HistoryReply& units) {
  if (units.partitions().empty()) return "";
  pb::HistoryPage page;
  UnitRun previous;  // Its first unit is the previous run's last.
  for (int index = 0; index < units.partitions_size();) {
    const UnitRun run = find_run(units, index);
    const int64_t clock_delta = run.first_unit.clock - previous.first_unit.clock;
    const int64_t partition_delta =
        int64_t{run.first_unit.partition} - previous.first_unit.partition;
    page.add_runs(partition_delta * kRunFlagCombinationCount +
                  (clock_delta != 0 ? kHasClockDelta : 0) + (run.length > 1 ? kHasLength : 0));
    if (clock_delta != 0) page.add_runs(clock_delta);
    if (run.length > 1) page.add_runs(run.length);
    page.add_runs(static_cast<int64_t>(run.attempt_id - previous.attempt_id));
    previous = run;
    previous.first_unit.partition += run.length - 1;
    index += static_cast<int>(run.length);
  }
  return etcd::serialize_with_checksum(page);
}

Result<uint64_t> verify_history_page(const StoreKeys& keys, const etcd::KeyValue& entry,
                                     uint64_t first_unit_index) {
  const std::optional<DecodedPage> page = decode_page(entry);
  if (page && page->first_unit_index == first_unit_index) return page->end_unit_index;
  return make_page_error(keys, first_unit_index);
}

Result<pb::HistoryReply> decode_history_page(const StoreKeys& keys,
                                             const std::vector<etcd::KeyValue>& entries,
                                             uint64_t first_unit_index) {
  const std::optional<DecodedPage> page = entries.empty() ? std::nullopt : decode_page(entries[0]);
  if (!page || page->first_unit_index > first_unit_index) {
    return make_page_error(keys, first_unit_index);
  }
  pb::HistoryReply units;
  uint64_t unit_index = page->first_unit_index;
  for (const UnitRun& run : page->runs) {
    for (uint32_t offset = 0; offset < run.length; ++offset) {
      if (unit_index++ < first_unit_index) continue;
      units.add_partitions(run.first_unit.partition + offset);
      units.add_clocks(run.first_unit.clock);
      units.add_attempt_ids(run.attempt_id);
    }
  }
  return units;
}

}  // namespace spotps::coordinator
