#pragma once

#include <memory>
#include <span>

#include "table/row_kernel.h"

namespace spotps::table {

// The quantized operations on a float32 table, except the updates of a windowed one. It converts
// between the wire rows and those of RowKernel in batches that stay in the L1 cache, so it serves
// every optimizer. Immutable and thread-safe.
class QuantizedKernel {
 public:
  // The arguments are those of make_row_kernel.
  QuantizedKernel(pb::TableSpec spec, uint64_t seed, uint32_t table_index, uint32_t rule_version);

  // Both are as in RowKernel, for the keys of block from first_index on.
  void read_rows(const protocol::Block& block, size_t first_index, std::span<const uint64_t> hashes,
                 std::span<const std::byte* const> rows, std::byte* wire_rows) const;
  void apply_updates(const protocol::Block& block, size_t first_index,
                     std::span<std::byte* const> rows, float staleness_fraction,
                     uint8_t admission_epoch) const;

 private:
  std::unique_ptr<RowKernel> kernel_;  // With float32 wire values.
};

}  // namespace spotps::table
