#pragma once

#include <vector>

#include "data/manifest.h"

// A converted file fixes its labels, weights, features and crosses, whereas text is read by the
// schema of the command and its model. Both must give the same rows.
namespace spotps::data {

// Returns kInvalidArgument, naming the column, if the text of a converted file would be refused, or
// would have other labels, weights or features. expected_schema is the model's schema with the
// command's given_schema applied. Scoring accepts further features; see find_dropped_fields.
Status check_converted_roles(const pb::InputSchema& binary_schema,
                             const pb::InputSchema& expected_schema,
                             const pb::InputSchema& given_schema, const InputOptions& options);

// Adds what expected_schema records, and a converted file need not, to the schema of a warm start
// on that file: above all the fields that the model has dropped.
void inherit_missing_roles(const pb::InputSchema& expected_schema, pb::InputSchema& schema);

// Returns whether readers of schema must skip each field of binary_schema, by index; or nothing if
// they skip none. A model keeps the rows of a column or a cross that it has dropped.
std::vector<bool> find_dropped_fields(const pb::InputSchema& binary_schema,
                                      const pb::InputSchema& schema);

}  // namespace spotps::data
