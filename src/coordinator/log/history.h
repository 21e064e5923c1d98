#pragma once

#include "coordinator/coordinator_options.h"
#include "coordinator/log/log_cache.h"
#include "coordinator/log/store_keys.h"
#include "etcd/key_value_store.h"
#include "protocol/messages.pb.h"

// The history is the job's committed units of clocks >= 0 in log order. A unit index counts them
// from 0. Restored units have the first indexes, and are not stored. Truncation moves the others
// from batches into pages of about four bytes for each attempt.

namespace spotps::coordinator {

// Returns the first cached batch after which unit_count units are committed, or the tail index + 1.
protocol::LogIndex find_batch_by_unit_count(const LogCache& cache, uint64_t unit_count);

// Returns the last cached batch of a page that starts at first_unit_index, which must not be
// truncated. The page ends at options.history_page_unit_count or options.max_replay_bytes.
protocol::LogIndex find_page_end(const LogCache& cache, const LogOptions& options,
                                 uint64_t first_unit_index);

// Returns the units from first_unit_index up to the end of batch last_index. Requires that
// first_unit_index is not truncated.
pb::HistoryReply list_cached_units(const LogCache& cache, uint64_t first_unit_index,
                                   protocol::LogIndex last_index);

// Returns "" if there are no units.
std::string encode_history_page(const pb::HistoryReply& units);

// Returns the unit index after the page in entry, or kDataLoss unless it starts at
// first_unit_index.
Result<uint64_t> verify_history_page(const StoreKeys& keys, const etcd::KeyValue& entry,
                                     uint64_t first_unit_index);

// Returns the units from first_unit_index of the page in entries, which is the result of reading
// StoreKeys::get_history_range(first_unit_index).
Result<pb::HistoryReply> decode_history_page(const StoreKeys& keys,
                                             const std::vector<etcd::KeyValue>& entries,
                                             uint64_t first_unit_index);

}  // namespace spotps::coordinator
