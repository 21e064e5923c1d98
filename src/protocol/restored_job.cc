#include "protocol/restored_job.h"

#include <algorithm>

#include "protocol/log.pb.h"
#include "protocol/unit_range.h"

namespace spotps::protocol {

uint64_t count_restored_units(const pb::JobSpec& spec) {
  const auto& lengths = spec.restore().committed_unit_runs();
  uint64_t unit_count = 0;
  for (int index = 1; index < lengths.size(); index += 2) unit_count += lengths[index];
  return unit_count;
}

Clock get_first_clock(const pb::JobSpec& spec) {
  const auto& lengths = spec.restore().committed_unit_runs();
  if (lengths.empty() || lengths[0] > 0) return 0;
  return static_cast<Clock>(lengths[1] / spec.partition_count());
}

void visit_restored_units(const pb::JobSpec& spec, Clock first_clock,
                          absl::FunctionRef<void(UnitId)> visit) {
  const UnitNumbering numbering(spec);
  const UnitIndex first_index = numbering.get_clock_begin(first_clock);
  const auto& lengths = spec.restore().committed_unit_runs();
  UnitIndex end = 0;
  for (int index = 0; index < lengths.size(); index += 2) {
    const UnitIndex begin = end + static_cast<int64_t>(lengths[index]);
    end = begin + static_cast<int64_t>(lengths[index + 1]);
    for (UnitIndex unit = std::max(begin, first_index); unit < end; ++unit) {
      visit(numbering.get_unit(unit));
    }
  }
}

uint64_t get_original_job_id(const pb::JobSpec& spec) {
  const auto& job_ids = spec.restore().previous_job_ids();
  return job_ids.empty() ? spec.job_id() : job_ids[0];
}

bool is_successor_of(const pb::JobSpec& spec, uint64_t job_id) {
  const auto& job_ids = spec.restore().previous_job_ids();
  return std::ranges::find(job_ids, job_id) != job_ids.end();
}

Status validate_restore(const pb::JobSpec& spec) {
  const auto& lengths = spec.restore().committed_unit_runs();
  if (lengths.size() % 2 != 0 || !pb::JobTotals().ParseFromString(spec.restore().totals())) {
    return {ErrorCode::kInvalidArgument, "the restored state is malformed"};
  }
  const auto end_clock =
      std::min<uint64_t>(spec.clock_count(),
                         static_cast<uint64_t>(get_first_clock(spec)) + spec.staleness_bound() + 1);
  uint64_t remaining_count = end_clock * spec.partition_count();
  for (int index = 0; index < lengths.size(); ++index) {
    if (lengths[index] > remaining_count || (index > 0 && lengths[index] == 0)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the restored units are not distinct runs below clock {}", end_clock);
    }
    remaining_count -= lengths[index];
  }
  return {};
}

}  // namespace spotps::protocol
