#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>

#include "data/feature_keys.h"
#include "data/text/cell_splitter.h"
#include "data/text/columns.h"
#include "data/text/criteo_fast_path.h"
#include "data/text/row_parser.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

// Removes ".0" from a whole number. pandas appends it whenever a column has a missing value, which
// would change the column's keys from one file to the next.
std::string_view remove_zero_fraction(std::string_view cell) {
  if (!cell.ends_with(".0")) return cell;
  const std::string_view number = cell.substr(0, cell.size() - 2);
  const std::string_view digits = number.substr(number.starts_with('-'));
  return !digits.empty() && absl::c_all_of(digits, absl::ascii_isdigit) ? number : cell;
}

uint64_t make_criteo_categorical_key(uint64_t field, std::string_view cell) {
  if (cell.size() != 8) return make_text_key(field, cell);
  uint32_t value = 0;
  for (const char digit : cell) {
    const bool is_decimal = digit >= '0' && digit <= '9';
    if (!is_decimal && (digit < 'a' || digit > 'f')) return make_text_key(field, cell);
    value = value << 4 | (is_decimal ? digit - '0' : digit - 'a' + 10);
  }
  return make_field_key(field, value);
}

bool is_missing_number(std::string_view cell) {
  constexpr std::string_view kSpellings[] = {"na", "n/a", "#n/a", "nan", "null", "none", "\\n"};
  return absl::c_linear_search(kSpellings, absl::AsciiStrToLower(std::string(cell)));
}

Status add_number(const Column& column, std::string_view cell, BatchBuilder& builder) {
  const std::optional<float> number = parse_number(cell);
  if (!number || (column.type == ColumnType::kReal && !std::isfinite(*number))) {
    if (is_missing_number(cell)) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "column {} is {}; expected a finite number such as 1234.5, or an empty cell",
                      quote_text(column.name), quote_text(cell));
  }
  if (column.type == ColumnType::kReal) {
    builder.add_feature(make_hashed_key(column.seed), *number);
  } else if (column.type == ColumnType::kNumeric) {
    builder.add_feature(make_bucket_key(column.seed, *number));
  } else {
    builder.add_feature(make_field_key(column.seed, get_number_bucket(*number)));
  }
  return {};
}

class DelimitedParser final : public RowParser {
 public:
  DelimitedParser(const pb::InputSchema& schema, const pb::TextLayout& layout,
                  pb::LabelType label_type)
      : is_criteo_(schema.format() == pb::FORMAT_CRITEO),
        layout_(layout),
        label_type_(label_type),
        columns_(make_columns(schema, layout)),
        splitter_(layout.separator().front()),
        regular_row_parser_(is_published_criteo_order(columns_) ? select_regular_row_parser()
                                                                : nullptr) {}

  size_t parse_regular_rows(std::string_view text, BatchBuilder& builder) override {
    if (regular_row_parser_ == nullptr) return 0;
    const size_t size = regular_row_parser_(text, layout_.separator().front(), builder);
    builder.assign_fields_from_keys();
    return size;
  }

  Status parse_row(std::string_view row, BatchBuilder& builder) override {
    RETURN_IF_ERROR(split_row(row));
    const std::span<const std::string_view> cells = splitter_.get_cells();
    if (is_blank_row(row, cells)) return {};
    if (std::ranges::equal(cells, layout_.column_names())) return {};
    if (cells.size() != columns_.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "found {} columns separated by {}; expected {}", cells.size(),
                        quote_text(layout_.separator()), columns_.size());
    }
    return add_cells(cells, builder);
  }

 private:
  // Without a label column, a row of empty cells is an example without features, and skipping it
  // would pair every later prediction with the wrong row.
  bool is_blank_row(std::string_view row, std::span<const std::string_view> cells) const {
    if (!absl::c_all_of(cells, [](std::string_view cell) { return cell.empty(); })) return false;
    return row.empty() || cells.size() != columns_.size() ||
           std::ranges::count(columns_, ColumnType::kLabel, &Column::type) > 0;
  }

  Status split_row(std::string_view row) {
    Status status = splitter_.split_row(row);
    if (status.code() != ErrorCode::kFailedPrecondition) return status;
    if (is_criteo_) return {ErrorCode::kInvalidArgument, status.message()};
    return make_error(status.code(), "{} (if cells contain newlines, pass --multiline-rows)",
                      status.message());
  }

  Status add_cells(std::span<const std::string_view> cells, BatchBuilder& builder) const {
    float label = 0;
    for (size_t index = 0; index < cells.size(); ++index) {
      const Column& column = columns_[index];
      const std::string_view cell = cells[index];
      if (column.type == ColumnType::kLabel) {
        ASSIGN_OR_RETURN(label, parse_label(cell, label_type_));
      } else if (cell.empty() || column.type == ColumnType::kIgnored) {
        continue;
      } else if (column.type == ColumnType::kCategorical) {
        builder.add_feature(make_text_key(column.seed, remove_zero_fraction(cell)));
      } else if (column.type == ColumnType::kCriteoCategorical) {
        builder.add_feature(make_criteo_categorical_key(column.seed, cell));
      } else {
        RETURN_IF_ERROR(add_number(column, cell, builder));
      }
      builder.assign_field(column.field_index);
    }
    builder.finish_row(label);
    return {};
  }

  bool is_criteo_;
  pb::TextLayout layout_;
  pb::LabelType label_type_;
  std::vector<Column> columns_;
  CellSplitter splitter_;
  RegularRowParser regular_row_parser_;
};

}  // namespace

std::unique_ptr<RowParser> make_delimited_parser(const pb::InputSchema& schema,
                                                 const pb::TextLayout& layout,
                                                 pb::LabelType label_type) {
  return std::make_unique<DelimitedParser>(schema, layout, label_type);
}

}  // namespace spotps::data
