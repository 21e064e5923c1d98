#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

// Reads a column's type from a sample of its cells. See journal/reading-input.md.
namespace spotps::data {

struct ColumnSample {
  std::vector<std::string> cells;  // Without the empty ones.
  bool is_list = false;            // The file's type is a list, and cells are its elements.
};

// By lowercase column name.
using TableSample = std::map<std::string, ColumnSample>;

// Returns the type of a column, without its name, or nullopt for plain categories.
std::optional<pb::InferredColumn> infer_column_type(std::span<const std::string> cells,
                                                    bool has_decimal_comma);

// Whether at least 90% of cells are labels of label_type.
bool are_labels(std::span<const std::string> cells, pb::LabelType label_type);

// Returns the separator between the list elements in cells, or "" if none has two elements.
Result<std::string> detect_list_separator(std::span<const std::string> cells);

}  // namespace spotps::data
