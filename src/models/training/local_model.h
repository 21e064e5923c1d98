#pragma once

#include <cstdint>
#include <span>

#include "base/aligned_buffer.h"
#include "models/training/unit_examples.h"

namespace spotps::models {

// Concurrent passes divide the part of the factors' gradient that all keys share by at most this.
// That takes a pass of at least this many rows for each concurrent one.
constexpr double kMaxCenteringRatio = 16;

struct LearnerSettings {
  bool has_squared_loss = false;  // Otherwise log-loss.
  bool has_accumulators = true;   // Otherwise the step sizes are constant.
  uint32_t factor_count = 0;
  float learning_rate = 0;
  float factor_learning_rate = 0;
  // As in TrainingSettings.
  float factor_decay = 0;
  float cooldown_row_count = 0;
  float mean_row_length = 0;
};

// The position of one pass within its job.
struct PassSchedule {
  double later_row_count = 0;  // Of the job, after this pass.
  // The number of passes in flight, this one included.
  double concurrent_pass_count = 1;
};

// The state of one key's weight, or that which its factors share.
struct alignas(16) GroupState {
  float weight_change = 0;  // Apart from initial_weight, so that small steps are not rounded away.
  float accumulator = 0;    // Includes the initial accumulator.
  float curvature = 0;      // The sum of the loss's second derivatives times the rows' lengths.
  float initial_weight = 0;
};

// The parameters of one UnitExamples' keys, trained by sequential AdaGrad as docs/models.md
// describes. Workers train each unit with it, and the planner its sample. Not thread-safe.
class LocalModel {
 public:
  explicit LocalModel(const LearnerSettings& settings);

  // Discards all keys. The caller must then set the states and factors of each.
  void resize(size_t key_count);

  // Returns the weight's state, followed by the factors' if the model has any.
  GroupState* get_states(size_t key_index) const { return states_ + key_index * group_count_; }
  // Returns get_factor_stride() values, of which those beyond factor_count must be 0.
  float* get_factors(size_t key_index) const { return factors_ + key_index * factor_stride_; }
  size_t get_factor_stride() const { return factor_stride_; }

  // Takes one step for each of rows, in order. Returns the weighted sum of their losses, each
  // before its step.
  double train(const UnitExamples& examples, std::span<const uint32_t> rows,
               const PassSchedule& schedule);

  // Returns the weighted sum of the losses of rows.
  double evaluate(const UnitExamples& examples, std::span<const uint32_t> rows) const;

 private:
  LearnerSettings settings_;
  size_t group_count_;
  size_t factor_stride_;
  base::AlignedBuffer memory_;
  GroupState* states_ = nullptr;
  float* factors_ = nullptr;
};

}  // namespace spotps::models
