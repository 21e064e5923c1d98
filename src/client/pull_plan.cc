#include "client/pull_plan.h"

#include "client/row_copy.h"

namespace spotps::client {

Result<PullPlan> PullPlan::create(const JobLayout& layout, TableId table,
                                  std::span<const uint64_t> keys) {
  RETURN_IF_ERROR(layout.check_table(table));
  const size_t max_key_count =
      kMaxRequestBytes / (sizeof(uint64_t) + layout.rows[table].pull_bytes);
  if (keys.size() > max_key_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a pull of table \"{}\" has {} keys; expected at most {}",
                      layout.info.tables[table].name, keys.size(), max_key_count);
  }
  return PullPlan(layout, table, keys);
}

PullPlan::PullPlan(const JobLayout& layout, TableId table, std::span<const uint64_t> keys)
    : layout_(&layout), partition_(table, keys, layout.shard_count, layout.has_row_ids) {}

std::vector<ShardRead> PullPlan::encode_reads() const {
  const size_t row_bytes = layout_->rows[partition_.get_table()].pull_bytes +
                           (partition_.reads_row_ids() ? sizeof(protocol::RowId) : 0);
  std::vector<ShardRead> reads;
  reads.reserve(layout_->shard_count);
  for (protocol::ShardId shard = 0; shard < layout_->shard_count; ++shard) {
    const size_t value_bytes = partition_.get_indexes(shard).size() * row_bytes;
    if (value_bytes != 0) reads.push_back({shard, partition_.get_read_slice(shard), value_bytes});
  }
  return reads;
}

template <typename Value>
Status PullPlan::decode_values(const PulledValues& pulled, std::span<Value> values,
                               size_t first_read_index) const {
  const TableId table = partition_.get_table();
  RETURN_IF_ERROR(layout_->check_values(table, kValueTypeOf<Value>, partition_.get_key_count(),
                                        values.size(), /*is_update=*/false));
  const protocol::RowLayout& row = layout_->rows[table];
  RowCopier copier(row.pull_bytes, /*is_bfloat16=*/row.wire_value_bytes != sizeof(Value));
  size_t read_index = first_read_index;
  for (protocol::ShardId shard = 0; shard < layout_->shard_count; ++shard) {
    const std::span<const uint32_t> indexes = partition_.get_indexes(shard);
    if (indexes.empty()) continue;
    copier.scatter_rows(pulled.values[read_index++].data(), indexes,
                        std::as_writable_bytes(values).data());
  }
  return {};
}

template Status PullPlan::decode_values(const PulledValues&, std::span<float>, size_t) const;
template Status PullPlan::decode_values(const PulledValues&, std::span<int64_t>, size_t) const;

}  // namespace spotps::client
