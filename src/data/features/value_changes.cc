#include "data/features/value_changes.h"

#include <cmath>
#include <limits>

#include "data/text/tokens.h"

namespace spotps::data {
namespace {

template <typename Number>
Status check_precision(const Column& column, Number number) {
  constexpr uint32_t kBitCount = std::numeric_limits<Number>::digits;
  const bool may_be_rounded = std::abs(number) >= Number{uint64_t{1} << kBitCount};
  if (!may_be_rounded || column.integer_bit_count <= kBitCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "column {} is the {} {}, which has lost digits of its identifier; expected an "
                    "integer or its text; {}",
                    quote_text(column.name), std::is_same_v<Number, float> ? "float" : "double",
                    number, describe_change_options(column.name));
}

}  // namespace

std::string describe_change_options(std::string_view column_name, pb::InputFormat format) {
  return fmt::format("repair the input, or pass {}--accept-column-changes {} to use it as it is",
                     format == pb::FORMAT_CSV
                         ? fmt::format("--ignore-columns {} to drop the column or ", column_name)
                         : "",
                     column_name);
}

Status check_exact_integer(const Column& column, const Cell& cell) {
  if (column.integer_bit_count == 0) return {};
  if (const auto* number = std::get_if<float>(&cell)) return check_precision(column, *number);
  if (const auto* number = std::get_if<double>(&cell)) return check_precision(column, *number);
  const auto* text = std::get_if<std::string_view>(&cell);
  if (text == nullptr) return {};
  // pandas writes doubles below 1e16 as "9007199254740996.0". No double is odd from 2^53.
  if (text->size() > 2 && text->ends_with(".0") && (*text)[text->size() - 3] % 2 == 0) {
    const double number = parse_double(*text).value_or(0);
    if (std::abs(number) < 1e16) return check_precision(column, number);
  }
  return check_precision(column, parse_scientific_number(*text).value_or(0));
}

bool is_split_list(const Column& column, std::string_view text, char list_separator) {
  return column.is_list &&
         (text.find(list_separator) != std::string_view::npos ||
          (column.splits_numpy_arrays && is_numpy_array(text)) ||
          (is_array_literal(text) && text.find_first_of(",\"'") != std::string_view::npos));
}

Status check_list_text(const Column& column, std::string_view text, char list_separator) {
  if (column.unused_separators.empty()) return {};
  const size_t index = text.find_first_of(column.unused_separators);
  if (index == std::string_view::npos || is_split_list(column, text, list_separator)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "column {} is the text {}; expected a list (--list-columns {} "
                    "--list-separator {} splits the text); {}",
                    quote_text(column.name), quote_text(text), column.name,
                    quote_text(text.substr(index, 1)), describe_change_options(column.name));
}

Status make_several_values_error(const Column& column) {
  return make_error(
      ErrorCode::kInvalidArgument,
      "column {0} is a list of several values; expected one value (a list requires "
      "--list-columns {1} or type: list, and with a model --accept-column-changes {1})",
      quote_text(column.name), column.name);
}

}  // namespace spotps::data
