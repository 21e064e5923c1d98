#include "table/table_schema.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "base/vectorize.h"
#include "protocol/quantized_rows.h"
#include "protocol/update_rules.h"
#include "table/narrow_rows.h"
#include "table/part_format.h"

namespace spotps::table {
namespace {

SPOTPS_VECTORIZED void restore_keys(std::span<const uint64_t> hashes, uint64_t* __restrict keys) {
  for (size_t index = 0; index < hashes.size(); ++index) {
    keys[index] = protocol::restore_key(hashes[index]);
  }
}

bool are_rows_finite(const RowKernel& kernel, const protocol::Block& block) {
  for (size_t index = 0; index < block.key_count; ++index) {
    if (!kernel.is_row_finite(block.values + index * block.row_bytes)) return false;
  }
  return true;
}

bool has_row_prefixes(const protocol::Block& block, const protocol::RowLayout& layout) {
  return block.operation == protocol::Operation::kAssignIfAbsent &&
         block.row_bytes % sizeof(float) == 0 && block.row_bytes >= layout.state_offset &&
         block.row_bytes <= layout.metadata_offset && block.row_bytes < layout.row_bytes &&
         layout.value_bytes == sizeof(float);
}

// Requires a block of float32 values.
template <typename Predicate>
bool has_value(const protocol::Block& block, Predicate predicate) {
  const protocol::WireValues<float> values{block.values};
  for (size_t index = 0; index < block.get_values().size() / sizeof(float); ++index) {
    if (predicate(values[index])) return true;
  }
  return false;
}

Status validate_narrow_rows(const protocol::Block& block, const protocol::RowLayout& part_layout,
                            const std::string& table_name) {
  if (find_non_finite_row(part_layout, block.get_values(), block.row_bytes) == nullptr) return {};
  return make_error(ErrorCode::kInvalidArgument, "an update of table {} contains NaN or infinity",
                    table_name);
}

// Operation::kRenew.
Status validate_counts(const protocol::Block& block, const std::string& table_name) {
  if (block.row_bytes == sizeof(float) &&
      !has_value(block, [](float count) { return !std::isfinite(count); })) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "a renewal of table {} has row_bytes {}; expected one finite float32 for each key",
      table_name, block.row_bytes);
}

// Operation::kUpdateQuantized and kUpdateDithered.
Status validate_quantized_rows(const protocol::Block& block, const protocol::RowLayout& layout,
                               const std::string& table_name) {
  const protocol::QuantizedRows format =
      layout.get_quantized_rows(block.operation, block.bit_count);
  if (block.row_bytes != format.get_row_bytes()) {
    return make_error(ErrorCode::kInvalidArgument, "row_bytes of table {} is {}; expected {}",
                      table_name, block.row_bytes, format.get_row_bytes());
  }
  if (format.are_rows_finite(block.get_values())) return {};
  return make_error(ErrorCode::kInvalidArgument, "an update of table {} contains NaN or infinity",
                    table_name);
}

// Operation::kAssignValues.
void assign_values(const protocol::RowLayout& layout, protocol::WireValues<float> values,
                   std::span<std::byte* const> rows) {
  for (std::byte* const row : rows) {
    for (size_t column = 0; column < layout.dimension; ++column) {
      if (!std::isnan(values[column])) reinterpret_cast<float*>(row)[column] = values[column];
    }
    protocol::write_row_metadata(layout, {}, row);
    values = values.skip(layout.dimension);
  }
}

}  // namespace

TableSchema::TableSchema(const pb::JobSpec& spec)
    : shard_count_(spec.shard_count()),
      rule_version_(spec.rule_version()),
      table_specs_(spec.tables().begin(), spec.tables().end()) {
  for (const pb::TableSpec& table : spec.tables()) {
    table_names_.push_back(table.name());
    has_windowed_table_ |= protocol::is_windowed(table.optimizer());
    quantized_kernels_.push_back(
        std::make_unique<QuantizedKernel>(table, spec.seed(), kernels_.size(), rule_version_));
    kernels_.push_back(make_row_kernel(table, spec.seed(), kernels_.size(), rule_version_));
    compact_kernels_.push_back(table.blends_updates()
                                   ? std::make_unique<CompactKernel>(table, *kernels_.back())
                                   : nullptr);
    embedding_kernels_.push_back(EmbeddingKernel::create(table, *kernels_.back()));
    window_optimizers_.push_back(protocol::is_windowed(table.optimizer())
                                     ? std::make_unique<WindowOptimizer>(spec, table)
                                     : nullptr);
  }
}

