#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "data/input_files.h"
#include "data/parquet/column_cursor.h"
#include "data/position_range.h"
#include "data/seek_hint.h"

namespace spotps::data {

// A reader decodes this many rows at a time, whose features stay in the L2 cache.
inline constexpr uint64_t kRowsPerStep = 1000;

// An open Parquet file, with cursors on some of its columns. The cursors, and with them a row
// group's dictionaries and current pages, are kept from one range to the next. Not thread-safe.
class ParquetTable {
 public:
  // file and source must outlive the table.
  static Result<std::unique_ptr<ParquetTable>> open(const pb::InputFile& file,
                                                    object_store::ByteSource& source);

  const std::vector<ParquetColumn>& get_columns() const { return columns_; }
  std::vector<uint32_t> list_duration_units() const { return parquet_file_->list_duration_units(); }
  uint64_t get_row_count() const { return group_offsets_.back(); }
  // Returns each row group's first row, then the row count.
  const std::vector<uint64_t>& get_group_offsets() const { return group_offsets_; }

  // Must precede seek_rows. The other columns are never fetched.
  void select_columns(std::vector<int> indexes) { selected_indexes_ = std::move(indexes); }

  // Moves the cursors to begin_row, in order to read to end_row. Returns how many of these rows are
  // in the row group of begin_row. Requires begin_row < end_row <= get_row_count().
  Result<uint64_t> seek_rows(uint64_t begin_row, uint64_t end_row);

  // Starts to fetch the pages of ranges of rows, which are sorted by their starts. For a row group
  // without such rows, seek_rows fetches all pages.
  Status prefetch_rows(std::span<const PositionRange> ranges);

  // Returns the stored size of the selected columns in the row groups that start in rows.
  Result<uint64_t> sum_chunk_sizes(PositionRange rows);

  // Returns the uncompressed size of the column's first data page in the largest row group.
  Result<uint64_t> read_page_size(int column_index) {
    return parquet_file_->read_page_size(column_index);
  }

  // A hint has the start of a page in each selected column. Setting it must precede prefetch_rows.
  SeekHint get_seek_hint(uint64_t row) const;
  void set_seek_hint(const SeekHint& hint) { seek_hint_ = hint; }

  // One for each selected column.
  std::span<ColumnCursor> get_cursors() { return cursors_; }
  int get_group_index() const { return group_index_; }

  // Returns, for an error of seek_rows or a cursor, the I/O error that caused it or a kDataLoss
  // that names the file.
  Status explain_error(const Status& status) const;

 private:
  // A prefetched range that ends within its column chunk.
  struct PartialRange {
    uint64_t begin;
    uint64_t chunk_end;
  };

  ParquetTable(const pb::InputFile& file, object_store::ByteSource& source)
      : file_(file), source_(source) {}

  Status read_bytes(uint64_t offset, std::span<char> bytes);
  uint64_t hash_row_group(int group_index) const;
  Result<std::unique_ptr<ColumnChunk>> open_chunk(int group_index, size_t selection_index);
  Status open_row_group(int group_index);
  Status append_byte_ranges(int group_index, std::span<const PositionRange> rows,
                            std::vector<object_store::ByteRange>& ranges);

  const pb::InputFile& file_;
  object_store::ByteSource& source_;
  Status io_status_;
  std::unique_ptr<ParquetFile> parquet_file_;
  std::vector<ParquetColumn> columns_;
  std::vector<uint64_t> group_offsets_ = {0};
  std::vector<int> selected_indexes_;
  std::vector<bool> is_prefetched_;                  // By row group.
  std::map<uint64_t, PartialRange> partial_ranges_;  // By their ends.
  SeekHint seek_hint_;

  int group_index_ = -1;
  std::vector<ColumnCursor> cursors_;
};

}  // namespace spotps::data
