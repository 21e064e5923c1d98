#include "models/unit_trainer.h"

#include <cmath>

#include "client/runtime/encoded_access.h"

namespace spotps::models {

void report_logits(Unit& unit, std::span<const float> logits, std::span<const float> labels,
                   std::span<const float> weights, size_t label_count) {
  const auto get_probability = [&](size_t index) { return 1 / (1 + std::exp(-logits[index])); };
  client::EncodedAccess::set_predictions(unit, get_probability, labels, weights, label_count);
}

}  // namespace spotps::models
