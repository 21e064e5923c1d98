#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "models/dcn/run_gradient.h"

namespace spotps::models::dcn {

// A way to compute the matrix products of training.
struct Precision {
  std::string name;
  // shape must outlive the result.
  std::function<std::unique_ptr<RunGradient>(const Shape& shape)> make_run_gradient;
  // Returns the least CPU time of a few passes over some rows.
  std::function<std::chrono::nanoseconds(const Shape& shape)> measure_time;
};

// Returns those that the processor supports, float32 first. Requires load_onednn.
std::vector<Precision> list_precisions();

// Returns the one that SPOTPS_DCN_PRECISION names, or else times each on this shape and returns the
// fastest. Requires load_onednn.
Result<Precision> choose_precision(const Shape& shape);

}  // namespace spotps::models::dcn
