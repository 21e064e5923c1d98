#include "models/dcn/integer_weights.h"

#include <random>

namespace spotps::models::dcn {
namespace {

// The weights' gradients do not fit the cache, so each pass over them adds this many rows.
constexpr size_t kDeferredRowCount = 256;

template <typename Formats>
struct LayerWeights {
  RightMatrix<typename Formats::Outputs> forward;
  RightMatrix<typename Formats::InputGradients> backward;
};

template <typename Formats>
class IntegerProducts final : public LayerProducts<float> {
 public:
  IntegerProducts(const Shape& shape, std::span<const LayerWeights<Formats>> weights)
      : shape_(shape), weights_(weights), deferred_rows_(weights.size()) {
    for (size_t index = 0; index < weights.size(); ++index) clear_deferred_rows(index);
  }

  void apply_layer(size_t index, MatrixView<float> inputs, float* outputs) override {
    multiply_rows(inputs, inputs_, weights_[index].forward, outputs, ProductMode::kAssign);
    // They are in the cache now.
    append_right_blocks(inputs, deferred_rows_[index].inputs);
  }

  bool copies_inputs() const override { return true; }

  void backpropagate_layer(size_t index, MatrixView<float> /*inputs*/,
                           MatrixView<float> output_gradients, float* parameter_gradients,
                           float* input_gradients, ProductMode input_mode) override {
    auto& gradients = deferred_rows_[index].output_gradients;
    append_left_blocks(output_gradients.transpose(), random_state_, gradients);
    multiply_rows(output_gradients, output_gradients_, weights_[index].backward, input_gradients,
                  input_mode);
    // After the batch's last layer, so that its activations are not evicted.
    if (index == 0 && gradients.get_depth() >= kDeferredRowCount)
      flush_gradients(parameter_gradients);
  }

  void flush_gradients(float* parameter_gradients) override {
    for (size_t index = 0; index < deferred_rows_.size(); ++index) {
      const DeferredRows& rows = deferred_rows_[index];
      if (rows.inputs.get_depth() == 0) continue;
      multiply_blocks(rows.output_gradients, rows.inputs,
                      parameter_gradients + shape_.layers[index].weight_offset, ProductMode::kAdd);
      clear_deferred_rows(index);
    }
  }

 private:
  // The factors of a layer's weight gradients.
  struct DeferredRows {
    LeftMatrix<typename Formats::WeightGradients, LeftLayout::kGroupMajor> output_gradients;
    RightMatrix<typename Formats::WeightGradients> inputs;
  };

  void clear_deferred_rows(size_t index) {
    const Layer& layer = shape_.layers[index];
    deferred_rows_[index].output_gradients.reset(layer.output_count, kDeferredRowCount);
    deferred_rows_[index].inputs.reset(layer.input_count, kDeferredRowCount);
  }

  template <typename Format>
  void multiply_rows(MatrixView<float> rows, LeftMatrix<Format, LeftLayout::kRowMajor>& blocks,
                     const RightMatrix<Format>& weights, float* product, ProductMode mode) const {
    blocks.reset(rows.row_count, rows.column_count);
    append_left_blocks(rows, blocks);
    multiply_blocks(blocks, weights, product, mode);
  }

  const Shape& shape_;
  const std::span<const LayerWeights<Formats>> weights_;
  std::vector<DeferredRows> deferred_rows_;
  LeftMatrix<typename Formats::Outputs, LeftLayout::kRowMajor> inputs_;
  LeftMatrix<typename Formats::InputGradients, LeftLayout::kRowMajor> output_gradients_;
  uint64_t random_state_ = 0;
};

template <typename Formats>
class IntegerWeights final : public NetworkWeights<float> {
 public:
  explicit IntegerWeights(const Shape& shape) : shape_(shape), layers_(shape.layers.size()) {}

  void load_parameters(std::span<const float> parameters, base::Parallelism parallelism) override {
    parameters_ = parameters.data();
    const auto encode_matrix = [](MatrixView<float> matrix, auto& blocks) {
      blocks.reset(matrix.column_count, matrix.row_count);
      append_right_blocks(matrix, blocks);
    };
    parallelism.run_tasks(2 * layers_.size(), [&](size_t task) {
      // The MLP has the largest layers, so it starts.
      const size_t index = (shape_.get_first_mlp_index() + task / 2) % layers_.size();
      const Layer& layer = shape_.layers[index];
      const MatrixView<float> matrix = {parameters_ + layer.weight_offset, layer.output_count,
                                        layer.input_count};
      if (task % 2 == 0) return encode_matrix(matrix.transpose(), layers_[index].forward);
      encode_matrix(matrix, layers_[index].backward);
    });
  }

  const float* get_parameters() const override { return parameters_; }
  size_t get_batch_size() const override { return Formats::WeightGradients::kDepth; }
  size_t get_row_multiple() const override { return Formats::WeightGradients::kDepth; }

  std::unique_ptr<LayerProducts<float>> make_products() const override {
    return std::make_unique<IntegerProducts<Formats>>(shape_, layers_);
  }

 private:
  const Shape& shape_;
  const float* parameters_ = nullptr;
  std::vector<LayerWeights<Formats>> layers_;
};

}  // namespace

std::unique_ptr<NetworkWeights<float>> make_integer_weights(const Shape& shape,
                                                            IntegerKernel kernel) {
  if (kernel == IntegerKernel::kAvx2) return std::make_unique<IntegerWeights<Avx2Formats>>(shape);
  return std::make_unique<IntegerWeights<VnniFormats>>(shape);
}

}  // namespace spotps::models::dcn
