#include "data/parquet/parquet_table.h"

#include <algorithm>

#include "data/parquet/module_loader.h"

namespace spotps::data {

Result<std::unique_ptr<ParquetTable>> ParquetTable::open(const pb::InputFile& file) {
  const Result<const ParquetModule*> module = load_parquet_module();
  if (!module.ok()) {
    return make_error(module.status().code(), "{} is a Parquet file: {}",
                      object_store::redact_location(file.location()), module.status().message());
  }
  ASSIGN_OR_RETURN(auto source, open_input_file(file));
  std::unique_ptr<ParquetTable> table(new ParquetTable(file, std::move(source)));
  const auto read_at = [self = table.get()](uint64_t offset, std::span<char> bytes) {
    if (self->io_status_.ok()) self->io_status_ = self->source_->read_at(offset, bytes);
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
  return table;
}

Result<uint64_t> ParquetTable::seek_rows(uint64_t begin_row, uint64_t end_row) {
  const auto group_end = std::ranges::upper_bound(group_offsets_, begin_row);
  end_row = std::min(end_row, *group_end);
  RETURN_IF_ERROR(open_row_group(group_end - group_offsets_.begin() - 1));
  if (object_store::is_url(file_.location())) prefetch_rows(begin_row, end_row);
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

void ParquetTable::prefetch_rows(uint64_t begin_row, uint64_t end_row) {
  const uint64_t first_row = group_offsets_[group_index_];
  const uint64_t group_end_row = group_offsets_[group_index_ + 1];
  std::vector<object_store::PrefetchRange> ranges;
  const auto add_ranges = [&](uint64_t begin, uint64_t end, bool may_read_ahead) {
    for (ColumnCursor& cursor : cursors_) {
      for (const ByteRange& range :
           cursor.get_chunk().list_byte_ranges(begin - first_row, end - first_row)) {
        ranges.push_back({range.begin, range.end, may_read_ahead ? range.read_ahead_limit : 0});
      }
    }
  };
  while (!announced_rows_.empty() && announced_rows_.front().begin < group_end_row) {
    PositionRange& rows = announced_rows_.front();
    const uint64_t begin = std::max(rows.begin, begin_row);
    rows.begin = std::min(rows.end, group_end_row);
    if (begin < rows.begin) add_ranges(begin, rows.begin, /*may_read_ahead=*/false);
    prefetched_rows_ = {begin_row, rows.begin};
    if (rows.begin == rows.end) announced_rows_.pop_front();
  }
  if (begin_row < prefetched_rows_.begin || end_row > prefetched_rows_.end) {
    add_ranges(begin_row, end_row, /*may_read_ahead=*/true);
  }
  source_->prefetch_ranges(std::move(ranges));
}

}  // namespace spotps::data
