#include "data/parquet/parquet_table.h"

#include <algorithm>
#include <map>
#include <utility>

#include "data/parquet/module_loader.h"

namespace spotps::data {
namespace {

// Ranges of a row group are fetched separately only if a gap exceeds this share of it.
constexpr uint64_t kMinGapDivisor = 4;
// A smaller row group has one page for each column.
constexpr uint64_t kMinPagedRowCount = 20'000;
// Small row groups share requests.
constexpr uint64_t kMinPrefetchSize = 8 << 20;

}  // namespace

Result<std::unique_ptr<ParquetTable>> ParquetTable::open(const pb::InputFile& file,
                                                         object_store::ByteSource& source) {
  const Result<const ParquetModule*> module = load_parquet_module();
  if (!module.ok()) {
    return make_error(module.status().code(), "{} is a Parquet file: {}",
                      object_store::redact_location(file.location()), module.status().message());
  }

  std::unique_ptr<ParquetTable> table(new ParquetTable(file, source));
  const auto read_at = [self = table.get()](uint64_t offset, std::span<char> bytes) {
    if (self->io_status_.ok()) self->io_status_ = self->source_.read_at(offset, bytes);
    return self->io_status_;
  };
  Result<std::unique_ptr<ParquetFile>> parquet_file =
      (*module)->open_file(file.byte_count(), read_at);
  if (!parquet_file.ok()) return table->explain_error(parquet_file.status());
  table->parquet_file_ = *std::move(parquet_file);
  table->columns_ = table->parquet_file_->list_columns();
  for (const uint64_t size : table->parquet_file_->list_row_group_sizes()) {
    table->group_offsets_.push_back(table->get_row_count() + size);
  }
  table->is_prefetched_.resize(table->group_offsets_.size(),
                               !object_store::is_url(file.location()));
  return table;
}

Result<uint64_t> ParquetTable::seek_rows(uint64_t begin_row, uint64_t end_row) {
  const auto group_end = std::ranges::upper_bound(group_offsets_, begin_row);
  end_row = std::min(end_row, *group_end);
  const int group_index = group_end - group_offsets_.begin() - 1;
  if (!is_prefetched_[group_index]) {
    const PositionRange group = {group_offsets_[group_index], *group_end};
    RETURN_IF_ERROR(prefetch_rows({&group, 1}));
  }
  RETURN_IF_ERROR(open_row_group(group_index));
  for (ColumnCursor& cursor : cursors_) {
    RETURN_IF_ERROR(cursor.seek_row(begin_row - group_offsets_[group_index_]));
  }
  return end_row - begin_row;
}

Status ParquetTable::explain_error(const Status& status) const {
  if (status.ok()) return status;
  if (!io_status_.ok()) return io_status_;
  return make_error(ErrorCode::kDataLoss, "{} is not a readable Parquet file: {}",
                    object_store::redact_location(file_.location()), status.message());
}

Status ParquetTable::open_row_group(int group_index) {
  if (group_index == group_index_) return {};
  cursors_.clear();
  for (const int index : selected_indexes_) {
    ASSIGN_OR_RETURN(auto chunk, parquet_file_->open_chunk(group_index, index));
    cursors_.emplace_back(columns_[index], std::move(chunk));
  }
  group_index_ = group_index;
  return {};
}

Status ParquetTable::prefetch_rows(std::span<const PositionRange> ranges) {
  if (!object_store::is_url(file_.location())) return {};
  std::map<int, std::vector<PositionRange>> rows_by_group;  // Counted from the group's first row.
  for (auto [row, end_row] : ranges) {
    while (row < end_row) {
      const auto group = std::ranges::upper_bound(group_offsets_, row) - 1;
      const uint64_t size = group[1] - group[0];
      const PositionRange rows =
          size < kMinPagedRowCount
              ? PositionRange{0, size}
              : PositionRange{row - group[0], std::min(end_row - group[0] + kRowsPerStep, size)};
      std::vector<PositionRange>& merged = rows_by_group[group - group_offsets_.begin()];
      if (merged.empty() || rows.begin > merged.back().end + size / kMinGapDivisor)
        merged.push_back(rows);
      merged.back().end = std::max(merged.back().end, rows.end);
      row = group[1];
    }
  }
  std::vector<object_store::ByteRange> byte_ranges;
  for (const auto& [group_index, rows] : rows_by_group) {
    is_prefetched_[group_index] = true;
    RETURN_IF_ERROR(append_byte_ranges(group_index, rows, byte_ranges));
    if (!byte_ranges.empty() && byte_ranges.back().end - byte_ranges[0].begin >= kMinPrefetchSize) {
      source_.prefetch_ranges(std::exchange(byte_ranges, {}));
    }
  }
  source_.prefetch_ranges(std::move(byte_ranges));
  return {};
}

Status ParquetTable::append_byte_ranges(int group_index, std::span<const PositionRange> rows,
                                        std::vector<object_store::ByteRange>& ranges) {
  const uint64_t size = group_offsets_[group_index + 1] - group_offsets_[group_index];
  for (const int index : selected_indexes_) {
    if (rows[0].get_length() == size) {
      ASSIGN_OR_RETURN(const ByteRange range, parquet_file_->get_chunk_bytes(group_index, index));
      ranges.push_back({range.begin, range.end});
      continue;
    }
    ASSIGN_OR_RETURN(const auto chunk, parquet_file_->open_chunk(group_index, index));
    for (const auto [begin_row, end_row] : rows) {
      for (const ByteRange& range : chunk->list_byte_ranges(begin_row, end_row)) {
        ranges.push_back({range.begin, range.end});
      }
    }
  }
  return {};
}

}  // namespace spotps::data
