#pragma once

#include <optional>

#include "data/features/cell.h"
#include "data/features/column_names.h"
#include "data/features/type_inference.h"

// A duration has the key of its count in the unit of its column's profile.
namespace spotps::data {

// Converts a count of stored_unit_ns to one of unit_ns, which is a double unless it fits an
// int64_t. Returns count if either unit is 0.
Cell convert_duration(const Cell& count, uint32_t stored_unit_ns, uint32_t unit_ns);

// Returns the feature columns of schema, except those in its unfilled_field_indexes. Those have no
// keys yet, so they take the unit of their first durations, like a new column.
NameSet make_filled_names(const pb::InputSchema& schema);

// Sets the unfilled_field_indexes of schema to its feature columns that filled_names lacks.
void store_filled_names(const NameSet& filled_names, pb::InputSchema& schema);

// Returns kInvalidArgument if the units differ and neither is 0.
Status check_same_duration_unit(const std::string& column_name, uint32_t actual_unit_ns,
                                uint32_t expected_unit_ns);

// Merges the units of a warm start's model and of converted files. A column has the unit of the
// first schema that fills it, even if that unit is 0.
class DurationUnitMerger {
 public:
  Status add_schema(const pb::InputSchema& schema);
  void store_units(pb::InputSchema& schema) const;

 private:
  NameSet filled_names_;
  pb::InputSchema first_units_;                  // Has only profiles.
  std::map<std::string, uint32_t> known_units_;  // By lowercase name: the unit of any schema.
};

// Sets each column's duration_unit_ns to the model's unit, or else to the finest of its files, and
// converts its cells. A column that the model learnt without a unit gets none.
void resolve_duration_units(const std::optional<pb::InputSchema>& model_schema,
                            TableSample& sample);

// Clears the units that schema has for the filled columns of model_schema.
void clear_duration_units(const pb::InputSchema& model_schema, pb::InputSchema& schema);

// Gives the feature columns of schema the units that they have in model_schema.
void inherit_duration_units(const pb::InputSchema& model_schema, pb::InputSchema& schema);

}  // namespace spotps::data
