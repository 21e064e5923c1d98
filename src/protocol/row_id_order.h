#pragma once

#include <span>
#include <vector>

#include "protocol/slice.h"

namespace spotps::protocol {

// Returns the header of the smallest block that updates those of row_ids that are not kNoRowId.
BlockHeader make_row_id_header(uint32_t table, std::span<const RowId> row_ids, uint32_t row_bytes);

// Orders row IDs as their block requires, with one pass of counting sort. It reuses its buffers.
class RowIdSorter {
 public:
  // Returns the indexes of row_ids: header.key_count for the block, and then those of kNoRowId in
  // ascending order. The result is valid until the next call.
  std::span<uint32_t> sort_indexes(const BlockHeader& header, std::span<const RowId> row_ids);

 private:
  std::vector<uint32_t> buckets_;
  std::vector<uint32_t> offsets_;
  std::vector<uint32_t> indexes_;
};

}  // namespace spotps::protocol
