#pragma once

#include <cstdint>

#include "data/example_batch.h"

namespace spotps::data {

// Reads the rows of one splittable file by position, counted from the file's first position.
class FileReader {
 public:
  virtual ~FileReader() = default;

  // Each skipped bad row decrements bad_row_budget; a bad row beyond it is an error. After an
  // error the reader must not be used again.
  virtual Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                            BatchCallback callback) = 0;

  // Announces a range of a remote file that will be read soon.
  virtual void prefetch_range(uint64_t /*begin*/, uint64_t /*end*/) {}
};

}  // namespace spotps::data
