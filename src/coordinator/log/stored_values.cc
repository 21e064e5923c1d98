#include "coordinator/log/stored_values.h"

#include <algorithm>

#include "coordinator/log/history.h"
#include "etcd/value_checksum.h"
#include "protocol/restored_job.h"
#include "protocol/unit_range.h"

namespace spotps::coordinator {
namespace {

constexpr uint32_t kFirstChecksummedFormatVersion = 4;

using EntrySpan = std::span<const etcd::KeyValue>;

EntrySpan find_range(EntrySpan entries, const etcd::KeyRange& range) {
  return {std::ranges::lower_bound(entries, range.begin, {}, &etcd::KeyValue::key),
          std::ranges::lower_bound(entries, range.end, {}, &etcd::KeyValue::key)};
}

// Returns "" if key is absent.
std::string_view find_value(EntrySpan entries, const std::string& key) {
  const EntrySpan matches = find_range(entries, {key, key + '\0'});
  return matches.empty() ? std::string_view() : matches.front().value;
}

Status make_damage_error(const std::string& key) {
  return make_error(ErrorCode::kDataLoss, "the value of etcd key {} is damaged", key);
}

// The comparison excludes a format_version that was parsed from the bytes of a checksum.
bool parse_unchecksummed_tail(std::string_view value, pb::LogTail& tail) {
  return etcd::parse_without_checksum(value, tail) &&
         tail.format_version() < kFirstChecksummedFormatVersion &&
         tail.SerializeAsString() == value;
}

// An upgrade keeps the base state until the next truncation, so the tail's version does not tell
// its format. Every term that was written with a checksum has a cluster ID.
bool parse_unchecksummed_base(std::string_view value, pb::EncodedJobState& base) {
  return value.empty() || (etcd::parse_without_checksum(value, base) && base.has_term() &&
                           base.term().cluster_id() == 0);
}

Status verify_history(const StoreKeys& keys, EntrySpan entries, const pb::EncodedJobState& base) {
  if (!protocol::is_unfinished(base.phase())) return {};
  uint64_t unit_count = protocol::count_restored_units(base.spec());
  for (const etcd::KeyValue& page : find_range(entries, keys.get_history_range(0))) {
    ASSIGN_OR_RETURN(unit_count, verify_history_page(keys, page, unit_count));
  }
  if (unit_count == base.committed_unit_count()) return {};
  return make_error(ErrorCode::kDataLoss, "the history pages in etcd have {} units; expected {}",
                    unit_count, base.committed_unit_count());
}

Status check_log_end(protocol::LogIndex index, uint64_t hash, const pb::LogTail& tail) {
  if (index == tail.log_index() && hash == tail.log_hash()) return {};
  return make_error(ErrorCode::kDataLoss,
                    "the log in etcd ends at batch {} with hash {:x}; expected batch {} with hash "
                    "{:x}",
                    index, hash, tail.log_index(), tail.log_hash());
}

EntrySpan find_batches(const StoreKeys& keys, EntrySpan entries, protocol::LogIndex first_index) {
  return find_range(entries, {keys.get_batch_key(first_index), keys.get_batch_key(UINT64_MAX)});
}

}  // namespace

Result<pb::LogTail> decode_tail(const StoreKeys& keys, std::string_view value) {
  pb::LogTail tail;
  if (!etcd::parse_with_checksum(value, tail) && !parse_unchecksummed_tail(value, tail))
    return make_damage_error(keys.get_tail_key());
  if (tail.format_version() == 0) return make_damage_error(keys.get_tail_key());
  if (tail.format_version() <= kStoreFormatVersion) return tail;
  return make_error(ErrorCode::kFailedPrecondition,
                    "etcd key {} has format_version {}; expected at most {}: a later release has "
                    "written it, so upgrade spotps",
                    keys.get_tail_key(), tail.format_version(), kStoreFormatVersion);
}

std::string encode_base_state(const protocol::JobState& state) {
  pb::EncodedJobState encoded = state.encode_state();
  // Nothing reads the open clocks of an ended job, whose last transaction must always fit.
  if (protocol::is_unfinished(encoded.phase())) {
    const protocol::UnitNumbering numbering(encoded.spec());
    const protocol::UnitIndex origin = numbering.get_clock_begin(encoded.min_clock());
    protocol::IntervalSet offsets;
    for (const auto& open_clock : encoded.open_clocks()) {
      for (const uint32_t partition : open_clock.partitions()) {
        const uint64_t offset = numbering.get_index({open_clock.clock(), partition}) - origin;
        offsets.insert(offset, offset + 1);
      }
    }
    for (const uint64_t length : offsets.encode()) encoded.add_open_unit_intervals(length);
  }
  encoded.clear_open_clocks();
  return etcd::serialize_with_checksum(encoded);
}

Result<pb::EncodedJobState> decode_base_state(const StoreKeys& keys, std::string_view value) {
  pb::EncodedJobState encoded;
  if (!etcd::parse_with_checksum(value, encoded) && !parse_unchecksummed_base(value, encoded))
    return make_damage_error(keys.get_base_key());
  const protocol::UnitNumbering numbering(encoded.spec());
  protocol::UnitIndex unit_index = numbering.get_clock_begin(encoded.min_clock());
  auto& clocks = *encoded.mutable_open_clocks();
  for (int index = 0; index + 1 < encoded.open_unit_intervals_size(); index += 2) {
    unit_index += static_cast<int64_t>(encoded.open_unit_intervals(index));
    for (uint64_t offset = 0; offset < encoded.open_unit_intervals(index + 1); ++offset) {
      const protocol::UnitId unit = numbering.get_unit(unit_index++);
      if (clocks.empty() || clocks.rbegin()->clock() != unit.clock) {
        clocks.Add()->set_clock(unit.clock);
      }
      clocks.rbegin()->add_partitions(unit.partition);
    }
  }
  encoded.clear_open_unit_intervals();
  return encoded;
}

Status verify_hash_chain(const StoreKeys& keys, EntrySpan batches, protocol::LogIndex first_index,
                         const pb::LogTail* tail) {
  protocol::LogIndex index = first_index - 1;
  uint64_t hash = 0;
  pb::LogBatch batch;
  for (const auto& [key, value] : batches) {
    if (key != keys.get_batch_key(++index) || !batch.ParseFromString(value) ||
        (index > first_index && batch.previous_hash() != hash)) {
      return make_error(ErrorCode::kDataLoss, "the hash chain in etcd is broken at batch {}",
                        index);
    }
    hash = base::hash_bytes(value);
  }
  return tail == nullptr ? Status() : check_log_end(index, hash, *tail);
}

Result<uint64_t> verify_stored_log(const StoreKeys& keys,
                                   const std::vector<etcd::KeyValue>& entries) {
  pb::LogTail tail;
  if (const std::string_view value = find_value(entries, keys.get_tail_key()); !value.empty()) {
    ASSIGN_OR_RETURN(tail, decode_tail(keys, value));
  }
  ASSIGN_OR_RETURN(const pb::EncodedJobState base,
                   decode_base_state(keys, find_value(entries, keys.get_base_key())));
  if (base.log_index() != tail.base_index()) {
    return make_error(ErrorCode::kDataLoss, "the base state in etcd is at batch {}; expected {}",
                      base.log_index(), tail.base_index());
  }
  RETURN_IF_ERROR(verify_history(keys, entries, base));
  const protocol::LogIndex first_index = base.log_index() + 1;
  const EntrySpan batches = find_batches(keys, entries, first_index);
  RETURN_IF_ERROR(batches.empty() ? check_log_end(base.log_index(), base.log_hash(), tail)
                                  : verify_hash_chain(keys, batches, first_index, &tail));
  return tail.write_count();
}

Result<bool> has_cluster_id(const StoreKeys& keys, const std::vector<etcd::KeyValue>& entries) {
  ASSIGN_OR_RETURN(const pb::EncodedJobState base,
                   decode_base_state(keys, find_value(entries, keys.get_base_key())));
  protocol::JobState state;
  if (base.log_index() != 0) {
    ASSIGN_OR_RETURN(state, protocol::JobState::restore(base));
  }
  for (const etcd::KeyValue& batch : find_batches(keys, entries, base.log_index() + 1)) {
    RETURN_IF_ERROR(state.apply_batch(batch.value).status());
  }
  return state.get_term().cluster_id() != 0;
}

}  // namespace spotps::coordinator
