#include "migration/unit_conversion.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "data/input_segments.h"
#include "migration/legacy_unit_layout.h"
#include "protocol/training_clocks.h"

namespace spotps::migration {
namespace {

using data::get_part_offset;
using data::PositionRange;

// Earlier manifests do not locate row groups, so a split cannot end with one, and is long instead.
constexpr double kMaxSplitFeatureCount = 1 << 26;
constexpr double kPlannedSplitCount = 64;
constexpr uint64_t kMaxSplitCount = 20'000;  // Bounds the size of the JobSpec.
// Release 0.2.0 mixed at least this many parts of the input in a unit.
constexpr uint32_t kStripeCount = 16;
constexpr uint64_t kShuffledBlocksPerUnit = 256;

uint64_t choose_split_count(const pb::Manifest& manifest, double unit_length, uint64_t unit_count) {
  if (data::has_free_seeks(manifest) || unit_count == 0) return 1;
  const double work_length = unit_length * static_cast<double>(unit_count);
  const double max_length = data::estimate_position_count(
      manifest, kMaxSplitFeatureCount / (manifest.mean_feature_count() + 1));
  const double length =
      std::min(std::max(work_length / kPlannedSplitCount, data::get_mean_segment_length(manifest)),
               max_length);
  return std::clamp<uint64_t>(std::ceil(work_length / length), 1,
                              std::min(unit_count, kMaxSplitCount));
}

pb::UnitLayout keep_positions(const LegacyUnitLocator& locator, const pb::UnitLayout& legacy_layout,
                              const pb::JobSpec& spec) {
  pb::UnitLayout layout;
  layout.set_shuffle_block_size(legacy_layout.shuffle_block_size());
  for (int64_t clock = 0; clock < protocol::get_training_clock_count(spec); ++clock) {
    layout.add_section_unit_counts(spec.partition_count());
    layout.add_section_lengths(locator.get_clock_offset(clock + 1) -
                               locator.get_clock_offset(clock));
  }
  return layout;
}

// Divides length evenly among the ascending open_units. The other units from next_unit up to them
// get no positions.
void add_sections(std::span<const uint64_t> open_units, uint64_t length, uint64_t& next_unit,
                  pb::UnitLayout& layout) {
  const size_t count = open_units.size();
  for (size_t begin = 0, end = 1; begin < count; begin = end++) {
    while (end < count && open_units[end] == open_units[end - 1] + 1) ++end;
    if (open_units[begin] > next_unit) {
      layout.add_section_unit_counts(open_units[begin] - next_unit);
      layout.add_section_lengths(0);
    }
    layout.add_section_unit_counts(end - begin);
    layout.add_section_lengths(get_part_offset(length, end, count) -
                               get_part_offset(length, begin, count));
    next_unit = open_units[end - 1] + 1;
  }
}

pb::UnitLayout divide_ranges(std::vector<PositionRange> ranges, bool is_shuffled,
                             std::span<const uint64_t> open_units, uint64_t unit_count,
                             uint64_t split_count) {
  if (is_shuffled) std::ranges::stable_sort(ranges, {}, &PositionRange::begin);
  pb::UnitLayout layout;
  uint64_t length = 0;
  for (const PositionRange& range : ranges) {
    layout.add_listed_begins(range.begin);
    layout.add_listed_lengths(range.get_length());
    length += range.get_length();
  }
  if (is_shuffled) {
    layout.set_shuffle_block_size(1 + length / (open_units.size() * kShuffledBlocksPerUnit + 1));
    layout.set_shuffled_split_count(split_count);
    layout.set_stripe_count(kStripeCount);
    length = input::get_epoch_length(layout, length);
  }
  uint64_t next_unit = 0;
  for (uint64_t split = 0; split < split_count; ++split) {
    const auto get_part = [&](uint64_t size) {
      return PositionRange{get_part_offset(size, split, split_count),
                           get_part_offset(size, split + 1, split_count)};
    };
    const PositionRange indexes = get_part(open_units.size());
    add_sections(open_units.subspan(indexes.begin, indexes.get_length()),
                 get_part(length).get_length(), next_unit, layout);
  }
  if (next_unit < unit_count) {
    layout.add_section_unit_counts(unit_count - next_unit);
    layout.add_section_lengths(0);
  }
  return layout;
}

void add_splits(std::span<const uint64_t> open_units, uint64_t unit_count, uint64_t split_count,
                pb::SchedulingSpec& scheduling) {
  for (uint64_t split = 1, begin = 0; split <= split_count; ++split) {
    const uint64_t end = split == split_count
                             ? unit_count
                             : open_units[get_part_offset(open_units.size(), split, split_count)];
    scheduling.add_split_unit_counts(end - begin);
    begin = end;
  }
}

}  // namespace

void convert_units(const protocol::IntervalSet& committed_units, pb::Workload& workload,
                   pb::JobSpec& spec) {
  const pb::Manifest& manifest = workload.manifest();
  const pb::UnitLayout legacy_layout = workload.layout();
  const int64_t clock_count = protocol::get_training_clock_count(spec);
  const uint64_t unit_count = clock_count * spec.partition_count();
  std::vector<uint64_t> open_units;
  for (uint64_t unit = 0; unit < unit_count; ++unit) {
    if (!committed_units.contains(unit)) open_units.push_back(unit);
  }
  const double unit_length = static_cast<double>(manifest.position_count()) *
                             legacy_layout.epoch_count() / static_cast<double>(unit_count);
  const uint64_t split_count = choose_split_count(manifest, unit_length, open_units.size());

  const LegacyUnitLocator locator(legacy_layout, manifest.position_count(), spec.partition_count(),
                                  clock_count);
  const bool has_strata = legacy_layout.stratum_count() > 0;
  pb::UnitLayout& layout = *workload.mutable_layout();
  layout = has_strata || legacy_layout.window_clock_count() > 1
               ? divide_ranges(locator.list_remaining_ranges(committed_units), has_strata,
                               open_units, unit_count, split_count)
               : keep_positions(locator, legacy_layout, spec);
  layout.set_epoch_count(legacy_layout.epoch_count());

  spec.mutable_scheduling()->set_prepares_runs(true);
  if (!data::has_free_seeks(manifest)) {
    add_splits(open_units, unit_count, split_count, *spec.mutable_scheduling());
  }
}

}  // namespace spotps::migration
