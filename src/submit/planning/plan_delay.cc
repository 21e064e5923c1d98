#include "submit/planning/plan_delay.h"

#include <algorithm>

#include "models/model.h"
#include "protocol/in_flight_limit.h"
#include "submit/planning/plan_table.h"

namespace spotps::submit {
namespace {

constexpr double kMaxInFlightFraction = 0.01;

// Returns the divisor of the rows in flight. While those rows commit, a frequent key corrects only
// 1 / damping of its error, so long rows and factors tolerate less delay.
double get_delay_sensitivity(const pb::Workload& workload) {
  constexpr double kMaxPlainRowLength = 40;
  constexpr double kFactorSensitivity = 3;  // At the least factor damping.
  const double length_ratio = workload.manifest().mean_feature_count() / kMaxPlainRowLength;
  if (workload.model().factor_count() == 0) return std::max(length_ratio, 1.0);
  const double damping_ratio = workload.training().factor_damping_per_feature() / kMinFactorDamping;
  return kFactorSensitivity * std::max(length_ratio * damping_ratio, 1.0);
}

}  // namespace

double get_clock_fraction(const pb::Workload& workload) {
  return kMaxInFlightFraction / get_delay_sensitivity(workload);
}

void plan_delay(const JobOptions& options, const pb::Workload& workload, pb::JobSpec& spec) {
  const models::Model& model = models::get_model(workload.model().kind());
  if (!model.is_predictive()) return;
  // Without damping, concurrent passes would each make the same correction.
  protocol::limit_units_in_flight(options.damping == 0 ? 0 : get_clock_fraction(workload), spec);
  pb::SchedulingSpec& scheduling = *spec.mutable_scheduling();
  scheduling.set_ramp_fraction(scheduling.ramp_fraction() / get_delay_sensitivity(workload));
  const double unit_row_count =
      options.unit_size.value_or(static_cast<double>(spec.estimated_example_count()) /
                                 static_cast<double>(spec.clock_count()) / spec.partition_count());
  constexpr double kMinRowsPerPass = 16;  // For each concurrent pass; factors diverge with fewer.
  if (model.has_factors() && unit_row_count < kMinRowsPerPass * kMinRowsPerPass) {
    scheduling.set_max_units_in_flight(
        std::min<uint64_t>(scheduling.max_units_in_flight(), 1 + unit_row_count / kMinRowsPerPass));
  }
  // Each pull then includes the previous unit, even at a lagging replica, so runs are identical.
  if (spec.partition_count() == 1) spec.set_staleness_bound(0);
}

}  // namespace spotps::submit
