#include "models/dcn/matrix_product.h"

#include "models/dcn/onednn_library.h"

namespace spotps::models::dcn {

void MatrixMultiplier<float>::multiply(MatrixView<float> left, MatrixView<float> right,
                                       float* product, ProductMode mode) {
  const SerialOnednnScope scope;
  SPOTPS_CHECK(get_onednn().sgemm(left.is_transposed ? 'T' : 'N', right.is_transposed ? 'T' : 'N',
                                  left.row_count, right.column_count, left.column_count, 1,
                                  left.values, left.get_stride(), right.values, right.get_stride(),
                                  mode == ProductMode::kAdd ? 1 : 0, product,
                                  right.column_count) == dnnl_success);
}

}  // namespace spotps::models::dcn
