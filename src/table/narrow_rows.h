#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "protocol/row_layout.h"
#include "protocol/slice.h"

// Servers hold the rows of a table with bfloat16_storage or float16_storage in a narrow format:
// 16-bit values, padded with zeros to a multiple of 4 bytes, and then the rest of the row. So do
// checkpoints, shard copies, model files and load units. Arithmetic uses RowLayout. Rows may be
// unaligned.

namespace spotps::table {

// Returns whether block assigns rows in the narrow format.
inline bool has_narrow_rows(const protocol::BlockHeader& block, const protocol::RowLayout& layout) {
  return block.operation == protocol::Operation::kAssign &&
         block.row_bytes == layout.server_row_bytes && block.row_bytes < layout.row_bytes;
}

// Exact.
void widen_row(const protocol::RowLayout& layout, const std::byte* narrow_row, std::byte* row);

// Rounds each value up or down at random and without bias, so that steps below the precision of
// the format add up. A finite value beyond its range becomes the largest one. The result depends
// only on row and random_seed. A widened row is restored exactly.
void narrow_row(const protocol::RowLayout& layout, const std::byte* row, uint64_t random_seed,
                std::byte* narrow_row);

// Widens narrow_rows[i] to rows[i], or sets rows[i] to nullptr if it is absent. The rows follow
// each other in buffer.
void widen_rows(const protocol::RowLayout& layout, std::span<std::byte* const> narrow_rows,
                std::byte* buffer, std::byte** rows);

// Narrows rows[i] to narrow_rows[i], with the random_seed seed ^ hashes[i].
void narrow_rows(const protocol::RowLayout& layout, std::span<std::byte* const> rows, uint64_t seed,
                 const uint64_t* hashes, std::byte* const* narrow_rows);

// Widens the rows of packed (key, row) pairs.
base::Buffer widen_packed_rows(const protocol::RowLayout& layout,
                               std::span<const std::byte> packed_rows);

}  // namespace spotps::table
