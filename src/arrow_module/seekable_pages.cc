#include "arrow_module/seekable_pages.h"

#include <parquet/column_page.h>

#include <algorithm>
#include <limits>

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
    : is_list_(metadata.schema()->Column(column_index)->max_repetition_level() > 0),
      has_page_index_(page_index != nullptr && !page_index->page_locations().empty()) {
  const auto group = metadata.RowGroup(group_index);
  const auto chunk = group->ColumnChunk(column_index);
  row_count_ = group->num_rows();
  compressed_fraction_ = std::clamp(
      chunk->total_compressed_size() / std::max<double>(chunk->total_uncompressed_size(), 1), 0.0,
      1.0);
  bytes_ = get_chunk_bytes(*chunk, *file.GetSize());
  for (size_t index = 0; has_page_index_ && index < page_index->page_locations().size(); ++index) {
    const parquet::PageLocation& location = page_index->page_locations()[index];
    const PageStart page = {static_cast<uint64_t>(location.first_row_index),
                            static_cast<uint64_t>(location.offset)};
    const bool is_ordered = index == 0 ? page.first_row == 0 && page.offset >= bytes_.begin
                                       : page.first_row >= pages_.back().first_row &&
                                             page.offset > pages_.back().offset;
    if (!is_ordered || page.offset >= bytes_.end) {
      throw parquet::ParquetException("the page index has an invalid page at byte ", page.offset);
    }
    pages_.push_back(page);
  }
  stream_ = std::make_shared<PageStream>(file, bytes_.begin, bytes_.end);
  parquet::ReaderProperties properties(get_memory_pool());
  properties.set_page_checksum_verification(true);
  const bool is_always_compressed = metadata.writer_version().VersionLt(
      parquet::ApplicationVersion::PARQUET_CPP_10353_FIXED_VERSION());
  // Pages may be read repeatedly, so the stream's end, not a number of values, ends the chunk.
  reader_ = parquet::PageReader::Open(stream_, std::numeric_limits<int64_t>::max(),
                                      chunk->compression(), properties, is_always_compressed);
  reader_->set_data_page_filter(
      [this](const parquet::DataPageStats& page) { return should_skip_page(page.num_values); });
}

std::shared_ptr<parquet::Page> SeekablePages::NextPage() {
  std::shared_ptr<parquet::Page> page = reader_->NextPage();
  if (page && page->type() != parquet::PageType::DICTIONARY_PAGE) {
    const auto& data_page = static_cast<const parquet::DataPage&>(*page);
    entry_count_ = data_page.num_values();
    has_dictionary_indexes_ = data_page.encoding() == parquet::Encoding::RLE_DICTIONARY ||
                              data_page.encoding() == parquet::Encoding::PLAIN_DICTIONARY;
  }
  return page;
}

bool SeekablePages::seek_page(uint64_t current_row, uint64_t target_row) {
  const size_t page_count = count_pages_through(target_row);
  const bool is_in_later_page =
      is_list_ ? page_count > next_page_index_ : target_row >= page_end_row_;
  if (target_row >= current_row && !is_in_later_page) return false;
  target_row_ = target_row;
  if (page_count > 0) {
    next_page_index_ = page_count - 1;
    stream_->schedule_jump(pages_.front().offset, pages_[next_page_index_].offset);
  }
  return true;
}

std::vector<data::ByteRange> SeekablePages::list_byte_ranges(uint64_t begin_row,
                                                             uint64_t end_row) const {
  const size_t begin_count = count_pages_through(begin_row);
  const size_t end_count = count_pages_through(end_row - 1);
  data::ByteRange range = {begin_count == 0 ? bytes_.begin : pages_[begin_count - 1].offset,
                           end_count == pages_.size() ? bytes_.end : pages_[end_count].offset};
  if (!has_page_index_ && end_count == pages_.size()) {
    // Writers limit the dictionary and each page to about this size.
    const uint64_t margin = 2.25 * parquet::kDefaultDataPageSize * compressed_fraction_;
    const uint64_t size = static_cast<double>(bytes_.end - bytes_.begin) * end_row / row_count_;
    range.end = std::clamp(bytes_.begin + size + margin, range.begin, bytes_.end);
  }
  // Arrow peeks this far beyond the start of a page.
  const auto extend_range = [&](data::ByteRange page_range) {
    if (page_range.begin == page_range.end) return page_range;
    return data::ByteRange{page_range.begin,
                           std::min(page_range.end + parquet::kDefaultPageHeaderSize, bytes_.end)};
  };
  if (pages_.empty()) return {extend_range(range)};
  return {extend_range({bytes_.begin, pages_.front().offset}), extend_range(range)};
}

// Called with the header of each data page.
bool SeekablePages::should_skip_page(int64_t entry_count) {
  const size_t index = next_page_index_++;
  if (!has_page_index_ && index == pages_.size() && (index == 0 || !is_list_)) {
    pages_.push_back({known_row_count_, static_cast<uint64_t>(stream_->get_header_offset())});
    known_row_count_ += entry_count;
  }
  if (!is_list_) page_end_row_ = pages_.at(index).first_row + entry_count;
  // Arrow would take an empty page for the end of the chunk.
  const bool is_skipped = entry_count == 0 || (!is_list_ && page_end_row_ <= target_row_);
  if (is_skipped) stream_->skip_next_read();
  return is_skipped;
}

size_t SeekablePages::count_pages_through(uint64_t row) const {
  return std::ranges::upper_bound(pages_, row, {}, &PageStart::first_row) - pages_.begin();
}

}  // namespace spotps::arrow_module
