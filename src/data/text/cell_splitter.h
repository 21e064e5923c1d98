#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

// A quote opens a quoted cell only at the start of a cell, after any blanks; elsewhere it is an
// ordinary character.
namespace spotps::data {

enum class QuoteSyntax {
  kDouble,           // RFC 4180: "" within a quoted cell is a quote.
  kBackslash,        // Spark: \" is a quote, and \\ is a backslash.
  kStrictBackslash,  // As kBackslash, but any other backslash in a quoted cell is an error.
  kQuoteEscape,      // R's write.table: \" is a quote, and any other backslash is ordinary text.
  kLenient,          // As kDouble, but a cell that is not quoted properly is literal text.
  kNone,             // Every cell is literal text.
};

// Returns the syntax that is tried first.
QuoteSyntax get_quote_syntax(pb::Quoting quoting);

// Whether row may have the syntax kBackslash.
inline bool has_escaped_quote(std::string_view row) {
  return row.find("\\\"") != std::string_view::npos;
}

// Returns the index of the first newline in text that is outside quoted cells, or npos. text must
// start at the start of a row.
size_t find_row_end(std::string_view text, char separator, pb::Quoting quoting);

// Requires a cell of row from a CellSplitter, which is not empty.
bool is_quoted_cell(std::string_view cell, std::string_view row);

class CellSplitter {
 public:
  explicit CellSplitter(char separator) : separator_(separator) {}

  // Splits row into cells without their quotes and surrounding blanks. Returns kFailedPrecondition
  // if a quoted cell is not closed, and kInvalidArgument if text follows a closing quote.
  Status split_row(std::string_view row, QuoteSyntax syntax);

  // Valid until the next split_row, and as long as its row.
  std::span<const std::string_view> get_cells() const { return cells_; }

  // Of the last row, which must have a quote: whether text directly follows a separator of cells.
  bool has_unpadded_separator() const { return has_unpadded_separator_; }

 private:
  void split_literal_row(std::string_view row);
  Status make_quote_error(bool is_closed) const;
  std::string_view unescape_quotes(std::string_view text, QuoteSyntax syntax);

  char separator_;
  std::vector<std::string_view> cells_;
  std::string unescaped_text_;
  bool has_unpadded_separator_ = false;
};

}  // namespace spotps::data
