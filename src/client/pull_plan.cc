#include "client/pull_plan.h"

#include "client/row_copy.h"

namespace spotps::client {

Result<PullPlan> PullPlan::create(const JobLayout& layout, TableId table,
                                  std::span<const uint64_t> keys, protocol::Operation operation) {
  RETURN_IF_ERROR(layout.check_table(table));
  const size_t max_key_count =
      kMaxRequestBytes / (sizeof(uint64_t) + layout.rows[table].pull_bytes);
  if (keys.size() > max_key_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a pull of table \"{}\" has {} keys; expected at most {}",
                      layout.info.tables[table].name, keys.size(), max_key_count);
  }
  return PullPlan(layout, table, keys, operation);
}

PullPlan::PullPlan(const JobLayout& layout, TableId table, std::span<const uint64_t> keys,
                   protocol::Operation operation)
    : layout_(&layout),
      partition_(table, keys, layout.shard_count, layout.rows[table].pull_bytes,
                 KeyPartition::Duplicates::kKeepAll, operation) {}

template <typename Value>
Status PullPlan::decode_values(const PulledValues& pulled, std::span<Value> values,
                               size_t first_read_index) const {
  const TableId table = partition_.get_table();
  RETURN_IF_ERROR(layout_->check_values(table, kValueTypeOf<Value>, partition_.get_key_count(),
                                        values.size(), /*is_update=*/false));
  const protocol::RowLayout& row = layout_->rows[table];
  RowCopier copier(row.pull_bytes, /*is_bfloat16=*/row.wire_value_bytes != sizeof(Value));
  partition_.get_slices().decode_replies(
      std::span(pulled.values).subspan(first_read_index), [&](RowRange<const std::byte> range) {
        copier.scatter_rows(range.rows, partition_.get_indexes(range),
                            std::as_writable_bytes(values).data());
      });
  return {};
}

template Status PullPlan::decode_values(const PulledValues&, std::span<float>, size_t) const;
template Status PullPlan::decode_values(const PulledValues&, std::span<int64_t>, size_t) const;

}  // namespace spotps::client
