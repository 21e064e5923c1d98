#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "data/byte_stream.h"

namespace spotps::data {

// The start of a text file, with a cursor on one of its rows.
class TextPrefix {
 public:
  // Reads some kilobytes, and at least the first row that is not blank, unless that exceeds
  // kMaxRowBytes. The cursor is on that row.
  static Result<TextPrefix> read(ByteStream& stream, const pb::InputSchema& schema);

  // Returns an error that names the file's type unless it is text with LF or CRLF line ends.
  Status check_file_type() const;

  // Moves the cursor to the next row that is not blank. Returns false if there is none.
  bool advance_row(const pb::InputSchema& schema);

  std::string_view get_row() const;
  size_t get_line_number() const;
  size_t get_size() const { return text_.size(); }

  // Returns the offset after the row and its newline.
  size_t get_row_end_offset() const { return std::min(row_end_ + 1, text_.size()); }

  // Returns the row and the complete lines after it that are not blank.
  std::vector<std::string_view> get_lines() const;

  // Returns the text from the row on, whose last line may be incomplete.
  std::string_view get_remainder() const { return std::string_view(text_).substr(row_begin_); }

 private:
  bool find_row(const pb::InputSchema& schema);

  std::string text_;
  bool is_whole_file_ = false;
  size_t row_begin_ = 0;
  size_t row_end_ = 0;  // The index of the row's newline, or text_.size().
};

// Returns schema's separator if it divides line, else the most frequent of the customary ones.
char detect_separator(std::string_view line, const pb::InputSchema& schema);

}  // namespace spotps::data