Result<uint64_t> TableSchema::validate_read(const protocol::Slice& slice) const {
  uint64_t reply_bytes = 0;
  for (const protocol::Block& block : slice.blocks) {
    RETURN_IF_ERROR(validate_table(block));
    if (!protocol::is_read(block.operation)) {
      return make_error(ErrorCode::kInvalidArgument, "a pull of table {} contains a write block",
                        table_names_[block.table]);
    }
    reply_bytes += uint64_t{block.key_count} * get_reply_bytes(block);
  }
  return reply_bytes;
}

Status TableSchema::validate_values(const protocol::Slice& slice) const {
  RETURN_IF_ERROR(protocol::verify_checksum(slice));
  for (const protocol::Block& block : slice.blocks) {
    RETURN_IF_ERROR(validate_table(block));
    RETURN_IF_ERROR(validate_block_values(block));
  }
  return {};
}

Status TableSchema::validate_update(const protocol::Slice& slice) const {
  RETURN_IF_ERROR(validate_values(slice));
  return validate_keys(slice);
}

Status TableSchema::validate_keys(const protocol::Slice& slice, bool* are_distinct) const {
  return protocol::validate_keys(slice, shard_count_, are_distinct);
}

size_t TableSchema::get_reply_bytes(const protocol::BlockHeader& header) const {
  if (protocol::is_quantized(header.operation)) {
    return get_kernel(header.table)
        .get_layout()
        .get_quantized_rows(header.operation, header.bit_count)
        .get_row_bytes();
  }
  return protocol::is_compact(header.operation)
             ? compact_kernels_[header.table]->get_row_bytes(header)
             : get_kernel(header.table).get_layout().pull_bytes;
}

void TableSchema::read_rows(const protocol::Block& block, size_t first_index,
                            std::span<const uint64_t> hashes,
                            std::span<const std::byte* const> rows, std::byte* block_reply) const {
  const size_t reply_bytes = get_reply_bytes(block);
  std::byte* const output = block_reply + first_index * reply_bytes;
  if (protocol::is_compact(block.operation)) {
    return compact_kernels_[block.table]->read_rows(block, hashes, rows, output);
  }
  if (protocol::is_quantized(block.operation)) {
    return quantized_kernels_[block.table]->read_rows(block, first_index, hashes, rows, output);
  }
  std::array<uint64_t, 256> keys;
  for (size_t offset = 0; offset < rows.size(); offset += keys.size()) {
    const size_t count = std::min(keys.size(), rows.size() - offset);
    restore_keys(hashes.subspan(offset, count), keys.data());
    get_kernel(block.table)
        .read_rows({keys.data(), count}, rows.subspan(offset, count),
                   output + offset * reply_bytes);
  }
  if (block.operation != protocol::Operation::kReadExported) return;
  const protocol::RowLayout& layout = get_kernel(block.table).get_layout();
  for (size_t index = 0; index < rows.size(); ++index) {
    if (rows[index] == nullptr ||
        !protocol::is_row_exported(table_specs_[block.table], layout, rows[index])) {
      std::fill_n(output + index * reply_bytes, reply_bytes, std::byte{0});
    }
  }
}

void TableSchema::apply_updates(const protocol::Block& block, size_t first_index,
                                std::span<std::byte* const> rows, float staleness_fraction,
                                uint8_t admission_epoch) const {
  if (protocol::is_compact(block.operation)) {
    return compact_kernels_[block.table]->apply_updates(block, first_index, rows,
                                                        staleness_fraction);
  }
  const std::byte* const updates = block.values + first_index * block.row_bytes;
  if (block.operation == protocol::Operation::kAssignValues) {
    return assign_values(get_kernel(block.table).get_layout(), {updates}, rows);
  }
  if (block.operation == protocol::Operation::kRenew) {
    const protocol::RowLayout& layout = get_kernel(block.table).get_layout();
    // A bfloat16 count is the last two bytes of a float32.
    const size_t count_bytes =
        std::min<size_t>(layout.push_bytes - layout.pull_bytes, sizeof(float));
    std::vector<std::byte> update(layout.push_bytes);
    const protocol::Block update_block = {
        {block.table, 1, layout.push_bytes, protocol::Operation::kUpdate}, nullptr, update.data()};
    for (size_t index = 0; index < rows.size(); ++index) {
      std::memcpy(update.data() + update.size() - count_bytes,
                  updates + (index + 1) * sizeof(float) - count_bytes, count_bytes);
      apply_updates(update_block, 0, rows.subspan(index, 1), staleness_fraction, admission_epoch);
    }
    return;
  }
  const WindowOptimizer* const window_optimizer = find_window_optimizer(block.table);
  if (window_optimizer == nullptr && protocol::is_quantized(block.operation)) {
    return quantized_kernels_[block.table]->apply_updates(block, first_index, rows,
                                                          staleness_fraction, admission_epoch);
  }
  if (window_optimizer == nullptr) {
    return get_kernel(block.table)
        .apply_updates(rows, updates, staleness_fraction, admission_epoch);
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    if (protocol::is_quantized(block.operation)) {
      window_optimizer->add_quantized_gradient(rows[index], block, first_index + index);
    } else {
      window_optimizer->add_gradient(rows[index], updates + index * block.row_bytes);
    }
  }
}

