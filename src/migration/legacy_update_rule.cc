#include "migration/legacy_update_rule.h"

#include <algorithm>
#include <limits>

// Only the tables of built-in models have extra values. Each of their groups has at most one
// accumulator.

namespace spotps::migration {
namespace {

protocol::ColumnBlock get_columns(float* row, const protocol::ColumnGroupParameters& group) {
  float* const state = row + group.state_offset;
  return {row + group.first_column, state, state + 1, group.column_count};
}

pb::TableSpec make_plain_table(pb::TableSpec table) {
  clear_legacy_options(table);
  table.clear_blends_updates();
  return table;
}

}  // namespace

void remove_legacy_rate_settings(google::protobuf::Map<std::string, std::string>& settings) {
  for (const char* name : {"learning-rate", "factor-learning-rate", "damping"})
    settings.erase(name);
}

void clear_legacy_options(pb::TableSpec& table) {
  table.clear_has_rate_multiplier();
  table.clear_max_staleness_multiplier();
  table.clear_min_staleness_fraction();
}

LegacyUpdateRule::LegacyUpdateRule(const pb::JobSpec& job, const pb::TableSpec& table,
                                   uint32_t table_index)
    : table_(table),
      kernel_(table::make_row_kernel(make_plain_table(table), job.seed(), table_index,
                                     /*rule_version=*/0)),
      groups_(table::make_group_parameters(table)) {
  if (protocol::is_windowed(table.optimizer())) window_optimizer_.emplace(job, table);
}

size_t LegacyUpdateRule::count_extra_values() const {
  if (table_.blends_updates()) return 2 * groups_.size();
  return (table_.has_rate_multiplier() ? 1 : 0) + (table_.max_staleness_multiplier() > 1 ? 1 : 0);
}

size_t LegacyUpdateRule::get_update_bytes() const {
  const protocol::RowLayout& layout = kernel_->get_layout();
  return layout.push_bytes + count_extra_values() * layout.wire_value_bytes;
}

void LegacyUpdateRule::apply_update(std::byte* row, const std::byte* update,
                                    float staleness_fraction) const {
  staleness_fraction = std::max(staleness_fraction, table_.min_staleness_fraction());
  if (window_optimizer_) {
    window_optimizer_->add_gradient(row, update);
  } else if (count_extra_values() == 0) {
    kernel_->apply_updates({&row, 1}, update, staleness_fraction, /*admission_epoch=*/0);
  } else if (table_.bfloat16_wire()) {
    apply_extended_update(row, protocol::WireValues<uint16_t>{update}, staleness_fraction);
  } else {
    apply_extended_update(row, protocol::WireValues<float>{update}, staleness_fraction);
  }
}

template <typename Updates>
void LegacyUpdateRule::apply_extended_update(std::byte* row, Updates updates,
                                             float staleness_fraction) const {
  const protocol::RowLayout& layout = kernel_->get_layout();
  uint16_t missing_count = 0;
  if (table_.admission_count() > 1) {
    const float previous_count = protocol::read_row_metadata(layout, row).missing_occurrence_count;
    const float count = updates[layout.dimension + count_extra_values()];
    missing_count = static_cast<uint16_t>(previous_count - std::clamp(count, 0.0F, previous_count));
  }
  protocol::write_row_metadata(layout, {.missing_occurrence_count = missing_count}, row);
  if (missing_count > 0) return;
  if (table_.blends_updates()) return blend_row(reinterpret_cast<float*>(row), updates);
  apply_gradients(reinterpret_cast<float*>(row), updates, staleness_fraction);
}

// Release 0.2.0: u for each column is followed by q and c for each group. w += u - c * w; H += q.
template <typename Updates>
void LegacyUpdateRule::blend_row(float* row, Updates updates) const {
  Updates group_terms = updates.skip(table_.dimension());
  for (const protocol::ColumnGroupParameters& group : groups_) {
    const protocol::ColumnBlock block = get_columns(row, group);
    if (table_.optimizer() != pb::OPTIMIZER_SGD) *block.accumulator += group_terms[0];
    for (size_t index = 0; index < block.column_count; ++index) {
      float& value = block.values[index];
      const float change = updates[group.first_column + index] - group_terms[1] * value;
      if (table_.optimizer() == pb::OPTIMIZER_FTRL) {
        const float precision = protocol::FtrlRule::compute_precision(group, *block.accumulator);
        protocol::FtrlRule::apply_proximal_step(group, precision, -precision * change, value,
                                                block.l1_terms[index]);
      } else {
        value += change;
      }
    }
    group_terms = group_terms.skip(2);
  }
}

// Release 0.1.0: the summed gradients are followed by the values that table.proto describes.
template <typename Updates>
void LegacyUpdateRule::apply_gradients(float* row, Updates updates,
                                       float staleness_fraction) const {
  size_t next_column = table_.dimension();
  const float rate_multiplier =
      table_.has_rate_multiplier() ? std::clamp(updates[next_column++], 1e-12F, 1.0F) : 1;
  if (table_.max_staleness_multiplier() > 1) {
    const float accumulator = std::max(row[table_.dimension()], std::numeric_limits<float>::min());
    staleness_fraction *=
        std::clamp(updates[next_column] / accumulator, 1.0F, table_.max_staleness_multiplier());
  }
  for (protocol::ColumnGroupParameters group : groups_) {
    group.learning_rate *= rate_multiplier;
    group.initial_accumulator /= rate_multiplier * rate_multiplier;
    const protocol::ColumnBlock block = get_columns(row, group);
    const Updates gradients = updates.skip(group.first_column);
    if (table_.optimizer() == pb::OPTIMIZER_SGD) {
      protocol::SgdRule::apply(group, block, gradients, staleness_fraction);
    } else if (table_.optimizer() == pb::OPTIMIZER_FTRL) {
      protocol::FtrlRule::apply(group, block, gradients, staleness_fraction);
    } else {
      protocol::AdagradRule::apply(group, block, gradients, staleness_fraction);
    }
  }
}

}  // namespace spotps::migration
