#pragma once

#include <span>
#include <vector>

#include "base/scratch_array.h"
#include "models/dcn/matrix_product.h"
#include "models/dcn/shape.h"

namespace spotps::models::dcn {

// Training pads its batches to a multiple of this, since each row count needs kernels of its own.
constexpr size_t kBatchSizeMultiple = 64;

template <typename Element>
void convert_values(const float* values, size_t count, Element* elements);

// Returns how many rows to pass through the network at once, so that they stay in the cache.
size_t choose_batch_size(const Shape& shape);

// The forward and backward pass of one batch. Element is the type of the parameters and of the
// stored activations; sums are float32. Not thread-safe; reuses its memory.
template <typename Element>
class Network {
 public:
  // shape must outlive it. Requires load_onednn.
  explicit Network(const Shape& shape);

  // inputs has input_width values for each row. The result is valid until the next call.
  std::span<const float> compute_logits(std::span<const Element> parameters,
                                        std::span<const float> inputs);

  // Continues compute_logits, with the same parameters. Adds to parameter_gradients, and replaces
  // input_gradients.
  void backpropagate(std::span<const Element> parameters, std::span<const float> logit_gradients,
                     std::span<float> parameter_gradients, std::span<float> input_gradients);

 private:
  // Stores the layer's outputs, without its bias, in products_.
  void apply_layer(size_t index, const Element* parameters);
  // From output_gradients_, adds to the layer's gradients and computes those of its inputs.
  void backpropagate_layer(size_t index, const Element* parameters, float* parameter_gradients,
                           float* input_gradients, ProductMode mode);

  const Shape& shape_;
  size_t max_width_ = 0;
  size_t row_count_ = 0;
  MatrixMultiplier<Element> multiplier_;
  std::vector<base::ScratchArray<Element>> layer_inputs_;
  std::vector<base::ScratchArray<Element>> gates_;  // What each cross layer multiplies x[0] by.
  base::ScratchArray<float> products_;
  base::ScratchArray<Element> output_gradients_;  // Of the current layer.
  base::ScratchArray<float> state_gradients_;     // Of the current x[i].
};

}  // namespace spotps::models::dcn
