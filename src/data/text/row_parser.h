#pragma once

#include <memory>
#include <string_view>

#include "data/batch_builder.h"
#include "data/manifest.pb.h"

namespace spotps::data {

inline constexpr size_t kMaxRowBytes = 16 << 20;

// Parsers load whole vectors, so this many bytes after the end of a row must be readable.
inline constexpr size_t kTextPadding = 64;

class RowParser {
 public:
  virtual ~RowParser() = default;

  // Adds row to builder, unless it is blank, a comment or a repeated header. row has no line
  // terminator. After an error the caller discards the unfinished row. kInvalidArgument means a
  // malformed row; kFailedPrecondition means that the row's boundaries are ambiguous, so that it
  // cannot be skipped.
  virtual Status parse_row(std::string_view row, BatchBuilder& builder) = 0;

  // text starts with row, and may end anywhere. Returns kFailedPrecondition if row may continue in
  // text.
  virtual Status check_row_end(std::string_view /*row*/, std::string_view /*text*/) { return {}; }

  // A faster way to add any number of the leading rows of text, newlines included, that parse_row
  // would accept. Returns their size.
  virtual size_t parse_regular_rows(std::string_view /*text*/, BatchBuilder& /*builder*/) {
    return 0;
  }
};

std::unique_ptr<RowParser> make_libsvm_parser(const pb::InputSchema& schema,
                                              const pb::TextLayout& layout,
                                              pb::LabelType label_type);

// Parses Criteo or CSV rows, according to schema.format.
std::unique_ptr<RowParser> make_delimited_parser(const pb::InputSchema& schema,
                                                 const pb::TextLayout& layout,
                                                 pb::LabelType label_type);

}  // namespace spotps::data
