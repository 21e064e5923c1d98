#pragma once

#include <vector>

#include "models/dcn/integer_blocks.h"

namespace spotps::models::dcn {

// Returns those that the processor supports and ONEDNN_MAX_CPU_ISA allows, the fastest last.
// Requires load_onednn.
std::vector<IntegerKernel> list_integer_kernels();

// Multiplies on the calling thread. product is row-major, without padding. Requires equal depths
// above 0, and support for Format::kKernel.
template <typename Format, LeftLayout kLayout>
void multiply_blocks(const LeftMatrix<Format, kLayout>& left, const RightMatrix<Format>& right,
                     float* product, ProductMode mode);

}  // namespace spotps::models::dcn
