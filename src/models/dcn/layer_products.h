#pragma once

#include <memory>
#include <span>

#include "base/background_threads.h"
#include "models/dcn/matrix_product.h"
#include "models/dcn/shape.h"

namespace spotps::models::dcn {

// Training pads its batches to a multiple of this, unless they are float32.
constexpr size_t kBatchSizeMultiple = 64;

// The matrix products of a network's layers, without the biases, on one thread. A matrix has a row
// for each example.
template <typename Element>
class LayerProducts {
 public:
  virtual ~LayerProducts() = default;

  virtual void apply_layer(size_t index, MatrixView<Element> inputs, float* outputs) = 0;

  // Returns whether apply_layer copies what backpropagate_layer needs of the inputs.
  virtual bool copies_inputs() const { return false; }

  // Follows apply_layer, with the same inputs unless they were copied. The weights' gradients are
  // added to parameter_gradients now, or by a later call with the same array.
  virtual void backpropagate_layer(size_t index, MatrixView<Element> inputs,
                                   MatrixView<Element> output_gradients, float* parameter_gradients,
                                   float* input_gradients, ProductMode input_mode) = 0;

  // Adds the gradients that backpropagate_layer has deferred.
  virtual void flush_gradients(float* /*parameter_gradients*/) {}
};

// A network's parameters in the form that its products need. Threads share its const methods.
template <typename Element>
class NetworkWeights {
 public:
  virtual ~NetworkWeights() = default;

  // Keeps a reference to the Shape::parameter_count parameters.
  virtual void load_parameters(std::span<const float> parameters,
                               base::Parallelism parallelism) = 0;
  virtual const Element* get_parameters() const = 0;

  // Returns how many rows to pass through the network at once, so that they stay in the cache.
  virtual size_t get_batch_size() const = 0;
  // Returns what a batch's row count must be a multiple of.
  virtual size_t get_row_multiple() const = 0;

  // The result uses the latest parameters of this object, which must outlive it.
  virtual std::unique_ptr<LayerProducts<Element>> make_products() const = 0;
};

// Returns weights whose products oneDNN computes. shape must outlive them. Requires load_onednn.
template <typename Element>
std::unique_ptr<NetworkWeights<Element>> make_onednn_weights(const Shape& shape);

}  // namespace spotps::models::dcn
