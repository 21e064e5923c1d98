#include "data/text/text_decoder.h"

#include "data/text/cell_splitter.h"
#include "data/text/tokens.h"

namespace spotps::data {

size_t RowDelimiter::find_first_end(std::string_view text) const {
  return is_multiline ? find_row_end(text, separator, quoting) : text.find('\n');
}

size_t RowDelimiter::get_complete_size(std::string_view text) const {
  if (!is_multiline || text.find('"') == std::string_view::npos) return text.rfind('\n') + 1;
  size_t size = 0;
  while (const size_t row_size = find_first_end(text.substr(size)) + 1) size += row_size;
  return size;
}

RowDelimiter make_row_delimiter(const pb::InputSchema& schema, const TextHeader& header) {
  if (!header.has_multiline_rows) return {};
  const bool has_backslash_escapes =
      schema.quoting() == pb::QUOTING_DETECT && schema.sampled_quotes() == pb::QUOTES_BACKSLASH;
  return {.is_multiline = true,
          .separator = header.layout.separator().front(),
          .quoting = has_backslash_escapes ? pb::QUOTING_BACKSLASH : schema.quoting()};
}

size_t count_lines(std::string_view text) {
  size_t count = 0;
  for (size_t index = 0; (index = text.find('\n', index) + 1) != 0;) ++count;
  return count;
}

Status make_long_row_error(std::string_view row_location) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{}: the row is longer than the limit of {} bytes; check for missing newlines "
                    "or an unclosed quote",
                    row_location, kMaxRowBytes);
}

TextDecoder::TextDecoder(const pb::InputSchema& schema, const pb::TextLayout& layout,
                         pb::LabelType label_type, RowDelimiter delimiter, ReaderOptions options)
    : parser_(schema.format() == pb::FORMAT_LIBSVM
                  ? make_libsvm_parser(schema, layout, label_type)
                  : make_delimited_parser(schema, layout, label_type)),
      delimiter_(delimiter),
      builder_(options) {}

Status TextDecoder::decode_rows(std::string_view text, uint64_t& bad_row_budget,
                                RowLocator locate_row, BatchCallback callback,
                                size_t lookahead_size) {
  builder_.clear();
  for (size_t begin = 0, size = 0; begin < text.size(); begin += size) {
    if (builder_.is_full()) RETURN_IF_ERROR(builder_.flush(callback));
    const std::string_view rest = text.substr(begin);
    size = parser_->parse_regular_rows(rest, builder_);
    if (size > 0) continue;
    const std::string_view line = rest.substr(0, delimiter_.find_first_end(rest));
    if (line.size() > kMaxRowBytes) return make_long_row_error(locate_row(begin));
    size = line.size() + 1;
    const std::string_view row = trim_line(line);
    Status status = parser_->check_row_end(row, {rest.data(), rest.size() + lookahead_size});
    if (status.ok()) status = parser_->parse_row(row, builder_);
    if (status.ok()) continue;
    if (std::ranges::count(row, '\r') > 2 && row.find('\n') == std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: lines end with a carriage return alone; expected LF or CRLF line ends",
                        locate_row(begin));
    }
    // A malformed row of several lines may be several rows joined by a stray quote.
    const bool is_skippable =
        status.code() == ErrorCode::kInvalidArgument && row.find('\n') == std::string_view::npos;
    if (!is_skippable || bad_row_budget == 0) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}; the row is {}{}", locate_row(begin),
                        status.message(), quote_text(row),
                        is_skippable ? " (raise --max-bad-rows to skip malformed rows)" : "");
    }
    --bad_row_budget;
    builder_.discard_row();
    RETURN_IF_ERROR(builder_.flush(callback, 1));
  }
  return builder_.flush(callback);
}

}  // namespace spotps::data
