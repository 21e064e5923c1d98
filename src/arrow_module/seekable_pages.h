#pragma once

#include <parquet/column_reader.h>
#include <parquet/metadata.h>
#include <parquet/page_index.h>

#include <memory>
#include <optional>
#include <vector>

#include "arrow_module/file_streams.h"

namespace spotps::arrow_module {

// Throws unless the chunk is within the file and not encrypted.
data::ByteRange get_chunk_bytes(const parquet::ColumnChunkMetaData& chunk, int64_t file_size);

// The pages of a column chunk, with random access by row. Pages are located by the file's page
// index or, without one, by the headers seen so far, which give no rows for a list. Throws on
// corrupt input.
class SeekablePages final : public parquet::PageReader {
 public:
  SeekablePages(SourceFile& file, const parquet::FileMetaData& metadata, int group_index,
                int column_index, const parquet::OffsetIndex* page_index);

  std::shared_ptr<parquet::Page> NextPage() override;
  void set_max_page_header_size(uint32_t size) override { reader_->set_max_page_header_size(size); }

  // Makes the next page the last one that is known to start at or before target_row. Returns false,
  // without any effect, if reading on from current_row is no longer than that.
  bool seek_page(uint64_t current_row, uint64_t target_row);

  // These describe the latest data page.
  uint64_t get_first_row() const { return pages_.at(next_page_index_ - 1).first_row; }
  int64_t get_entry_count() const { return entry_count_; }
  bool has_dictionary_indexes() const { return has_dictionary_indexes_; }

  // Requires that no page has been read.
  std::vector<data::ByteRange> list_byte_ranges(uint64_t begin_row, uint64_t end_row) const;

 private:
  struct PageStart {
    uint64_t first_row;
    uint64_t offset;
  };

  bool should_skip_page(int64_t entry_count);
  // Returns the number of known pages that start at or before row.
  size_t count_pages_through(uint64_t row) const;

  bool is_list_;
  bool has_page_index_;
  uint64_t row_count_;
  data::ByteRange bytes_;
  double compressed_fraction_;
  std::shared_ptr<PageStream> stream_;
  std::unique_ptr<parquet::PageReader> reader_;

  std::vector<PageStart> pages_;
  uint64_t known_row_count_ = 0;  // Without a page index, the rows of pages_.
  size_t next_page_index_ = 0;
  uint64_t page_end_row_ = 0;
  uint64_t target_row_ = 0;
  int64_t entry_count_ = 0;
  bool has_dictionary_indexes_ = false;
};

}  // namespace spotps::arrow_module
