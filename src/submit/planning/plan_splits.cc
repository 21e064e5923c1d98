#include "submit/planning/plan_splits.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "data/input_segments.h"
#include "input/unit_layout.h"
#include "object_store/byte_source.h"
#include "object_store/http_client.h"

namespace spotps::submit {
namespace {

// A split holds the longest run, unless the job would then have too few for its workers.
constexpr double kPlannedFeatureCount = 20e6;
constexpr double kMinSplitCount = 64;
constexpr double kMaxSplitCount = 20'000;  // Bounds the size of the JobSpec.
// A shorter range is not worth a request.
constexpr double kMinRequestSize = 2 << 20;

// A shuffled split is in memory whole, at 8 bytes per feature.
constexpr double kMaxShuffledFeatureCount = 1 << 27;
// With this many stripes, a split has about the input's click rate even if that is sorted by label.
constexpr double kMaxStripeCount = 256;
constexpr double kPlannedStripeCount = 64;
constexpr double kMinStripeCount = 4;
// A stripe costs up to one segment more than its length, so this bounds the bytes read to 2.7
// times.
constexpr double kMinSegmentsPerStripe = 0.6;
// Small files take a request each, however long their stripe is.
constexpr double kMaxFilesPerStripe = 4;

double estimate_length(const pb::Manifest& manifest, double feature_count) {
  return data::estimate_position_count(manifest,
                                       feature_count / (manifest.mean_feature_count() + 1));
}

double choose_min_split_length(const pb::Workload& workload) {
  const pb::Manifest& manifest = workload.manifest();
  const double work_length =
      static_cast<double>(manifest.position_count()) * workload.layout().epoch_count();
  return std::max(
      {std::min(estimate_length(manifest, kPlannedFeatureCount), work_length / kMinSplitCount),
       std::min<double>(kMinRequestSize / data::get_bytes_per_position(manifest),
                        manifest.position_count() / kMinStripeCount),
       work_length / kMaxSplitCount, 1.0});
}

void plan_stripes(pb::Workload& workload) {
  const pb::Manifest& manifest = workload.manifest();
  const double min_stripe_length =
      std::max(kMinSegmentsPerStripe * data::get_mean_segment_length(manifest),
               std::min(kMinRequestSize / data::get_bytes_per_position(manifest),
                        kMaxFilesPerStripe * manifest.position_count() / manifest.files_size()));
  const bool is_grouped = manifest.is_grouped_by_label();
  const double split_length =
      std::max(std::min(min_stripe_length * (is_grouped ? kMaxStripeCount : kPlannedStripeCount),
                        estimate_length(manifest, kMaxShuffledFeatureCount)),
               choose_min_split_length(workload));
  const double split_count = std::ceil(manifest.position_count() / split_length);
  if (split_count == 1) return;
  const double block_count =
      manifest.position_count() / split_count / workload.layout().shuffle_block_size();
  // Two splits may each read everything. Grouped labels need many stripes at any cost.
  const double stripe_count =
      is_grouped || split_count == 2
          ? kMaxStripeCount
          : std::max(manifest.position_count() / split_count / min_stripe_length, kMinStripeCount);
  workload.mutable_layout()->set_shuffled_split_count(split_count);
  // Stripes of few blocks would need much padding.
  constexpr double kMinBlocksPerStripe = 32;
  workload.mutable_layout()->set_stripe_count(
      std::clamp(std::min(stripe_count, block_count / kMinBlocksPerStripe), 1.0, kMaxStripeCount));
}

// Returns the first offset from offset at which a split may end.
uint64_t find_split_end(const pb::Workload& workload, uint64_t epoch_length, uint64_t offset) {
  const pb::UnitLayout& layout = workload.layout();
  if (layout.shuffle_block_size() > 0) {
    const uint64_t length = epoch_length / std::max(layout.shuffled_split_count(), 1U);
    return (offset + length - 1) / length * length;
  }
  const uint64_t position = (offset - 1) % epoch_length;
  return offset - 1 - position + data::find_segment(workload.manifest(), position).end;
}

void add_split_hosts(const pb::Workload& workload, pb::SchedulingSpec& scheduling) {
  const pb::Manifest& manifest = workload.manifest();
  if (workload.layout().shuffle_block_size() > 0) return;
  std::map<std::string, uint32_t> host_ids;
  uint64_t offset = 0;
  for (const uint64_t length : workload.layout().section_lengths()) {
    const uint64_t position = (offset + length / 2) % manifest.position_count();
    const std::string& location =
        manifest.files(data::find_file_index(manifest, position)).location();
    const std::string origin =
        object_store::is_url(location) ? object_store::get_url_origin(location) : "";
    scheduling.add_split_host_ids(host_ids.emplace(origin, host_ids.size()).first->second);
    offset += length;
  }
  if (host_ids.size() == 1) scheduling.clear_split_host_ids();
}

// Returns the first unit after first_unit at which an epoch must start for admission, or else 0.
uint64_t find_admission_boundary(const pb::Workload& workload, const pb::JobSpec& spec,
                                 uint64_t first_unit) {
  constexpr uint64_t kMaxBoundaryCount = 256;  // Bounds the size of the JobSpec.
  const uint64_t epoch_unit_count = spec.admission_epoch_clock_count() * spec.partition_count();
  if (epoch_unit_count > 0 && first_unit < kMaxBoundaryCount * epoch_unit_count) {
    return (first_unit / epoch_unit_count + 1) * epoch_unit_count;
  }
  const uint64_t admission_unit_count = workload.training().admission_unit_count();
  return first_unit < admission_unit_count ? admission_unit_count : 0;
}

}  // namespace

int64_t align_clocks_to_epochs(uint32_t epoch_count, pb::JobSpec& spec) {
  const int64_t epoch_clock_count = (spec.clock_count() + epoch_count - 1) / epoch_count;
  spec.set_clock_count(epoch_clock_count * epoch_count);
  return epoch_clock_count;
}

void plan_splits(pb::Workload& workload, pb::JobSpec& spec) {
  pb::UnitLayout& layout = *workload.mutable_layout();
  const bool has_free_seeks = data::has_free_seeks(workload.manifest());
  if (!has_free_seeks && layout.shuffle_block_size() > 0) plan_stripes(workload);
  const uint64_t epoch_length =
      input::get_epoch_length(layout, workload.manifest().position_count());
  const uint64_t work_length = epoch_length * layout.epoch_count();
  const uint64_t unit_count = spec.clock_count() * spec.partition_count();
  auto min_length =
      has_free_seeks ? work_length : static_cast<uint64_t>(choose_min_split_length(workload));
  // plan_stripes has rounded the number of splits up.
  if (layout.shuffled_split_count() > 1) min_length = 1;

  uint64_t first_unit = 0;
  for (uint64_t begin = 0, end = 0; begin < work_length;) {
    end = find_split_end(workload, epoch_length, std::min(end + min_length, work_length));
    uint64_t end_unit = (data::get_part_offset(2 * unit_count, end, work_length) + 1) / 2;
    // With free seeks there is a single section, which divides the work evenly.
    const uint64_t boundary = find_admission_boundary(workload, spec, first_unit);
    if (boundary > 0 && end_unit >= boundary && !has_free_seeks) {
      end_unit = boundary;
      end = boundary / (unit_count / layout.epoch_count()) * epoch_length;
    }
    if (end_unit == first_unit) continue;
    if (end_unit == unit_count) end = work_length;
    layout.add_section_unit_counts(end_unit - std::exchange(first_unit, end_unit));
    layout.add_section_lengths(end - std::exchange(begin, end));
  }
  spec.mutable_scheduling()->set_prepares_runs(true);
  if (has_free_seeks) return;
  *spec.mutable_scheduling()->mutable_split_unit_counts() = layout.section_unit_counts();
  add_split_hosts(workload, *spec.mutable_scheduling());
}

}  // namespace spotps::submit
