#pragma once

#include <cstdint>
#include <span>

#include "base/aligned_buffer.h"
#include "models/training/unit_examples.h"

namespace spotps::models {

struct LearnerSettings {
  bool has_squared_loss = false;  // Otherwise log-loss.
  bool has_accumulators = true;   // Otherwise the step sizes are constant.
  uint32_t factor_count = 0;
  float learning_rate = 0;
  float factor_learning_rate = 0;
  float initial_accumulator = 0;  // Of the weight of a key without history.
  // As in TrainingSettings.
  float factor_decay = 0;
  float cooldown_row_count = 0;
  float mean_row_length = 0;
};

// The position of one pass within its job.
struct PassSchedule {
  double later_row_count = 0;  // Of the job, after this pass.
  // The rows in flight, this pass's included, divided by this pass's rows.
  double concurrent_pass_count = 1;
  // For SummedGradients: divides the part of the factors' gradient that all keys share.
  double centering_ratio = 0;
};

// The state of one key's weight, or that which its factors share.
struct GroupState {
  float weight_change = 0;  // Apart from initial_weight, so that small steps are not rounded away.
  float squared_gradient_sum = 0;
  float curvature = 0;  // The sum of the loss's second derivatives times the rows' lengths.
  float initial_weight = 0;
  float initial_accumulator = 0;
  // The number of concurrent passes that are assumed to make this pass's change, itself included.
  float amplification = 1;

  float get_accumulator() const {
    return initial_accumulator + amplification * squared_gradient_sum;
  }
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
  // Returns the change of the factors that the concurrent passes are assumed to make.
  float* get_factor_displacements(size_t key_index) const {
    return reinterpret_cast<float*>(displacement_memory_.data()) + key_index * factor_stride_;
  }
  size_t get_factor_stride() const { return factor_stride_; }

  // Takes one step for each of rows, in order. Returns the weighted sum of their losses, each
  // before its step. With concurrent passes it first sets the keys' amplifications, and requires
  // that no key has been trained since resize.
  double train(const UnitExamples& examples, std::span<const uint32_t> rows,
               const PassSchedule& schedule);

  // Returns the weighted sum of the losses of rows.
  double evaluate(const UnitExamples& examples, std::span<const uint32_t> rows) const;

 private:
  void amplify_keys(const UnitExamples& examples, std::span<const uint32_t> rows,
                    double concurrent_pass_count);

  LearnerSettings settings_;
  size_t group_count_;
  size_t factor_stride_;
  base::AlignedBuffer memory_;
  base::AlignedBuffer displacement_memory_;
  std::vector<float> occurrence_counts_;
  GroupState* states_ = nullptr;
  float* factors_ = nullptr;
};

}  // namespace spotps::models
