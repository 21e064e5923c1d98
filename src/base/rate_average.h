#pragma once

namespace spotps::base {

// An exponential moving average of a rate. It starts with the first positive sample, and so has no
// bias towards 0.
class RateAverage {
 public:
  RateAverage() = default;
  explicit RateAverage(double rate) : sum_(rate), weight_(rate > 0 ? 1 : 0) {}

  // amount has accumulated within seconds.
  void add_sample(double amount, double seconds, double averaging_seconds) {
    sum_ += (amount - sum_ * seconds) / (averaging_seconds + seconds);
    if (sum_ > 0) weight_ += (1 - weight_) * seconds / (averaging_seconds + seconds);
  }

  // Per second.
  double get_rate() const { return weight_ > 0 ? sum_ / weight_ : 0; }

 private:
  double sum_ = 0;
  double weight_ = 0;
};

}  // namespace spotps::base
