#include "data/text/row_splitter.h"

#include <absl/strings/ascii.h>

#include <utility>

#include "data/features/cell_text.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

// Whether some separator in line is directly followed by a cell's text.
bool has_unpadded_separator(std::string_view line, char separator) {
  line = trim_line(line);
  return std::ranges::adjacent_find(line, [&](char left, char right) {
           return left == separator && right != ' ';
         }) != line.end();
}

// Whether line has separators, and a space follows each, as in an address or a sentence.
bool has_only_padded_separators(std::string_view line, char separator) {
  return line.find(separator) != kNotFound && !trim_line(line).ends_with(separator) &&
         !has_unpadded_separator(line, separator);
}

// Whether an unquoted cell of row has a quote, which no writer of quoted cells leaves.
bool has_literal_quote(std::string_view row, std::span<const std::string_view> cells) {
  return std::ranges::any_of(cells, [&](std::string_view cell) {
    return cell.find('"') != kNotFound && !is_quoted_cell(cell, row);
  });
}

// Whether cell is a JSON array or object with indentation, whose brackets have lines of their own.
bool is_indented_json(std::string_view cell) {
  cell = cell.substr(0, cell.find_last_not_of("\r\n") + 1);
  return is_array_literal(cell) && cell[cell.size() - 2] == '\n' && take_line(cell).size() == 1;
}

// Whether cells contain newlines, and only within indented JSON.
bool has_only_json_newlines(std::span<const std::string_view> cells) {
  return std::ranges::any_of(cells, is_indented_json) &&
         std::ranges::all_of(cells, [](std::string_view cell) {
           return cell.find('\n') == kNotFound || is_indented_json(cell);
         });
}

}  // namespace

RowSplitter::RowSplitter(const pb::InputSchema& schema, const pb::TextLayout& layout)
    : separator_(layout.separator()),
      splitter_(separator_.front()),
      syntax_(get_quote_syntax(schema.quoting())),
      detects_syntax_(layout.version() > 0 && schema.quoting() == pb::QUOTING_DETECT),
      sampled_quotes_(detects_syntax_ ? schema.sampled_quotes() : pb::QUOTES_UNSET),
      header_quotes_(layout.header_quotes()),
      has_decimal_comma_(schema.decimal_separator() == ","),
      has_trailing_separator_(layout.has_trailing_separator()) {
  const std::vector<Column> columns = make_columns(schema, layout);
  column_count_ = min_cell_count_ = columns.size();
  const auto label = std::ranges::find(columns, ColumnType::kLabel, &Column::type);
  if (label != columns.end()) label_index_ = label - columns.begin();
  for (size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].type != ColumnType::kIgnored) used_indexes_.push_back(index);
  }
  accepts_unclosed_quotes_ = detects_syntax_ && separator_ == "\t" && column_count_ > 1;
  // In CSV, an extra empty cell may also result from an unquoted separator in an earlier cell.
  accepts_trailing_separator_ = has_trailing_separator_ || (layout.version() > 0 && label_index_ &&
                                                            schema.format() == pb::FORMAT_CRITEO);
  while (layout.version() > 0 && min_cell_count_ > 0 && columns[min_cell_count_ - 1].name.empty()) {
    --min_cell_count_;
  }
}

Status RowSplitter::split_row(std::string_view row) {
  Status status = splitter_.split_row(row, syntax_);
  has_first_syntax_ = fit_cells() && status.ok();
  if (has_first_syntax_) return {};
  if (detects_syntax_ && row.find('"') != kNotFound) {
    const bool is_unclosed = status.code() == ErrorCode::kFailedPrecondition;
    if (has_escaped_quote(row)) {
      Status escaped_status = splitter_.split_row(row, QuoteSyntax::kBackslash);
      if (fit_cells() && escaped_status.ok()) return {};
      // The row may be the first line of a cell with backslash escapes.
      if (escaped_status.code() == ErrorCode::kFailedPrecondition && !accepts_unclosed_quotes_) {
        status = std::move(escaped_status);
      }
    }
    if ((!is_unclosed || accepts_unclosed_quotes_) && row.find('\n') == kNotFound &&
        try_literal_quotes(row)) {
      return {};
    }
    try_syntax(row, syntax_);  // Restores the cells.
  }
  RETURN_IF_ERROR(status);
  return make_error(
      ErrorCode::kInvalidArgument, "found {} columns separated by {}; expected {}{}{}",
      cells_.size(), quote_text(separator_), column_count_,
      has_trailing_separator_ ? " and a trailing separator" : "",
      column_count_ == 1 ? " (pass another --separator if it is part of the cell)" : "");
}

