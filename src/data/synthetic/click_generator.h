#pragma once

#include <memory>

#include "data/synthetic/row_generator.h"

namespace spotps::data {

// Sets the scales and the bias of spec so that the planted logit has a standard deviation of 1.3
// and the mean probability is click_rate. Training and held-out rows get the same values.
void calibrate_click_model(pb::SyntheticSpec& spec);

// Rows of 39 skewed, correlated fields, labelled from a planted logistic model.
std::unique_ptr<RowGenerator> make_click_generator(const pb::SyntheticSpec& spec);

}  // namespace spotps::data
