#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "data/features/feature_encoder.h"
#include "spotps/predictor.h"

namespace spotps::models {

// Encodes rows whose cells carry their column names, for a model of any input format. Not
// thread-safe.
class NamedRowEncoder {
 public:
  using Cell = spotps::Predictor::Cell;

  // has_key tells whether the model has a row for a key.
  NamedRowEncoder(const pb::InputSchema& schema, std::function<bool(uint64_t)> has_key);

  const std::vector<std::string>& get_column_names() const { return column_names_; }

  std::chrono::nanoseconds get_duration_unit(std::string_view column_name) const;

  // After an error, builder has an unfinished row.
  Status add_row(std::span<const Cell> row, data::BatchBuilder& builder);

 private:
  struct ResolvedName {
    std::string name;
    std::optional<size_t> column_index;
    std::vector<size_t> member_indexes;  // If name is a struct, the columns of its fields.
    bool is_known = true;
  };

  const ResolvedName& resolve_name(size_t cell_index, std::string_view name);
  bool has_feature(size_t column_index, const data::Cell& value) const;
  Status check_is_not_joined_list(size_t column_index, const data::Cell& value) const;
  std::optional<std::string> find_known_spelling(size_t column_index, const Cell& cell,
                                                 const data::Cell& value) const;
  Status add_column_cell(size_t column_index, const Cell& cell, data::BatchBuilder& builder);
  Status check_no_column_is_omitted(std::span<const Cell> row, std::string_view unknown_name) const;

  data::FeatureEncoder encoder_;
  std::vector<data::Feature> features_;  // Of one cell.
  std::vector<std::string> column_names_;
  std::vector<std::string> absent_separators_;  // By column index; see ColumnProfile.
  char list_separator_ = 0;
  pb::InputFormat format_;
  bool is_version_0_csv_;
  std::function<bool(uint64_t)> has_key_;
  data::NameSet unused_names_;
  std::vector<ResolvedName> previous_names_;  // Consecutive rows usually have the same order.
};

}  // namespace spotps::models