Status TableSchema::validate_table(const protocol::Block& block) const {
  if (block.table >= get_table_count()) {
    return make_error(ErrorCode::kInvalidArgument, "table index is {}; the job has {} tables",
                      block.table, get_table_count());
  }
  if (protocol::is_compact(block.operation) && compact_kernels_[block.table] == nullptr) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a block of table {} has operation {}, which requires blends_updates",
                      table_names_[block.table], static_cast<int>(block.operation));
  }
  if (protocol::is_quantized(block.operation) &&
      (table_specs_[block.table].value_type() != pb::FLOAT32 ||
       !protocol::is_quantized_bit_count(block.bit_count))) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "a quantized block of table {} has bit_count {}; expected 2 to 8, and type float32",
        table_names_[block.table], block.bit_count);
  }
  return {};
}

Status TableSchema::validate_block_values(const protocol::Block& block) const {
  const RowKernel& kernel = get_kernel(block.table);
  const std::string& name = table_names_[block.table];
  if (protocol::is_read(block.operation)) {
    return make_error(ErrorCode::kInvalidArgument, "an update of table {} contains a read block",
                      name);
  }
  const CompactKernel* const compact_kernel =
      protocol::is_compact(block.operation) ? compact_kernels_[block.table].get() : nullptr;
  if (block.key_count == 0 && compact_kernel == nullptr) return {};
  if (block.operation == protocol::Operation::kAssignValues) return validate_assigned_values(block);
  if (block.operation == protocol::Operation::kRenew) return validate_counts(block, name);
  if (protocol::is_quantized(block.operation)) {
    return validate_quantized_rows(block, kernel.get_layout(), name);
  }
  const bool is_update = !protocol::is_assignment(block.operation);
  const protocol::RowLayout& layout = kernel.get_layout();
  if (has_narrow_rows(block, layout))
    return validate_narrow_rows(block, make_part_layout(layout), name);
  const bool has_prefixes = has_row_prefixes(block, layout);
  size_t expected_row_bytes = is_update ? layout.push_bytes : layout.row_bytes;
  if (compact_kernel != nullptr) expected_row_bytes = compact_kernel->get_row_bytes(block);
  if (block.row_bytes != expected_row_bytes && !has_prefixes) {
    return make_error(ErrorCode::kInvalidArgument, "row_bytes of table {} is {}; expected {}", name,
                      block.row_bytes, expected_row_bytes);
  }
  if (compact_kernel != nullptr) {
    if (compact_kernel->are_updates_valid(block)) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "an update of table {} contains NaN, infinity or invalid step parameters",
                      name);
  }
  const bool is_finite = is_update ? kernel.are_updates_finite(block.get_values())
                         : has_prefixes
                             ? !has_value(block, [](float value) { return !std::isfinite(value); })
                             : are_rows_finite(kernel, block);
  if (is_finite) return {};
  return make_error(ErrorCode::kInvalidArgument, "an update of table {} contains NaN or infinity",
                    name);
}

Status TableSchema::validate_assigned_values(const protocol::Block& block) const {
  const pb::TableSpec& spec = table_specs_[block.table];
  if (spec.value_type() != pb::FLOAT32 || block.row_bytes != spec.dimension() * sizeof(float)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an assignment of values to table {} has row_bytes {}; expected a float32 "
                      "table and {} values",
                      spec.name(), block.row_bytes, spec.dimension());
  }
  if (!has_value(block, [](float value) { return std::isinf(value); })) return {};
  return make_error(ErrorCode::kInvalidArgument, "an update of table {} contains infinity",
                    spec.name());
}

}  // namespace spotps::table
