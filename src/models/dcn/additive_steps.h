#pragma once

#include <span>
#include <vector>

#include "models/dcn/run.h"
#include "protocol/job.pb.h"

namespace spotps::models::dcn {

// Computes the steps of the parameters to which the servers add a push unchanged. Its state is only
// an estimate, so a lost worker loses nothing. Not thread-safe. See journal/additive-parameters.md.
class AdditiveSteps {
 public:
  // shape must outlive it.
  AdditiveSteps(const Shape& shape, const pb::JobSpec& spec, bool is_shuffled);

  // Muon's step ignores the gradient's magnitude and its rate falls to 0, so it neither balances a
  // label's residuals nor follows a late drift. The intercepts do both. logits are those of the
  // run, and steps has Shape::parameter_count values.
  void set_intercept_steps(const Run& run, std::span<const float> logits, std::span<float> steps);

  // A default embedding is the moving mean of its field's distinct keys. In a field of few values
  // it is thus like the latest ones, and in a field of many like a rare one. In a field with
  // one of Shape::last_group_keys, it follows only that key.
  void set_default_embedding_steps(const Run& run, std::span<const float> embeddings,
                                   std::span<const float> parameters, std::span<float> steps) const;

 private:
  const Shape& shape_;
  const double job_unit_count_;
  const double window_unit_count_;
  const bool is_shuffled_;
  double unit_count_ = 0;                     // Of this worker's runs, with a decay.
  std::vector<double> curvature_sums_;        // For each label, over the same runs.
  std::vector<double> gradient_square_sums_;  // Likewise.
};

}  // namespace spotps::models::dcn
