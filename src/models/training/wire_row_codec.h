#pragma once

#include <optional>
#include <span>
#include <vector>

#include "models/training/local_model.h"
#include "protocol/row_layout.h"

namespace spotps::models {

// Returns the factor between a stored value of a column group (0: weights, 1: factors) and its
// value in a model for labels of standard deviation 1.
float get_label_scale(const pb::TrainingSettings& training, size_t group_index);

// Converts between a LocalModel, which is normalized, and the pulled and pushed rows of a table
// that blends updates. key_scales is that of normalize_examples.
class WireRowCodec {
 public:
  struct Group {
    float learning_rate;  // For normalized labels.
    float initial_accumulator;
    float damping_per_feature;
    float label_scale;
    std::optional<size_t> accumulator_column;  // Of a pulled row.
  };

  WireRowCodec(const pb::TableSpec& table, const pb::TrainingSettings& training);

  std::span<const Group> get_groups() const { return groups_; }

  // Replaces the keys of model.
  void load_rows(std::span<const float> pulled_rows, std::span<const float> key_scales,
                 LocalModel& model) const;

  // Replaces updates with the changes of model since load_rows with the same arguments.
  void write_updates(std::span<const float> pulled_rows, std::span<const float> key_scales,
                     const LocalModel& model, std::vector<float>& updates) const;

 private:
  protocol::RowLayout layout_;
  std::vector<Group> groups_;
};

}  // namespace spotps::models
