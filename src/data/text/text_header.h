#pragma once

#include <cstdint>

#include "base/errors.h"
#include "data/manifest.pb.h"

namespace spotps::data {

// What the start of a text file says about it.
struct TextHeader {
  bool is_empty = false;  // Only blank lines; the other fields are unset.
  bool is_compressed = false;
  pb::TextLayout layout;
  uint64_t data_offset = 0;  // In the decompressed text.
};

// Reads the first row of file. Fills in what schema leaves to be detected (format, label column,
// feature columns), and checks the file against the rest.
Result<TextHeader> read_text_header(const pb::InputFile& file, pb::LabelType label_type,
                                    pb::InputSchema& schema);

// Whether samples from across an uncompressed CSV file include a quoted newline. Reads at most
// about sample_size bytes.
Result<bool> detect_multiline_rows(const pb::InputFile& file, const TextHeader& header,
                                   uint64_t sample_size);

}  // namespace spotps::data
