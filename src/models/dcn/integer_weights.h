#pragma once

#include "models/dcn/integer_product.h"
#include "models/dcn/layer_products.h"

namespace spotps::models::dcn {

// Returns weights for training, in the formats of the kernel. shape must outlive the result.
std::unique_ptr<NetworkWeights<float>> make_integer_weights(const Shape& shape,
                                                            IntegerKernel kernel);

}  // namespace spotps::models::dcn
