#pragma once

#include <cstdint>
#include <string>

#include "base/errors.h"
#include "data/manifest.pb.h"
#include "object_store/byte_source.h"

namespace spotps::data {

// The TextLayout::version of new manifests.
inline constexpr uint32_t kLayoutVersion = 1;

// What the start of a text file says about it.
struct TextHeader {
  bool is_empty = false;  // Only blank lines; the other fields are unset.
  bool is_compressed = false;
  // These two are set by sample_quotes.
  bool has_multiline_rows = false;
  pb::SampledQuotes sampled_quotes = pb::QUOTES_UNKNOWN;
  pb::TextLayout layout;
  uint64_t data_offset = 0;  // In the decompressed text.
  std::string location;      // "path:line" of the header or the first row.
};

// Reads the first rows of file, and sets schema's format if it is to be detected.
Result<TextHeader> read_text_header(const pb::InputFile& file, object_store::ByteSource& source,
                                    pb::LabelType label_type, pb::InputSchema& schema);

}  // namespace spotps::data
