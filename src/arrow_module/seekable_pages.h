#pragma once

#include <arrow/util/compression.h>
#include <parquet/metadata.h>
#include <parquet/page_index.h>

#include <memory>
#include <optional>
#include <vector>

#include "arrow_module/page_header.h"

namespace spotps::arrow_module {

// Throws unless the chunk is within the file and not encrypted.
data::ByteRange get_chunk_bytes(const parquet::ColumnChunkMetaData& chunk, int64_t file_size);

struct Page {
  PageHeader header;
  Bytes bytes;  // Decompressed, in a PaddedBuffer.
};

// The pages of a column chunk, with random access by row. Pages are located by the file's page
// index or, without one, by the headers seen so far, which give no rows for a list. Throws on
// corrupt input.
class SeekablePages {
 public:
  SeekablePages(SourceFile& file, const parquet::FileMetaData& metadata, int group_index,
                int column_index, const parquet::OffsetIndex* page_index);

  // These implement the functions of data::ColumnChunk.
  data::PageStart find_page(uint64_t row) const { return find_page_after(row)[-1]; }
  void add_page(const data::PageStart& page);
  std::vector<data::ByteRange> list_byte_ranges(uint64_t begin_row, uint64_t end_row) const;

  // Makes the next page that of row or, for a list, find_page(row). Returns its first row.
  uint64_t seek_page(uint64_t row);

  // Returns the next page that has entries, which is valid until the next call.
  std::optional<Page> read_data_page();
  Page read_dictionary_page();

  // Must follow read_data_page for a list, whose page headers have no row count. Throws unless the
  // rows that start in the page agree with the page index and the row group.
  void add_list_rows(uint64_t row_count, bool starts_with_row);

 private:
  std::vector<data::PageStart>::const_iterator find_page_after(uint64_t row) const;
  uint64_t estimate_end_offset(uint64_t end_row) const;
  PageHeader read_next_header() { return read_page_header(file_, {next_.offset, bytes_.end}); }
  void skip_page(const PageHeader& header);
  void check_row_count() const;
  Page read_page(uint64_t offset, const PageHeader& header, PaddedBuffer& buffer);

  SourceFile& file_;
  bool is_list_;
  bool has_page_index_;
  bool is_always_compressed_;
  uint64_t row_count_;
  data::ByteRange bytes_;
  std::unique_ptr<arrow::util::Codec> codec_;  // Null without compression.

  // From the footer, only for list_byte_ranges.
  uint64_t data_offset_;
  uint64_t page_count_ = 0;  // 0 if unknown.
  uint64_t dictionary_encoded_page_count_ = 0;
  double compressed_fraction_;

  std::vector<data::PageStart> pages_;  // Those that are known, ascending from bytes_.begin.
  data::PageStart next_;
  PaddedBuffer data_buffer_;
  PaddedBuffer dictionary_buffer_;
};

inline bool is_dictionary_encoding(parquet::Encoding::type encoding) {
  return encoding == parquet::Encoding::RLE_DICTIONARY ||
         encoding == parquet::Encoding::PLAIN_DICTIONARY;
}

}  // namespace spotps::arrow_module
