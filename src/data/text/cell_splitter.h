#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"

// RFC 4180 quoting. A quote opens a quoted cell only at the start of a cell, after any blanks;
// elsewhere it is an ordinary character.
namespace spotps::data {

// Returns the index of the first newline in text that is outside quoted cells, or npos. text must
// start at the start of a row.
size_t find_row_end(std::string_view text, char separator);

class CellSplitter {
 public:
  explicit CellSplitter(char separator) : separator_(separator) {}

  // Splits row into cells without their quotes and surrounding blanks. Returns kFailedPrecondition
  // if a quoted cell is not closed, and kInvalidArgument if text follows a closing quote.
  Status split_row(std::string_view row);

  // Valid until the next split_row, and as long as its row.
  std::span<const std::string_view> get_cells() const { return cells_; }

 private:
  std::string_view unescape_quotes(std::string_view text);

  char separator_;
  std::vector<std::string_view> cells_;
  std::string unescaped_text_;
};

}  // namespace spotps::data
