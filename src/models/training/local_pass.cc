#include "models/training/local_pass.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/hash.h"
#include "base/vectorize.h"
#include "models/model.h"
#include "models/training/normalization.h"
#include "protocol/table_spec.h"

namespace spotps::models {
namespace {

SPOTPS_VECTORIZED bool are_updates_in_range(std::span<const float> updates) {
  constexpr float kMaxUpdate = 1e36F;  // Servers add many in float32.
  uint32_t out_of_range_count = 0;
  for (const float update : updates) out_of_range_count += !(std::abs(update) < kMaxUpdate);
  return out_of_range_count == 0;
}

// Writes the last value of each key's update.
void write_occurrence_counts(const UnitExamples& examples, std::span<float> updates) {
  const size_t dimension = updates.size() / examples.keys.size();
  const auto get_count = [&](size_t key) -> float& { return updates[(key + 1) * dimension - 1]; };
  for (size_t key = 0; key < examples.keys.size(); ++key) get_count(key) = 0;
  for (size_t offset = 0; offset < examples.get_feature_count(); ++offset) {
    ++get_count(examples.key_indexes[offset]);
  }
  updates.back() = protocol::kMaxAdmissionCount;  // The intercept is always admitted.
}

LearnerSettings make_learner_settings(const WireRowCodec& codec, const pb::Workload& workload) {
  return {.has_squared_loss = get_model(workload.model().kind()).has_real_labels(),
          .has_accumulators = codec.get_groups().front().accumulator_column.has_value(),
          .factor_count = workload.model().factor_count(),
          .learning_rate = codec.get_groups().front().learning_rate,
          .factor_learning_rate = codec.get_groups().back().learning_rate,
          .initial_accumulator = codec.get_groups().front().initial_accumulator,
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
      has_admission_(spec.tables(kModelTable).admission_count() > 1),
      shuffles_rows_(workload.layout().shuffle_block_size() > 0),
      codec_(spec.tables(kModelTable), training_),
      model_(make_learner_settings(codec_, workload)) {}

Result<double> LocalPass::compute_updates(UnitExamples& examples,
                                          std::span<const float> pulled_rows,
                                          std::vector<float>& updates,
                                          uint64_t in_flight_unit_count) {
  normalize_examples(training_, examples, key_scales_);
  codec_.load_rows(pulled_rows, key_scales_, model_);

  rows_.resize(examples.get_row_count());
  std::iota(rows_.begin(), rows_.end(), 0);
  if (shuffles_rows_) shuffle_rows(examples.first_unit_index, rows_);
  const double loss_sum =
      model_.train(examples, rows_, make_schedule(examples, in_flight_unit_count));

  codec_.write_updates(pulled_rows, key_scales_, model_, updates);
  if (has_admission_) write_occurrence_counts(examples, updates);
  if (!std::isfinite(loss_sum) || !are_updates_in_range(updates)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "training diverged: a unit's loss or gradient overflowed; keep values below "
                      "1e15, and use the default "
                      "optimizer, lower learning rates or a higher --damping");
  }
  const double weight_sum = std::reduce(examples.weights.begin(), examples.weights.end(), 0.0);
  return loss_sum * std::pow(training_.label_stddev(), 2) *
         (weight_sum > 0 ? static_cast<double>(rows_.size()) / weight_sum : 1);
}

PassSchedule LocalPass::make_schedule(const UnitExamples& examples,
                                      uint64_t in_flight_unit_count) const {
  const uint64_t later_unit_count =
      job_unit_count_ - examples.first_unit_index - examples.unit_count;
  return {static_cast<double>(later_unit_count) * unit_row_count_,
          std::max(static_cast<double>(in_flight_unit_count) / examples.unit_count, 1.0)};
}

}  // namespace spotps::models
