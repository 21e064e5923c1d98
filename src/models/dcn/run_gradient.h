#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/background_threads.h"
#include "models/dcn/layer_products.h"
#include "models/dcn/run.h"

namespace spotps::models::dcn {

// The values of a model that one run needs, or their gradients.
template <typename Value>
struct RunValues {
  std::span<Value> embeddings;  // A row for each key of the run.
  std::span<Value> parameters;  // Shape::parameter_count.
};

// The activations of a run's first rows, as row-major matrices.
struct RunSample {
  size_t row_count = 0;
  std::vector<std::vector<float>> layer_inputs;
  std::vector<float> input_gradients;
};

struct GradientOptions {
  // Of center_input_gradients, for each batch. With 0, the embeddings' gradients are exact.
  float centering_fraction = 0;
  RunSample* sample = nullptr;  // Optional. Its values are replaced.
};

// Computes the gradient of a run's weighted log-loss sum, over the labels that its rows have. Its
// threads take batches of rows in turn, so the last bits depend on their timing. Not thread-safe;
// reuses its memory.
class RunGradient {
 public:
  virtual ~RunGradient() = default;

  // Replaces gradients. Returns the loss sum.
  virtual double compute_gradient(const Run& run, RunValues<const float> model,
                                  RunValues<float> gradients, base::Parallelism parallelism,
                                  GradientOptions options) = 0;

  // Returns the logit of each label of each row of the last run.
  virtual std::span<const float> get_logits() const = 0;
};

// shape must outlive the result.
template <typename Element>
std::unique_ptr<RunGradient> make_run_gradient(const Shape& shape,
                                               std::unique_ptr<NetworkWeights<Element>> weights);

}  // namespace spotps::models::dcn
