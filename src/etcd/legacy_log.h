#pragma once

#include <string>

#include "base/errors.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// Marks every entry in the copy of a member directory of spotps 0.1.0 or 0.2.0 as committed, and
// returns the position of the last one. Returns kDataLoss if the log is missing or corrupt.
//
// Those releases acknowledged writes above the stored commit index, which `etcd
// --force-new-cluster` discards and no call of etcd's API reaches. They ran only etcd 3.4 and 3.5,
// so the file format that this function edits is fixed.
Result<pb::RaftPosition> commit_legacy_log(const std::string& directory);

}  // namespace spotps::etcd
