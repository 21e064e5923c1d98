#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "base/lanes.h"
#include "base/scratch_array.h"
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
};

// The state of one key's weight, or that which its factors share. A step adds the same terms to
// both halves, each times the last field of its half.
struct alignas(32) GroupState {
  float weight_change = 0;  // Apart from initial_weight, so that small steps are not rounded away.
  float initial_weight = 0;
  float squared_gradient_sum = 0;
  float one = 1;

  float amplified_weight_change = 0;
  // The sum of the loss's second derivatives times the rows' lengths.
  float amplified_curvature = 0;
  float accumulator = 0;  // The initial and pulled ones, and the amplified squared_gradient_sum.
  // The number of concurrent passes that are assumed to make this pass's change, itself included.
  float amplification = 1;
};

// A view of a LocalModel's memory.
struct ModelArrays {
  // Returns the weight's state, followed by the factors' if the model has any.
  GroupState* get_states(size_t key_index) const { return states + key_index * group_count; }
  // Returns factor_stride values, of which those beyond factor_count must be 0.
  float* get_factors(size_t key_index) const { return factors + key_index * factor_stride; }
  float* get_row_factor_sums(size_t row) const { return row_factor_sums + row * factor_stride; }
  size_t get_factor_stride() const { return factor_stride; }

  // Makes a key a null key: its values are 0, and so are its step sizes.
  void clear_key(size_t key_index, size_t factor_count) const {
    get_states(key_index)[0] = {.accumulator = HUGE_VALF};
    if (factor_count > 0) get_states(key_index)[1] = {.accumulator = HUGE_VALF};
    for (size_t column = 0; column < factor_count; column += base::kLaneCount) {
      base::view_lanes(get_factors(key_index)[column]) = base::Lanes{};
    }
  }

  size_t group_count = 1;
  size_t factor_stride = 0;
  GroupState* states = nullptr;
  float* factors = nullptr;
  // Like factors: their change that the concurrent passes are assumed to make.
  float* factor_displacements = nullptr;
  // The row terms, or nullptr. They stand for the features whose keys the model lacks. Before a
  // pass they are the score and the sum of the factors of those features alone. Training replaces
  // them with the row's weighted residual and the sum of all its factors.
  float* row_scalars = nullptr;
  float* row_factor_sums = nullptr;
  float* row_scores = nullptr;  // If set, a pass stores each row's score before its step.
};

// The parameters of one UnitExamples' keys, trained by sequential AdaGrad as docs/models.md
// describes. Workers train each unit with it, and the planner its sample. Not thread-safe.
class LocalModel : public ModelArrays {
 public:
  explicit LocalModel(const LearnerSettings& settings);
  // Reuses the memory of previous_model.
  LocalModel(const LearnerSettings& settings, LocalModel&& previous_model) : LocalModel(settings) {
    memory_ = std::move(previous_model.memory_);
  }

  // Discards all keys. The caller must then set the states and factors of each. Unless row_count
  // is 0, the model has row terms, which are 0.
  void resize(size_t key_count, size_t row_count = 0);

  // Takes one step for each of rows, in order. Returns the weighted sum of their losses, each
  // before its step. With concurrent passes it first sets the keys' amplifications, and requires
  // that no key has been trained since resize.
  double train(const UnitExamples& examples, std::span<const uint32_t> rows,
               const PassSchedule& schedule);

  // Returns the weighted sum of the losses of rows.
  double evaluate(const UnitExamples& examples, std::span<const uint32_t> rows) const;

  // Returns the multiple of a key's factors that the last train added to their gradient in a row.
  float get_mean_decay() const { return mean_decay_; }

 private:
  void amplify_keys(const UnitExamples& examples, std::span<const uint32_t> rows,
                    double concurrent_pass_count);

  LearnerSettings settings_;
  base::ScratchArray<float> memory_;
  base::ScratchArray<float> displacement_memory_;
  std::vector<float> occurrence_counts_;
  float mean_decay_ = 0;
};

}  // namespace spotps::models
