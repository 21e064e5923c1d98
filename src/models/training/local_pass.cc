#include "models/training/local_pass.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/hash.h"
#include "models/model.h"
#include "models/training/factor_schedule.h"

namespace spotps::models {
namespace {

// Converting this many pulled bytes takes ten times as long as waking a thread.
constexpr size_t kMinBytesPerThread = 256 << 10;
// With more, the sequential pass would still take nearly all of the time.
constexpr size_t kMaxThreadCount = 4;

LearnerSettings make_learner_settings(const WireRowCodec& codec, const pb::Workload& workload) {
  return {.has_squared_loss = get_model(workload.model().kind()).has_real_labels(),
          .has_accumulators = codec.get_settings().has_accumulators,
          .factor_count = workload.model().factor_count(),
          .learning_rate = codec.get_settings().weights.learning_rate,
          .factor_learning_rate = codec.get_settings().factors.learning_rate,
          .initial_accumulator = codec.get_settings().weights.initial_accumulator,
          .factor_decay = workload.training().factor_decay(),
          .cooldown_row_count = workload.training().cooldown_row_count(),
          .mean_row_length = static_cast<float>(workload.manifest().mean_feature_count())};
}

}  // namespace

void shuffle_rows(uint64_t seed, std::span<uint32_t> rows) {
  seed = base::mix64(seed);
  for (size_t count = rows.size(); count > 1; --count) {
    std::swap(rows[count - 1], rows[(base::mix64(seed + count) >> 32) * count >> 32]);
  }
}

LocalPass::LocalPass(const pb::JobSpec& spec, const pb::Workload& workload)
    : training_(workload.training()),
      job_unit_count_(spec.clock_count() * spec.partition_count()),
      unit_row_count_(static_cast<double>(spec.estimated_example_count()) /
                      static_cast<double>(job_unit_count_)),
      initial_factor_rate_ratio_(get_job_factor_rate_ratio(spec, workload)),
      shuffles_rows_(workload.layout().shuffle_block_size() > 0),
      codec_(spec.tables(kModelTable), workload),
      model_(make_learner_settings(codec_, workload)) {}

Result<RunUpdate> LocalPass::compute_update(const EncodedRun& run,
                                            std::span<const base::Buffer> replies,
                                            uint64_t in_flight_unit_count, size_t thread_count,
                                            std::span<float> row_scores) {
  size_t byte_count = 0;
  for (const base::Buffer& reply : replies) byte_count += reply.size();
  const base::Parallelism parallelism = {
      &threads_, std::min({thread_count, byte_count / kMinBytesPerThread, kMaxThreadCount})};
  codec_.load_rows(run, replies, model_, parallelism);
  apply_factor_schedule(
      initial_factor_rate_ratio_, codec_.get_settings().factors.initial_accumulator,
      1 - static_cast<float>(run.first_unit_index) / static_cast<float>(job_unit_count_),
      run.keys.size(), model_);

  rows_.resize(run.get_row_count());
  std::iota(rows_.begin(), rows_.end(), 0);
  if (shuffles_rows_) shuffle_rows(run.first_unit_index, rows_);
  model_.row_scores = row_scores.empty() ? nullptr : row_scores.data();
  const double loss_sum = model_.train(run, rows_, make_schedule(run, in_flight_unit_count));

  std::optional<std::vector<base::Buffer>> slices =
      codec_.encode_updates(run, replies, model_, parallelism);
  if (!std::isfinite(loss_sum) || !slices) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "training diverged: a unit's loss or gradient overflowed; keep values below "
                      "1e15, and use the default "
                      "optimizer, lower learning rates or a higher --damping");
  }
  const double weight_sum = std::reduce(run.weights.begin(), run.weights.end(), 0.0);
  return RunUpdate{*std::move(slices),
                   loss_sum * std::pow(training_.label_stddev(), 2) *
                       (weight_sum > 0 ? static_cast<double>(rows_.size()) / weight_sum : 1)};
}

PassSchedule LocalPass::make_schedule(const UnitExamples& examples,
                                      uint64_t in_flight_unit_count) const {
  const uint64_t later_unit_count =
      job_unit_count_ - examples.first_unit_index - examples.unit_count;
  return {static_cast<double>(later_unit_count) * unit_row_count_,
          std::max(static_cast<double>(in_flight_unit_count) / examples.unit_count, 1.0)};
}

}  // namespace spotps::models
