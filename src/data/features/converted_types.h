#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/errors.h"
#include "data/features/duration_units.h"
#include "data/manifest.pb.h"

// Each conversion infers the types of categorical columns from its own cells. A type is a set of
// normalizations, such as that of timestamps. Files and a model are read with those that they
// share, which requires that no other one has changed a key. A column without values fits any type.
namespace spotps::data {

struct CategoricalType {
  pb::InferredColumn inferred;
  bool has_values = false;
  // Whether a normalization has given some cell another key than that of its text.
  bool respells_booleans = false;
  bool respells_times = false;
  bool removes_leading_zeros = false;
  bool removes_missing_numbers = false;
};

using CategoricalTypes = std::map<std::string, CategoricalType>;  // By lowercase column name.

// Merges the types of a warm start's model and of converted files.
class TypeMerger {
 public:
  // Without --list-separator, all schemas must have the same one, which reads the model's text.
  explicit TypeMerger(bool is_list_separator_given)
      : is_list_separator_given_(is_list_separator_given) {}

  // Returns kInvalidArgument, naming the column, if schema conflicts with the earlier ones.
  Status add_schema(const pb::InputSchema& schema);

  // Replaces the types of the categorical columns of schema, which must have been added.
  void store_types(pb::InputSchema& schema) const;

 private:
  CategoricalTypes types_;
  DurationUnitMerger duration_units_;
  std::vector<pb::ColumnProfile> profiles_;
  std::string list_separator_;
  bool is_list_separator_given_;
};

// Returns kInvalidArgument, naming the column, if the model gives the text of a converted file
// other predictions than the file.
Status check_scored_types(const pb::InputSchema& model_schema,
                          const pb::InputSchema& binary_schema);

}  // namespace spotps::data
