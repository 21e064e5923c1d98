#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "data/input_files.h"
#include "data/parquet/column_cursor.h"
#include "data/position_range.h"

namespace spotps::data {

// An open Parquet file, with cursors on some of its columns. The cursors, and with them a row
// group's dictionaries and current pages, are kept from one range to the next. Not thread-safe.
class ParquetTable {
 public:
  // file must outlive the table.
  static Result<std::unique_ptr<ParquetTable>> open(const pb::InputFile& file);

  const std::vector<ParquetColumn>& get_columns() const { return columns_; }
  uint64_t get_row_count() const { return group_offsets_.back(); }

  // Must precede seek_rows. The other columns are never fetched.
  void select_columns(std::vector<int> indexes) { selected_indexes_ = std::move(indexes); }

  // Moves the cursors to begin_row, in order to read to end_row. Returns how many of these rows are
  // in the row group of begin_row. Requires begin_row < end_row <= get_row_count().
  Result<uint64_t> seek_rows(uint64_t begin_row, uint64_t end_row);

  // Calls must ascend. seek_rows then fetches all announced rows of its row group, and no others.
  void announce_rows(uint64_t begin_row, uint64_t end_row) {
    announced_rows_.push_back({begin_row, end_row});
  }

  // One for each selected column.
  std::span<ColumnCursor> get_cursors() { return cursors_; }
  int get_group_index() const { return group_index_; }

  // Returns, for an error of seek_rows or a cursor, the I/O error that caused it or a kDataLoss
  // that names the file.
  Status explain_error(const Status& status) const;

 private:
  ParquetTable(const pb::InputFile& file, std::unique_ptr<object_store::ByteSource> source)
      : file_(file), source_(std::move(source)) {}

  Status open_row_group(int group_index);
  void prefetch_rows(uint64_t begin_row, uint64_t end_row);

  const pb::InputFile& file_;
  std::unique_ptr<object_store::ByteSource> source_;
  Status io_status_;
  std::unique_ptr<ParquetFile> parquet_file_;
  std::vector<ParquetColumn> columns_;
  std::vector<uint64_t> group_offsets_ = {0};  // Each group's first row, then the row count.
  std::vector<int> selected_indexes_;

  std::deque<PositionRange> announced_rows_;
  PositionRange prefetched_rows_;

  int group_index_ = -1;
  std::vector<ColumnCursor> cursors_;
};

}  // namespace spotps::data
