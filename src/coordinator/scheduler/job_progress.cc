#include "coordinator/scheduler/job_progress.h"

#include <numeric>
#include <utility>

#include "coordinator/scheduler/unit_ranges.h"
#include "protocol/in_flight_limit.h"
#include "protocol/restored_job.h"
#include "protocol/training_clocks.h"

namespace spotps::coordinator {
namespace {

protocol::RangeSet list_uncommitted_units(const protocol::JobState& state) {
  const pb::JobSpec& spec = state.get_spec();
  const protocol::UnitNumbering numbering(spec);
  protocol::RangeSet units;
  const protocol::UnitIndex begin = numbering.get_clock_begin(state.get_min_clock());
  units.insert({begin, 0});
  units.insert({std::max(begin, numbering.get_clock_begin(protocol::get_first_clock(spec))),
                numbering.get_clock_begin(spec.clock_count())});
  const pb::EncodedJobState encoded = state.encode_state();
  for (const auto& open_clock : encoded.open_clocks()) {
    for (const uint32_t partition : open_clock.partitions()) {
      const protocol::UnitIndex index = numbering.get_index({open_clock.clock(), partition});
      units.erase({index, index + 1});
    }
  }
  return units;
}

}  // namespace

JobProgress::JobProgress(const protocol::JobState& state)
    : spec_(state.get_spec().scheduling()),
      has_dense_windows_(state.get_spec().window_unit_count() > 0),
      numbering_(state.get_spec()),
      clock_count_(state.get_spec().clock_count()),
      training_clock_count_(protocol::get_training_clock_count(state.get_spec())),
      staleness_bound_(spec_.policy() == pb::POLICY_BARRIER ? 0
                                                            : state.get_spec().staleness_bound()),
      emulated_time_(std::chrono::milliseconds(state.get_spec().compute_time_ms())),
      min_clock_(state.get_min_clock()),
      committed_unit_count_(state.get_committed_unit_count()),
      uncommitted_units_(list_uncommitted_units(state)) {
  std::partial_sum(spec_.split_unit_counts().begin(), spec_.split_unit_counts().end(),
                   std::back_inserter(split_ends_));
}

bool JobProgress::apply_durable_state(const protocol::JobState& state) {
  committed_unit_count_ = state.get_committed_unit_count();
  return std::exchange(min_clock_, state.get_min_clock()) != state.get_min_clock();
}

void JobProgress::record_winner(UnitRange units) { uncommitted_units_.erase(units); }

bool JobProgress::is_loading() const { return min_clock_ == protocol::kLoadClock; }

bool JobProgress::is_complete() const { return min_clock_ >= clock_count_; }

bool JobProgress::requires_preparation() const { return spec_.prepares_runs() && !is_loading(); }

UnitIndex JobProgress::get_end_index() const { return numbering_.get_clock_begin(clock_count_); }

UnitIndex JobProgress::get_training_end_index() const {
  return numbering_.get_clock_begin(training_clock_count_);
}

UnitIndex JobProgress::get_oldest_index() const {
  return uncommitted_units_.empty() ? get_end_index()
                                    : uncommitted_units_.begin()->second.units.begin;
}

UnitIndex JobProgress::get_clock_window_end(UnitIndex oldest_index) const {
  if (oldest_index < 0) return 0;
  const protocol::Clock clock = numbering_.get_unit(oldest_index).clock;
  const bool is_training = clock < training_clock_count_;
  UnitIndex end = numbering_.get_clock_begin(
      std::min(clock + staleness_bound_ + 1, is_training ? training_clock_count_ : clock_count_));
  const auto is_stale = [&](UnitIndex index) {
    return protocol::would_end_stale(spec_, oldest_index, index, get_training_end_index());
  };
  if (!is_training || !is_stale(end - 1)) return end;
  for (UnitIndex allowed_index = oldest_index; end - allowed_index > 1;) {
    const UnitIndex middle_index = allowed_index + (end - allowed_index) / 2;
    (is_stale(middle_index) ? end : allowed_index) = middle_index;
  }
  return end;
}

uint64_t JobProgress::get_in_flight_limit(UnitIndex index) const {
  const UnitIndex training_end = get_training_end_index();
  if (index < 0 || index >= training_end) return UINT64_MAX;
  return protocol::get_in_flight_limit(spec_, index, training_end);
}

uint64_t JobProgress::get_in_flight_limit() const {
  return is_loading() ? UINT64_MAX
                      : get_in_flight_limit(static_cast<UnitIndex>(committed_unit_count_));
}

uint64_t JobProgress::get_peak_in_flight_limit() const {
  const UnitIndex training_end = get_training_end_index();
  const auto committed_count = static_cast<UnitIndex>(committed_unit_count_);
  // The ramp meets the taper there.
  const double peak_fraction =
      spec_.taper_fraction() > 0
          ? spec_.taper_fraction() / (spec_.ramp_fraction() + spec_.taper_fraction())
          : 1;
  const UnitIndex peak_index = std::min(
      static_cast<UnitIndex>(peak_fraction * static_cast<double>(training_end)), training_end - 1);
  const UnitIndex end = committed_count < training_end ? training_end : get_end_index();
  const auto clock_window_size =
      static_cast<UnitIndex>((staleness_bound_ + uint64_t{1}) * get_clock_units(0).size());
  return std::min<uint64_t>(get_in_flight_limit(std::max(committed_count, peak_index)),
                            std::clamp<UnitIndex>(end - committed_count, 0, clock_window_size));
}

UnitRange JobProgress::get_clock_units(protocol::Clock clock) const {
  return {numbering_.get_clock_begin(clock), numbering_.get_clock_begin(clock + 1)};
}

uint32_t JobProgress::count_committed_units(protocol::Clock clock) const {
  return count_units(uncommitted_units_.list_gaps(get_clock_units(clock)));
}

int64_t JobProgress::get_mean_split_length() const {
  return split_ends_.empty() ? 0
                             : std::max<int64_t>(split_ends_.back() / std::ssize(split_ends_), 1);
}

size_t JobProgress::get_split_index(UnitIndex index) const {
  return std::ranges::upper_bound(split_ends_, index) - split_ends_.begin();
}

std::optional<UnitIndex> JobProgress::find_split_end(UnitIndex index) const {
  const auto end = std::ranges::upper_bound(split_ends_, index);
  return end == split_ends_.end() ? std::nullopt : std::optional(*end);
}

}  // namespace spotps::coordinator
