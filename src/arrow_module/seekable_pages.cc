#include "arrow_module/seekable_pages.h"

#include <arrow/util/crc32.h>

#include <algorithm>

#include "arrow_module/thrift_reader.h"

namespace spotps::arrow_module {

data::ByteRange get_chunk_bytes(const parquet::ColumnChunkMetaData& chunk, int64_t file_size) {
  int64_t offset = chunk.data_page_offset();
  if (chunk.has_dictionary_page() && chunk.dictionary_page_offset() > 0) {
    offset = std::min(offset, chunk.dictionary_page_offset());
  }
  const int64_t size = chunk.total_compressed_size();
  if (offset < 0 || size < 0 || size > file_size - offset || !chunk.file_path().empty()) {
    throw parquet::ParquetException("a column chunk at byte ", offset, " is outside the file");
  }
  if (chunk.crypto_metadata()) throw parquet::ParquetException("a column is encrypted");
  return {static_cast<uint64_t>(offset), static_cast<uint64_t>(offset + size)};
}

SeekablePages::SeekablePages(SourceFile& file, const parquet::FileMetaData& metadata,
                             int group_index, int column_index,
                             const parquet::OffsetIndex* page_index)
    : file_(file),
      is_list_(metadata.schema()->Column(column_index)->max_repetition_level() > 0),
      has_page_index_(page_index != nullptr && !page_index->page_locations().empty()),
      is_always_compressed_(metadata.writer_version().VersionLt(
          parquet::ApplicationVersion::PARQUET_CPP_10353_FIXED_VERSION())) {
  const auto group = metadata.RowGroup(group_index);
  const auto chunk = group->ColumnChunk(column_index);
  row_count_ = group->num_rows();
  bytes_ = get_chunk_bytes(*chunk, *file.GetSize());
  codec_ = parquet::GetCodec(chunk->compression());
  data_offset_ = std::clamp<uint64_t>(chunk->data_page_offset(), bytes_.begin, bytes_.end);
  for (const parquet::PageEncodingStats& pages : chunk->encoding_stats()) {
    if (pages.page_type == parquet::PageType::DICTIONARY_PAGE || pages.count < 0) continue;
    page_count_ += pages.count;
    if (is_dictionary_encoding(pages.encoding)) dictionary_encoded_page_count_ += pages.count;
  }
  compressed_fraction_ = std::clamp(
      chunk->total_compressed_size() / std::max<double>(chunk->total_uncompressed_size(), 1), 0.0,
      1.0);
  next_.offset = bytes_.begin;
  pages_.push_back(next_);
  if (!has_page_index_) return;
  uint64_t page_number = 0;
  for (const parquet::PageLocation& location : page_index->page_locations()) {
    add_page({static_cast<uint64_t>(location.first_row_index),
              static_cast<uint64_t>(location.offset), page_number++});
  }
  data_offset_ = page_index->page_locations().front().offset;
}

void SeekablePages::add_page(const data::PageStart& page) {
  const auto next = std::ranges::upper_bound(pages_, page.offset, {}, &data::PageStart::offset);
  const bool is_known = next != pages_.begin() && next[-1].offset == page.offset;
  if (is_known && next[-1].first_row == page.first_row) return;
  if (is_known || next == pages_.begin() || page.offset >= bytes_.end ||
      page.first_row < next[-1].first_row ||
      page.first_row > (next == pages_.end() ? row_count_ : next->first_row)) {
    throw parquet::ParquetException("a page at byte ", page.offset, " cannot start with row ",
                                    page.first_row, " of its row group");
  }
  pages_.insert(next, page);
}

std::vector<data::ByteRange> SeekablePages::list_byte_ranges(uint64_t begin_row,
                                                             uint64_t end_row) const {
  const data::PageStart first_page = find_page(begin_row);
  const data::ByteRange range = {
      first_page.offset, std::min(estimate_end_offset(end_row) + kMinHeaderReadSize, bytes_.end)};
  // Writers stop using a dictionary once it is full.
  if (page_count_ > 0 && first_page.page_number >= dictionary_encoded_page_count_) return {range};
  return {{bytes_.begin, std::min(data_offset_ + kMinHeaderReadSize, bytes_.end)}, range};
}

uint64_t SeekablePages::seek_page(uint64_t row) {
  next_ = find_page(row);
  while (!is_list_ && next_.first_row < row) {
    const PageHeader header = read_next_header();
    if (header.is_data_page() && row - next_.first_row < header.entry_count) break;
    skip_page(header);
  }
  return next_.first_row;
}

std::optional<Page> SeekablePages::read_data_page() {
  while (next_.offset < bytes_.end) {
    const uint64_t offset = next_.offset;
    const PageHeader header = read_next_header();
    skip_page(header);
    if (header.is_data_page() && header.entry_count > 0)
      return read_page(offset, header, data_buffer_);
  }
  return std::nullopt;
}

Page SeekablePages::read_dictionary_page() {
  const PageHeader header = read_page_header(file_, bytes_);
  if (header.type != parquet::PageType::DICTIONARY_PAGE ||
      (header.encoding != parquet::Encoding::PLAIN && !is_dictionary_encoding(header.encoding))) {
    throw parquet::ParquetException("the column at byte ", bytes_.begin, " lacks its dictionary");
  }
  return read_page(bytes_.begin, header, dictionary_buffer_);
}

std::vector<data::PageStart>::const_iterator SeekablePages::find_page_after(uint64_t row) const {
  return std::ranges::upper_bound(pages_, row, {}, &data::PageStart::first_row);
}

// Returns the end of the page of the row before end_row.
uint64_t SeekablePages::estimate_end_offset(uint64_t end_row) const {
  constexpr double kMaxRowSizeRatio = 1.03;  // Of some rows to all rows.
  const auto next = find_page_after(end_row - 1);
  const uint64_t max_offset = next == pages_.end() ? bytes_.end : next->offset;
  if (has_page_index_) return max_offset;
  const data::PageStart& page = next[-1];
  const uint64_t offset = std::max(page.offset, data_offset_);
  const double row_size = kMaxRowSizeRatio * (bytes_.end - offset) / (row_count_ - page.first_row);
  // The last page of each encoding may be short. Writers limit the others, and the dictionary, to
  // about kDefaultDataPageSize.
  const double page_size = page_count_ > 0
                               ? row_size * row_count_ / std::max(page_count_ - 2.0, 1.0)
                               : 2.25 * parquet::kDefaultDataPageSize * compressed_fraction_;
  return std::min<double>(offset + row_size * (end_row - page.first_row) + page_size, max_offset);
}

void SeekablePages::skip_page(const PageHeader& header) {
  next_.offset += header.get_stored_size();
  if (is_list_) return;
  if (header.is_data_page()) {
    next_.first_row += header.entry_count;
    ++next_.page_number;
  }
  check_row_count();
  if (next_.offset >= bytes_.end) return;
  add_page(next_);
  // No reader requests a page after the last row, so its header is checked here.
  if (next_.first_row == row_count_) {
    const PageHeader next_header = read_next_header();
    if (next_header.is_data_page() && next_header.entry_count > 0) {
      throw parquet::ParquetException("the page at byte ", next_.offset, " follows the last row");
    }
  }
}

void SeekablePages::add_list_rows(uint64_t row_count, bool starts_with_row) {
  next_.first_row += row_count;
  check_row_count();
  if (!has_page_index_) return;
  if (!starts_with_row) {
    throw parquet::ParquetException("the indexed page before byte ", next_.offset,
                                    " starts within a row");
  }
  if (next_.offset < bytes_.end) add_page(next_);
}

void SeekablePages::check_row_count() const {
  if (next_.first_row > row_count_ ||
      (next_.offset >= bytes_.end && next_.first_row < row_count_)) {
    throw parquet::ParquetException("the pages before byte ", next_.offset, " have ",
                                    next_.first_row, " rows; their row group has ", row_count_);
  }
}

Page SeekablePages::read_page(uint64_t offset, const PageHeader& header, PaddedBuffer& buffer) {
  Bytes stored = file_.read_bytes(offset + header.header_size, header.compressed_size);
  if (header.checksum &&
      header.checksum != arrow::internal::crc32(0, stored.data(), stored.size())) {
    throw parquet::ParquetException("the page at byte ", offset, " has a wrong checksum");
  }
  const bool is_compressed = codec_ && (header.is_compressed || is_always_compressed_);
  const std::span<uint8_t> bytes =
      buffer.resize(is_compressed ? header.uncompressed_size : stored.size());
  // Version 2 does not compress the levels.
  const uint64_t level_size = uint64_t{header.repetition_levels.size.value_or(0)} +
                              header.definition_levels.size.value_or(0);
  uint64_t size = is_compressed ? level_size : stored.size();
  if (size <= bytes.size()) std::ranges::copy(take_bytes(stored, size), bytes.begin());
  if (size < bytes.size()) {
    PARQUET_ASSIGN_OR_THROW(
        const int64_t value_size,
        codec_->Decompress(stored.size(), stored.data(), bytes.size() - size, &bytes[size]));
    size += value_size;
  }
  if (size != bytes.size()) {
    throw parquet::ParquetException("the page at byte ", offset, " has ", size, " bytes; expected ",
                                    bytes.size());
  }
  return {header, bytes};
}

}  // namespace spotps::arrow_module
