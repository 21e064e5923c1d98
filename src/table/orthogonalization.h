#pragma once

#include <cstddef>
#include <span>

namespace spotps::table {

// Moves the singular values of a row-major matrix to about 1 by Newton-Schulz iteration; a vector
// is normalized. A row or column of zeros stays zero. The result has the same bits on every
// instruction set, which a BLAS library does not guarantee.
void orthogonalize_matrix(std::span<float> values, size_t row_count, size_t column_count);

}  // namespace spotps::table
