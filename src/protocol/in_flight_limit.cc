#include "protocol/in_flight_limit.h"

#include <algorithm>

namespace spotps::protocol {
namespace {

// Early updates are large, and no later update corrects the last ones.
constexpr double kRampAndTaperFraction = 1.0 / 4;

}  // namespace

uint64_t get_in_flight_limit(const pb::SchedulingSpec& scheduling, uint64_t committed_unit_count,
                             uint64_t unit_count) {
  uint64_t limit =
      scheduling.max_units_in_flight() > 0 ? scheduling.max_units_in_flight() : UINT64_MAX;
  const auto apply_fraction = [&](double fraction, uint64_t count) {
    const double term = fraction * static_cast<double>(count);
    if (fraction > 0 && term < static_cast<double>(limit)) limit = static_cast<uint64_t>(term);
  };
  apply_fraction(scheduling.ramp_fraction(), committed_unit_count);
  apply_fraction(scheduling.taper_fraction(),
                 unit_count - std::min(committed_unit_count, unit_count));
  return std::max<uint64_t>({limit, scheduling.min_units_in_flight(), 1});
}

void limit_units_in_flight(double max_fraction, pb::JobSpec& spec) {
  const double unit_count = static_cast<double>(spec.clock_count()) * spec.partition_count();
  pb::SchedulingSpec& scheduling = *spec.mutable_scheduling();
  scheduling.set_ramp_fraction(kRampAndTaperFraction);
  scheduling.set_max_units_in_flight(
      static_cast<uint64_t>(std::max(unit_count * max_fraction, 1.0)));
  scheduling.set_taper_fraction(kRampAndTaperFraction);
}

}  // namespace spotps::protocol
