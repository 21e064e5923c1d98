#include "models/training/wire_row_codec.h"

#include <algorithm>
#include <cmath>

#include "base/bfloat16.h"
#include "base/vectorize.h"
#include "models/training/amplification.h"

namespace spotps::models {
namespace {

using Group = WireRowCodec::Group;

constexpr size_t kBlockSize = 64;

// One key's pulled row.
struct PulledRow {
  const float* values;
  float key_scale;

  // Returns the normalized accumulator at the start of the pass.
  float get_accumulator(const Group& group) const {
    const float stored = group.accumulator_column ? values[*group.accumulator_column] : 0;
    return group.initial_accumulator + (key_scale == 1 ? stored : stored / key_scale / key_scale);
  }

  // Servers draw initial factors for values of scale 1, so a key's first pass takes them as
  // normalized, and its result replaces them.
  bool has_unscaled_factors(const Group& group) const {
    return key_scale != 1 && group.accumulator_column && values[*group.accumulator_column] == 0;
  }
};

struct PulledRows {
  std::span<const float> values;
  std::span<const float> key_scales;
  protocol::RowLayout layout;

  size_t get_key_count() const { return values.size() / layout.pull_dimension; }
  PulledRow get_row(size_t key) const {
    return {&values[key * layout.pull_dimension], key_scales.empty() ? 1 : key_scales[key]};
  }
};

void load_factors(const Group& group, PulledRow row, size_t factor_count,
                  std::span<float> factors) {
  const float scale = (row.has_unscaled_factors(group) ? 1 : row.key_scale) / group.label_scale;
#pragma GCC ivdep
  for (size_t index = 0; index < factor_count; ++index)
    factors[index] = row.values[1 + index] * scale;
  std::ranges::fill(factors.subspan(factor_count), 0);
}

SPOTPS_VECTORIZED [[gnu::flatten]] void load_model(PulledRows rows, Group weights, Group factors,
                                                   const LocalModel& model) {
  const size_t factor_count = rows.layout.dimension - 1;
  for (size_t key = 0; key < rows.get_key_count(); ++key) {
    const PulledRow row = rows.get_row(key);
    GroupState* const states = model.get_states(key);
    states[0] = {.initial_weight = row.values[0] * row.key_scale * (1 / weights.label_scale),
                 .initial_accumulator = row.get_accumulator(weights)};
    if (factor_count == 0) continue;
    states[1] = {.initial_accumulator = row.get_accumulator(factors)};
    load_factors(factors, row, factor_count, {model.get_factors(key), model.get_factor_stride()});
  }
}

// Rounds c as the wire would, so that u can contain its exact product.
float compute_wire_contraction(const Group& group, const GroupState& state) {
  return base::decode_bfloat16(base::encode_bfloat16(
      compute_contraction(group.learning_rate * group.damping_per_feature, state)));
}

// The states of consecutive keys are `stride` apart.
void compute_contractions(const Group& group, const GroupState* states, size_t stride,
                          std::span<float> contractions) {
  for (size_t index = 0; index < contractions.size(); ++index) {
    contractions[index] = compute_wire_contraction(group, states[index * stride]);
  }
}

// Writes q and c.
void write_group_terms(PulledRow row, const GroupState& state, float contraction, float* terms) {
  terms[0] = state.squared_gradient_sum * row.key_scale * row.key_scale;
  terms[1] = contraction;
}

void write_factor_updates(const Group& group, PulledRow row, const float* factors,
                          float contraction, std::span<float> updates) {
  const float scale = group.label_scale / row.key_scale;
#pragma GCC ivdep
  for (size_t index = 0; index < updates.size(); ++index) {
    updates[index] = factors[index] * scale - (1 - contraction) * row.values[1 + index];
  }
}

SPOTPS_VECTORIZED [[gnu::flatten]] void write_block(PulledRows rows, Group weights, Group factors,
                                                    const LocalModel& model, size_t first_key,
                                                    float* updates) {
  const size_t dimension = rows.layout.dimension;
  const size_t key_count = std::min(kBlockSize, rows.get_key_count() - first_key);
  const size_t group_count = dimension > 1 ? 2 : 1;
  const GroupState* states = model.get_states(first_key);
  float contractions[2][kBlockSize];
  for (size_t group = 0; group < group_count; ++group) {
    compute_contractions(group == 0 ? weights : factors, states + group, group_count,
                         {contractions[group], key_count});
  }
  for (size_t index = 0; index < key_count; ++index, states += group_count) {
    const PulledRow row = rows.get_row(first_key + index);
    float* const update = updates + (first_key + index) * rows.layout.push_dimension;
    const float change = states[0].weight_change * weights.label_scale;
    update[0] = (row.key_scale == 1 ? change : change / row.key_scale) +
                contractions[0][index] * row.values[0];
    write_group_terms(row, states[0], contractions[0][index], update + dimension);
    if (group_count == 1) continue;
    const float contraction = row.has_unscaled_factors(factors) ? 1 : contractions[1][index];
    write_factor_updates(factors, row, model.get_factors(first_key + index), contraction,
                         {update + 1, dimension - 1});
    write_group_terms(row, states[1], contraction, update + dimension + 2);
    // The next pass must not scale them again, even if every gradient was 0.
    if (row.has_unscaled_factors(factors)) update[dimension + 2] += 1e-30F;
  }
}

// Returns whether each row is one unscaled weight and its accumulator. The next two functions then
// replace load_model and write_block, with constant strides that let their loops vectorize.
bool has_plain_weights(PulledRows rows) {
  return rows.key_scales.empty() && rows.layout.dimension == 1 && rows.layout.pull_dimension == 2 &&
         rows.layout.push_dimension == 3;
}

SPOTPS_VECTORIZED void load_plain_weights(std::span<const float> rows, Group weights,
                                          GroupState* __restrict states) {
  const float scale = 1 / weights.label_scale;
  for (size_t key = 0; key < rows.size() / 2; ++key) {
    states[key] = {.initial_weight = rows[2 * key] * scale,
                   .initial_accumulator = weights.initial_accumulator + rows[2 * key + 1]};
  }
}

SPOTPS_VECTORIZED [[gnu::flatten]] void write_plain_weights(std::span<const float> rows,
                                                            Group weights, const GroupState* states,
                                                            float* __restrict updates) {
  for (size_t key = 0; key < rows.size() / 2; ++key) {
    const GroupState& state = states[key];
    const float contraction = compute_wire_contraction(weights, state);
    updates[3 * key] = state.weight_change * weights.label_scale + contraction * rows[2 * key];
    updates[3 * key + 1] = state.squared_gradient_sum;
    updates[3 * key + 2] = contraction;
  }
}

}  // namespace

float get_label_scale(const pb::TrainingSettings& training, size_t group_index) {
  return group_index == 0 ? training.label_stddev() : std::sqrt(training.label_stddev());
}

WireRowCodec::WireRowCodec(const pb::TableSpec& table, const pb::TrainingSettings& training)
    : layout_(protocol::make_row_layout(table)) {
  size_t state_column = table.dimension();
  for (const pb::ColumnGroup& group : table.column_groups()) {
    const float label_scale = get_label_scale(training, groups_.size());
    const uint32_t state_count = protocol::count_state_values(table.optimizer(), group);
    groups_.push_back(
        {.learning_rate = group.learning_rate() / label_scale,
         .initial_accumulator = group.initial_accumulator(),
         .damping_per_feature = groups_.empty() ? training.damping_per_feature()
                                                : training.factor_damping_per_feature(),
         .label_scale = label_scale,
         .accumulator_column = state_count > 0 ? std::optional(state_column) : std::nullopt});
    state_column += state_count;
  }
}

void WireRowCodec::load_rows(std::span<const float> pulled_rows, std::span<const float> key_scales,
                             LocalModel& model) const {
  const PulledRows rows = {pulled_rows, key_scales, layout_};
  model.resize(rows.get_key_count());
  if (has_plain_weights(rows)) {
    return load_plain_weights(pulled_rows, groups_.front(), model.get_states(0));
  }
  load_model(rows, groups_.front(), groups_.back(), model);
}

void WireRowCodec::write_updates(std::span<const float> pulled_rows,
                                 std::span<const float> key_scales, const LocalModel& model,
                                 std::vector<float>& updates) const {
  const PulledRows rows = {pulled_rows, key_scales, layout_};
  updates.resize(rows.get_key_count() * layout_.push_dimension);
  if (has_plain_weights(rows)) {
    return write_plain_weights(pulled_rows, groups_.front(), model.get_states(0), updates.data());
  }
  for (size_t key = 0; key < rows.get_key_count(); key += kBlockSize) {
    write_block(rows, groups_.front(), groups_.back(), model, key, updates.data());
  }
}

}  // namespace spotps::models
