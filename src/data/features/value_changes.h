#pragma once

#include <string>
#include <string_view>

#include "data/features/cell.h"
#include "data/features/columns.h"

// Recognizes, from a single value, that its column has changed its type. These checks run on every
// row, so they cover the files that planning did not sample. Errors are kInvalidArgument.
namespace spotps::data {

// Returns the ways to proceed after a change of this column, for the end of an error message.
std::string describe_change_options(std::string_view column_name,
                                    pb::InputFormat format = pb::FORMAT_CSV);

// Fails if cell is a floating-point number that is too short for the column's integers.
Status check_exact_integer(const Column& column, const Cell& cell);

// Whether the column's list syntax applies to text.
bool is_split_list(const Column& column, std::string_view text, char list_separator);

// Fails if the column was stored as a list, and text joins elements with another separator.
Status check_list_text(const Column& column, std::string_view text, char list_separator);

// For a list in a column with is_scalar.
Status make_several_values_error(const Column& column);

}  // namespace spotps::data