Status RowSplitter::resolve_backslashes(std::string_view row) {
  if (sampled_quotes_ == pb::QUOTES_UNSET) return {};
  // The syntaxes differ only in \\, and in the \" of a row that is valid RFC 4180.
  const bool is_double = has_first_syntax_;
  if ((is_double && sampled_quotes_ == pb::QUOTES_DOUBLE) || row.find('\\') == kNotFound ||
      row.find('"') == kNotFound ||
      (row.find("\\\\") == kNotFound && !(is_double && has_escaped_quote(row)))) {
    return {};
  }
  const std::vector<std::string> first_cells(cells_.begin(), cells_.end());
  if (!try_syntax(row, QuoteSyntax::kStrictBackslash) || has_literal_quote(row, cells_)) {
    // Spark writes no backslash that escapes nothing.
    const bool is_from_r = !is_double && has_escaped_quote(row) &&
                           try_syntax(row, QuoteSyntax::kQuoteEscape) && may_be_written_by_r(row);
    return is_from_r ? Status() : split_row(row);
  }
  const auto has_backslash = [&](size_t index) {
    return index < cells_.size() && cells_[index].find('\\') != kNotFound &&
           is_quoted_cell(cells_[index], row);
  };
  const auto has_changed = [&](size_t index) {
    return index < cells_.size() && cells_[index] != first_cells[index];
  };
  const bool prefers_backslash =
      is_double ? sampled_quotes_ == pb::QUOTES_BACKSLASH : sampled_quotes_ != pb::QUOTES_DOUBLE;
  const bool has_two_readings =
      (std::ranges::any_of(used_indexes_, has_backslash) &&
       (!prefers_backslash || may_be_written_by_r(row))) ||
      (!prefers_backslash &&
       (cells_.size() != first_cells.size() || std::ranges::any_of(used_indexes_, has_changed)));
  if (!has_two_readings) return {};
  return {ErrorCode::kFailedPrecondition,
          "a backslash in a quoted cell may be ordinary text (pass --quoting double, or for R's "
          "write.table --quoting r) or an escape (pass --quoting backslash)"};
}

// Requires the cells of row. R leaves only numbers, dates, NA and logical values unquoted.
bool RowSplitter::may_be_written_by_r(std::string_view row) const {
  if (header_quotes_ != pb::HEADER_ABSENT) return header_quotes_ == pb::HEADER_QUOTED;
  return std::ranges::none_of(cells_, [&](std::string_view cell) {
    return !cell.empty() && !is_quoted_cell(cell, row) && absl::ascii_isalpha(cell.front()) &&
           !is_missing_number(cell) && cell != "Inf" && cell != "TRUE" && cell != "FALSE";
  });
}

pb::SampledQuotes RowSplitter::classify_quotes(std::string_view row) {
  const bool is_double = try_syntax(row, QuoteSyntax::kDouble);
  const bool is_backslash = try_syntax(row, QuoteSyntax::kStrictBackslash);
  bool is_literal = true;
  for (std::string_view text = row; is_literal && !text.empty();) {
    const std::string_view line = take_line(text);
    is_literal = trim_blanks(line).empty() ||
                 (is_complete_row(line, "", true) && try_syntax(line, QuoteSyntax::kNone));
  }
  // A backslash in the lines between two stray quotes does not show RFC 4180.
  if (is_literal && is_double && row.find('\n') != kNotFound && row.find("\"\"") == kNotFound) {
    return pb::QUOTES_UNKNOWN;
  }
  if (is_double != is_backslash) return is_double ? pb::QUOTES_DOUBLE : pb::QUOTES_BACKSLASH;
  if (is_double) return is_literal ? pb::QUOTES_UNKNOWN : pb::QUOTES_ENCLOSING;
  return is_literal ? pb::QUOTES_LITERAL : pb::QUOTES_UNSET;
}

std::optional<std::string_view> RowSplitter::get_label_cell() const {
  return label_index_ ? std::optional(cells_[*label_index_]) : std::nullopt;
}

bool RowSplitter::is_complete_row(std::string_view line, std::string_view known_label,
                                  bool has_stray_quotes) {
  line = trim_line(line);
  if (!try_literal_quotes(line) && !(has_stray_quotes && try_syntax(line, QuoteSyntax::kNone))) {
    return false;
  }
  const std::string_view label = get_label_cell().value_or("");
  return label == known_label || is_missing_label(label) ||
         parse_cell_number(label, has_decimal_comma_) || parse_label(label, pb::LABEL_REAL).ok();
}

