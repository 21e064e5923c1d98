#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "spotps/job.h"
#include "spotps/status.h"

namespace spotps {

struct FieldInfo {
  std::string name;      // As in list_field_names.
  bool is_real = false;  // Its values are the number of a cell, or the numbers of a sequence.
  uint32_t max_length =
      0;  // Not 0 for a sequence, whose features are in the order of its elements.
};

// Input rows in compressed sparse row form. A row may have no features, or one key twice.
struct Examples {
  // label_count for each row, in the schema's order. One of several is NaN if the row lacks it.
  std::vector<float> labels;
  std::vector<float> weights;  // For each row.
  // Row i has the features [offsets[i], offsets[i + 1]).
  std::vector<uint32_t> offsets = {0};

  // For each feature.
  std::vector<uint64_t> keys;
  std::vector<float> values;
  std::vector<uint32_t> fields;       // The index of its column among the feature columns.
  std::vector<uint32_t> key_indexes;  // keys[i] is distinct_keys[key_indexes[i]].

  std::vector<uint64_t> distinct_keys;
  uint32_t field_count = 0;  // Of the whole input.
  uint32_t label_count = 1;
  // By field index. Null, or shorter than field_count, if the input does not name its fields.
  std::shared_ptr<const std::vector<FieldInfo>> field_infos;

  size_t get_row_count() const { return labels.size() / label_count; }
};

// Returns the name of each field of the job's input, by index: a column, the columns of a cross
// joined by commas, or "" for LIBSVM. A field keeps its index in every warm start, even if dropped.
Result<std::vector<std::string>> list_field_names(const JobInfo& job);

}  // namespace spotps
