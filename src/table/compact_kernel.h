#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/slice.h"
#include "protocol/update_rules.h"
#include "table/row_kernel.h"

namespace spotps::table {

// The operations of protocol/compact_rows.h on one table's rows, with RowKernel's guarantees and
// requirements.
class CompactKernel {
 public:
  // What the operations need of the table's specification.
  struct Settings {
    const RowKernel* kernel = nullptr;
    protocol::RowLayout layout;
    protocol::ColumnGroupParameters weight;
    protocol::ColumnGroupParameters factors;  // Without columns if the table has none.
    pb::OptimizerKind optimizer = pb::OPTIMIZER_SGD;
    bool has_admission = false;
    uint64_t intercept_hash = 0;
    float intercept_value = 0;
  };

  // Requires a valid spec with blends_updates. kernel is the same table's, and must outlive this.
  CompactKernel(const pb::TableSpec& spec, const RowKernel& kernel);

  // Returns the size of a row of the block, or of its reply if it is a read.
  size_t get_row_bytes(const protocol::BlockHeader& header) const;

  // Returns whether the values and parameters of a write block with valid row_bytes are in range.
  bool are_updates_valid(const protocol::Block& block) const;

  // Writes a reply for each of rows. Where rows[i] is nullptr it has the initial row of hashes[i].
  void read_rows(const protocol::BlockHeader& header, std::span<const uint64_t> hashes,
                 std::span<const std::byte* const> rows, std::byte* output) const;

  // Applies the block's updates from first_index on to rows. Requires are_updates_valid(block) and
  // distinct rows.
  void apply_updates(const protocol::Block& block, size_t first_index,
                     std::span<std::byte* const> rows, float staleness_fraction) const;

 private:
  Settings settings_;
};

}  // namespace spotps::table
