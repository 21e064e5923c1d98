#pragma once

#include <memory>
#include <span>

#include "protocol/slice.h"
#include "table/row_kernel.h"
#include "table/row_table.h"

namespace spotps::table {

// The dithered reads and updates of the usual embedding: 16 float16 values with row-wise AdaGrad
// and without metadata. It keeps a narrow row in one AVX-512 register, and gives the same bits as
// QuantizedKernel on widened rows. Immutable and thread-safe. See journal/server-cpu-time.md.
class EmbeddingKernel {
 public:
  // Returns nullptr for any other table, and without AVX-512. kernel is the same table's, and must
  // outlive the result.
  static std::unique_ptr<EmbeddingKernel> create(const pb::TableSpec& spec,
                                                 const RowKernel& kernel);

  EmbeddingKernel(const RowKernel& kernel, const protocol::ColumnGroupParameters& group)
      : kernel_(kernel), group_(group) {}

  // Both take a validated block, and the narrow rows of its keys from first_index on.

  // Writes the part of block_reply that belongs to hashes. An absent row is nullptr.
  void read_rows(const protocol::Block& block, size_t first_index, std::span<const uint64_t> hashes,
                 const std::byte* const* rows, std::byte* block_reply) const;

  // Also initializes the new rows. rounding_seed is the seed of narrow_rows.
  void apply_updates(const protocol::Block& block, size_t first_index, const RowBatch& batch,
                     float staleness_fraction, uint64_t rounding_seed) const;

 private:
  const RowKernel& kernel_;
  const protocol::ColumnGroupParameters group_;
};

}  // namespace spotps::table
