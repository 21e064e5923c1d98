#pragma once

#include "models/dcn/integer_product.h"
#include "models/dcn/layer_products.h"

namespace spotps::models::dcn {

// Returns weights for training, whose forward and backward products have these formats. shape must
// outlive them.
template <typename ForwardFormat, typename BackwardFormat>
std::unique_ptr<NetworkWeights<float>> make_integer_weights(const Shape& shape,
                                                            IntegerKernel kernel);

}  // namespace spotps::models::dcn
