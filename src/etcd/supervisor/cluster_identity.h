#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "etcd/membership.pb.h"

// A cluster's identity is its bootstrap record: the coordinators' addresses, a cluster ID, and the
// branches at which a minority has restarted its history. These functions perform no I/O.

namespace spotps::etcd {

// Returns whether the history of `later` continues that of `earlier`, or a recovery that knew its
// bootstrap term has superseded it. Otherwise their log positions are not comparable.
bool continues_history(const pb::MembershipRecords& later, const pb::MembershipRecords& earlier);

// Returns false if `other` has writes from a bootstrap that `records` does not descend from.
// Bootstrap terms cannot order such logs, because a restore from a backup repeats them.
bool descends_from_last_writer(const pb::MembershipRecords& records, const pb::LogSummary& other);

// Returns how many of the write_count writes of the log with the identity `other` are not in the
// history of `records`, or nullopt if their lineages have no common bootstrap.
std::optional<uint64_t> count_missing_writes(const pb::MembershipRecords& records,
                                             const pb::MembershipRecords& other,
                                             uint64_t write_count);

// Sets the lineage of identity, which is that of a bootstrap that imports source.
void extend_lineage(const pb::LogSummary& source, pb::MembershipRecords& identity);

// For messages.
std::string describe_history(const pb::MembershipRecords& records);

// Returns kFailedPrecondition unless the etcd at endpoint was created by these coordinators.
Status check_coordinator_addresses(const std::string& endpoint,
                                   const pb::MembershipRecords& records,
                                   const std::vector<std::string>& coordinator_addresses);

}  // namespace spotps::etcd
