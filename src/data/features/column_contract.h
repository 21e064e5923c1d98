#pragma once

#include <map>
#include <string>

#include "data/features/type_inference.h"
#include "data/manifest.h"

// A change upstream can leave a column readable and still cost it every learnt weight. A model
// records what its training input showed of each column, and later input is checked against that.
// A model without such a record passes every check. See journal/model-contract.md.
namespace spotps::data {

// Returns kInvalidArgument, naming the file, if a sampled cell contradicts its column's profile.
Status check_column_profiles(const pb::InputSchema& schema, const TableSample& sample);

// The part of check_column_profiles that no check of a single row repeats: fails if a file has
// text for a list that may be one element or several, and no cell that is split.
Status check_joined_lists(const pb::InputSchema& schema, const TableSample& sample);

// Replaces the profiles of a resolved schema with those of sample.
void update_column_profiles(const TableSample& sample, pb::InputSchema& schema);

// locations_by_column has a file for each column that is null throughout some Parquet file. Returns
// kInvalidArgument if the model's input had that column in every file and in most rows. Records the
// columns in options.schema.
Status check_empty_columns(const std::map<std::string, std::string>& locations_by_column,
                           InputOptions& options);

}  // namespace spotps::data
