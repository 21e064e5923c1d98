#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "protocol/slice.h"
#include "server/replication/retained_log.h"

namespace spotps::server {

// The slices that open attempts have pulled, so that their stages need not repeat the keys. It is
// only a cache: a worker whose slices are gone sends the keys again.
class RetainedPulls {
 public:
  explicit RetainedPulls(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // Requires slices whose keys are valid in a write. Returns false if there is no room for them.
  bool add_slices(protocol::AttemptId attempt_id, std::vector<protocol::Slice> slices);

  // Removes the attempt's slices, and returns them in order of shard.
  std::vector<protocol::Slice> take_slices(protocol::AttemptId attempt_id);

  size_t get_attempt_count() const { return attempts_.size(); }

  // Call it periodically.
  void drop_decided_attempts(const RetainedLog& log);

 private:
  struct Attempt {
    std::vector<protocol::Slice> slices;
    uint64_t byte_count = 0;
  };

  const uint64_t max_bytes_;
  absl::btree_map<protocol::AttemptId, Attempt> attempts_;
  uint64_t byte_count_ = 0;
};

}  // namespace spotps::server
