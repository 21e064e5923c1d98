#pragma once

#include <span>

#include "coordinator/log/store_keys.h"
#include "coordinator/log/stored_log.pb.h"
#include "etcd/membership.pb.h"
#include "protocol/job_state.h"

// A damaged value yields kDataLoss.

namespace spotps::coordinator {

std::string encode_base_state(const protocol::JobState& state);

Result<pb::LogTail> decode_tail(const StoreKeys& keys, std::string_view value);
Result<pb::EncodedJobState> decode_base_state(const StoreKeys& keys, std::string_view value);

// Checks that batches, which are not empty, are consecutive from first_index, and that each has the
// hash that its successor names. The last one is checked against tail, unless that is null.
Status verify_hash_chain(const StoreKeys& keys, std::span<const etcd::KeyValue> batches,
                         protocol::LogIndex first_index, const pb::LogTail* tail);

// Checks the checksums, the hash chain and that no value is missing, without applying any record.
// entries are all keys of the store, in order. Returns LogTail.write_count; see etcd::LogVerifier.
Result<uint64_t> verify_stored_log(const StoreKeys& keys,
                                   const std::vector<etcd::KeyValue>& entries);

// Replays the log in entries, which verify_stored_log has accepted. Returns whether its last term
// has a cluster ID, which releases up to 0.3.0 did not write.
Result<bool> has_cluster_id(const StoreKeys& keys, const std::vector<etcd::KeyValue>& entries);

}  // namespace spotps::coordinator
