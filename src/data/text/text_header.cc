#include "data/text/text_header.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "data/features/format_rules.h"
#include "data/features/schema_compatibility.h"
#include "data/text/libsvm_dialect.h"
#include "data/text/row_splitter.h"
#include "data/text/text_decoder.h"
#include "data/text/text_prefix.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr int kMaxTitleRowCount = 16;
constexpr int kMaxColumnCount = 1 << 21;

// Tries the syntaxes in RowSplitter's order. column_count is 0 while it is unknown. Returns at most
// kMaxColumnCount + 1 cells.
NameList split_cells(std::string_view row, char separator, const pb::InputSchema& schema,
                     size_t column_count = 0) {
  CellSplitter splitter(separator);
  const auto try_syntax = [&](QuoteSyntax syntax, size_t cell_count) {
    return splitter.split_row(row, syntax).ok() &&
           (cell_count == 0 || splitter.get_cells().size() == cell_count);
  };
  const auto try_syntaxes = [&](size_t cell_count) {
    return try_syntax(get_quote_syntax(schema.quoting()), cell_count) ||
           (schema.quoting() == pb::QUOTING_DETECT && has_escaped_quote(row) &&
            try_syntax(QuoteSyntax::kBackslash, cell_count));
  };
  SPOTPS_CHECK(try_syntaxes(column_count) || try_syntaxes(0) ||
               try_syntax(QuoteSyntax::kLenient, 0));
  NameList cells;
  for (const std::string_view cell : splitter.get_cells()) {
    if (cells.size() > kMaxColumnCount) break;
    cells.Add(std::string(cell));
  }
  return cells;
}

NameList split_current_row(const TextPrefix& prefix, const pb::InputSchema& schema) {
  return split_cells(prefix.get_row(), detect_separator(prefix.get_row(), schema), schema);
}

int count_filled_cells(const NameList& cells) { return cells.size() - absl::c_count(cells, ""); }

// Whether cells are 0, 1, 2, ... or 1, 2, 3, ... in any order, as pandas names unnamed columns.
bool is_numbered_header(const NameList& cells) {
  const NameSet names(cells);
  const int first_number = !names.contains("0");
  const int name_count = count_filled_cells(cells);
  for (int index = 0; index < name_count; ++index) {
    if (!names.contains(fmt::to_string(first_number + index))) return false;
  }
  return name_count >= std::max(3, cells.size() - 2);
}

// A Criteo header has a name, where a row has a number or nothing, in every leading column but the
// first, which pandas leaves unnamed.
bool is_criteo_header(const NameList& cells) {
  const auto is_value = [](const std::string& cell) {
    return cell.empty() || parse_number(cell) || is_missing_number(cell);
  };
  return cells.size() >= kCriteoFieldCount &&
         (std::none_of(cells.begin() + 1, cells.begin() + kCriteoIntegerCount, is_value) ||
          is_numbered_header(cells));
}

bool names_known_columns(const NameList& cells, const pb::InputSchema& schema) {
  return !find_label_candidates(cells, schema).empty() || has_criteo_field_names(cells) ||
         (!schema.feature_columns().empty() &&
          NameSet(cells).contains_all(schema.feature_columns()));
}

// Moves the cursor to the header if only titles precede it: rows of one or two texts.
void skip_titles(TextPrefix& prefix, const pb::InputSchema& schema) {
  if (schema.format() == pb::FORMAT_LIBSVM || !schema.headerless_columns().empty()) return;
  TextPrefix candidate = prefix;
  for (int row_count = 0, title_width = 1; row_count <= kMaxTitleRowCount; ++row_count) {
    const NameList cells = split_current_row(candidate, schema);
    const bool is_comment = candidate.get_row().starts_with('#');
    if (names_known_columns(cells, schema) && (row_count == 0 || !is_comment)) {
      if (count_filled_cells(cells) > title_width) prefix = std::move(candidate);
      return;
    }
    if (!is_comment) title_width = std::max(title_width, count_filled_cells(cells));
    if (title_width > 2 || absl::c_any_of(cells, parse_number)) return;
    if (!candidate.advance_row(schema)) return;
  }
}

