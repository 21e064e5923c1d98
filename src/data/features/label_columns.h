#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

// The label columns of a schema, in the order of a model's outputs.
namespace spotps::data {

// Bounds the histograms that a unit adds to the commit log.
inline constexpr size_t kMaxLabelCount = 16;

inline size_t count_labels(const pb::InputSchema& schema) {
  return 1 + schema.further_label_columns_size();
}

// Returns the name of the first label, from an option or a header; empty if it has none.
inline const std::string& get_label_name(const pb::InputSchema& schema) {
  return schema.label_column().empty() ? schema.default_label_column() : schema.label_column();
}

// The only name is empty if the input has no named label column.
std::vector<std::string> list_label_columns(const pb::InputSchema& schema);

// As list_label_columns, with "label" for an empty name.
std::vector<std::string> list_label_names(const pb::InputSchema& schema);

// These two convert from and to the value of --label-column.
void split_label_columns(std::string_view text, pb::InputSchema& schema);
std::string join_label_columns(const pb::InputSchema& schema);

void copy_label_columns(const pb::InputSchema& source_schema, pb::InputSchema& schema);

// Returns kInvalidArgument if there are too many labels, or one of several is empty or repeated.
Status validate_label_columns(const pb::InputSchema& schema);

// Returns kInvalidArgument unless each label of input_schema can be the model's label of that
// index. A label may have a new name, but not that of another label of the model.
Status check_same_labels(const pb::InputSchema& model_schema, const pb::InputSchema& input_schema);

}  // namespace spotps::data
