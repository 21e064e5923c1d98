#pragma once

#include <vector>

#include "arrow_module/hybrid_decoder.h"
#include "arrow_module/page_header.h"

namespace spotps::arrow_module {

// Decodes the definition or the repetition levels of a column. Throws on corrupt input.
class LevelDecoder {
 public:
  explicit LevelDecoder(uint32_t max_level) : max_level_(max_level) {}

  // Removes the levels from the start of bytes.
  void start_page(const PageHeader::Levels& format, uint64_t entry_count, Bytes& bytes);

  struct PageRows {
    uint64_t row_count = 0;
    bool starts_with_row = false;
  };

  // Counts the repetition levels of 0 among the next entry_count, without consuming them.
  PageRows count_rows(uint64_t entry_count) const;

  // Returns how many of the next count levels are max_level.
  size_t decode_levels(size_t count);
  // Returns null if max_level is 0.
  const uint32_t* get_levels() const { return max_level_ == 0 ? nullptr : levels_.data(); }

 private:
  uint32_t max_level_;
  HybridDecoder decoder_;
  std::vector<uint32_t> levels_;
  PaddedBuffer repacked_bytes_;
};

}  // namespace spotps::arrow_module
