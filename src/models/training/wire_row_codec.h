#pragma once

#include <optional>
#include <span>
#include <vector>

#include "models/training/encoded_run.h"
#include "models/training/local_model.h"

namespace spotps::models {

// Returns the factor between a stored value of a column group (0: weights, 1: factors) and its
// value in a model for labels of standard deviation 1.
float get_label_scale(const pb::TrainingSettings& training, size_t group_index);

// Converts between a LocalModel, which is normalized, and the rows of protocol/compact_rows.h.
// replies are those of the run's key_slices. Immutable.
class WireRowCodec {
 public:
  struct Group {
    float learning_rate = 1;  // For normalized labels.
    float initial_accumulator = 1;
    float damping_per_feature = 0;
    float label_scale = 1;
  };

  struct Settings {
    Group weights;
    Group factors;
    size_t factor_count = 0;
    bool has_accumulators = false;
    bool has_admission = false;
  };

  WireRowCodec(const pb::TableSpec& table, const pb::Workload& workload);

  const Settings& get_settings() const { return settings_; }

  // Replaces the keys and the row terms of model. Requires a run with rows.
  void load_rows(const EncodedRun& run, std::span<const base::Buffer> replies, LocalModel& model,
                 base::Parallelism parallelism) const;

  // Returns a slice for each shard with the changes of model since load_rows, or nothing if one of
  // them has overflowed.
  std::optional<std::vector<base::Buffer>> encode_updates(const EncodedRun& run,
                                                          std::span<const base::Buffer> replies,
                                                          const LocalModel& model,
                                                          base::Parallelism parallelism) const;

 private:
  float get_singleton_scale(const EncodedRun& run) const {
    return run.singletons.values.empty() ? 1 : value_scale_;
  }

  Settings settings_;
  protocol::Precision pull_precision_;
  bool has_bounded_residuals_;
  float value_scale_;
  float mean_row_length_;  // With the intercept.
};

}  // namespace spotps::models
