#include "protocol/row_layout.h"

#include <algorithm>

#include "protocol/table_spec.h"
#include "protocol/window_state.h"

namespace spotps::protocol {
namespace {

// Describes every property of spec that determines the meaning of a row's values and state.
std::string describe_row_format(const pb::TableSpec& spec) {
  const bool is_adagrad =
      spec.optimizer() == pb::OPTIMIZER_ADAGRAD || spec.optimizer() == pb::OPTIMIZER_DAMPED_ADAGRAD;
  return fmt::format("type {}, dimension {}, optimizer {} and {} state values",
                     get_value_type_name(spec.value_type()), spec.dimension(),
                     is_adagrad ? "[damped-]adagrad" : get_optimizer_name(spec.optimizer()),
                     make_row_layout(spec).state_count);
}

}  // namespace

uint32_t count_state_values(pb::OptimizerKind optimizer, const pb::ColumnGroup& group) {
  const uint32_t accumulator_count = group.shares_accumulator() ? 1 : group.column_count();
  switch (optimizer) {
    case pb::OPTIMIZER_ADAGRAD:
    case pb::OPTIMIZER_DAMPED_ADAGRAD:
      return accumulator_count;
    case pb::OPTIMIZER_FTRL:
      return accumulator_count + group.column_count();
    case pb::OPTIMIZER_MUON:
    case pb::OPTIMIZER_ADAM:
    case pb::OPTIMIZER_WINDOWED_ADD:
      return count_window_state_values(optimizer, group.column_count());
    default:
      return 0;
  }
}

RowLayout make_row_layout(const pb::TableSpec& spec) {
  RowLayout layout;
  layout.dimension = spec.dimension();
  layout.value_bytes = spec.value_type() == pb::INT64 ? sizeof(int64_t) : sizeof(float);
  layout.state_offset = layout.dimension * layout.value_bytes;
  for (const pb::ColumnGroup& group : spec.column_groups()) {
    layout.state_count += count_state_values(spec.optimizer(), group);
  }
  const bool has_admission = spec.admission_count() > 1;
  layout.has_metadata = has_admission || spec.expiry_run_count() > 0;
  layout.metadata_offset = layout.state_offset + layout.state_count * sizeof(float);
  static_assert(sizeof(RowMetadata) <= sizeof(float));
  layout.row_bytes = layout.metadata_offset + (layout.has_metadata ? layout.value_bytes : 0);
  layout.is_float16 = spec.float16_storage();
  layout.is_narrow = spec.bfloat16_storage() || layout.is_float16;
  layout.server_row_bytes =
      layout.row_bytes - (layout.is_narrow ? layout.dimension / 2 * sizeof(float) : 0);

  layout.wire_value_bytes = spec.bfloat16_wire() ? sizeof(uint16_t) : layout.value_bytes;
  layout.push_dimension = layout.dimension + (has_admission ? 1 : 0);
  layout.pull_bytes = layout.dimension * layout.wire_value_bytes;
  layout.push_bytes = layout.push_dimension * layout.wire_value_bytes;
  layout.pull_bit_count = spec.pull_bit_count();
  layout.push_bit_count = spec.push_bit_count();
  layout.has_dithered_wire = spec.dithered_wire();
  return layout;
}

bool is_row_exported(const pb::TableSpec& spec, const RowLayout& layout, const std::byte* row) {
  const RowMetadata metadata = read_row_metadata(layout, row);
  const bool is_expired =
      spec.expiry_run_count() > 0 && metadata.idle_run_count >= spec.expiry_run_count();
  return metadata.missing_occurrence_count == 0 && !is_expired;
}

Status check_warm_start_compatible(const pb::TableSpec& previous_spec, const pb::TableSpec& spec) {
  const std::string previous_format = describe_row_format(previous_spec);
  const std::string format = describe_row_format(spec);
  if (previous_format == format) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "table \"{}\" has {} in the initial model, but {} in this job", spec.name(),
                    previous_format, format);
}

void convert_row_for_next_job(const RowLayout& previous_layout, const std::byte* previous_row,
                              const RowLayout& layout, std::byte* row) {
  std::memcpy(row, previous_row, layout.metadata_offset);
  std::fill(row + layout.metadata_offset, row + layout.row_bytes, std::byte{0});
  const uint32_t idle_run_count = read_row_metadata(previous_layout, previous_row).idle_run_count;
  write_row_metadata(
      layout,
      {.idle_run_count = static_cast<uint16_t>(std::min(idle_run_count + 1, kMaxExpiryRunCount))},
      row);
}

}  // namespace spotps::protocol
