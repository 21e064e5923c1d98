#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "data/text/row_parser.h"
#include "data/text/text_header.h"

namespace spotps::data {

// Returns "path:line" for the row at the given index of the text being decoded.
using RowLocator = absl::FunctionRef<std::string(size_t)>;

// Finds the rows in text. Quotes matter only if quoted cells may contain newlines.
struct RowDelimiter {
  bool is_multiline = false;
  char separator = ',';
  pb::Quoting quoting = pb::QUOTING_DETECT;

  // Returns the index of the newline that ends the first row of text, or npos.
  size_t find_first_end(std::string_view text) const;

  // Returns the length of the longest prefix of text that consists of terminated rows.
  size_t get_complete_size(std::string_view text) const;
};

RowDelimiter make_row_delimiter(const pb::InputSchema& schema, const TextHeader& header);

// Returns the number of newlines in text.
size_t count_lines(std::string_view text);

Status make_long_row_error(std::string_view row_location);

// Turns text into batches, and applies the policy for bad rows.
class TextDecoder {
 public:
  TextDecoder(const pb::InputSchema& schema, const pb::TextLayout& layout, pb::LabelType label_type,
              RowDelimiter delimiter, ReaderOptions options = {});

  // text consists of whole rows, the last of which may lack its newline, and is followed by
  // kTextPadding readable bytes. Each skipped bad row decrements bad_row_budget. The file's
  // next lookahead_size bytes directly follow text.
  Status decode_rows(std::string_view text, uint64_t& bad_row_budget, RowLocator locate_row,
                     BatchCallback callback, size_t lookahead_size = 0);

 private:
  std::unique_ptr<RowParser> parser_;
  RowDelimiter delimiter_;
  BatchBuilder builder_;
};

}  // namespace spotps::data
