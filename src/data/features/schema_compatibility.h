#pragma once

#include "data/manifest.h"

// Relates the options of a command to the schema of a model, a converted file or a running job.
namespace spotps::data {

// Validates options.schema, and completes it with the reading of options.model_schema, or with the
// current reading version if there is no model.
Status apply_model_schema(InputOptions& options);

// Checks that the first binary file has the options of the command's given_schema, and for training
// replaces options.schema with binary_schema.
Status apply_binary_schema(const pb::InputSchema& binary_schema,
                           const pb::InputSchema& given_schema, InputOptions& options);

// Checks that a binary file has the keys of options.model_schema and of given_schema, and the roles
// of expected_schema, which is the result of apply_model_schema.
Status check_converted_file(const pb::InputSchema& binary_schema,
                            const pb::InputSchema& expected_schema,
                            const pb::InputSchema& given_schema, const InputOptions& options);

// Checks that two binary files can be read as one input.
Status check_same_conversion(const pb::InputSchema& first_schema, const pb::InputSchema& schema);

// Returns kInvalidArgument if a newer version of spotps wrote schema.
Status check_reading_version(const pb::InputSchema& schema);

// A warm start from a down-sampled log must state its own rate: the rate may change from run to
// run, and a wrong one shifts every prediction.
Status check_sampling_rate_is_given(const InputOptions& options);

// Returns kInvalidArgument, naming the column, if input of input_schema lacks a feature of the
// model or gives it other keys. Both schemas are resolved.
Status check_same_keys(const pb::InputSchema& model_schema, const pb::InputSchema& input_schema);

// Returns kInvalidArgument if a field of the model has another index in input_schema, as it may in
// a binary file.
Status check_same_field_indexes(const pb::InputSchema& model_schema,
                                const pb::InputSchema& input_schema);

// Returns kInvalidArgument, naming the option and both values, if given_schema sets an option to
// another value than the resolved stored_schema has.
Status check_same_options(const pb::InputSchema& given_schema,
                          const pb::InputSchema& stored_schema);

}  // namespace spotps::data
