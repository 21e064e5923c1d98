#pragma once

#include <fmt/format.h>

#include <cmath>
#include <string>
#include <vector>

#include "data/features/label_columns.h"
#include "models/workload.pb.h"
#include "protocol/message_json.h"

namespace spotps::submit {

// Returns the first of these fields that is a number, or else NaN.
inline double find_number(const protocol::Json& json, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (json.contains(name) && json.at(name).is_number()) return json.at(name).get<double>();
  }
  return NAN;
}

// The gate judges each label by itself, and reports the first that fails.
class LabelNames {
 public:
  explicit LabelNames(const pb::Workload& workload)
      : names_(data::list_label_names(workload.manifest().schema())) {}

  size_t get_count() const { return names_.size(); }

  // Returns the names for a single figure that is the sum over the labels.
  LabelNames merge_labels() const {
    LabelNames merged = *this;
    merged.names_.resize(1);
    return merged;
  }

  // Returns reason, with the label's name if there are several.
  std::string add_name(size_t index, const std::string& reason) const {
    if (reason.empty() || names_.size() == 1) return reason;
    return fmt::format("label \"{}\": {}", names_[index], reason);
  }

  // Sets first_reason unless it is set.
  void keep_first_reason(size_t index, const std::string& reason, std::string& first_reason) const {
    if (first_reason.empty()) first_reason = add_name(index, reason);
  }

  // Returns a label's figure among the validation_* fields, or NaN.
  double find_figure(const protocol::Json& validation, size_t index,
                     const std::string& name) const {
    if (index == 0) return find_number(validation, {("validation_" + name).c_str()});
    if (!validation.contains("validation_labels")) return NAN;
    return find_number(validation.at("validation_labels").at(names_[index]), {name.c_str()});
  }

  void set_figure(size_t index, const std::string& name, double value,
                  protocol::Json& validation) const {
    if (index == 0) validation["validation_" + name] = value;
    if (names_.size() > 1 && validation.contains("validation_labels"))
      validation["validation_labels"][names_[index]][name] = value;
  }

 private:
  std::vector<std::string> names_;
};

}  // namespace spotps::submit
