#pragma once

#include <span>
#include <vector>

#include "models/dcn/run_gradient.h"

namespace spotps::models::dcn {

// Multiplies a run's gradients by powers of second moments that it estimates from this worker's
// runs. The servers' steps then shrink in the directions of high curvature, in which delayed steps
// oscillate. Its state is only an estimate, so a lost worker loses nothing. Not thread-safe. See
// journal/deep-update-rule.md.
class Preconditioner {
 public:
  // shape must outlive it. Requires load_onednn.
  explicit Preconditioner(const Shape& shape);

  // Returns the options with which a RunGradient must compute the run before apply.
  GradientOptions start_run(const Run& run);

  // Also multiplies the embeddings' gradients by embedding_scale.
  void apply(const Run& run, float embedding_scale, RunValues<float> gradients,
             base::Parallelism parallelism);

 private:
  // Consecutive columns of a sampled matrix, treated as uncorrelated with its other columns.
  struct Block {
    size_t matrix_index;  // Of the layer, if the block is of a layer's inputs.
    size_t first_column;
    size_t column_count;
    bool has_bias;               // As one more column, of ones.
    std::vector<float> moments;  // Sums over the samples. This and multiplier are symmetric.
    std::vector<float> multiplier;

    size_t get_size() const { return column_count + size_t{has_bias}; }
  };

  void add_sample(const std::vector<float>& matrix, Block& block) const;
  void update_multipliers(base::Parallelism parallelism);
  void apply_layer_block(const Block& block, std::span<float> gradients) const;

  const Shape& shape_;
  std::vector<Block> layer_blocks_;
  std::vector<Block> field_blocks_;  // Of the gradients of the network's inputs.
  RunSample sample_;
  double row_count_ = 0;  // Of all runs.
  double next_sample_row_count_ = 0;
};

}  // namespace spotps::models::dcn
