#pragma once

#include <optional>

namespace spotps::submit {

// The user's settings of the quality gate. They may differ when a job is resumed.
struct QualityLimits {
  std::optional<double> max_validation_loss;    // The log-loss, or for mf the RMSE.
  std::optional<double> max_calibration_error;  // Of predicted over actual clicks, from 1.
  double max_loss_growth = 3;                   // The final training loss over the initial one.
  // The share of the warm-start model's gain over the constant that may be lost on --validation.
  double max_regression = 0.1;
  bool has_given_max_regression = false;
  bool publishes_inconclusive = false;  // If the gate can neither pass nor fail the model.
};

}  // namespace spotps::submit
