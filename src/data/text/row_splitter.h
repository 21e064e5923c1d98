#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "data/features/columns.h"
#include "data/text/cell_splitter.h"

namespace spotps::data {

// Splits the rows of a Criteo or CSV file into one cell for each column.
//
// Without --quoting, a row is read in the syntax in which it is valid: RFC 4180, else with Spark's
// escapes, else with literal quotes. Between two valid readings the schema's sampled_quotes decide,
// or the row is refused. The cells thus depend only on the schema and the row.
class RowSplitter {
 public:
  RowSplitter(const pb::InputSchema& schema, const pb::TextLayout& layout);

  // Returns kFailedPrecondition if the row may continue on the next line.
  Status split_row(std::string_view row);

  // Follows a successful split_row. Gives the backslashes in quoted cells the meaning that the
  // schema has for them. Returns kFailedPrecondition if that does not decide a column that
  // is not ignored.
  Status resolve_backslashes(std::string_view row);

  // Returns what row shows about its writer, or QUOTES_UNSET if it is malformed in every syntax.
  pb::SampledQuotes classify_quotes(std::string_view row);

  // After an error, the cells that were found.
  std::span<const std::string_view> get_cells() const { return cells_; }

  // Requires a successful split_row. Returns nullopt if there is no label column.
  std::optional<std::string_view> get_label_cell() const;

  // Whether line has every column, if its stray quotes are literal text, and a label that is valid,
  // missing or equal to known_label. With has_stray_quotes, even paired quotes may be literal.
  bool is_complete_row(std::string_view line, std::string_view known_label = "",
                       bool has_stray_quotes = false);

  // Two stray quotes make one cell of all the rows between them. Returns kFailedPrecondition if the
  // lines of row look like such rows.
  Status check_joined_lines(std::string_view row);

  // text starts with row. Returns kFailedPrecondition if row is not valid RFC 4180, and with
  // further lines of text is also one row in that syntax or with Spark's escapes.
  Status check_row_end(std::string_view row, std::string_view text);

  bool has_label_column() const { return label_index_.has_value(); }

  // Whether an unclosed quote is literal text. Most tab-separated files are never quoted.
  bool accepts_unclosed_quotes() const { return accepts_unclosed_quotes_; }

 private:
  bool try_syntax(std::string_view row, QuoteSyntax syntax);
  bool try_literal_quotes(std::string_view line);
  bool fit_cells();
  bool may_be_written_by_r(std::string_view row) const;

  std::string separator_;
  CellSplitter splitter_;
  QuoteSyntax syntax_;
  bool detects_syntax_;
  pb::SampledQuotes sampled_quotes_;
  pb::HeaderQuotes header_quotes_;
  bool has_decimal_comma_;
  bool accepts_unclosed_quotes_;
  bool has_trailing_separator_;
  bool accepts_trailing_separator_;
  size_t column_count_;
  size_t min_cell_count_;  // Without the header's trailing unnamed columns.
  std::optional<size_t> label_index_;
  std::vector<size_t> used_indexes_;  // Of the columns that are not ignored.
  std::span<const std::string_view> cells_;
  bool has_first_syntax_ = false;  // Whether the last split_row succeeded with syntax_.
};

}  // namespace spotps::data