Status RowSplitter::check_joined_lines(std::string_view row) {
  if (row.find('\n') == kNotFound || !split_row(row).ok()) return {};
  if (has_only_json_newlines(cells_)) return {};
  const std::string label(get_label_cell().value_or(""));
  const bool has_stray_quotes = has_literal_quote(row, cells_) ||
                                sampled_quotes_ == pb::QUOTES_UNKNOWN ||
                                sampled_quotes_ == pb::QUOTES_LITERAL;
  const auto take_complete_row = [&](std::string_view& text) {
    const std::string_view line = take_line(text);
    return !trim_blanks(line).empty() && is_complete_row(line, label, has_stray_quotes);
  };
  // Without a label, only the spacing tells punctuation from this file's separators.
  const char separator = separator_.front();
  const bool checks_spacing = !has_label_column() && splitter_.has_unpadded_separator();
  std::string_view text = row;
  const bool is_first_complete = take_complete_row(text);
  bool is_previous_complete = false;
  size_t inner_count = 0;
  size_t complete_inner_count = 0;
  for (; text.find('\n') != kNotFound; ++inner_count) {
    const bool is_prose =
        checks_spacing && has_only_padded_separators(text.substr(0, text.find('\n')), separator);
    is_previous_complete = take_complete_row(text);
    // A line of a list, as in indented JSON, also ends with an empty cell.
    complete_inner_count +=
        is_previous_complete && !is_prose && (label.empty() || get_label_cell() != "");
  }
  const bool is_last_complete =
      !trim_blanks(text).empty() && is_complete_row(text, label, has_stray_quotes);
  // An unquoted separator makes the last line malformed, but leaves the other lines rows.
  const bool has_rows_before_long_line = is_first_complete && inner_count > 0 &&
                                         complete_inner_count == inner_count &&
                                         cells_.size() > column_count_;
  // A cell in the first or the last column makes the last or the first line complete anyway.
  const bool has_inner_rows = complete_inner_count > std::max<size_t>(inner_count / 2, 1);
  if (!has_inner_rows && !has_rows_before_long_line &&
      !((is_first_complete || is_previous_complete) && is_last_complete)) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "quotes join {} lines that are also complete rows (pass --quoting none if "
                    "quotes are ordinary text, or --multiline-rows if cells contain newlines)",
                    inner_count + 2);
}

Status RowSplitter::check_row_end(std::string_view row, std::string_view text) {
  if (!detects_syntax_ || accepts_unclosed_quotes_ || !has_escaped_quote(row) ||
      try_syntax(row, QuoteSyntax::kDouble) || !split_row(row).ok()) {
    return {};
  }
  // Returns 0 unless text starts with a row in this syntax.
  const auto count_row_lines = [&](pb::Quoting quoting) -> size_t {
    const std::string_view first_row =
        trim_line(text.substr(0, find_row_end(text, separator_.front(), quoting)));
    const bool is_row = try_syntax(first_row, get_quote_syntax(quoting)) &&
                        (quoting != pb::QUOTING_DOUBLE || !has_literal_quote(first_row, cells_));
    return is_row ? std::ranges::count(first_row, '\n') + 1 : 0;
  };
  if (const size_t line_count = count_row_lines(pb::QUOTING_DOUBLE); line_count > 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the line may be a row whose quotes are escaped as \\\" (pass --quoting "
                      "backslash) or the first of {} lines of a row (pass --quoting double "
                      "--multiline-rows)",
                      line_count);
  }
  const size_t escaped_line_count = count_row_lines(pb::QUOTING_BACKSLASH);
  if (std::cmp_less_equal(escaped_line_count, std::ranges::count(row, '\n') + 1)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the line may be a row with literal quotes (pass --quoting none) or the first "
                    "of {} lines of a row whose quotes are escaped as \\\" (pass --quoting "
                    "backslash --multiline-rows)",
                    escaped_line_count);
}

bool RowSplitter::try_syntax(std::string_view row, QuoteSyntax syntax) {
  const bool is_valid = splitter_.split_row(row, syntax).ok();
  return fit_cells() && is_valid;
}

bool RowSplitter::try_literal_quotes(std::string_view line) {
  return try_syntax(line, QuoteSyntax::kLenient) ||
         (accepts_unclosed_quotes_ && try_syntax(line, QuoteSyntax::kNone));
}

// Sets cells_, and returns whether they match the columns.
bool RowSplitter::fit_cells() {
  cells_ = splitter_.get_cells();
  if (cells_.empty()) return false;
  if (accepts_trailing_separator_ && cells_.size() == column_count_ + 1 && cells_.back().empty()) {
    cells_ = cells_.first(column_count_);
    return true;
  }
  return cells_.size() >= min_cell_count_ && cells_.size() <= column_count_ &&
         !(has_trailing_separator_ && cells_.back().empty());
}

}  // namespace spotps::data
