#include "data/parquet/parquet_table.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "data/file_reader.h"
#include "data/parquet/module_loader.h"

namespace spotps::data {
namespace {

// Ranges of a row group are fetched separately only if a gap exceeds this share of it.
constexpr uint64_t kMinGapDivisor = 4;
// A smaller row group has one page for each column.
constexpr uint64_t kMinPagedRowCount = 20'000;
// Small row groups share requests.
constexpr uint64_t kMinPrefetchSize = 8 << 20;
constexpr size_t kHintWordsPerColumn = 3;

}  // namespace

Result<std::unique_ptr<ParquetTable>> ParquetTable::open(const pb::InputFile& file,
                                                         object_store::ByteSource& source) {
  const Result<const ParquetModule*> module = load_parquet_module();
  if (!module.ok()) {
    return make_error(module.status().code(), "{} is a Parquet file: {}",
                      object_store::redact_location(file.location()), module.status().message());
  }

  source.prefetch_ranges({get_footer_range(file)});
  std::unique_ptr<ParquetTable> table(new ParquetTable(file, source));
  Result<std::unique_ptr<ParquetFile>> parquet_file = (*module)->open_file(
      file.byte_count(), std::bind_front(&ParquetTable::read_bytes, table.get()));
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

Result<uint64_t> ParquetTable::sum_chunk_sizes(PositionRange rows) {
  uint64_t byte_count = 0;
  for (auto group = std::ranges::lower_bound(group_offsets_, rows.begin); *group < rows.end;
       ++group) {
    for (const int column_index : selected_indexes_) {
      ASSIGN_OR_RETURN(const ByteRange bytes, parquet_file_->get_chunk_bytes(
                                                  group - group_offsets_.begin(), column_index));
      byte_count += bytes.end - bytes.begin;
    }
  }
  return byte_count;
}

Status ParquetTable::explain_error(const Status& status) const {
  if (status.ok()) return status;
  if (!io_status_.ok()) return io_status_;
  return make_error(ErrorCode::kDataLoss, "{} is not a readable Parquet file: {}",
                    object_store::redact_location(file_.location()), status.message());
}

SeekHint ParquetTable::get_seek_hint(uint64_t row) const {
  if (group_index_ < 0 || row <= group_offsets_[group_index_] ||
      row >= group_offsets_[group_index_ + 1]) {
    return {};
  }
  SeekHint hint = {hash_row_group(group_index_)};
  for (const ColumnCursor& cursor : cursors_) {
    const PageStart page = cursor.get_chunk().find_page(row - group_offsets_[group_index_]);
    hint.insert(hint.end(), {page.first_row, page.offset, page.page_number});
  }
  return hint;
}

// The end of a partial range may be an estimate, so the range doubles when a read passes it.
Status ParquetTable::read_bytes(uint64_t offset, std::span<char> bytes) {
  for (auto entry = partial_ranges_.lower_bound(offset);
       entry != partial_ranges_.end() && entry->first < offset + bytes.size();
       entry = partial_ranges_.erase(entry)) {
    const auto& [end, range] = *entry;
    const uint64_t new_end = std::min(end + (end - range.begin), range.chunk_end);
    source_.prefetch_ranges({{end, new_end}});
    if (new_end < range.chunk_end) partial_ranges_.emplace(new_end, range);
  }
  if (io_status_.ok()) io_status_ = source_.read_at(offset, bytes);
  return io_status_;
}

uint64_t ParquetTable::hash_row_group(int group_index) const {
  uint64_t hash = base::hash_bytes(file_.location() + file_.version(), group_index);
  for (const int index : selected_indexes_) hash = base::mix64(hash + index);
  return hash;
}

Result<std::unique_ptr<ColumnChunk>> ParquetTable::open_chunk(int group_index,
                                                              size_t selection_index) {
  ASSIGN_OR_RETURN(auto chunk,
                   parquet_file_->open_chunk(group_index, selected_indexes_[selection_index]));
  if (seek_hint_.size() == 1 + kHintWordsPerColumn * selected_indexes_.size() &&
      seek_hint_[0] == hash_row_group(group_index)) {
    const uint64_t* const words = &seek_hint_[1 + kHintWordsPerColumn * selection_index];
    RETURN_IF_ERROR(chunk->add_page({words[0], words[1], words[2]}));
  }
  return chunk;
}

Status ParquetTable::open_row_group(int group_index) {
  if (group_index == group_index_) return {};
  cursors_.clear();
  for (size_t index = 0; index < selected_indexes_.size(); ++index) {
    ASSIGN_OR_RETURN(auto chunk, open_chunk(group_index, index));
    cursors_.emplace_back(columns_[selected_indexes_[index]], std::move(chunk));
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
  // The ranges of one call are fetched side by side, in short requests unless all of them fit.
  const uint64_t min_size = std::min(kMinPrefetchSize, source_.get_prefetch_capacity() / 8);
  std::vector<object_store::ByteRange> byte_ranges;
  for (const auto& [group_index, rows] : rows_by_group) {
    is_prefetched_[group_index] = true;
    RETURN_IF_ERROR(append_byte_ranges(group_index, rows, byte_ranges));
    if (!byte_ranges.empty() && byte_ranges.back().end - byte_ranges[0].begin >= min_size) {
      source_.prefetch_ranges(std::exchange(byte_ranges, {}));
    }
  }
  source_.prefetch_ranges(std::move(byte_ranges));
  return {};
}

Status ParquetTable::append_byte_ranges(int group_index, std::span<const PositionRange> rows,
                                        std::vector<object_store::ByteRange>& ranges) {
  const uint64_t size = group_offsets_[group_index + 1] - group_offsets_[group_index];
  for (size_t index = 0; index < selected_indexes_.size(); ++index) {
    ASSIGN_OR_RETURN(const ByteRange chunk_bytes,
                     parquet_file_->get_chunk_bytes(group_index, selected_indexes_[index]));
    if (rows[0].get_length() == size) {
      ranges.push_back({chunk_bytes.begin, chunk_bytes.end});
      continue;
    }
    ASSIGN_OR_RETURN(const auto chunk, open_chunk(group_index, index));
    for (const auto [begin_row, end_row] : rows) {
      for (const ByteRange& range : chunk->list_byte_ranges(begin_row, end_row)) {
        ranges.push_back({range.begin, range.end});
      }
    }
    if (ranges.back().end < chunk_bytes.end)
      partial_ranges_[ranges.back().end] = {ranges.back().begin, chunk_bytes.end};
  }
  return {};
}

}  // namespace spotps::data
