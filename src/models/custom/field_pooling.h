#pragma once

// The product of examples and embedding rows, by field, and its transpose. key_rows has `dimension`
// values for each distinct key, and field_sums for each field of each example.

#include <span>

#include "base/errors.h"
#include "spotps/examples.h"

namespace spotps::models {

// Sets each field sum to the sum of its features' rows, each times the feature's value. Returns
// kInvalidArgument for a wrong size, or a field index of field_count or more.
Status sum_rows_by_field(const Examples& examples, size_t dimension,
                         std::span<const float> key_rows, std::span<float> field_sums);

// The transpose: turns the gradient of the field sums into that of the rows.
Status sum_gradients_by_key(const Examples& examples, size_t dimension,
                            std::span<const float> field_sums, std::span<float> key_rows);

// Returns the rows with only the features of these fields, which are numbered in this order.
// Returns kInvalidArgument if an index is repeated, or is field_count or more.
Result<Examples> select_fields(const Examples& examples, std::span<const uint32_t> field_indexes);

}  // namespace spotps::models
