#include <absl/algorithm/container.h>

#include <algorithm>

#include "data/features/feature_encoder.h"
#include "data/features/kept_cells.h"
#include "data/text/criteo_fast_path.h"
#include "data/text/row_parser.h"
#include "data/text/row_splitter.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

using Cells = std::span<const std::string_view>;

class DelimitedParser final : public RowParser {
 public:
  DelimitedParser(const pb::InputSchema& schema, const pb::TextLayout& layout,
                  pb::LabelType label_type)
      : is_criteo_(schema.format() == pb::FORMAT_CRITEO),
        checks_multiline_rows_(!is_criteo_ && !schema.multiline_rows()),
        scores_empty_rows_(label_type == pb::LABEL_IGNORED && !schema.skips_empty_rows()),
        layout_(layout),
        label_type_(label_type),
        splitter_(schema, layout),
        encoder_(schema, make_columns(schema, layout), label_type),
        header_names_(layout.column_names()) {
    // A row with a valid label is neither empty nor a header, unless the label's name is one.
    has_unquoted_path_ = !is_criteo_ && layout.version() > 0 && !layout.has_trailing_separator() &&
                         !schema.skips_empty_rows() &&
                         !parse_label(schema.label_column(), label_type).ok();
    if (is_published_criteo_order(make_columns(schema, layout)) && schema.crosses().empty() &&
        !layout.has_trailing_separator()) {
      regular_row_parser_ = select_regular_row_parser();
    }
    // The inspection of the file has reported a missing column.
    if (auto indexes = find_kept_columns(schema, layout); indexes.ok()) {
      kept_indexes_ = *std::move(indexes);
    }
  }

  size_t parse_regular_rows(std::string_view text, BatchBuilder& builder) override {
    if (!kept_indexes_.empty()) return 0;
    if (regular_row_parser_ == nullptr)
      return has_unquoted_path_ ? parse_unquoted_rows(text, builder) : 0;
    const size_t size = regular_row_parser_(text, layout_.separator().front(), builder);
    builder.assign_fields_from_keys();
    return size;
  }

  Status parse_row(std::string_view row, BatchBuilder& builder) override {
    if (checks_multiline_rows_) RETURN_IF_ERROR(splitter_.check_joined_lines(row));
    const Status split_status = splitter_.split_row(row);
    if (split_status.ok()) RETURN_IF_ERROR(splitter_.resolve_backslashes(row));
    const Cells cells = splitter_.get_cells();
    const bool has_quote_error = !split_status.ok() && row.find('"') != std::string_view::npos;
    if (!has_quote_error && absl::c_all_of(cells, std::mem_fn(&std::string_view::empty))) {
      return is_example_without_cells(cells.size()) ? add_row({}, builder) : Status();
    }
    if (is_repeated_header(cells)) return check_header_is_no_example();
    const std::string_view label = split_status.ok() ? splitter_.get_label_cell().value_or("") : "";
    if (!contains_digit(label)) RETURN_IF_ERROR(check_row_without_number_label(cells, label));
    if (!split_status.ok()) return explain_split_error(row, split_status);
    return add_row(cells, builder);
  }

  Status check_row_end(std::string_view row, std::string_view text) override {
    return is_criteo_ ? Status() : splitter_.check_row_end(row, text);
  }

 private:
  Status add_row(Cells cells, BatchBuilder& builder) {
    RETURN_IF_ERROR(encoder_.add_text_row(cells, builder));
    if (kept_indexes_.empty()) return {};
    std::string text;
    for (const size_t index : kept_indexes_) {
      if (index < cells.size()) append_kept_cell(cells[index], text);
      text += '\t';
    }
    text.pop_back();
    builder.add_kept_text(std::move(text));
    return {};
  }

