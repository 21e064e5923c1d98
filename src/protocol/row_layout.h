#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/errors.h"
#include "protocol/quantized_rows.h"
#include "protocol/slice.h"
#include "protocol/table.pb.h"

namespace spotps::protocol {

// Present in a row only if the table has admission or expiry.
struct RowMetadata {
  // 0 once the key is admitted. Until then, the high byte is the count's get_admission_epoch.
  uint16_t missing_occurrence_count = 0;
  uint16_t idle_run_count = 0;  // Jobs started since the last update.
};

// A stored row is `dimension` values at offset 0, the optimizer's float32 state, and the optional
// RowMetadata. Servers, snapshots, load units and model files all use this little-endian format.
struct RowLayout {
  uint32_t dimension = 0;
  uint32_t value_bytes = 0;  // Of one stored value: 4 or 8. row_bytes is a multiple of it.
  uint32_t state_offset = 0;
  uint32_t state_count = 0;
  bool has_metadata = false;
  uint32_t metadata_offset = 0;
  uint32_t row_bytes = 0;
  // In a server's memory and checkpoints. It differs from row_bytes only if is_narrow.
  uint32_t server_row_bytes = 0;
  bool is_narrow = false;   // See table/narrow_rows.h.
  bool is_float16 = false;  // Otherwise a narrow row has bfloat16 values.

  // The wire values of Operation::kRead and kUpdate. With admission, an update ends with a count.
  uint32_t wire_value_bytes = 0;  // 2, 4 or 8.
  uint32_t push_dimension = 0;
  uint32_t pull_bytes = 0;  // For each key.
  uint32_t push_bytes = 0;  // For each key.

  // If not 0, clients use Operation::kReadQuantized and kUpdateQuantized instead.
  uint32_t pull_bit_count = 0;
  uint32_t push_bit_count = 0;
  bool has_dithered_wire = false;  // Then kReadDithered and kUpdateDithered.

  // Requires is_quantized(operation).
  QuantizedRows get_quantized_rows(Operation operation, uint32_t bit_count) const {
    return {dimension, bit_count, /*has_count=*/!is_read(operation) && push_dimension > dimension,
            is_dithered(operation)};
  }
};

inline RowMetadata read_row_metadata(const RowLayout& layout, const std::byte* row) {
  RowMetadata metadata;
  if (layout.has_metadata) std::memcpy(&metadata, row + layout.metadata_offset, sizeof(metadata));
  return metadata;
}

inline void write_row_metadata(const RowLayout& layout, RowMetadata metadata, std::byte* row) {
  if (layout.has_metadata) std::memcpy(row + layout.metadata_offset, &metadata, sizeof(metadata));
}

// Requires a valid spec.
RowLayout make_row_layout(const pb::TableSpec& spec);

// Returns the number of float32 state values that the optimizer keeps for group.
uint32_t count_state_values(pb::OptimizerKind optimizer, const pb::ColumnGroup& group);

// Returns false for a row that export drops: not admitted, or expired. row may be unaligned.
bool is_row_exported(const pb::TableSpec& spec, const RowLayout& layout, const std::byte* row);

// Returns kInvalidArgument, naming the difference, unless rows of previous_spec can warm-start a
// table of spec. Hyperparameters, admission and expiry may differ.
Status check_warm_start_compatible(const pb::TableSpec& previous_spec, const pb::TableSpec& spec);

// Converts an exported row of a compatible table into the row that starts the next job, one job
// older. Both rows may be unaligned.
void convert_row_for_next_job(const RowLayout& previous_layout, const std::byte* previous_row,
                              const RowLayout& layout, std::byte* row);

}  // namespace spotps::protocol
