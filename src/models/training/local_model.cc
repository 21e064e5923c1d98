#include "models/training/local_model.h"

#include <algorithm>

#include "base/vectorize.h"
#include "models/training/row_learner.h"

namespace spotps::models {
namespace {

template <bool kHasValues, typename Shape, bool kHasDisplacements>
SPOTPS_VECTORIZED [[gnu::flatten]] PassTotals run_pass(const LearnerSettings& settings,
                                                       const ModelArrays& model,
                                                       const UnitExamples& examples,
                                                       std::span<const uint32_t> rows,
                                                       const PassSchedule* schedule) {
  if (rows.empty()) return {};
  RowUnpacker unpacker(examples);
  return RowLearner<kHasValues, Shape, kHasDisplacements>(settings, model, examples, unpacker)
      .run_pass(rows, schedule);
}

template <bool kHasValues, bool kIsAmplified>
auto select_pass(size_t factor_stride) {
  if (factor_stride == 0) return run_pass<kHasValues, FactorShape<0>, false>;
  if (factor_stride == 2 * kLaneCount && base::has_avx512()) {
    return run_pass<kHasValues, WideFactorShape, kIsAmplified>;
  }
  if (factor_stride == 2 * kLaneCount) return run_pass<kHasValues, FactorShape<2>, kIsAmplified>;
  return run_pass<kHasValues, FactorShape<kMaxVectorCount>, kIsAmplified>;
}

template <bool kIsAmplified>
auto select_pass(const UnitExamples& examples, size_t factor_stride) {
  return examples.values.empty() ? select_pass<false, kIsAmplified>(factor_stride)
                                 : select_pass<true, kIsAmplified>(factor_stride);
}

template <bool kHasValues>
SPOTPS_VECTORIZED [[gnu::flatten]] RowCurvatures measure_curvatures(
    const LearnerSettings& settings, const ModelArrays& model, const UnitExamples& examples,
    std::span<const uint32_t> rows) {
  RowUnpacker unpacker(examples);
  if (settings.factor_count == 0) {
    return RowLearner<kHasValues, FactorShape<0>, false>(settings, model, examples, unpacker)
        .measure_curvatures(rows);
  }
  return RowLearner<kHasValues, FactorShape<kMaxVectorCount>, false>(settings, model, examples,
                                                                     unpacker)
      .measure_curvatures(rows);
}

// An occurrence counts as the square of its value, as it does in the key's accumulator.
void count_occurrences(const UnitExamples& examples, std::vector<float>& counts) {
  if (examples.values.empty() && !examples.occurrence_counts.empty()) {
    return counts.assign(examples.occurrence_counts.begin(), examples.occurrence_counts.end());
  }
  counts.assign(examples.keys.size(), 0);
  examples.visit_features([&](size_t offset, size_t key_index) {
    const float value = examples.values.empty() ? 1 : examples.values[offset];
    counts[key_index] += value * value;
  });
  counts.back() = static_cast<float>(examples.get_row_count());
}

}  // namespace

LocalModel::LocalModel(const LearnerSettings& settings)
    : ModelArrays{.group_count = settings.factor_count > 0 ? 2U : 1U,
                  .factor_stride = base::round_up(settings.factor_count, kLaneCount)},
      settings_(settings) {
  SPOTPS_CHECK(settings.factor_count <= kMaxFactorCount);
}

void LocalModel::resize(size_t key_count, size_t row_count) {
  key_count += kLaneCount;  // The null keys of UnpackedRow.
  const size_t state_float_count = key_count * group_count * kLaneCount;
  const size_t row_float_count = row_count * (factor_stride + 1);
  memory_.reset(state_float_count + key_count * factor_stride + row_float_count);
  states = reinterpret_cast<GroupState*>(memory_.data());
  factors = memory_.data() + state_float_count;
  row_factor_sums = row_count == 0 ? nullptr : get_factors(key_count);
  row_scalars = row_count == 0 ? nullptr : get_row_factor_sums(row_count);
  std::fill_n(get_factors(key_count), row_float_count, 0);
  for (size_t key = key_count - kLaneCount; key < key_count; ++key) clear_key(key, factor_stride);
}

void LocalModel::amplify_keys(const UnitExamples& examples, std::span<const uint32_t> rows,
                              double concurrent_pass_count) {
  displacement_memory_.reset((examples.keys.size() + kLaneCount) * factor_stride);
  std::fill(displacement_memory_.begin(), displacement_memory_.end(), 0);
  factor_displacements = displacement_memory_.data();
  const RowCurvatures curvatures = examples.values.empty()
                                       ? measure_curvatures<false>(settings_, *this, examples, rows)
                                       : measure_curvatures<true>(settings_, *this, examples, rows);
  count_occurrences(examples, occurrence_counts_);
  set_amplifications(settings_, curvatures, concurrent_pass_count, occurrence_counts_, *this);
}

double LocalModel::train(const UnitExamples& examples, std::span<const uint32_t> rows,
                         const PassSchedule& schedule) {
  if (rows.empty()) return 0;
  const bool is_amplified = schedule.concurrent_pass_count > 1;
  if (is_amplified) amplify_keys(examples, rows, schedule.concurrent_pass_count);
  const auto pass = is_amplified ? select_pass<true>(examples, factor_stride)
                                 : select_pass<false>(examples, factor_stride);
  const PassTotals totals = pass(settings_, *this, examples, rows, &schedule);
  mean_decay_ = static_cast<float>(totals.decay_sum / static_cast<double>(rows.size()));
  return totals.loss_sum;
}

double LocalModel::evaluate(const UnitExamples& examples, std::span<const uint32_t> rows) const {
  return select_pass<false>(examples, factor_stride)(settings_, *this, examples, rows, nullptr)
      .loss_sum;
}

}  // namespace spotps::models
