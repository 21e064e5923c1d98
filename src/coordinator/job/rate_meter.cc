#include "coordinator/job/rate_meter.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kMinPeriod = 4s;
constexpr base::Duration kMaxSustainedPeriod = 120s;
// With this many bursts in a period, their phase changes the rate by less than 2%.
constexpr int kMinAttemptsPerPeriod = 4;
constexpr base::Duration kSampleInterval = 30ms;
constexpr size_t kMaxSampleCount = kMaxSustainedPeriod / kSampleInterval;

}  // namespace

void RateMeter::Work::add_work(const Work& other, double factor) {
  unit_count += factor * other.unit_count;
  example_count += factor * other.example_count;
  loss_sum += factor * other.loss_sum;
}

void RateMeter::add_sample(const protocol::JobState& state, base::Duration attempt_time,
                           base::TimePoint now) {
  attempt_time_ = attempt_time;
  Work added = {.unit_count = static_cast<double>(state.get_committed_unit_count()),
                .example_count = static_cast<double>(state.get_totals().example_count()),
                .loss_sum = state.get_totals().loss_sum()};
  added.add_work(std::exchange(totals_, added).value_or(added), -1);
  if (added.unit_count == 0) return;
  // The time before the first attempt is start-up, not throughput.
  if (samples_.empty()) start_time_ = now - attempt_time;
  if (samples_.empty() || now - samples_.back().time >= kSampleInterval) {
    samples_.push_back({.time = now});
  }
  samples_.back().work.add_work(added, 1);
  if (samples_.size() > kMaxSampleCount) {
    start_time_ = samples_.front().time;
    samples_.pop_front();
  }
}

void RateMeter::fill_status(base::TimePoint now, pb::JobStatus& status) const {
  if (samples_.empty()) return;
  const base::Duration period = std::max(kMinPeriod, kMinAttemptsPerPeriod * attempt_time_);
  const Work recent = compute_rates(period, /*skipped_gap=*/{}, now);
  status.set_examples_per_second(recent.example_count);
  status.set_units_per_second(recent.unit_count);
  status.set_recent_loss(recent.example_count > 0 ? recent.loss_sum / recent.example_count : 0);

  // A fraction of the elapsed time excludes the ramp. An outage is not expected to recur, so the
  // longest gap counts only as long as the second longest.
  const base::Duration sustained_period =
      std::max(period, std::min((now - start_time_) / 2, kMaxSustainedPeriod));
  auto [longest_gap, second_gap] = find_longest_gaps(now - sustained_period);
  const base::Duration usual_gap = std::max(second_gap.duration, attempt_time_);
  longest_gap.duration = std::max(longest_gap.duration - usual_gap, base::Duration::zero());
  const bool is_stalled = now - samples_.back().time > std::max(period, 2 * usual_gap);
  const Work sustained = is_stalled ? Work{} : compute_rates(sustained_period, longest_gap, now);
  status.set_sustained_examples_per_second(sustained.example_count);
  status.set_sustained_units_per_second(sustained.unit_count);
}

std::pair<RateMeter::Gap, RateMeter::Gap> RateMeter::find_longest_gaps(base::TimePoint time) const {
  Gap longest;
  Gap second;
  for (size_t index = samples_.size() - 1; index > 0 && samples_[index].time > time; --index) {
    const Gap gap = {samples_[index].time, samples_[index].time - samples_[index - 1].time};
    if (gap.duration > second.duration) second = gap;
    if (second.duration > longest.duration) std::swap(longest, second);
  }
  return {longest, second};
}

RateMeter::Work RateMeter::compute_rates(base::Duration period, Gap skipped_gap,
                                         base::TimePoint now) const {
  const auto get_age_seconds = [&](base::TimePoint time) {
    return base::to_seconds(now - time) -
           (time < skipped_gap.end_time ? base::to_seconds(skipped_gap.duration) : 0);
  };
  const double period_seconds = std::min(base::to_seconds(period), get_age_seconds(start_time_));
  Work rates;
  for (const Sample& sample : samples_) {
    const double age_seconds = get_age_seconds(sample.time);
    if (age_seconds >= period_seconds) continue;
    // A Hann function, whose integral is 1.
    rates.add_work(
        sample.work,
        (1 - std::cos(2 * std::numbers::pi * age_seconds / period_seconds)) / period_seconds);
  }
  return rates;
}

}  // namespace spotps::coordinator
