#include "models/unit_trainer.h"

#include <cmath>

#include "client/runtime/encoded_access.h"

namespace spotps::models {

void report_logits(Unit& unit, std::span<const float> logits, std::span<const float> labels,
                   std::span<const float> weights) {
  std::vector<float> probabilities;
  probabilities.reserve(logits.size());
  for (const float logit : logits) probabilities.push_back(1 / (1 + std::exp(-logit)));
  client::EncodedAccess::set_predictions(unit, probabilities, labels, weights);
}

}  // namespace spotps::models
