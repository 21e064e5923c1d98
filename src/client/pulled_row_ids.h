#pragma once

#include <vector>

#include "client/pull_plan.h"

namespace spotps::client {

// The row IDs in the answer to a pull. They are valid in the updates of the attempt that pulled.
class PulledRowIds {
 public:
  // Has no IDs.
  PulledRowIds() = default;

  // The arguments are as for PullPlan::decode_values, and must outlive it.
  PulledRowIds(const PullPlan& plan, const PulledValues& pulled, size_t first_read_index = 0);

  // Returns the ID, or kNoRowId, of each key of partition, shard by shard; or nothing if it has no
  // IDs. It finds a shard's keys as long as they are a subsequence of the pulled ones.
  std::vector<protocol::RowId> find_row_ids(const KeyPartition& partition) const;

 private:
  const KeyPartition* partition_ = nullptr;
  std::span<const base::Buffer> replies_;
};

}  // namespace spotps::client
