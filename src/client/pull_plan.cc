#include "client/pull_plan.h"

#include "client/row_copy.h"
#include "protocol/quantized_rows.h"

namespace spotps::client {

Result<PullPlan> PullPlan::create(const JobLayout& layout, TableId table,
                                  std::span<const uint64_t> keys, protocol::Operation operation,
                                  uint32_t bit_count, uint64_t seed) {
  RETURN_IF_ERROR(layout.check_table(table));
  const protocol::RowLayout& row = layout.rows[table];
  if (operation == protocol::Operation::kRead && row.pull_bit_count != 0) {
    operation = row.has_dithered_wire ? protocol::Operation::kReadDithered
                                      : protocol::Operation::kReadQuantized;
    bit_count = row.pull_bit_count;
  }
  if (bit_count != 0) RETURN_IF_ERROR(layout.check_quantization(table, bit_count));
  const size_t max_key_count = kMaxRequestBytes / (sizeof(uint64_t) + row.pull_bytes);
  if (keys.size() > max_key_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a pull of table \"{}\" has {} keys; expected at most {}",
                      layout.info.tables[table].name, keys.size(), max_key_count);
  }
  BlockFormat format = {.operation = operation, .row_bytes = row.pull_bytes, .first_seed = seed};
  if (protocol::is_quantized(operation)) {
    format.bit_count = bit_count;
    format.row_bytes = row.get_quantized_rows(operation, bit_count).get_row_bytes();
  }
  return PullPlan(layout, table, keys, format);
}

template <typename Value>
Status PullPlan::decode_values(const PulledValues& pulled, std::span<Value> values,
                               size_t first_read_index, base::Parallelism parallelism) const {
  const TableId table = partition_.get_table();
  RETURN_IF_ERROR(layout_->check_values(table, kValueTypeOf<Value>, partition_.get_key_count(),
                                        values.size(), /*is_update=*/false));
  const protocol::RowLayout& row = layout_->rows[table];
  const auto replies = std::span(pulled.values).subspan(first_read_index);
  if constexpr (std::is_same_v<Value, float>) {
    if (protocol::is_quantized(format_.operation)) {
      partition_.get_slices().decode_replies(
          replies,
          [&](RowRange<const std::byte> range) {
            scatter_quantized_rows(row.get_quantized_rows(format_.operation, format_.bit_count),
                                   range.rows, partition_.get_indexes(range),
                                   format_.first_seed + range.first_key_index, values.data());
          },
          parallelism);
      return {};
    }
  }
  RowCopier copier(row.pull_bytes, /*is_bfloat16=*/row.wire_value_bytes != sizeof(Value));
  partition_.get_slices().decode_replies(replies, [&](RowRange<const std::byte> range) {
    copier.scatter_rows(range.rows, partition_.get_indexes(range),
                        std::as_writable_bytes(values).data());
  });
  return {};
}

template Status PullPlan::decode_values(const PulledValues&, std::span<float>, size_t,
                                        base::Parallelism) const;
template Status PullPlan::decode_values(const PulledValues&, std::span<int64_t>, size_t,
                                        base::Parallelism) const;

}  // namespace spotps::client
