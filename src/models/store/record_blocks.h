#pragma once

#include <span>
#include <vector>

#include "models/store/stored_model.h"

namespace spotps::models {

// Records of one table. A block spans parts, so a small model has few blocks.
struct RecordBlock {
  size_t table_index = 0;
  size_t row_count = 0;
  std::vector<std::span<const std::byte>> ranges;  // In storage, or else in the model.
  base::Buffer storage;
};

// Gives the records of a result of LoadUnits::read_unit the rows of make_row_layout.
void widen_block(const pb::TableSpec& spec, RecordBlock& block);

// Cuts the model's records, in order, into non-empty blocks of at most max_block_bytes, or of one
// record if that is larger.
std::vector<RecordBlock> cut_record_blocks(const StoredModel& model, size_t max_block_bytes);

// Returns the size of the result of cut_record_blocks.
size_t count_record_blocks(const pb::ModelMetadata& metadata, size_t max_block_bytes);

}  // namespace spotps::models