// Returns whether the first line of text that is not a comment starts as a LIBSVM row does. It is
// parsed only to its first feature, because text may end within the line.
bool has_libsvm_row_after_comments(std::string_view text) {
  while (!text.empty()) {
    const std::string_view row = trim_blanks(take_line(text));
    if (row.empty() || row.starts_with('#')) continue;
    return is_libsvm_row(row.substr(0, row.find_first_of(" \t", row.find(':'))));
  }
  return true;
}

Result<pb::InputFormat> detect_format(const TextPrefix& prefix, const NameList& cells,
                                      const pb::InputSchema& schema) {
  if (!schema.headerless_columns().empty()) {
    return detect_table_format(schema.headerless_columns(), schema);
  }
  if (has_column_options(schema) || has_criteo_field_names(cells)) {
    return detect_table_format(cells, schema);
  }
  const std::string_view row = prefix.get_row();
  const bool is_comment = trim_blanks(row).starts_with('#');
  if (is_comment && has_libsvm_row_after_comments(prefix.get_remainder())) return pb::FORMAT_LIBSVM;
  const bool has_criteo_width =
      cells.size() == kCriteoFieldCount || cells.size() == kCriteoFieldCount + 1 ||
      (cells.size() == kCriteoFieldCount + 2 && (cells.rbegin()->empty() || cells[0].empty()));
  const bool has_colon = !is_comment && row.find(':') != std::string_view::npos;
  if (!is_comment && is_libsvm_row(row) && (has_colon || !has_criteo_width)) {
    return pb::FORMAT_LIBSVM;
  }
  if (has_criteo_width && (!is_criteo_header(cells) || is_numbered_header(cells))) {
    return pb::FORMAT_CRITEO;
  }
  if (cells.size() == 1 && is_row_of_numbers(row)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the row {} may be LIBSVM with indexes and no values (pass --format libsvm) "
                      "or a table (pass --separator ' ' and --columns)",
                      quote_text(row));
  }
  // A malformed LIBSVM row is better reported as such than as a CSV header.
  std::string_view tokens = row;
  const bool is_vowpal_wabbit = parse_number(take_token(tokens)) && tokens.starts_with(" |");
  return (cells.size() == 1 && has_colon) || is_vowpal_wabbit ? pb::FORMAT_LIBSVM : pb::FORMAT_CSV;
}

// Returns whether the first row of a file is a header although --columns names the columns.
Result<bool> has_header_despite_columns(const NameList& cells, const pb::InputSchema& schema) {
  const NameList& names = schema.headerless_columns();
  const NameSet cell_set(cells);
  const int match_count = absl::c_count_if(names, [&](const std::string& name) {
    return !name.empty() && !parse_number(name) && cell_set.contains(name);
  });
  const std::vector<std::string> label_names = find_label_candidates(names, schema);
  if (label_names.empty() || cells.size() != names.size()) {
    return names.size() > 1 && 2 * match_count > count_filled_cells(cells);
  }
  const std::string& label = cells[absl::c_find(names, label_names[0]) - names.begin()];
  if (contains_digit(label) || label.size() <= 1 || is_missing_number(label) ||
      parse_label(label, pb::LABEL_REAL).ok()) {
    return match_count == names.size();
  }
  if (match_count == names.size()) return true;
  return make_error(ErrorCode::kInvalidArgument,
                    "label is {}; the row looks like a header with other names than --columns {}",
                    quote_text(label), absl::StrJoin(names, ","));
}

// Returns whether the file has a header.
Result<bool> detect_header(const NameList& cells, const pb::InputSchema& schema) {
  if (!schema.headerless_columns().empty()) return has_header_despite_columns(cells, schema);
  if (schema.format() == pb::FORMAT_CRITEO) return is_criteo_header(cells);
  const std::string& label_name = schema.label_column();
  // A model of reading version 0 may have taken its names from a row.
  if (!parse_number(label_name) || is_numbered_header(cells) || !schema.feature_columns().empty()) {
    return true;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "--label-column is the number {}; expected a name from the header; the first "
                    "row is {} (--columns names the columns of a file without a header)",
                    label_name, quote_text(absl::StrJoin(cells, ", ")));
}

