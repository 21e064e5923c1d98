#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <vector>

#include "base/buffer.h"
#include "protocol/identifiers.h"

namespace spotps::client {

// One shard's part of a pull.
struct ShardRead {
  protocol::ShardId shard = 0;
  base::Buffer slice;
  size_t value_bytes = 0;  // The size of its answer.
};

// One shard's slices of a pull, whose keys a server has kept.
struct RetainedRead {
  protocol::ServerId server_id = 0;
  absl::InlinedVector<base::Buffer, 2> slices;
};

struct PulledValues {
  std::vector<base::Buffer> values;                          // For each ShardRead, in order.
  uint64_t progress = std::numeric_limits<uint64_t>::max();  // The lowest PullReply.progress.
  std::vector<RetainedRead> retained_reads;                  // For each shard, or empty.
  protocol::LogIndex max_log_index = 0;                      // The highest PullReply.max_log_index.
};

}  // namespace spotps::client
