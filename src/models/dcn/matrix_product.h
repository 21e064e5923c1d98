#pragma once

#include <cstddef>
#include <memory>

#include "models/dcn/element.h"

namespace spotps::models::dcn {

// A view of a row-major matrix without padding, or of its transpose.
template <typename Element>
struct MatrixView {
  const Element* values;
  size_t row_count;
  size_t column_count;
  bool is_transposed = false;

  MatrixView transpose() const { return {values, column_count, row_count, !is_transposed}; }
  size_t get_stride() const { return is_transposed ? row_count : column_count; }
};

enum class ProductMode { kAssign, kAdd };

// Multiplies matrices on the calling thread, with the processor's best instructions. The last bits
// of a result depend on those. Requires load_onednn. Not thread-safe.
template <typename Element>
class MatrixMultiplier;

template <>
class MatrixMultiplier<float> {
 public:
  // product is row-major, without padding.
  void multiply(MatrixView<float> left, MatrixView<float> right, float* product, ProductMode mode);
};

// Compiles a kernel for each shape, and keeps it.
template <>
class MatrixMultiplier<Bfloat16> {
 public:
  // Whether oneDNN has such kernels for this processor. They may be slower than those of float32.
  static bool is_supported();

  MatrixMultiplier();
  ~MatrixMultiplier();

  void multiply(MatrixView<Bfloat16> left, MatrixView<Bfloat16> right, float* product,
                ProductMode mode);

 private:
  class Kernels;
  std::unique_ptr<Kernels> kernels_;
};

}  // namespace spotps::models::dcn
