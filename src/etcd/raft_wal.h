#pragma once

#include <string>

#include "base/errors.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// What the write-ahead log (WAL) of a stopped etcd member holds. etcd has no API for it.
struct RaftWalSummary {
  pb::RaftLogPosition position;
  // An entry of the WAL, or the snapshot that it follows, makes this member a voter.
  bool has_promotion = false;
};

// Ignores a torn last record, as etcd does. Returns kNotFound if member_directory has no WAL, and
// kDataLoss if it is corrupt.
Result<RaftWalSummary> read_raft_wal(const std::string& member_directory);

// Durably marks every entry as committed and raises the term to at least min_term.
//
// `etcd --force-new-cluster` discards the entries above the stored commit index. That index lags
// and is not synced, so those entries include acknowledged writes.
Status commit_raft_wal(const std::string& member_directory, uint64_t min_term);

}  // namespace spotps::etcd
