#include "models/dcn/preconditioner.h"

#include <Eigen/Cholesky>
#include <Eigen/Eigenvalues>
#include <algorithm>
#include <cmath>

namespace spotps::models::dcn {
namespace {

constexpr size_t kMaxBlockSize = 128;
constexpr size_t kMaxSampleRowCount = 512;
// A sample costs as much as the gradients of about 1,000 rows.
constexpr double kMaxSampleInterval = 16384;
// Added to the eigenvalues, as a fraction of their mean.
constexpr float kRidge = 0.1F;
// A shift of all of a field's embeddings acts as a bias does. Every field and every run in flight
// would correct the same error of the bias, and so oscillate. The remainder trains a key that all
// rows of a batch have, such as the hour.
constexpr float kCenteringFraction = 0.9F;
constexpr size_t kUsualDimension = 16;

using Matrix = Eigen::MatrixXf;

Eigen::Map<Matrix> map_square(std::vector<float>& values, size_t size) {
  return {values.data(), static_cast<Eigen::Index>(size), static_cast<Eigen::Index>(size)};
}

// The result keeps the mean square of the gradients, for which the embeddings' rate, initial
// accumulator and damping are meant.
Matrix compute_whitening(const Matrix& moments) {
  const float mean = moments.diagonal().mean();
  if (!std::isnormal(mean)) return Matrix::Identity(moments.rows(), moments.cols());
  const Eigen::SelfAdjointEigenSolver<Matrix> solver(moments / mean);
  const Eigen::ArrayXf eigenvalues = solver.eigenvalues().array().max(0);
  const Eigen::ArrayXf gains = (eigenvalues + kRidge).rsqrt();
  return solver.eigenvectors() *
         (gains / std::sqrt((eigenvalues * gains.square()).mean())).matrix().asDiagonal() *
         solver.eigenvectors().transpose();
}

// Multiplies each row by the matrix of its field.
template <typename GetMatrix>
SPOTPS_VECTORIZED [[gnu::flatten]] void multiply_rows(std::span<float> rows, size_t dimension,
                                                      float scale, GetMatrix get_matrix) {
  const auto multiply_all = [&](size_t size) {
    for (size_t index = 0; index < rows.size() / size; ++index) {
      float* const row = &rows[index * size];
      const float* const matrix = get_matrix(index);
      float sums[kMaxEmbeddingDimension];
      std::fill_n(sums, size, 0.0F);
      for (size_t term = 0; term < size; ++term) {
#pragma GCC unroll 1  // GCC does not vectorize the loop once it has unrolled a constant count.
        for (size_t column = 0; column < size; ++column) {
          sums[column] += row[term] * matrix[term * size + column];
        }
      }
      for (size_t column = 0; column < size; ++column) row[column] = scale * sums[column];
    }
  };
  if (dimension == kUsualDimension) return multiply_all(kUsualDimension);
  multiply_all(dimension);
}

}  // namespace

Preconditioner::Preconditioner(const Shape& shape) : shape_(shape) {
  const auto make_block = [](size_t index, size_t begin, size_t end, bool has_bias) {
    const size_t size = end - begin + size_t{has_bias};
    return Block{index,
                 begin,
                 end - begin,
                 has_bias,
                 std::vector<float>(size * size),
                 std::vector<float>(size * size)};
  };
  for (size_t index = 0; index < shape.layers.size(); ++index) {
    const Layer& layer = shape.layers[index];
    for (size_t begin = 0; begin < layer.input_count; begin += kMaxBlockSize) {
      const size_t end = std::min(begin + kMaxBlockSize, layer.input_count);
      layer_blocks_.push_back(
          make_block(index, begin, end, layer.has_bias && end == layer.input_count));
    }
  }
  for (size_t begin = 0; begin < shape.input_width; begin += shape.embedding_dimension) {
    field_blocks_.push_back(make_block(0, begin, begin + shape.embedding_dimension, false));
  }
  sample_.layer_inputs.resize(shape.layers.size());
}

GradientOptions Preconditioner::start_run(const Run& run) {
  row_count_ += static_cast<double>(run.get_row_count());
  sample_.row_count = 0;
  if (row_count_ < next_sample_row_count_) return {kCenteringFraction};
  // The moments change fastest at the start of a job.
  next_sample_row_count_ = row_count_ + std::min(row_count_ / 4, kMaxSampleInterval);
  sample_.row_count = std::min(run.get_row_count(), kMaxSampleRowCount);
  for (size_t index = 0; index < shape_.layers.size(); ++index) {
    sample_.layer_inputs[index].resize(sample_.row_count * shape_.layers[index].input_count);
  }
  sample_.input_gradients.resize(sample_.row_count * shape_.input_width);
  return {kCenteringFraction, &sample_};
}

void Preconditioner::add_sample(const std::vector<float>& matrix, Block& block) const {
  const size_t size = block.get_size();
  const size_t stride = matrix.size() / sample_.row_count;
  std::vector<float> rows(sample_.row_count * size, 1);
  for (size_t row = 0; row < sample_.row_count; ++row) {
    std::copy_n(&matrix[row * stride + block.first_column], block.column_count, &rows[row * size]);
  }
  // The moments are those of about the last two full samples.
  map_square(block.moments, size) *=
      1 - static_cast<float>(sample_.row_count) / (2 * kMaxSampleRowCount);
  const MatrixView<float> view = {rows.data(), sample_.row_count, size};
  MatrixMultiplier<float>().multiply(view.transpose(), view, block.moments.data(),
                                     ProductMode::kAdd);
}

void Preconditioner::update_multipliers(base::Parallelism parallelism) {
  parallelism.run_tasks(layer_blocks_.size(), [&](size_t index) {
    add_sample(sample_.layer_inputs[layer_blocks_[index].matrix_index], layer_blocks_[index]);
  });
  std::vector<float> means(shape_.layers.size());
  for (Block& block : layer_blocks_) {
    const Layer& layer = shape_.layers[block.matrix_index];
    means[block.matrix_index] += map_square(block.moments, block.get_size()).trace() /
                                 static_cast<float>(layer.input_count + size_t{layer.has_bias});
  }
  parallelism.run_tasks(layer_blocks_.size(), [&](size_t index) {
    Block& block = layer_blocks_[index];
    const float mean = means[block.matrix_index];
    Eigen::Map<Matrix> multiplier = map_square(block.multiplier, block.get_size());
    multiplier.setIdentity();
    if (!std::isnormal(mean)) return;
    const Matrix moments = map_square(block.moments, block.get_size()) / mean + kRidge * multiplier;
    moments.llt().solveInPlace(multiplier);
  });
  parallelism.run_tasks(field_blocks_.size(), [&](size_t index) {
    Block& block = field_blocks_[index];
    add_sample(sample_.input_gradients, block);
    map_square(block.multiplier, block.get_size()) =
        compute_whitening(map_square(block.moments, block.get_size()));
  });
}

void Preconditioner::apply_layer_block(const Block& block, std::span<float> gradients) const {
  const Layer& layer = shape_.layers[block.matrix_index];
  const size_t size = block.get_size();
  float* const weights = &gradients[layer.weight_offset + block.first_column];
  base::ScratchArray<float> buffer;
  buffer.reset(2 * layer.output_count * size);
  float* const rows = buffer.data();
  float* const products = rows + layer.output_count * size;
  for (size_t output = 0; output < layer.output_count; ++output) {
    float* const end =
        std::copy_n(weights + output * layer.input_count, block.column_count, rows + output * size);
    if (block.has_bias) *end = gradients[layer.bias_offset + output];
  }
  MatrixMultiplier<float>().multiply({rows, layer.output_count, size},
                                     {block.multiplier.data(), size, size}, products,
                                     ProductMode::kAssign);
  for (size_t output = 0; output < layer.output_count; ++output) {
    const float* const row = products + output * size;
    std::copy_n(row, block.column_count, weights + output * layer.input_count);
    if (block.has_bias) gradients[layer.bias_offset + output] = row[block.column_count];
  }
}

void Preconditioner::apply(const Run& run, float embedding_scale, RunValues<float> gradients,
                           base::Parallelism parallelism) {
  if (sample_.row_count > 0) update_multipliers(parallelism);
  parallelism.run_tasks(layer_blocks_.size(), [&](size_t index) {
    apply_layer_block(layer_blocks_[index], gradients.parameters);
  });
  const size_t dimension = shape_.embedding_dimension;
  parallelism.run_tasks(parallelism.thread_count, [&](size_t part) {
    const size_t begin = run.keys.size() * part / parallelism.thread_count;
    const size_t end = run.keys.size() * (part + 1) / parallelism.thread_count;
    multiply_rows(gradients.embeddings.subspan(begin * dimension, (end - begin) * dimension),
                  dimension, embedding_scale, [&](size_t index) {
                    return field_blocks_[run.key_fields[begin + index]].multiplier.data();
                  });
  });
}

}  // namespace spotps::models::dcn