// Without a label and with a trailing separator, a row has as many cells as a labeled one, but its
// first token is in the position of the last number.
bool has_criteo_label(const std::vector<NameList>& rows) {
  if (rows.front().size() == kCriteoFieldCount) return false;
  const auto ends_with_separator = [](const NameList& cells) {
    return cells.size() == kCriteoFieldCount + 1 && cells.rbegin()->empty();
  };
  const auto has_shifted_token = [](const NameList& cells) {
    return cells[kCriteoIntegerCount].size() == 8;
  };
  return !absl::c_all_of(rows, ends_with_separator) ||
         2 * absl::c_count_if(rows, has_shifted_token) <= std::ssize(rows);
}

// Prediction ignores labels, so it would score a title or a row of units, and shift every later
// line.
Status check_first_label(const std::vector<NameList>& rows, const pb::InputSchema& schema,
                         const pb::TextLayout& layout) {
  const std::vector<Column> columns = make_columns(schema, layout);
  const int index = std::ranges::find(columns, ColumnType::kLabel, &Column::type) - columns.begin();
  const auto has_label = [&](const NameList& cells) {
    return index < cells.size() && parse_label(cells[index], pb::LABEL_REAL).ok();
  };
  if (rows.empty() || index >= rows[0].size() ||
      2 * absl::c_count_if(rows, has_label) <= std::ssize(rows)) {
    return {};
  }
  const std::string& label = rows[0][index];
  if (has_label(rows[0]) || is_missing_label(label)) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the first row has the label {}, as a title or a row of units would; expected a "
      "number or an empty cell; the row is {}",
      quote_text(label), quote_text(absl::StrJoin(rows[0], layout.separator())));
}

// With --columns the cursor's row is one line, which has no separator if its first cell continues.
char detect_table_separator(const TextPrefix& prefix, const pb::InputSchema& schema) {
  const char line_separator = detect_separator(prefix.get_row(), schema);
  const std::string_view text = prefix.get_remainder();
  const auto fits_columns = [&](char separator) {
    CellSplitter splitter(separator);
    const std::string_view row = text.substr(0, find_row_end(text, separator, schema.quoting()));
    return splitter.split_row(trim_line(row), get_quote_syntax(schema.quoting())).ok() &&
           std::ssize(splitter.get_cells()) == schema.headerless_columns_size();
  };
  if (schema.headerless_columns_size() <= 1 ||
      split_cells(prefix.get_row(), line_separator, schema).size() ==
          schema.headerless_columns_size()) {
    return line_separator;
  }
  const std::string separators = schema.separator() + "\t,;|";
  const auto match = absl::c_find_if(separators, fits_columns);
  return match == separators.end() ? line_separator : *match;
}

Status parse_table_header(const TextPrefix& prefix, pb::LabelType label_type,
                          const pb::InputSchema& schema, TextHeader& header) {
  const char separator = detect_table_separator(prefix, schema);
  const std::vector<std::string_view> lines = prefix.get_lines();
  std::vector<NameList> rows;
  rows.reserve(lines.size());
  for (const std::string_view line : lines) {
    rows.push_back(split_cells(line, separator, schema));
  }
  if (rows.front().size() > kMaxColumnCount) {
    return make_error(ErrorCode::kInvalidArgument, "the row has more than the limit of {} columns",
                      kMaxColumnCount);
  }
  pb::TextLayout& layout = header.layout;
  layout.set_separator(std::string(1, separator));
  ASSIGN_OR_RETURN(const bool has_header, detect_header(rows.front(), schema));
  *layout.mutable_column_names() = has_header ? rows.front() : schema.headerless_columns();
  int column_count = layout.column_names_size();
  const bool has_sampled_quotes =
      schema.format() == pb::FORMAT_CSV && schema.sampled_quotes() != pb::QUOTES_UNSET;
  if (has_sampled_quotes && !has_header) layout.set_header_quotes(pb::HEADER_ABSENT);
  if (has_header) {
    CellSplitter splitter(separator);
    RETURN_IF_ERROR(splitter.split_row(prefix.get_row(), get_quote_syntax(schema.quoting())));
    const auto is_quoted = [&](std::string_view name) {
      return name.empty() || is_quoted_cell(name, prefix.get_row());
    };
    if (has_sampled_quotes && absl::c_all_of(splitter.get_cells(), is_quoted)) {
      layout.set_header_quotes(pb::HEADER_QUOTED);
    }
    header.data_offset = prefix.get_row_end_offset();
    rows.erase(rows.begin());
  } else if (column_count == 0) {
    layout.set_has_label(label_type != pb::LABEL_IGNORED || has_criteo_label(rows));
    column_count = kCriteoFieldCount + layout.has_label();
  }
  const auto has_trailing_separator = [&](const NameList& cells) {
    return cells.size() == column_count + 1 && cells.rbegin()->empty();
  };
  for (size_t index = 0; index < rows.size(); ++index) {
    rows[index] = split_cells(lines[index + has_header], separator, schema, column_count);
  }
  layout.set_has_trailing_separator(2 * absl::c_count_if(rows, has_trailing_separator) >
                                    std::ssize(rows));
  if (has_header && schema.format() == pb::FORMAT_CSV && !schema.multiline_rows()) {
    RETURN_IF_ERROR(RowSplitter(schema, layout).check_joined_lines(prefix.get_row()));
  }
  if (label_type != pb::LABEL_IGNORED || rows.empty()) return {};
  // A line with an unclosed quote is only a part of its row.
  const Status status = RowSplitter(schema, layout).split_row(trim_line(lines[has_header]));
  return status.code() == ErrorCode::kFailedPrecondition ? Status()
                                                         : check_first_label(rows, schema, layout);
}

