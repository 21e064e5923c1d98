#include "data/text/cell_splitter.h"

#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

size_t skip_blanks(std::string_view text, size_t index, char separator) {
  while (index < text.size() && text[index] != separator && is_blank(text[index])) ++index;
  return index;
}

size_t find_closing_quote(std::string_view text, size_t opening_index) {
  size_t index = text.find('"', opening_index + 1);
  while (index != kNotFound && index + 1 < text.size() && text[index + 1] == '"') {
    index = text.find('"', index + 2);
  }
  return index;
}

}  // namespace

size_t find_row_end(std::string_view text, char separator) {
  const size_t line_end = text.find('\n');
  if (text.substr(0, line_end).find('"') == kNotFound) return line_end;
  size_t index = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (;; ++index) {
    index = skip_blanks(text, index, separator);
    if (index < text.size() && text[index] == '"') index = find_closing_quote(text, index);
    while (index < text.size() && text[index] != separator && text[index] != '\n') ++index;
    if (index >= text.size()) return kNotFound;
    if (text[index] == '\n') return index;
  }
}

Status CellSplitter::split_row(std::string_view row) {
  cells_.clear();
  unescaped_text_.clear();
  unescaped_text_.reserve(row.size());  // Cells point into it, so it must not reallocate.
  for (size_t index = 0; index <= row.size(); ++index) {
    const size_t begin = skip_blanks(row, index, separator_);
    if (begin == row.size() || row[begin] != '"') {
      index = std::min(row.find(separator_, begin), row.size());
      cells_.push_back(trim_blanks(row.substr(begin, index - begin)));
      continue;
    }
    const size_t end = find_closing_quote(row, begin);
    if (end == kNotFound) {
      return make_error(ErrorCode::kFailedPrecondition, "the quote in column {} is not closed",
                        cells_.size() + 1);
    }
    index = skip_blanks(row, end + 1, separator_);
    if (index < row.size() && row[index] != separator_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "text follows the closing quote in column {}; expected {}",
                        cells_.size() + 1, quote_text({&separator_, 1}));
    }
    cells_.push_back(trim_blanks(unescape_quotes(row.substr(begin + 1, end - begin - 1))));
  }
  return {};
}

std::string_view CellSplitter::unescape_quotes(std::string_view text) {
  if (text.find('"') == kNotFound) return text;
  const size_t begin = unescaped_text_.size();
  for (size_t index = 0; index < text.size(); ++index) {
    unescaped_text_.push_back(text[index]);
    if (text[index] == '"') ++index;
  }
  return std::string_view(unescaped_text_).substr(begin);
}

}  // namespace spotps::data
