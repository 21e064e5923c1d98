#include "client/job_layout.h"

#include "protocol/quantized_rows.h"
#include "protocol/table_spec.h"

namespace spotps::client {
namespace {

std::string_view get_type_name(ValueType value_type) {
  return protocol::get_value_type_name(value_type == ValueType::kInt64 ? pb::INT64 : pb::FLOAT32);
}

}  // namespace

JobLayout::JobLayout(const pb::JobSpec& spec)
    : info{.job_id = spec.job_id(),
           .model = spec.model(),
           .partition_count = spec.partition_count(),
           .clock_count = spec.clock_count(),
           .staleness_bound = spec.staleness_bound(),
           .seed = spec.seed(),
           .workload = spec.workload(),
           .serialized_spec = spec.SerializeAsString(),
           .validation_clock_count = spec.validation_clock_count()},
      shard_count(spec.shard_count()) {
  for (const pb::TableSpec& table : spec.tables()) {
    const protocol::RowLayout& row = rows.emplace_back(protocol::make_row_layout(table));
    const auto initial_rows = spec.initial_row_counts().find(table.name());
    info.tables.push_back(
        {.name = table.name(),
         .value_type = table.value_type() == pb::INT64 ? ValueType::kInt64 : ValueType::kFloat32,
         .dimension = row.dimension,
         .update_dimension = row.push_dimension,
         .stored_row_bytes = row.row_bytes,
         .optimizer = std::string(protocol::get_optimizer_name(table.optimizer())),
         .initial_row_count =
             initial_rows == spec.initial_row_counts().end() ? 0 : initial_rows->second,
         .expiry_run_count = table.expiry_run_count()});
  }
}

Status JobLayout::check_table(TableId table) const {
  if (table < rows.size()) return {};
  return make_error(ErrorCode::kInvalidArgument, "table is {}; expected an index below {}", table,
                    rows.size());
}

Status JobLayout::check_quantization(TableId table, uint32_t bit_count) const {
  RETURN_IF_ERROR(check_table(table));
  const TableInfo& table_info = info.tables[table];
  if (protocol::is_quantized_bit_count(bit_count) && table_info.value_type == ValueType::kFloat32)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "bit_count is {} for table \"{}\" of type {}; expected 2 to 8, and float32",
                    bit_count, table_info.name, get_type_name(table_info.value_type));
}

Status JobLayout::check_values(TableId table, ValueType value_type, size_t key_count,
                               size_t value_count, bool is_update) const {
  RETURN_IF_ERROR(check_table(table));
  const TableInfo& table_info = info.tables[table];
  if (value_type != table_info.value_type) {
    return make_error(ErrorCode::kInvalidArgument, "values for table \"{}\" are {}; expected {}",
                      table_info.name, get_type_name(value_type),
                      get_type_name(table_info.value_type));
  }
  const uint32_t dimension = is_update ? table_info.update_dimension : table_info.dimension;
  if (value_count != key_count * dimension) {
    return make_error(ErrorCode::kInvalidArgument,
                      "got {} values for table \"{}\"; expected {} keys of {} values each",
                      value_count, table_info.name, key_count, dimension);
  }
  return {};
}

}  // namespace spotps::client
