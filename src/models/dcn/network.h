#pragma once

#include <span>
#include <vector>

#include "base/scratch_array.h"
#include "models/dcn/layer_products.h"

namespace spotps::models::dcn {

// The forward and backward pass of one batch. Element is the type of the parameters and of the
// stored activations; sums are float32. Not thread-safe; reuses its memory.
template <typename Element>
class Network {
 public:
  // shape and weights must outlive it.
  Network(const Shape& shape, const NetworkWeights<Element>& weights);

  // inputs has input_width values for each row. The result has a logit for each label of each row,
  // and is valid until the next call. get_inputs requires keeps_inputs.
  std::span<const float> compute_logits(std::span<const float> inputs, bool keeps_inputs = false);

  // Continues compute_logits, with the same parameters. Replaces input_gradients. The additions to
  // parameter_gradients are complete after flush_gradients.
  void backpropagate(std::span<const float> logit_gradients, std::span<float> parameter_gradients,
                     std::span<float> input_gradients);
  void flush_gradients(std::span<float> parameter_gradients) {
    layer_products_->flush_gradients(parameter_gradients.data());
  }

  // Returns a layer's inputs in the last batch.
  MatrixView<Element> get_inputs(size_t index) const {
    return {find_inputs(index), row_count_, shape_.layers[index].input_count};
  }

 private:
  // Unless they are kept, x[1] and the later states replace each other, and so stay in the cache.
  Element* find_inputs(size_t index) const {
    const bool is_state = index > 0 && index <= shape_.get_first_mlp_index() && index % 2 == 0;
    return layer_inputs_[is_state && !keeps_states_ ? 2 : index].data();
  }
  // Returns the layer's outputs, without its bias. They are in target, which the caller then
  // updates in place, if that has their type, and else in products_.
  const float* apply_layer(size_t index, Element* target);
  // From output_gradients_, adds to the layer's gradients and computes those of its inputs.
  void backpropagate_layer(size_t index, float* parameter_gradients, float* input_gradients,
                           ProductMode mode);

  const Shape& shape_;
  const NetworkWeights<Element>& weights_;
  const std::unique_ptr<LayerProducts<Element>> layer_products_;
  size_t max_width_ = 0;
  size_t row_count_ = 0;
  bool keeps_states_ = false;
  std::vector<base::ScratchArray<Element>> layer_inputs_;
  std::vector<base::ScratchArray<Element>> gates_;  // What each cross layer multiplies x[0] by.
  base::ScratchArray<float> products_;
  base::ScratchArray<Element> output_gradients_;  // Of the current layer.
  base::ScratchArray<float> state_gradients_;     // Of the current x[i].
};

}  // namespace spotps::models::dcn
