#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "models/dcn/element.h"

namespace spotps::models::dcn {

// Predicts the weights to which the servers will apply a gradient, from the change since this
// worker's previous pull. A busy worker's pulls are as far apart as a pull and its commit.
class WeightExtrapolator {
 public:
  // weights were pulled for the job's unit_index, with at most max_delay units in flight.
  void extrapolate(uint64_t unit_index, uint64_t max_delay, std::span<float> weights) {
    float factor = 0;
    if (previous_weights_.empty()) {
      previous_weights_.assign(weights.begin(), weights.end());
    } else if (unit_index > previous_unit_index_) {
      const uint64_t distance = unit_index - previous_unit_index_;
      factor = static_cast<float>(std::min(max_delay, distance)) / static_cast<float>(distance);
    }
    previous_unit_index_ = unit_index;
    visit_elements(1, weights.size(),
                   [factor, values = weights.data(), previous = previous_weights_.data()](
                       size_t index, size_t) {
                     const float value = values[index];
                     values[index] += factor * (value - previous[index]);
                     previous[index] = value;
                   });
  }

 private:
  std::vector<float> previous_weights_;
  uint64_t previous_unit_index_ = 0;
};

}  // namespace spotps::models::dcn
