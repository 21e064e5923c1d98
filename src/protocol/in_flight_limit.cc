#include "protocol/in_flight_limit.h"

#include <algorithm>
#include <cmath>

#include "protocol/window_state.h"

namespace spotps::protocol {
namespace {

// Early updates are large, and no later update corrects the last ones.
constexpr double kRampAndTaperFraction = 1.0 / 4;

bool ignores_delay(const pb::TableSpec& table) {
  return table.optimizer() != pb::OPTIMIZER_ADD && !is_windowed(table.optimizer()) &&
         !table.blends_updates() &&
         std::ranges::count(table.column_groups(), 0, &pb::ColumnGroup::damping) > 0;
}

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

bool would_end_stale(const pb::SchedulingSpec& scheduling, uint64_t oldest_index,
                     uint64_t next_index, uint64_t unit_count) {
  return scheduling.taper_fraction() > 0 && 2 * next_index >= oldest_index + unit_count;
}

void limit_units_in_flight(double max_fraction, pb::JobSpec& spec) {
  const double unit_count = static_cast<double>(spec.clock_count()) * spec.partition_count();
  pb::SchedulingSpec& scheduling = *spec.mutable_scheduling();
  scheduling.set_ramp_fraction(kRampAndTaperFraction);
  scheduling.set_max_units_in_flight(
      static_cast<uint64_t>(std::max(unit_count * max_fraction, 1.0)));
  scheduling.set_taper_fraction(kRampAndTaperFraction);
  if (std::ranges::none_of(spec.tables(), ignores_delay)) return;
  // AdaGrad's step n has length 1 / sqrt(n), so the steps in flight stay bounded only if there are
  // at most sqrt(n) of them. See journal/dense-optimizer.md.
  const double max_count =
      std::clamp<double>(std::sqrt(unit_count) / 4, 1, scheduling.max_units_in_flight());
  scheduling.set_max_units_in_flight(static_cast<uint64_t>(max_count));
  scheduling.set_ramp_fraction(std::min(kRampAndTaperFraction, 1 / max_count));
  scheduling.set_taper_fraction(scheduling.ramp_fraction());
}

}  // namespace spotps::protocol
