#pragma once

// The network's input: for each row and field, the sum of its features' embeddings, each times the
// feature's value.

#include <span>

#include "models/dcn/shape.h"

namespace spotps::models::dcn {

// Consecutive rows of mapped features.
struct FeatureRows {
  std::span<const uint32_t> row_offsets;  // Into these three; one more than the rows.
  const uint32_t* key_indexes;
  const uint32_t* fields;
  const float* values;

  size_t get_row_count() const { return row_offsets.size() - 1; }
};

// Where one thread adds the embeddings' gradients. Only one feature has a key index of
// repeated_key_count or more, so threads share those gradients, and replace them.
struct EmbeddingGradients {
  size_t repeated_key_count;
  float* of_repeated_keys;
  float* of_all_keys;
};

// Replaces each row of zeros in embeddings, which is that of an absent key, with the default
// embedding of its element of fields.
void replace_absent_embeddings(const Shape& shape, std::span<const float> parameters,
                               std::span<const uint32_t> fields, std::span<float> embeddings);

// embeddings has a row for each key index. Replaces inputs, with zeros after the rows.
void pool_embeddings(const Shape& shape, const FeatureRows& rows, const float* embeddings,
                     std::span<float> inputs);

// Gives each of shape.filled_fields its default embedding in those of the first row_count rows of
// inputs in which it is zeros.
void fill_empty_fields(const Shape& shape, std::span<const float> parameters, size_t row_count,
                       std::span<float> inputs);

// Subtracts from each row of input_gradients its weight's share of the rows' sum, times fraction.
void center_input_gradients(const Shape& shape, std::span<const float> row_weights, float fraction,
                            std::span<float> input_gradients);

// The transpose of pool_embeddings.
void add_embedding_gradients(const Shape& shape, const FeatureRows& rows,
                             std::span<const float> input_gradients, EmbeddingGradients gradients);

}  // namespace spotps::models::dcn
