#include "data/text/text_prefix.h"

#include <absl/algorithm/container.h>

#include "data/text/cell_splitter.h"
#include "data/text/text_decoder.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr size_t kNotFound = std::string_view::npos;
constexpr size_t kMinPrefixSize = 16 << 10;

Status check_signature(std::string_view text) {
  constexpr std::pair<std::string_view, std::string_view> kSignatures[] = {
      {"\xff\xfe", "UTF-16 or UTF-32 text; save it as UTF-8"},
      {"\xfe\xff", "UTF-16 text; save it as UTF-8"},
      {"PK\x03\x04", "a ZIP archive or a spreadsheet; extract it, or save it as CSV"},
      {"\x04\x22\x4d\x18", "compressed with LZ4; use gzip, zstd or plain text"},
      {"\xfd"
       "7zXZ",
       "compressed with xz; use gzip, zstd or plain text"},
      {"PAR1\x15", "a compressed Parquet file; decompress it"},
      {"\x89SPOTPS\n", "a compressed file of the binary format; decompress it"}};
  for (const auto& [signature, description] : kSignatures) {
    if (text.starts_with(signature)) {
      return make_error(ErrorCode::kInvalidArgument, "the file is {}", description);
    }
  }
  if (text.starts_with("BZh") && text.size() > 4 && text.substr(4).starts_with("1AY&SY")) {
    return {ErrorCode::kInvalidArgument,
            "the file is compressed with bzip2; use gzip, zstd or plain text"};
  }
  if (text.size() > 262 && text.substr(257, 5) == "ustar") {
    return {ErrorCode::kInvalidArgument, "the file is a tar archive; extract it"};
  }
  return {};
}

Status check_first_row(std::string_view row) {
  if (row.find('\0') != kNotFound) {
    return {ErrorCode::kInvalidArgument,
            "the first row contains NUL bytes, as UTF-16 text and binary files do; expected UTF-8"};
  }
  if (row.find('\r') != kNotFound && row.find('\n') == kNotFound) {
    return {ErrorCode::kInvalidArgument,
            "lines end with a carriage return alone; expected LF or CRLF line ends"};
  }
  return {};
}

}  // namespace

Result<TextPrefix> TextPrefix::read(ByteStream& stream, const pb::InputSchema& schema) {
  TextPrefix prefix;
  while (prefix.text_.size() <= kMaxRowBytes) {
    const size_t size = std::max(prefix.text_.size(), kMinPrefixSize);
    ASSIGN_OR_RETURN(const size_t read_size, stream.append_to(prefix.text_, size));
    prefix.is_whole_file_ = read_size < size;
    if (prefix.find_row(schema) || prefix.is_whole_file_) break;
  }
  return prefix;
}

Status TextPrefix::check_file_type() const {
  RETURN_IF_ERROR(check_signature(text_));
  return check_first_row(get_row());
}

bool TextPrefix::advance_row(const pb::InputSchema& schema) {
  if (get_row_end_offset() == text_.size()) return false;
  row_begin_ = get_row_end_offset();
  return find_row(schema) || is_whole_file_;
}

std::string_view TextPrefix::get_row() const {
  return trim_line(get_remainder().substr(0, row_end_ - row_begin_));
}

size_t TextPrefix::get_line_number() const {
  return count_lines(std::string_view(text_).substr(0, row_begin_)) + 1;
}

std::vector<std::string_view> TextPrefix::get_lines() const {
  std::vector<std::string_view> lines = {get_row()};
  std::string_view text = std::string_view(text_).substr(get_row_end_offset());
  if (!is_whole_file_) text = text.substr(0, text.rfind('\n') + 1);
  while (!text.empty()) {
    const std::string_view line = take_line(text);
    if (!trim_blanks(line).empty()) lines.push_back(line);
  }
  return lines;
}

// Moves the cursor over blank rows. Returns false if text_ ends before the row does.
bool TextPrefix::find_row(const pb::InputSchema& schema) {
  for (;; row_begin_ = row_end_ + 1) {
    row_end_ = std::min(text_.find('\n', row_begin_), text_.size());
    if (row_end_ == text_.size()) return false;
    if (get_row().find_first_not_of(" \t,;|") != kNotFound) break;
  }
  if (schema.format() != pb::FORMAT_CSV && schema.format() != pb::FORMAT_DETECT) return true;
  // Only a header is read as a whole. A row's unclosed quote may be literal text.
  if (!schema.headerless_columns().empty()) return true;
  const size_t row_size =
      find_row_end(get_remainder(), detect_separator(get_row(), schema), schema.quoting());
  row_end_ = row_size == kNotFound ? text_.size() : row_begin_ + row_size;
  return row_size != kNotFound;
}

char detect_separator(std::string_view line, const pb::InputSchema& schema) {
  const auto count_cells = [&](char separator) {
    CellSplitter splitter(separator);
    const bool is_literal = schema.quoting() == pb::QUOTING_NONE;
    // A quoted cell that is malformed or continues on the next line counts too.
    const Status status =
        splitter.split_row(line, is_literal ? QuoteSyntax::kNone : QuoteSyntax::kDouble);
    return splitter.get_cells().size() + !status.ok();
  };
  const std::string separators = schema.separator() + "\t,;|";
  if (!schema.separator().empty() && count_cells(separators.front()) > 1) return separators.front();
  if (schema.headerless_columns_size() == 1) return separators.front();
  const auto fits_columns = [&](char separator) {
    return std::cmp_equal(count_cells(separator), schema.headerless_columns_size());
  };
  if (const auto match = absl::c_find_if(separators, fits_columns); match != separators.end()) {
    return *match;
  }
  return *absl::c_max_element(
      separators, [&](char left, char right) { return count_cells(left) < count_cells(right); });
}

}  // namespace spotps::data
