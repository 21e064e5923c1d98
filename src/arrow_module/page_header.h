#pragma once

#include <parquet/types.h>

#include <optional>

#include "arrow_module/source_file.h"

namespace spotps::arrow_module {

struct PageHeader {
  // Version 1 of a data page specifies the encoding, and version 2 the size.
  struct Levels {
    int encoding = parquet::Encoding::RLE;
    std::optional<uint32_t> size;
  };

  uint64_t get_stored_size() const { return header_size + compressed_size; }
  bool is_data_page() const {
    return type == parquet::PageType::DATA_PAGE || type == parquet::PageType::DATA_PAGE_V2;
  }

  int type = parquet::PageType::UNDEFINED;
  uint64_t header_size = 0;
  uint32_t compressed_size = 0;
  uint32_t uncompressed_size = 0;
  std::optional<uint32_t> checksum;
  uint32_t entry_count = 0;
  parquet::Encoding::type encoding = parquet::Encoding::UNDEFINED;
  Levels definition_levels;
  Levels repetition_levels;
  bool is_compressed = true;
};

// read_page_header reads at least this many bytes, unless range is shorter.
inline constexpr uint64_t kMinHeaderReadSize = 256;

// Returns the header at range.begin. Throws unless its page ends within range.
PageHeader read_page_header(SourceFile& file, data::ByteRange range);

}  // namespace spotps::arrow_module
