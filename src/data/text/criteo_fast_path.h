#pragma once

#include <string_view>

#include "data/batch_builder.h"

// A vectorized parser for Criteo rows of the published form: a label of 0 or 1, integers of at most
// 8 characters (with an optional sign and ".0"), and tokens of 8 lowercase hexadecimal digits, any
// of which may be empty. journal/input-speed.md has the measurements.
namespace spotps::data {

// Adds the leading rows of text to builder and returns their size. Stops when builder is full, and
// at a row that is irregular or has no newline, for which the general parser decides. text is
// followed by kTextPadding readable bytes.
using RegularRowParser = size_t (*)(std::string_view text, char separator, BatchBuilder& builder);

// Returns nullptr if the CPU lacks AVX2.
RegularRowParser select_regular_row_parser();

}  // namespace spotps::data
