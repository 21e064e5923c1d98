#pragma once

#include "base/errors.h"
#include "data/features/column_names.h"
#include "data/manifest.h"

// The columns of --schema, which InputSchema::is_declared marks.
namespace spotps::data {

// Returns the only columns that may be features, by --schema or --feature-columns; or none.
NameList list_selected_columns(const pb::InputSchema& schema);

// Returns kInvalidArgument, naming the column, if given_schema declares one with other keys than
// the model has, or if is_scoring is set and the model lacks it.
Status check_declared_columns(const pb::InputSchema& given_schema,
                              const pb::InputSchema& model_schema, bool is_scoring);

// Removes from schema, which is inherited from options.model_schema, the weight column and the
// crosses that declared_schema lacks, and for training its dialect.
void remove_undeclared_settings(const pb::InputSchema& declared_schema, const InputOptions& options,
                                pb::InputSchema& schema);

// Merges given_schema into the schema of a model or a converted file, whose columns keep their
// types and their field indexes.
void merge_given_schema(pb::InputSchema given_schema, pb::InputSchema& schema);

}  // namespace spotps::data
