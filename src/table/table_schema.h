#pragma once

#include <memory>
#include <vector>

#include "protocol/job.pb.h"
#include "protocol/slice.h"
#include "table/row_kernel.h"
#include "table/window_optimizer.h"

namespace spotps::table {

// A job's tables, and the checks of requests against them. Immutable and thread-safe.
class TableSchema {
 public:
  // Requires valid table specifications.
  explicit TableSchema(const pb::JobSpec& spec);

  uint32_t get_table_count() const { return kernels_.size(); }
  const RowKernel& get_kernel(uint32_t table) const { return *kernels_[table]; }

  // Returns whether the replicas of a shard agree on their row IDs.
  bool has_row_ids() const { return has_row_ids_; }

  // Returns nullptr unless the table's optimizer is windowed.
  const WindowOptimizer* find_window_optimizer(uint32_t table) const {
    return window_optimizers_[table].get();
  }

  // Returns the size of the reply to a slice of a pull, or kInvalidArgument.
  Result<uint64_t> validate_read(const protocol::Slice& slice) const;

  // Checks that each key belongs to the slice's shard. validate_read leaves this to its caller.
  Status validate_keys(const protocol::Slice& slice) const;

  // Checks a staged slice's checksum, tables, row sizes, keys and values.
  Status validate_update(const protocol::Slice& slice) const;

 private:
  Status validate_table(const protocol::Block& block) const;
  Status validate_block_keys(const protocol::Block& block, protocol::ShardId shard) const;
  Status validate_block_values(const protocol::Block& block) const;

  uint32_t shard_count_;
  bool has_row_ids_;
  std::vector<std::string> table_names_;
  std::vector<std::unique_ptr<RowKernel>> kernels_;
  std::vector<std::unique_ptr<WindowOptimizer>> window_optimizers_;
};

}  // namespace spotps::table
