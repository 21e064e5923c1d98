#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/errors.h"
#include "models/workload.pb.h"

namespace spotps::models::dcn {

constexpr uint32_t kMaxEmbeddingDimension = 256;
constexpr uint32_t kMaxLayerCount = 16;  // Of cross layers, and of hidden ones.
constexpr uint32_t kMaxLayerWidth = 1 << 16;
// Every attempt pulls and pushes all dense weights, besides its embeddings, in one request each.
constexpr uint64_t kMaxDenseWeightCount = 1 << 25;

// A linear layer. Its offsets are into the network's parameters, which are one flat array.
struct Layer {
  size_t output_count = 0;
  size_t input_count = 0;
  bool has_bias = false;
  size_t weight_offset = 0;  // Of a row-major matrix of output_count x input_count.
  size_t bias_offset = 0;
};

// The sizes of a stacked DCN-v2. With x[0] the concatenation of the fields' embeddings:
//
//   x[i + 1] = x[0] * layers[2i + 1](layers[2i](x[i])) + x[i]    for i < cross_layer_count
//
// The other layers are an MLP with ReLU. Its outputs, plus logit_offsets and the intercepts, are
// the labels' logits. A key that the model lacks has its field's default embedding.
struct Shape {
  // Requires valid settings.
  explicit Shape(const pb::DcnSettings& settings);

  size_t get_label_count() const { return logit_offsets.size(); }
  size_t get_first_mlp_index() const { return 2 * cross_layer_count; }

  size_t embedding_dimension;
  size_t input_width;
  size_t cross_layer_count;
  std::vector<float> logit_offsets;
  std::vector<uint32_t> filled_fields;  // Each has its default embedding where it is empty.
  std::vector<std::optional<uint64_t>> last_group_keys;  // For each field; see DcnSettings.
  std::vector<Layer> layers;
  // The additive parameters follow the layers. See additive_steps.h.
  size_t intercept_offset = 0;
  size_t default_embedding_offset = 0;  // Of input_width values.
  size_t parameter_count = 0;           // Includes the padding that aligns each matrix and bias.
};

uint64_t count_fields(const pb::DcnSettings& settings);

// Returns kInvalidArgument, naming the option, if a size of the network is impossible.
Status validate_shape(const pb::DcnSettings& settings);

}  // namespace spotps::models::dcn
