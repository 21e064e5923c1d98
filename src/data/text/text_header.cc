#include "data/text/text_header.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "data/byte_stream.h"
#include "data/feature_keys.h"
#include "data/text/cell_splitter.h"
#include "data/text/columns.h"
#include "data/text/text_decoder.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

using Cells = std::span<const std::string_view>;

constexpr size_t kNotFound = std::string_view::npos;
constexpr std::string_view kSeparators = "\t,;|";

// The start of a file, up to its first row that is not blank.
struct Prefix {
  std::string text;
  size_t row_begin = 0;
  size_t row_end = 0;  // The index of the row's newline, or text.size().

  std::string_view get_row() const {
    return trim_line(std::string_view(text).substr(row_begin, row_end - row_begin));
  }
  size_t get_line_number() const {
    return count_lines(std::string_view(text).substr(0, row_begin)) + 1;
  }
};

Status check_file_type(std::string_view text) {
  constexpr std::pair<std::string_view, std::string_view> kSignatures[] = {
      {"\xff\xfe", "UTF-16 or UTF-32 text; save it as UTF-8"},
      {"\xfe\xff", "UTF-16 text; save it as UTF-8"},
      {"PK\x03\x04", "a ZIP archive or a spreadsheet; extract it, or save it as CSV"},
      {"\x04\x22\x4d\x18", "compressed with LZ4; use gzip, zstd or plain text"},
      {"\xfd"
       "7zXZ",
       "compressed with xz; use gzip, zstd or plain text"},
      {"PAR1\x15", "a Parquet file; export it as CSV"},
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

char detect_separator(std::string_view line, const pb::InputSchema& schema) {
  if (!schema.separator().empty()) return schema.separator().front();
  const auto count_cells = [&](char separator) {
    CellSplitter splitter(separator);
    // A quoted cell that continues on the next line counts too.
    const bool has_open_cell = splitter.split_row(line).code() == ErrorCode::kFailedPrecondition;
    return splitter.get_cells().size() + has_open_cell;
  };
  return *absl::c_max_element(
      kSeparators, [&](char left, char right) { return count_cells(left) < count_cells(right); });
}

// Sets the row's bounds in prefix. Returns false if prefix.text ends before the row does.
bool find_first_row(Prefix& prefix, const pb::InputSchema& schema) {
  const std::string_view text = prefix.text;
  for (;; prefix.row_begin = prefix.row_end + 1) {
    prefix.row_end = std::min(text.find('\n', prefix.row_begin), text.size());
    if (prefix.row_end == text.size()) return false;
    if (prefix.get_row().find_first_not_of(" \t,;|") != kNotFound) break;
  }
  if (schema.format() != pb::FORMAT_CSV && schema.format() != pb::FORMAT_DETECT) return true;
  const size_t row_size =
      find_row_end(text.substr(prefix.row_begin), detect_separator(prefix.get_row(), schema));
  prefix.row_end = row_size == kNotFound ? text.size() : prefix.row_begin + row_size;
  return row_size != kNotFound;
}

Result<Prefix> read_prefix(ByteStream& stream, const pb::InputSchema& schema) {
  Prefix prefix;
  while (prefix.text.size() <= kMaxRowBytes) {
    ASSIGN_OR_RETURN(const size_t read_size,
                     stream.append_to(prefix.text, std::max<size_t>(prefix.text.size(), 4096)));
    if (find_first_row(prefix, schema) || read_size == 0) break;
  }
  return prefix;
}

bool is_libsvm_row(std::string_view row) {
  BatchBuilder builder;
  const std::string padded_row = std::string(row) + std::string(kTextPadding, '\0');
  return make_libsvm_parser(pb::LABEL_IGNORED)
      ->parse_row({padded_row.data(), row.size()}, builder)
      .ok();
}

// Returns whether the first line of text that is not a comment starts as a LIBSVM row does. It is
// parsed only to its first feature, because text may end within the line.
bool has_libsvm_row_after_comments(std::string_view text) {
  for (const auto line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    const std::string_view row = trim_blanks(trim_line({line.data(), line.size()}));
    if (row.empty() || row.starts_with('#')) continue;
    return is_libsvm_row(row.substr(0, row.find_first_of(" \t", row.find(':'))));
  }
  return true;
}

// A Criteo header has a name, where a row has a number or nothing, in every leading column but the
// first, which pandas leaves unnamed.
bool is_criteo_header(Cells cells) {
  return cells.size() >= kCriteoFieldCount &&
         absl::c_none_of(cells.subspan(1, kCriteoIntegerCount - 1),
                         [](std::string_view cell) { return cell.empty() || parse_number(cell); });
}

void add_column_names(Cells cells, pb::TextLayout& layout) {
  for (const std::string_view cell : cells) layout.add_column_names(std::string(cell));
}

// As Criteo, a header's other columns would be dropped; as CSV, its numbers would be categories.
Status check_only_criteo_columns(const pb::TextLayout& layout) {
  pb::InputSchema schema;
  schema.set_format(pb::FORMAT_CRITEO);
  for (const Column& column : make_columns(schema, layout)) {
    if (column.type != ColumnType::kIgnored || column.name.empty()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the header has the Criteo columns and also {}; pass --format criteo to "
                      "ignore the other columns, or --format csv to use every column",
                      quote_text(column.name));
  }
  return {};
}

Result<pb::InputFormat> detect_format(const Prefix& prefix, Cells cells,
                                      const pb::InputSchema& schema) {
  if (has_column_options(schema)) return pb::FORMAT_CSV;
  pb::TextLayout layout;
  add_column_names(cells, layout);
  if (has_criteo_field_names(layout)) {
    RETURN_IF_ERROR(check_only_criteo_columns(layout));
    return pb::FORMAT_CRITEO;
  }
  const std::string_view row = prefix.get_row();
  const bool is_comment = trim_blanks(row).starts_with('#');
  if (is_comment && has_libsvm_row_after_comments(prefix.text)) return pb::FORMAT_LIBSVM;
  // A row with a trailing separator is better reported as such than as a CSV header.
  const bool has_criteo_width = cells.size() == kCriteoFieldCount ||
                                cells.size() == kCriteoFieldCount + 1 ||
                                (cells.size() == kCriteoFieldCount + 2 && cells.back().empty());
  const bool has_colon = !is_comment && row.find(':') != kNotFound;
  if (!is_comment && is_libsvm_row(row) && (has_colon || !has_criteo_width))
    return pb::FORMAT_LIBSVM;
  if (has_criteo_width && !is_criteo_header(cells)) return pb::FORMAT_CRITEO;
  // A malformed LIBSVM row is better reported as such than as a CSV header.
  return cells.size() == 1 && has_colon ? pb::FORMAT_LIBSVM : pb::FORMAT_CSV;
}

Status parse_header(const Prefix& prefix, pb::LabelType label_type, pb::InputSchema& schema,
                    TextHeader& header) {
  const std::string_view row = prefix.get_row();
  RETURN_IF_ERROR(check_file_type(prefix.text));
  RETURN_IF_ERROR(check_first_row(row));
  const char separator = detect_separator(row, schema);
  CellSplitter splitter(separator);
  const Status split_status = splitter.split_row(row);
  const Cells cells = splitter.get_cells();
  if (schema.format() == pb::FORMAT_DETECT) {
    ASSIGN_OR_RETURN(const pb::InputFormat format, detect_format(prefix, cells, schema));
    schema.set_format(format);
  }
  const bool is_csv = schema.format() == pb::FORMAT_CSV;
  if (!is_csv && has_column_options(schema)) {
    return {ErrorCode::kInvalidArgument,
            "--label-column, --ignore-columns, --numeric-columns and --real-columns require "
            "--format csv"};
  }
  if (schema.format() == pb::FORMAT_LIBSVM) return {};
  header.layout.set_separator(std::string(1, separator));
  header.layout.set_has_label(label_type != pb::LABEL_IGNORED || cells.size() != kCriteoFieldCount);
  if (!is_csv && !is_criteo_header(cells)) return {};
  RETURN_IF_ERROR(split_status);
  add_column_names(cells, header.layout);
  header.data_offset = std::min(prefix.row_end + 1, prefix.text.size());
  return resolve_columns(header.layout, label_type, schema);
}

bool has_quoted_newline(std::string_view text, char separator) {
  if (text.find('"') == kNotFound) return false;
  for (size_t line_end = 0; (line_end = text.find('\n')) != kNotFound;) {
    if (find_row_end(text.substr(0, line_end + 1), separator) == kNotFound) return true;
    text.remove_prefix(line_end + 1);
  }
  return false;
}

}  // namespace

Result<TextHeader> read_text_header(const pb::InputFile& file, pb::LabelType label_type,
                                    pb::InputSchema& schema) {
  ASSIGN_OR_RETURN(const auto stream, ByteStream::open(file));
  ASSIGN_OR_RETURN(const Prefix prefix, read_prefix(*stream, schema));
  const std::string row_location = fmt::format(
      "{}:{}", object_store::redact_location(file.location()), prefix.get_line_number());
  TextHeader header;
  header.is_empty = trim_blanks(prefix.get_row()).empty() && prefix.text.size() <= kMaxRowBytes;
  if (header.is_empty) return header;
  header.is_compressed = stream->is_compressed();
  if (prefix.row_end > kMaxRowBytes && check_first_row(prefix.get_row()).ok()) {
    return make_long_row_error(row_location);
  }
  const Status status = parse_header(prefix, label_type, schema, header);
  if (status.ok()) return header;
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", row_location, status.message());
}

Result<bool> detect_multiline_rows(const pb::InputFile& file, const TextHeader& header,
                                   uint64_t sample_size) {
  ASSIGN_OR_RETURN(const auto source, open_input_file(file));
  const uint64_t data_size = file.byte_count() - header.data_offset;
  const uint64_t sample_count = data_size <= sample_size ? 1 : 8;
  std::string text(std::min(data_size, sample_size / sample_count), '\0');
  for (uint64_t index = 0; index < sample_count && !text.empty(); ++index) {
    RETURN_IF_ERROR(source->read_at(header.data_offset + data_size / sample_count * index, text));
    const size_t line_begin = index == 0 ? 0 : text.find('\n') + 1;
    if (has_quoted_newline(std::string_view(text).substr(line_begin),
                           header.layout.separator().front())) {
      return true;
    }
  }
  return false;
}

}  // namespace spotps::data
