#pragma once

#include <memory>
#include <vector>

#include "protocol/job.pb.h"
#include "protocol/slice.h"
#include "table/compact_kernel.h"
#include "table/embedding_kernel.h"
#include "table/quantized_kernel.h"
#include "table/row_kernel.h"
#include "table/window_optimizer.h"

namespace spotps::table {

// A job's tables, the checks of requests against them, and their arithmetic. Immutable and
// thread-safe.
class TableSchema {
 public:
  // Requires valid table specifications.
  explicit TableSchema(const pb::JobSpec& spec);

  uint32_t get_table_count() const { return kernels_.size(); }
  uint32_t get_rule_version() const { return rule_version_; }
  const RowKernel& get_kernel(uint32_t table) const { return *kernels_[table]; }

  bool has_windowed_table() const { return has_windowed_table_; }

  // Returns nullptr unless the table's optimizer is windowed.
  const WindowOptimizer* find_window_optimizer(uint32_t table) const {
    return window_optimizers_[table].get();
  }

  // Returns nullptr unless it has the operation of header.
  const EmbeddingKernel* find_embedding_kernel(const protocol::BlockHeader& header) const {
    return protocol::is_dithered(header.operation) ? embedding_kernels_[header.table].get()
                                                   : nullptr;
  }

  // Returns the size of the reply to a slice of a pull, or kInvalidArgument.
  Result<uint64_t> validate_read(const protocol::Slice& slice) const;

  // Checks the order and the shard of the keys. validate_read leaves this to its caller.
  Status validate_keys(const protocol::Slice& slice, bool* are_distinct = nullptr) const;

  // Checks a staged slice's checksum, tables, row sizes and values.
  Status validate_values(const protocol::Slice& slice) const;

  // Both of the above.
  Status validate_update(const protocol::Slice& slice) const;

  // The remaining functions require a validated block. rows are those of its keys from first_index
  // on, as RowKernel requires them.

  // Returns the size of the reply to a read, for each key.
  size_t get_reply_bytes(const protocol::BlockHeader& header) const;

  // Writes the part of block_reply that belongs to rows. An absent row is nullptr.
  void read_rows(const protocol::Block& block, size_t first_index, std::span<const uint64_t> hashes,
                 std::span<const std::byte* const> rows, std::byte* block_reply) const;

  // Applies a write that is not an assignment to initialized rows.
  void apply_updates(const protocol::Block& block, size_t first_index,
                     std::span<std::byte* const> rows, float staleness_fraction,
                     uint8_t admission_epoch = 0) const;

 private:
  Status validate_table(const protocol::Block& block) const;
  Status validate_block_values(const protocol::Block& block) const;
  Status validate_assigned_values(const protocol::Block& block) const;

  uint32_t shard_count_;
  uint32_t rule_version_;
  bool has_windowed_table_ = false;
  std::vector<std::string> table_names_;
  std::vector<pb::TableSpec> table_specs_;
  std::vector<std::unique_ptr<RowKernel>> kernels_;
  std::vector<std::unique_ptr<CompactKernel>> compact_kernels_;  // nullptr without blends_updates.
  std::vector<std::unique_ptr<EmbeddingKernel>> embedding_kernels_;
  std::vector<std::unique_ptr<QuantizedKernel>> quantized_kernels_;
  std::vector<std::unique_ptr<WindowOptimizer>> window_optimizers_;
};

}  // namespace spotps::table
