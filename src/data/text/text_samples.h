#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "data/features/type_inference.h"
#include "data/text/text_header.h"

// Both functions read about sample_size bytes of a Criteo or CSV file: from across it, or from its
// start if it is compressed.
namespace spotps::data {

// Keeps a bounded number of evenly spaced excerpts of a file that is read sequentially.
class TextReservoir {
 public:
  // text starts with a row.
  void add_chunk(std::string_view text);

  const std::vector<std::string>& get_excerpts() const { return excerpts_; }

 private:
  std::vector<std::string> excerpts_;
  uint64_t chunk_count_ = 0;
  uint64_t chunks_per_excerpt_ = 1;
};

// Sets the header's sampled_quotes, and has_multiline_rows if a quoted cell may continue on the
// next line. An uncompressed file must show such a cell; a compressed file, which is read
// sequentially anyway, must only lack stray quotes.
Status sample_quotes(const pb::InputFile& file, object_store::ByteSource& source,
                     const pb::InputSchema& schema, uint64_t sample_size, TextHeader& header);

// Also samples the excerpts of reservoir. If decompresses_file is set, a compressed file is
// decompressed twice to its end, and has the sample of its uncompressed text.
Result<TableSample> sample_text_cells(const pb::InputFile& file, const TextHeader& header,
                                      const pb::InputSchema& schema, uint64_t sample_size,
                                      const TextReservoir& reservoir, bool decompresses_file);

}  // namespace spotps::data