// A file of another format is better reported as such than as a header that lacks columns.
Status check_is_not_other_format(const TextPrefix& prefix, const pb::InputSchema& schema) {
  const NameList cells = split_current_row(prefix, schema);
  if (schema.format() != pb::FORMAT_CSV || schema.feature_columns().empty() ||
      schema.is_declared() || !schema.headerless_columns().empty() ||
      names_known_columns(cells, schema)) {
    return {};
  }
  const Result<pb::InputFormat> format = detect_format(prefix, cells, {});
  if (!format.ok() || *format == pb::FORMAT_CSV) return {};
  pb::InputSchema file_schema;
  file_schema.set_format(*format);
  return check_same_keys(schema, file_schema);
}

Status parse_header(const TextPrefix& prefix, pb::LabelType label_type, pb::InputSchema& schema,
                    TextHeader& header) {
  if (schema.format() == pb::FORMAT_DETECT) {
    ASSIGN_OR_RETURN(const pb::InputFormat format,
                     detect_format(prefix, split_current_row(prefix, schema), schema));
    schema.set_format(format);
  }
  RETURN_IF_ERROR(check_is_not_other_format(prefix, schema));
  RETURN_IF_ERROR(check_format_options(schema));
  header.layout.set_version(kLayoutVersion);
  return schema.format() == pb::FORMAT_LIBSVM
             ? detect_libsvm_dialect(prefix.get_lines(), schema, label_type, header.layout)
             : parse_table_header(prefix, label_type, schema, header);
}

}  // namespace

Result<TextHeader> read_text_header(const pb::InputFile& file, object_store::ByteSource& source,
                                    pb::LabelType label_type, pb::InputSchema& schema) {
  ASSIGN_OR_RETURN(const auto stream, ByteStream::open(file, source));
  ASSIGN_OR_RETURN(TextPrefix prefix, TextPrefix::read(*stream, schema));
  TextHeader header;
  header.is_empty = trim_blanks(prefix.get_row()).empty() && prefix.get_size() <= kMaxRowBytes;
  if (header.is_empty) return header;
  header.is_compressed = stream->is_compressed();
  Status status = prefix.check_file_type();
  const bool is_too_long = prefix.get_row_end_offset() > kMaxRowBytes + 1;
  if (status.ok() && !is_too_long) skip_titles(prefix, schema);
  header.location = fmt::format("{}:{}", object_store::redact_location(file.location()),
                                prefix.get_line_number());
  if (status.ok() && is_too_long) return make_long_row_error(header.location);
  if (status.ok()) status = parse_header(prefix, label_type, schema, header);
  if (status.ok()) return header;
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", header.location, status.message());
}

}  // namespace spotps::data
