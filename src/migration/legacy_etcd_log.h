#pragma once

#include <cstdint>
#include <string>

#include "base/errors.h"

namespace spotps::migration {

struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;
};

// Marks every entry in the copy of a member directory of spotps 0.1.0 or 0.2.0 as committed, and
// returns the position of the last one. Returns kDataLoss if the log is missing or corrupt.
//
// Those releases acknowledged writes above the stored commit index, which `etcd
// --force-new-cluster` discards and no call of etcd's API reaches. They ran only etcd 3.4 and 3.5,
// so the file format that this function edits is fixed.
Result<RaftPosition> commit_legacy_etcd_log(const std::string& directory);

}  // namespace spotps::migration
