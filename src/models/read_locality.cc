#include "models/read_locality.h"

#include <algorithm>

#include "object_store/byte_source.h"
#include "protocol/training_clocks.h"

namespace spotps::models {
namespace {

// In shuffled order: the positions of the input from which a clock, a worker and a unit read.
constexpr uint32_t kMinStreamsPerClock = 512;
constexpr uint32_t kMinStreamsPerWorker = 32;
constexpr uint32_t kMinStreamsPerUnit = 16;
// Locating a unit takes time in proportion to its window.
constexpr int64_t kMaxWindowClockCount = 4096;

}  // namespace

SeekCost get_seek_cost(const pb::Manifest& manifest) {
  SeekCost cost = SeekCost::kNone;
  for (const pb::InputFile& file : manifest.files()) {
    if (file.format() == pb::FORMAT_PARQUET || file.is_compressed()) return SeekCost::kDecoding;
    if (object_store::is_url(file.location())) cost = SeekCost::kRequest;
  }
  return cost;
}

double estimate_decoded_size(const pb::Workload& workload) {
  const pb::Manifest& manifest = workload.manifest();
  const size_t feature_size = sizeof(uint64_t) + (manifest.has_values() ? sizeof(float) : 0) +
                              (workload.model().field_count() > 0 ? sizeof(uint32_t) : 0);
  return (manifest.mean_feature_count() + 1) * feature_size * manifest.estimated_row_count() *
         workload.layout().epoch_count();
}

void plan_read_locality(uint32_t worker_count, pb::Workload& workload, pb::JobSpec& spec) {
  const SeekCost cost = get_seek_cost(workload.manifest());
  if (cost == SeekCost::kNone) return;
  spec.mutable_scheduling()->set_has_partition_affinity(true);
  const uint32_t partition_count = spec.partition_count();
  const int64_t clock_count = protocol::get_training_clock_count(spec);
  pb::UnitLayout& layout = *workload.mutable_layout();
  worker_count = std::clamp(worker_count, 1U, partition_count);
  const double decoded_size = estimate_decoded_size(workload);
  if (layout.shuffle_block_size() > 0) {
    // Every worker can afford to read all of a small input.
    if (decoded_size / layout.epoch_count() <= kReadAheadByteCount / 8.0) return;
    const uint32_t stream_count =
        std::max(kMinStreamsPerClock, kMinStreamsPerWorker * worker_count);
    layout.set_shuffle_block_size(1);
    layout.set_stratum_count(std::max(stream_count / partition_count, kMinStreamsPerUnit));
    layout.set_window_clock_count(
        std::min((clock_count - 1) / layout.epoch_count() + 1, kMaxWindowClockCount));
  } else if (cost == SeekCost::kDecoding) {
    // Two windows fit the cache even if a third of the workers are absent.
    layout.set_window_clock_count(static_cast<uint64_t>(
        std::min<double>(std::min(kReadAheadByteCount / 3.0 * worker_count / decoded_size,
                                  1.0 / layout.epoch_count()) *
                             clock_count,
                         kMaxWindowClockCount)));
  }
}

}  // namespace spotps::models
