#include "models/dcn/network.h"

#include <algorithm>

namespace spotps::models::dcn {

template <typename Element>
Network<Element>::Network(const Shape& shape, const NetworkWeights<Element>& weights)
    : shape_(shape),
      weights_(weights),
      layer_products_(weights.make_products()),
      layer_inputs_(shape.layers.size()),
      gates_(shape.cross_layer_count) {
  for (const Layer& layer : shape.layers)
    max_width_ = std::max({max_width_, layer.input_count, layer.output_count});
}

template <typename Element>
const float* Network<Element>::apply_layer(size_t index, Element* target) {
  float* outputs = products_.data();
  if constexpr (std::is_same_v<Element, float>) outputs = target;
  layer_products_->apply_layer(index, get_inputs(index), outputs);
  return outputs;
}

template <typename Element>
std::span<const float> Network<Element>::compute_logits(std::span<const float> inputs,
                                                        bool keeps_inputs) {
  keeps_states_ = keeps_inputs || !layer_products_->copies_inputs();
  const size_t width = shape_.input_width;
  row_count_ = inputs.size() / width;
  products_.reset(row_count_ * max_width_);
  for (size_t index = 0; index < shape_.layers.size(); ++index) {
    layer_inputs_[index].reset(row_count_ * shape_.layers[index].input_count);
  }
  float* const products = products_.data();
  const auto get_biases = [&](size_t index) {
    return weights_.get_parameters() + shape_.layers[index].bias_offset;
  };

  convert_values(inputs.data(), inputs.size(), layer_inputs_[0].data());
  for (size_t index = 0; index < shape_.get_first_mlp_index(); index += 2) {
    Element* const projections = layer_inputs_[index + 1].data();
    convert_values(apply_layer(index, projections), layer_inputs_[index + 1].size(), projections);
    gates_[index / 2].reset(inputs.size());
    visit_elements(row_count_, width,
                   [products = apply_layer(index + 1, gates_[index / 2].data()),
                    biases = get_biases(index + 1), gates = gates_[index / 2].data(),
                    embeddings = layer_inputs_[0].data(), states = find_inputs(index),
                    outputs = find_inputs(index + 2)](size_t offset, size_t column) {
                     const float gate = products[offset] + load_value(biases[column]);
                     store_value(gate, gates[offset]);
                     store_value(load_value(embeddings[offset]) * gate + load_value(states[offset]),
                                 outputs[offset]);
                   });
  }
  const size_t last_index = shape_.layers.size() - 1;
  for (size_t index = shape_.get_first_mlp_index(); index < last_index; ++index) {
    visit_elements(
        row_count_, shape_.layers[index].output_count,
        [products = apply_layer(index, layer_inputs_[index + 1].data()), biases = get_biases(index),
         outputs = layer_inputs_[index + 1].data()](size_t offset, size_t column) {
          store_value(std::max(products[offset] + load_value(biases[column]), 0.0F),
                      outputs[offset]);
        });
  }
  layer_products_->apply_layer(last_index, get_inputs(last_index), products);
  const size_t label_count = shape_.get_label_count();
  for (size_t label = 0; label < label_count; ++label) {
    const float offset = load_value(get_biases(last_index)[label]) + shape_.logit_offsets[label] +
                         load_value(weights_.get_parameters()[shape_.intercept_offset + label]);
    for (size_t row = 0; row < row_count_; ++row) products[row * label_count + label] += offset;
  }
  return {products, row_count_ * label_count};
}

template <typename Element>
void Network<Element>::backpropagate_layer(size_t index, float* parameter_gradients,
                                           float* input_gradients, ProductMode mode) {
  const Layer& layer = shape_.layers[index];
  const MatrixView<Element> gradients = {output_gradients_.data(), row_count_, layer.output_count};
  if (layer.has_bias) {
    visit_elements(
        row_count_, layer.output_count,
        [sums = parameter_gradients + layer.bias_offset, terms = gradients.values](
            size_t offset, size_t column) { sums[column] += load_value(terms[offset]); });
  }
  layer_products_->backpropagate_layer(index, get_inputs(index), gradients, parameter_gradients,
                                       input_gradients, mode);
}

template <typename Element>
void Network<Element>::backpropagate(std::span<const float> logit_gradients,
                                     std::span<float> parameter_gradients,
                                     std::span<float> input_gradients) {
  output_gradients_.reset(row_count_ * max_width_);
  state_gradients_.reset(input_gradients.size());
  Element* const output_gradients = output_gradients_.data();
  float* const products = products_.data();
  float* const states = state_gradients_.data();
  float* const sums = input_gradients.data();
  const auto backpropagate_to = [&](size_t index, float* target, ProductMode mode) {
    backpropagate_layer(index, parameter_gradients.data(), target, mode);
  };

  convert_values(logit_gradients.data(), logit_gradients.size(), output_gradients);
  for (size_t index = shape_.layers.size() - 1; index > shape_.get_first_mlp_index(); --index) {
    backpropagate_to(index, products, ProductMode::kAssign);
    visit_elements(1, layer_inputs_[index].size(),
                   [=, activations = layer_inputs_[index].data()](size_t offset, size_t) {
                     const float gradient = products[offset];
                     store_value(activations[offset] != 0 ? gradient : 0, output_gradients[offset]);
                   });
  }
  if (shape_.cross_layer_count == 0) return backpropagate_to(0, sums, ProductMode::kAssign);
  backpropagate_to(shape_.get_first_mlp_index(), states, ProductMode::kAssign);

  for (size_t cross_index = shape_.cross_layer_count; cross_index-- > 0;) {
    // The first layer's state is x[0] itself, so its gradients go to the sums.
    const bool is_first = cross_index == 0;
    const auto backpropagate_gates = [&](auto has_sums) {
      visit_elements(1, input_gradients.size(),
                     [=, embeddings = layer_inputs_[0].data(), gates = gates_[cross_index].data(),
                      residual_factor = is_first ? 1.0F : 0.0F](size_t offset, size_t) {
                       const float state = states[offset];
                       store_value(state * load_value(embeddings[offset]),
                                   output_gradients[offset]);
                       const float term = state * (load_value(gates[offset]) + residual_factor);
                       sums[offset] = has_sums ? sums[offset] + term : term;
                     });
    };
    if (cross_index + 1 == shape_.cross_layer_count) {
      backpropagate_gates(std::false_type());
    } else {
      backpropagate_gates(std::true_type());
    }
    backpropagate_to(2 * cross_index + 1, products, ProductMode::kAssign);
    convert_values(products, layer_inputs_[2 * cross_index + 1].size(), output_gradients);
    backpropagate_to(2 * cross_index, is_first ? sums : states, ProductMode::kAdd);
  }
}

template class Network<float>;
template class Network<Bfloat16>;

}  // namespace spotps::models::dcn
