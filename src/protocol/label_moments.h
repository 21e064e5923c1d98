#pragma once

#include <array>
#include <cstdint>

#include "protocol/quality.pb.h"

namespace spotps::protocol {

// Returns the log-odds of probability, limited to those that a float32 can tell from 0 and 1.
double compute_bounded_logit(double probability);

// The sums over one label's rows from which the quality gate derives the noise of their mean loss.
// The submitter accumulates them for a built-in model, and the workers for a custom one.
struct LabelMoments {
  // Whatever the baseline, a row's difference of two losses is a linear function of its terms.
  enum Term { kOne, kLabel, kLoss, kInitialLoss, kTermCount };
  using Terms = std::array<double, kTermCount>;
  using Products = std::array<Terms, kTermCount>;

  struct WeightSums {
    double count = 0;  // Of the copies whose weight is not 0.
    double sum = 0;
    double square_sum = 0;
  };

  // Weighted sums for the regression of binary labels on the logits of their predictions.
  struct ScoreSums {
    double prediction = 0;
    double logit = 0;
    double squared_logit = 0;
    double logit_times_label = 0;
  };

  // is_positive is false for a real label. A row of an aggregated log has the noise of copy_count
  // rows that share its weight.
  void add_row(const Terms& terms, double weight, bool is_positive, double copy_count = 1);
  void add_score(double probability, double label, double weight);

  // A message lacks kInitialLoss, because no worker has the losses of both models. add_message
  // takes any message, even a malformed one.
  void add_message(const pb::LabelMoments& message);
  pb::LabelMoments make_message() const;

  // Returns whether the weights raise the variance of the negative or the positive rows over
  // fourfold.
  bool has_uneven_weights() const;

  // Returns the sum of (weight * (label - center))^2.
  double sum_squared_residuals(double center) const;

  uint64_t row_count = 0;
  double max_weight = 0;
  std::array<WeightSums, 2> label_weights = {};  // By is_positive.
  Terms sums = {};                               // Of weight * terms.
  Products products = {};                        // Of the outer product of that vector.
  ScoreSums scores = {};
};

}  // namespace spotps::protocol
