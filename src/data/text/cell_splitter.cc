#include "data/text/cell_splitter.h"

#include "data/text/separator_scan.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

size_t skip_blanks(std::string_view text, size_t index, char separator) {
  while (index < text.size() && text[index] != separator && is_blank(text[index])) ++index;
  return index;
}

bool has_backslash_escapes(QuoteSyntax syntax) {
  return syntax == QuoteSyntax::kBackslash || syntax == QuoteSyntax::kStrictBackslash;
}

size_t find_closing_quote(std::string_view text, size_t opening_index, QuoteSyntax syntax) {
  if (has_backslash_escapes(syntax)) {
    for (size_t index = opening_index + 1; index < text.size(); ++index) {
      if (text[index] == '"') return index;
      if (text[index] != '\\' || ++index == text.size()) continue;
      if (syntax == QuoteSyntax::kStrictBackslash && text[index] != '"' && text[index] != '\\')
        break;
    }
    return kNotFound;
  }
  size_t index = text.find('"', opening_index + 1);
  if (syntax == QuoteSyntax::kQuoteEscape) {
    while (index != kNotFound && text[index - 1] == '\\') index = text.find('"', index + 1);
    return index;
  }
  while (index != kNotFound && index + 1 < text.size() && text[index + 1] == '"') {
    index = text.find('"', index + 2);
  }
  return index;
}

size_t find_unquoted_newline(std::string_view text, char separator, QuoteSyntax syntax) {
  size_t index = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (;; ++index) {
    index = skip_blanks(text, index, separator);
    if (index < text.size() && text[index] == '"') index = find_closing_quote(text, index, syntax);
    while (index < text.size() && text[index] != separator && text[index] != '\n') ++index;
    if (index >= text.size()) return kNotFound;
    if (text[index] == '\n') return index;
  }
}

}  // namespace

QuoteSyntax get_quote_syntax(pb::Quoting quoting) {
  if (quoting == pb::QUOTING_NONE) return QuoteSyntax::kNone;
  if (quoting == pb::QUOTING_R) return QuoteSyntax::kQuoteEscape;
  return quoting == pb::QUOTING_BACKSLASH ? QuoteSyntax::kBackslash : QuoteSyntax::kDouble;
}

size_t find_row_end(std::string_view text, char separator, pb::Quoting quoting) {
  const size_t line_end = text.find('\n');
  const std::string_view line = text.substr(0, line_end + 1);
  if (quoting == pb::QUOTING_NONE || line.find('"') == kNotFound) return line_end;
  if (quoting == pb::QUOTING_DETECT && has_escaped_quote(line) &&
      CellSplitter(separator)
          .split_row(trim_line(line.substr(0, line_end)), QuoteSyntax::kBackslash)
          .ok()) {
    return line_end;
  }
  return find_unquoted_newline(text, separator, get_quote_syntax(quoting));
}

bool is_quoted_cell(std::string_view cell, std::string_view row) {
  // The text of a cell with an escape is a copy.
  if (std::less()(cell.data(), row.data()) || !std::less()(cell.data(), row.data() + row.size())) {
    return true;
  }
  const std::string_view prefix = row.substr(0, cell.data() - row.data());
  return prefix.substr(0, prefix.find_last_not_of(' ') + 1).ends_with('"');
}

Status CellSplitter::split_row(std::string_view row, QuoteSyntax syntax) {
  has_unpadded_separator_ = false;
  if (syntax == QuoteSyntax::kNone || row.find('"') == kNotFound) {
    split_literal_row(row);
    return {};
  }
  cells_.clear();
  unescaped_text_.clear();
  unescaped_text_.reserve(row.size());  // Cells point into it, so it must not reallocate.
  for (size_t index = 0; index <= row.size(); ++index) {
    has_unpadded_separator_ |= index > 0 && index < row.size() && row[index] != ' ';
    const size_t begin = skip_blanks(row, index, separator_);
    if (begin < row.size() && row[begin] == '"' && syntax != QuoteSyntax::kNone) {
      const size_t end = find_closing_quote(row, begin, syntax);
      if (end != kNotFound) index = skip_blanks(row, end + 1, separator_);
      if (end != kNotFound && (index == row.size() || row[index] == separator_)) {
        cells_.push_back(
            trim_blanks(unescape_quotes(row.substr(begin + 1, end - begin - 1), syntax)));
        continue;
      }
      if (syntax != QuoteSyntax::kLenient) return make_quote_error(end != kNotFound);
    }
    index = std::min(row.find(separator_, begin), row.size());
    cells_.push_back(trim_blanks(row.substr(begin, index - begin)));
  }
  return {};
}

void CellSplitter::split_literal_row(std::string_view row) {
  // Overwriting the previous row's cells is faster than appending.
  size_t count = 0;
  visit_parts(row, separator_, [&](std::string_view cell) {
    if (count == cells_.size()) cells_.emplace_back();
    cells_[count++] = cell;
    return true;
  });
  cells_.resize(count);
  if (row.find(' ') == kNotFound && (separator_ == '\t' || row.find('\t') == kNotFound)) return;
  for (std::string_view& cell : cells_) cell = trim_blanks(cell);
}

Status CellSplitter::make_quote_error(bool is_closed) const {
  if (!is_closed) {
    return make_error(ErrorCode::kFailedPrecondition, "the quote in column {} is not closed",
                      cells_.size() + 1);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "text follows the closing quote in column {}; expected {}", cells_.size() + 1,
                    quote_text({&separator_, 1}));
}

std::string_view CellSplitter::unescape_quotes(std::string_view text, QuoteSyntax syntax) {
  const char escape =
      has_backslash_escapes(syntax) || syntax == QuoteSyntax::kQuoteEscape ? '\\' : '"';
  if (text.find(escape) == kNotFound) return text;
  const size_t begin = unescaped_text_.size();
  for (size_t index = 0; index < text.size(); ++index) {
    index +=
        text[index] == escape && index + 1 < text.size() &&
        (text[index + 1] == '"' || (text[index + 1] == escape && has_backslash_escapes(syntax)));
    unescaped_text_.push_back(text[index]);
  }
  return std::string_view(unescaped_text_).substr(begin);
}

}  // namespace spotps::data
