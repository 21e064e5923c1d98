#include "coordinator/log/history.h"

#include <absl/strings/numbers.h>

#include "etcd/value_checksum.h"

namespace spotps::coordinator {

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
  protocol::UnitId previous_unit;
  protocol::AttemptId previous_attempt_id = 0;
  for (int index = 0; index < units.partitions_size(); ++index) {
    page.add_partition_deltas(int64_t{units.partitions(index)} - previous_unit.partition);
    page.add_clock_deltas(units.clocks(index) - previous_unit.clock);
    page.add_attempt_id_deltas(
        static_cast<int64_t>(units.attempt_ids(index) - previous_attempt_id));
    previous_unit = {.clock = units.clocks(index), .partition = units.partitions(index)};
    previous_attempt_id = units.attempt_ids(index);
  }
  return etcd::serialize_with_checksum(page);
}

Result<pb::HistoryReply> decode_history_page(const StoreKeys& keys,
                                             const std::vector<etcd::KeyValue>& entries,
                                             uint64_t first_unit_index) {
  pb::HistoryPage page;
  uint64_t end_unit_index = 0;
  const bool is_parsed =
      !entries.empty() && etcd::parse_with_checksum(entries[0].value, page) &&
      absl::SimpleAtoi(entries[0].key.substr(entries[0].key.rfind('/') + 1), &end_unit_index);
  const int unit_count = page.partition_deltas_size();
  uint64_t unit_index = end_unit_index - unit_count;
  if (!is_parsed || page.clock_deltas_size() != unit_count ||
      page.attempt_id_deltas_size() != unit_count || unit_index > first_unit_index) {
    return make_error(ErrorCode::kDataLoss, "etcd has no valid history page from key {}",
                      keys.get_history_range(first_unit_index).begin);
  }
  pb::HistoryReply units;
  protocol::UnitId unit;
  protocol::AttemptId attempt_id = 0;
  for (int index = 0; index < unit_count; ++index) {
    unit.partition += page.partition_deltas(index);
    unit.clock += page.clock_deltas(index);
    attempt_id += page.attempt_id_deltas(index);
    if (unit_index++ < first_unit_index) continue;
    units.add_partitions(unit.partition);
    units.add_clocks(unit.clock);
    units.add_attempt_ids(attempt_id);
  }
  return units;
}

}  // namespace spotps::coordinator