  size_t parse_unquoted_rows(std::string_view text, BatchBuilder& builder) {
    const char separator = layout_.separator().front();
    size_t size = 0;
    for (size_t end = 0;
         !builder.is_full() && (end = text.find('\n', size)) != std::string_view::npos;
         size = end + 1) {
      const std::string_view line = text.substr(size, end - size);
      if (line.size() > kMaxRowBytes || line.find('"') != std::string_view::npos ||
          !encoder_.add_unquoted_row(trim_line(line), separator, builder)) {
        break;
      }
    }
    return size;
  }

  // Training skips the empty rows that spreadsheets write, since they have no label. Prediction
  // must score them, or every later prediction would be paired with the wrong row. A blank line is
  // such a row only in a table of one column.
  bool is_example_without_cells(size_t cell_count) const {
    return scores_empty_rows_ && (cell_count > 1 || encoder_.get_columns().size() == 1);
  }

  // In a table of one column, the column's name is also a possible value.
  bool is_repeated_header(Cells cells) const {
    return cells.size() > 1 &&
           std::ranges::equal(cells, layout_.column_names(), equals_ignoring_case);
  }

  // An indicator column holds its own name, so only a label or a typed column rules out an example.
  Status check_header_is_no_example() const {
    const auto excludes_own_name = [&](const Column& column) {
      return (column.is_feature() && column.type != ColumnType::kCategorical) ||
             column.boolean_spelling != nullptr || column.has_times || column.has_numbers ||
             (column.buckets_fractions && encoder_.get_reading_version() < 3);
    };
    if (splitter_.has_label_column() || absl::c_any_of(encoder_.get_columns(), excludes_own_name)) {
      return {};
    }
    return {ErrorCode::kFailedPrecondition,
            "the row may be a repeated header (remove it) or an example whose cells equal the "
            "column names (add a label column, which may be empty)"};
  }

  // Concatenated files may have different headers. The rows after one must not be read by the
  // first.
  Status check_row_without_number_label(Cells cells, std::string_view label) const {
    if (layout_.version() == 0) {  // It lacks the labels "t" and "f".
      return label.size() == 1 ? make_label_error(label, label_type_) : Status();
    }
    NameSet names;
    size_t name_count = 0;
    for (size_t index = 0; index < cells.size() && 2 * (index - name_count) < cells.size();
         ++index) {
      const std::string_view cell = cells[index];
      name_count += !cell.empty() && header_names_.contains(cell) && !parse_number(cell) &&
                    names.insert(cell);
    }
    if ((name_count < 2 || 2 * name_count <= cells.size()) &&
        (is_criteo_ || !is_customary_label_name(label))) {
      return {};
    }
    return {ErrorCode::kFailedPrecondition,
            "the row looks like a second header that differs from the first; if so, pass its rows "
            "as another file"};
  }

  Status explain_split_error(std::string_view row, const Status& status) const {
    if (is_criteo_) return {ErrorCode::kInvalidArgument, status.message()};
    // The cell's first line may have been accepted as a row with a literal quote.
    const bool may_end_quoted_cell =
        splitter_.accepts_unclosed_quotes() && absl::c_count(row, '"') % 2 == 1;
    if (status.code() != ErrorCode::kFailedPrecondition && !may_end_quoted_cell &&
        row.find('\n') == std::string_view::npos) {
      return status;
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} (if cells contain newlines, pass --multiline-rows; if quotes are ordinary "
        "text, --quoting none; if they are escaped as \\\", --quoting backslash)",
        status.message());
  }

  bool is_criteo_;
  bool checks_multiline_rows_;
  bool scores_empty_rows_;
  bool has_unquoted_path_;
  pb::TextLayout layout_;
  pb::LabelType label_type_;
  RowSplitter splitter_;
  FeatureEncoder encoder_;
  NameSet header_names_;
  std::vector<size_t> kept_indexes_;
  RegularRowParser regular_row_parser_ = nullptr;
};

}  // namespace

std::unique_ptr<RowParser> make_delimited_parser(const pb::InputSchema& schema,
                                                 const pb::TextLayout& layout,
                                                 pb::LabelType label_type) {
  return std::make_unique<DelimitedParser>(schema, layout, label_type);
}

}  // namespace spotps::data
