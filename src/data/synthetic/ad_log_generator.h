#pragma once

#include <memory>

#include "data/synthetic/row_generator.h"

namespace spotps::data {

// Sets the scales and the bias of spec. Every day and its held-out hour get the same values.
void calibrate_ad_log_model(pb::SyntheticSpec& spec);

// One day of an advertising log in time order, whose weights, ads and click rate drift. Training
// rows cover its first 23 hours, and held-out rows its last hour. See docs/synthetic-data.md.
std::unique_ptr<RowGenerator> make_ad_log_generator(const pb::SyntheticSpec& spec);

}  // namespace spotps::data
