#include "submit/planning/plan_delay.h"

#include <algorithm>

#include "models/model.h"
#include "protocol/in_flight_limit.h"

namespace spotps::submit {
namespace {

constexpr double kMinInFlightFraction = 0.01;
constexpr double kMaxInFlightFraction = 0.08;
// Less than two planned units.
constexpr double kMaxSequentialRowCount = 8192;
// The default staleness bound of 3 then gives a clock window of a third of the job.
constexpr double kClockFraction = 1.0 / 12;
// The ramp starts, and the taper ends, at the limit divided by this, so that a larger job takes no
// more push latencies.
constexpr uint64_t kMaxRampRatio = 32;

double get_job_row_count(const pb::Workload& workload) {
  return static_cast<double>(workload.manifest().estimated_row_count()) *
         std::max(workload.layout().epoch_count(), 1U);
}

// Returns the divisor of the rows in flight. Delay slows a key in proportion to the damping of all
// the values in a row, so long rows, coupled features and factors tolerate less.
double get_delay_sensitivity(const pb::Workload& workload) {
  constexpr double kMaxHarmlessDamping = 8;
  const pb::TrainingSettings& training = workload.training();
  const double damping = training.damping_per_feature() +
                         training.factor_damping_per_feature() * workload.model().factor_count();
  return std::max(damping * (1 + workload.manifest().mean_feature_count()) / kMaxHarmlessDamping,
                  1.0);
}

}  // namespace

double choose_in_flight_fraction(const pb::Workload& workload, double second_half_gain) {
  // Delay wastes a share of the rows, which costs more while the loss still falls quickly.
  constexpr double kMaxHarmlessGain = 0.01;
  const double gain_factor = kMaxHarmlessGain / std::max(kMaxHarmlessGain, second_half_gain);
  // A job that kMinInFlightFraction makes sequential stays so, and is the same on any fleet.
  const double size_factor = std::min(
      get_job_row_count(workload) * kMinInFlightFraction / kMaxSequentialRowCount - 1, 1.0);
  const double epoch_fraction = kMaxInFlightFraction * gain_factor * size_factor;
  const double sensitivity = get_delay_sensitivity(workload);
  const double fraction = std::max(epoch_fraction / std::max(workload.layout().epoch_count(), 1U),
                                   kMinInFlightFraction) /
                          sensitivity;
  // A sample does not show how quickly the factors' loss falls in the whole job.
  return workload.model().factor_count() > 0
             ? std::min(fraction, kMinInFlightFraction / std::sqrt(sensitivity))
             : fraction;
}

bool is_small_job(const pb::Workload& workload) {
  const auto row_count = static_cast<double>(workload.manifest().estimated_row_count());
  return models::get_model(workload.model().kind()).is_predictive() &&
         row_count * kMinInFlightFraction < kMaxSequentialRowCount;
}

double get_clock_fraction(const pb::Workload& workload) {
  const double in_flight_fraction =
      workload.has_training() ? workload.training().in_flight_fraction() : kMinInFlightFraction;
  return in_flight_fraction * get_job_row_count(workload) < kMaxSequentialRowCount
             ? in_flight_fraction
             : kClockFraction;
}

void plan_delay(const JobOptions& options, const pb::Workload& workload, pb::JobSpec& spec) {
  if (!models::get_model(workload.model().kind()).is_predictive()) return;
  // Without damping, concurrent passes would each make the same correction.
  protocol::limit_units_in_flight(
      options.damping == 0 ? 0 : workload.training().in_flight_fraction(), spec);
  pb::SchedulingSpec& scheduling = *spec.mutable_scheduling();
  scheduling.set_ramp_fraction(1 / get_delay_sensitivity(workload));
  // Nothing is amplified at the start, so that suits only a job whose units merge into few runs.
  if (!options.unit_size) {
    scheduling.set_min_units_in_flight(scheduling.max_units_in_flight() / kMaxRampRatio);
  }
  // Each pull then includes the previous unit, even at a lagging replica, so runs are identical.
  if (spec.partition_count() == 1) spec.set_staleness_bound(0);
}

}  // namespace spotps::submit
