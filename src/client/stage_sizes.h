#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "protocol/messages.pb.h"

namespace spotps::client {

// Computes how much of each server's memory and disk space a push can take.
class StageSizer {
 public:
  StageSizer() = default;
  explicit StageSizer(const pb::JobSpec& spec);

  // slices has one well-formed slice for each shard of map. The result is by server ID.
  std::vector<pb::StageSize> compute_sizes(std::span<const base::Buffer> slices,
                                           const pb::ShardMap& map) const;

 private:
  std::vector<uint64_t> row_memory_bytes_;  // By table.
};

}  // namespace spotps::client
