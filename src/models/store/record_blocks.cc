#include "models/store/record_blocks.h"

#include <algorithm>

#include "table/part_format.h"

namespace spotps::models {

void widen_block(const pb::TableSpec& spec, RecordBlock& block) {
  // Only the blocks of model format 1, which has no narrow rows, lack storage.
  if (block.storage.empty()) return;
  block.storage = table::widen_records(spec, std::move(block.storage));
  block.ranges = {block.storage.span()};
}

std::vector<RecordBlock> cut_record_blocks(const StoredModel& model, size_t max_block_bytes) {
  std::vector<RecordBlock> blocks;
  for (int table_index = 0; table_index < model.get_metadata().tables_size(); ++table_index) {
    const pb::ModelTable& table = model.get_metadata().tables(table_index);
    const size_t record_bytes = table::get_part_record_bytes(table.spec());
    size_t free_row_count = 0;
    for (int part_index = 0; part_index < table.parts_size(); ++part_index) {
      for (auto records = model.get_part(table_index, part_index).records; !records.empty();) {
        if (free_row_count == 0) {
          blocks.push_back({.table_index = static_cast<size_t>(table_index)});
          free_row_count = table::get_block_row_count(table.spec(), max_block_bytes);
        }
        const size_t row_count = std::min(free_row_count, records.size() / record_bytes);
        blocks.back().ranges.push_back(records.first(row_count * record_bytes));
        blocks.back().row_count += row_count;
        records = records.subspan(row_count * record_bytes);
        free_row_count -= row_count;
      }
    }
  }
  return blocks;
}

size_t count_record_blocks(const pb::ModelMetadata& metadata, size_t max_block_bytes) {
  size_t block_count = 0;
  for (const pb::ModelTable& table : metadata.tables()) {
    const size_t block_row_count = table::get_block_row_count(table.spec(), max_block_bytes);
    block_count += (table.row_count() + block_row_count - 1) / block_row_count;
  }
  return block_count;
}

}  // namespace spotps::models
