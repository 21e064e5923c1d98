#pragma once

#include <memory>

#include "base/errors.h"
#include "data/parquet/module_interface.h"

namespace spotps::data {

// Reads a column chunk by rows, whether they are values or lists.
class ColumnCursor {
 public:
  ColumnCursor(const ParquetColumn& column, std::unique_ptr<ColumnChunk> chunk)
      : is_list_(column.is_list),
        max_definition_level_(column.max_definition_level),
        chunk_(std::move(chunk)) {}

  ColumnChunk& get_chunk() const { return *chunk_; }
  uint32_t get_max_definition_level() const { return max_definition_level_; }

  // During visit_value: the dictionary's size, or 0 if the value is not from the dictionary.
  size_t get_dictionary_size() const { return batch_.dictionary_size; }

  Status seek_row(uint64_t row) {
    if (row == row_) return {};
    ASSIGN_OR_RETURN(const std::optional<uint64_t> new_row, chunk_->seek_row(row_, row));
    if (new_row) {
      row_ = *new_row;
      entry_index_ = batch_.entry_count;
    }
    return read_rows(row - row_, [](size_t, size_t) {});
  }

  // Calls visit_value(row, index) for each value of the next row_count rows. row counts from 0, and
  // index is for ColumnChunk::get_value.
  template <typename Visitor>
  Status read_rows(size_t row_count, Visitor visit_value) {
    size_t started_count = 0;
    // A list ends only where the next row starts.
    for (bool is_finished = row_count == 0; !is_finished;) {
      if (entry_index_ == batch_.entry_count) {
        const size_t count = is_list_ ? kMaxEntryCount : row_count - started_count;
        ASSIGN_OR_RETURN(batch_, chunk_->read_entries(count));
        entry_index_ = value_index_ = 0;
        if (batch_.entry_count == 0) break;
      }
      started_count = visit_batch(started_count, row_count, visit_value);
      is_finished = is_list_ ? entry_index_ < batch_.entry_count : started_count == row_count;
    }
    row_ += started_count;
    if (started_count == row_count) return {};
    return make_end_error();
  }

  // Returns the entries of the next rows, at least one and at most max_row_count. Not for lists.
  Result<EntryBatch> read_batch(size_t max_row_count) {
    ASSIGN_OR_RETURN(batch_, chunk_->read_entries(max_row_count));
    entry_index_ = batch_.entry_count;
    row_ += batch_.entry_count;
    if (batch_.entry_count == 0) return make_end_error();
    return batch_;
  }

 private:
  Status make_end_error() const {
    return make_error(ErrorCode::kDataLoss, "a column ends after {} rows of its row group", row_);
  }

  template <typename Visitor>
  size_t visit_batch(size_t started_count, size_t row_count, Visitor& visit_value) {
    const EntryBatch batch = batch_;
    size_t entry = entry_index_;
    size_t value = value_index_;
    for (; entry < batch.entry_count; ++entry) {
      if (batch.repetition_levels == nullptr || batch.repetition_levels[entry] == 0 ||
          started_count == 0) {
        if (started_count == row_count) break;
        ++started_count;
      }
      if (batch.definition_levels && batch.definition_levels[entry] != max_definition_level_)
        continue;
      visit_value(started_count - 1,
                  batch.dictionary_indexes ? batch.dictionary_indexes[value] : value);
      ++value;
    }
    entry_index_ = entry;
    value_index_ = value;
    return started_count;
  }

  bool is_list_;
  uint32_t max_definition_level_;
  std::unique_ptr<ColumnChunk> chunk_;
  uint64_t row_ = 0;
  EntryBatch batch_;
  size_t entry_index_ = 0;
  size_t value_index_ = 0;
};

}  // namespace spotps::data
