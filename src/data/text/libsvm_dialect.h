#pragma once

#include <span>
#include <string_view>

#include "base/errors.h"
#include "data/manifest.pb.h"

namespace spotps::data {

// Whether row is a label or features, in any dialect whose features have colons.
bool is_libsvm_row(std::string_view row);

// Whether row is two or more numbers separated by spaces.
bool is_row_of_numbers(std::string_view row);

// Sets the LIBSVM fields of layout from a file's first lines.
Status detect_libsvm_dialect(std::span<const std::string_view> lines, const pb::InputSchema& schema,
                             pb::LabelType label_type, pb::TextLayout& layout);

// Whether a row's first token is valid as LABEL:WEIGHT, and also as a feature that the model has.
bool has_two_predictions(std::string_view first_token, const pb::InputSchema& schema);

// Names the options for the two readings of a row's first token.
Status make_row_start_error(std::string_view token);

}  // namespace spotps::data
