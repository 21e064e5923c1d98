#include "models/dcn/layer_products.h"

#include <algorithm>

#include "base/scratch_array.h"

namespace spotps::models::dcn {
namespace {

template <typename Element>
class OnednnProducts final : public LayerProducts<Element> {
 public:
  OnednnProducts(const Shape& shape, const NetworkWeights<Element>& weights)
      : shape_(shape), weights_(weights) {}

  void apply_layer(size_t index, MatrixView<Element> inputs, float* outputs) override {
    multiplier_.multiply(inputs, get_matrix(index).transpose(), outputs, ProductMode::kAssign);
  }

  void backpropagate_layer(size_t index, MatrixView<Element> inputs,
                           MatrixView<Element> output_gradients, float* parameter_gradients,
                           float* input_gradients, ProductMode input_mode) override {
    multiplier_.multiply(output_gradients.transpose(), inputs,
                         parameter_gradients + shape_.layers[index].weight_offset,
                         ProductMode::kAdd);
    multiplier_.multiply(output_gradients, get_matrix(index), input_gradients, input_mode);
  }

 private:
  MatrixView<Element> get_matrix(size_t index) const {
    const Layer& layer = shape_.layers[index];
    return {weights_.get_parameters() + layer.weight_offset, layer.output_count, layer.input_count};
  }

  const Shape& shape_;
  const NetworkWeights<Element>& weights_;
  MatrixMultiplier<Element> multiplier_;
};

template <typename Element>
class OnednnWeights final : public NetworkWeights<Element> {
 public:
  explicit OnednnWeights(const Shape& shape) : shape_(shape) {}

  void load_parameters(std::span<const float> parameters,
                       base::Parallelism /*parallelism*/) override {
    if constexpr (std::is_same_v<Element, float>) {
      parameters_ = parameters.data();
    } else {
      converted_parameters_.reset(parameters.size());
      convert_values(parameters.data(), parameters.size(), converted_parameters_.data());
      parameters_ = converted_parameters_.data();
    }
  }

  const Element* get_parameters() const override { return parameters_; }

  size_t get_batch_size() const override {
    constexpr size_t kMaxBatchSize = 256;
    constexpr size_t kMaxValueCount = 1 << 22;
    size_t value_count = 0;
    for (const Layer& layer : shape_.layers) value_count += layer.input_count + layer.output_count;
    return std::clamp(kMaxValueCount / value_count / kBatchSizeMultiple * kBatchSizeMultiple,
                      kBatchSizeMultiple, kMaxBatchSize);
  }

  // With bfloat16, each row count needs kernels of its own.
  size_t get_row_multiple() const override {
    return std::is_same_v<Element, float> ? 1 : kBatchSizeMultiple;
  }

  std::unique_ptr<LayerProducts<Element>> make_products() const override {
    return std::make_unique<OnednnProducts<Element>>(shape_, *this);
  }

 private:
  const Shape& shape_;
  const Element* parameters_ = nullptr;
  base::ScratchArray<Element> converted_parameters_;
};

}  // namespace

template <typename Element>
std::unique_ptr<NetworkWeights<Element>> make_onednn_weights(const Shape& shape) {
  return std::make_unique<OnednnWeights<Element>>(shape);
}

template std::unique_ptr<NetworkWeights<float>> make_onednn_weights(const Shape&);
template std::unique_ptr<NetworkWeights<Bfloat16>> make_onednn_weights(const Shape&);

}  // namespace spotps::models::dcn
