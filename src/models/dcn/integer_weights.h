#pragma once

#include "models/dcn/integer_product.h"
#include "models/dcn/layer_products.h"

namespace spotps::models::dcn {

// Returns weights for training. The forward products use 16 bits, since their errors switch ReLUs,
// and the backward ones 8; see journal/dcn-worker-speed.md. shape must outlive the result.
std::unique_ptr<NetworkWeights<float>> make_integer_weights(const Shape& shape,
                                                            IntegerKernel kernel);

}  // namespace spotps::models::dcn
