#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "data/features/type_inference.h"
#include "data/manifest.h"

namespace spotps::data {

// The columns of one or more files.
struct TableHeader {
  std::string location;  // Of the first such file's header, for errors.
  pb::TextLayout layout;
};

// Checks the distinct headers of a Criteo or CSV input against options.schema, and fills in the
// label column and the columns that the schema lacks, with their types. read_sample is called at
// most once.
Status resolve_columns(std::span<const TableHeader> headers,
                       absl::FunctionRef<Result<TableSample>()> read_sample, InputOptions& options);

// Returns kInvalidArgument if a command that scores with a model names a column in given_schema
// that neither headers nor the model has, or a weight column that a header of labeled rows lacks.
Status check_scoring_options(std::span<const TableHeader> headers,
                             const pb::InputSchema& given_schema, const InputOptions& options);

}  // namespace spotps::data
