#include "data/features/label_columns.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "data/features/column_names.h"
#include "data/text/tokens.h"

namespace spotps::data {

std::vector<std::string> list_label_columns(const pb::InputSchema& schema) {
  std::vector<std::string> names = {schema.label_column()};
  names.insert(names.end(), schema.further_label_columns().begin(),
               schema.further_label_columns().end());
  return names;
}

std::vector<std::string> list_label_names(const pb::InputSchema& schema) {
  std::vector<std::string> names = list_label_columns(schema);
  if (names.front().empty()) names.front() = "label";
  return names;
}

void split_label_columns(std::string_view text, pb::InputSchema& schema) {
  const std::vector<std::string> names =
      absl::StrSplit(absl::string_view(text.data(), text.size()), ',');
  schema.set_label_column(names.empty() ? "" : names.front());
  if (!names.empty())
    schema.mutable_further_label_columns()->Assign(names.begin() + 1, names.end());
}

std::string join_label_columns(const pb::InputSchema& schema) {
  return absl::StrJoin(list_label_columns(schema), ",");
}

void copy_label_columns(const pb::InputSchema& source_schema, pb::InputSchema& schema) {
  schema.set_label_column(source_schema.label_column());
  *schema.mutable_further_label_columns() = source_schema.further_label_columns();
}

Status validate_label_columns(const pb::InputSchema& schema) {
  NameSet distinct_names;
  const auto is_valid = [&](const std::string& name) {
    return !name.empty() && distinct_names.insert(name);
  };
  if (count_labels(schema) == 1 || (count_labels(schema) <= kMaxLabelCount &&
                                    std::ranges::all_of(list_label_columns(schema), is_valid))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the labels are {}; expected at most {} different names",
                    quote_text(join_label_columns(schema)), kMaxLabelCount);
}

Status check_same_labels(const pb::InputSchema& model_schema, const pb::InputSchema& input_schema) {
  const std::vector<std::string> model_names = list_label_names(model_schema);
  const std::vector<std::string> names = list_label_names(input_schema);
  bool is_valid = names.size() == model_names.size();
  for (size_t index = 0; is_valid && index < names.size(); ++index) {
    for (size_t model_index = 0; model_index < names.size(); ++model_index) {
      is_valid &=
          model_index == index || !equals_ignoring_case(names[index], model_names[model_index]);
    }
  }
  if (is_valid) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the labels are {}, but those of the model are {}; expected as many, in the "
                    "same order",
                    quote_text(absl::StrJoin(names, ",")),
                    quote_text(absl::StrJoin(model_names, ",")));
}

}  // namespace spotps::data
