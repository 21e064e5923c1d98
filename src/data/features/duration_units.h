#pragma once

#include <optional>

#include "data/features/cell.h"
#include "data/features/type_inference.h"

// A duration has the key of its count in the unit of its column's profile.
namespace spotps::data {

// Converts a count of stored_unit_ns to one of unit_ns, which is a double unless it fits an
// int64_t. Returns count if either unit is 0.
Cell convert_duration(const Cell& count, uint32_t stored_unit_ns, uint32_t unit_ns);

// Sets each column's duration_unit_ns to the model's unit, or else to the finest of its files, and
// converts its cells. A column that the model learnt without a unit gets none.
void resolve_duration_units(const std::optional<pb::InputSchema>& model_schema,
                            TableSample& sample);

// Clears the units that schema has for the feature columns of model_schema.
void clear_duration_units(const pb::InputSchema& model_schema, pb::InputSchema& schema);

// Gives the feature columns of schema the units that they have in model_schema.
void inherit_duration_units(const pb::InputSchema& model_schema, pb::InputSchema& schema);

}  // namespace spotps::data
