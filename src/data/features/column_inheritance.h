#pragma once

#include "data/manifest.pb.h"

// A model has weights for the values of all its input: of each converted file, and of the models
// that it continues. Its schema must describe those that the first file, or tonight's input, lacks.
namespace spotps::data {

// Adds the feature columns that only source_schema has to schema, as optional columns with their
// types, unless schema gives them another role. Returns whether it added one.
bool add_missing_columns(const pb::InputSchema& source_schema, pb::InputSchema& schema);

// Makes the optional columns of model_schema optional in schema, which keeps its field indexes.
void inherit_optional_columns(const pb::InputSchema& model_schema, pb::InputSchema& schema);

pb::ColumnProfile& find_or_add_profile(const std::string& name, pb::InputSchema& schema);

// Adds what source_profile says about its column to the profile of that column in schema.
void merge_column_profile(const pb::ColumnProfile& source_profile, pb::InputSchema& schema);

}  // namespace spotps::data
