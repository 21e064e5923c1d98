#include "client/update_batch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "base/vectorize.h"
#include "client/duplicate_keys.h"
#include "client/row_copy.h"
#include "net/transport.h"
#include "protocol/quantized_rows.h"
#include "protocol/update_rules.h"

namespace spotps::client {
namespace {

// Below this many buffered keys and values, duplicates are summed only at the push.
constexpr size_t kMinSummingKeyCount = size_t{1} << 20;
constexpr size_t kMinSummingValueCount = size_t{1} << 24;

// Smaller assignments are collected, so that the headers of their blocks add at most 1% to a push.
constexpr size_t kMinAssignedBytesPerShard = 4096;

// The order in which a unit's writes take effect.
constexpr std::array kWriteOrder = {
    protocol::Operation::kAssignIfAbsent, protocol::Operation::kAssign,
    protocol::Operation::kAssignValues, protocol::Operation::kRenew, protocol::Operation::kUpdate};

constexpr auto kMaxBfloat16 = std::bit_cast<float>(0x7f7f7fff);  // A larger one rounds to infinity.
constexpr float kMaxFloat16 = 65504;

int32_t get_magnitude_bits(float value) { return std::bit_cast<int32_t>(value) & 0x7fffffff; }

SPOTPS_VECTORIZED bool are_magnitudes_within(std::span<const float> values, int32_t max_bits) {
  int32_t margins = 0;
  for (const float value : values) margins |= max_bits - get_magnitude_bits(value);
  return margins >= 0;
}

// Returns the first value that is NaN or whose magnitude exceeds limit, or nullptr.
const float* find_excessive_value(std::span<const float> values, float limit) {
  const int32_t max_bits = get_magnitude_bits(limit);
  if (are_magnitudes_within(values, max_bits)) return nullptr;
  return &*std::ranges::find_if(values,
                                [&](float value) { return get_magnitude_bits(value) > max_bits; });
}

float get_max_update_magnitude(const protocol::RowLayout& row, uint32_t bit_count) {
  if (bit_count == 0 && row.has_dithered_wire) return protocol::kMaxDitheredMagnitude;
  if (bit_count != 0 || row.push_bit_count != 0) return protocol::kMaxQuantizedMagnitude;
  return row.wire_value_bytes == sizeof(float) ? std::numeric_limits<float>::max() : kMaxBfloat16;
}

Status check_magnitudes(const JobLayout& layout, TableId table, size_t key_count,
                        std::span<const float> values, uint32_t bit_count) {
  const float limit = get_max_update_magnitude(layout.rows[table], bit_count);
  const float* const value = find_excessive_value(values, limit);
  if (value == nullptr) return {};
  const size_t index = value - values.data();
  const size_t row_size = values.size() / key_count;
  return make_error(
      ErrorCode::kInvalidArgument,
      "the update of table \"{}\" is {} at row {}, column {}; expected a finite value{}",
      layout.info.tables[table].name, *value, index / row_size, index % row_size,
      std::isfinite(*value) ? fmt::format(" within its wire's limit of {}", limit) : "");
}

Status check_magnitudes(const JobLayout&, TableId, size_t, std::span<const int64_t>, uint32_t) {
  return {};
}

// Refuses a finite value that the table's storage or its pulls cannot hold. rows may be unaligned.
Status check_assigned_values(const JobLayout& layout, TableId table, size_t key_count,
                             std::span<const std::byte> rows) {
  const protocol::RowLayout& row = layout.rows[table];
  if (!row.is_float16 && !row.has_dithered_wire) return {};
  const float limit = row.is_float16 ? kMaxFloat16 : protocol::kMaxDitheredMagnitude;
  for (size_t index = 0; index < key_count; ++index) {
    const protocol::WireValues<float> values = {&rows[rows.size() / key_count * index]};
    for (size_t column = 0; column < row.dimension; ++column) {
      if (!(std::abs(values[column]) > limit)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the assignment of table \"{}\" is {} at row {}, column {}; expected a "
                        "magnitude of at most {}, the limit of its {}",
                        layout.info.tables[table].name, values[column], index, column, limit,
                        row.is_float16 ? "storage" : "wire");
    }
  }
  return {};
}

Status check_request_size(size_t byte_count) {
  if (byte_count <= kMaxRequestBytes) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the unit's keys and updates take {} bytes; expected at most {}", byte_count,
                    kMaxRequestBytes);
}

}  // namespace

template <typename Value>
Status UpdateBatch::add_updates(TableId table, std::span<const uint64_t> keys,
                                std::span<const Value> values, uint32_t bit_count) {
  RETURN_IF_ERROR(layout_->check_values(table, kValueTypeOf<Value>, keys.size(), values.size(),
                                        /*is_update=*/true));
  RETURN_IF_ERROR(check_updates(table, keys.size(), values, bit_count));
  RETURN_IF_ERROR(check_only_update(table, /*is_pulled=*/false));
  UnsummedRows<Value>& rows = std::get<UnsummedUpdates<Value>>(
      unsummed_rows_.try_emplace(table, UnsummedUpdates<Value>()).first->second)[bit_count];
  // Summing whenever the buffer has doubled bounds its memory by the number of distinct keys.
  if (rows.keys.size() >= 2 * rows.summed_key_count &&
      (rows.keys.size() >= kMinSummingKeyCount || rows.values.size() >= kMinSummingValueCount)) {
    RETURN_IF_ERROR(sum_rows(table, rows, bit_count));
  }
  rows.keys.insert(rows.keys.end(), keys.begin(), keys.end());
  rows.values.insert(rows.values.end(), values.begin(), values.end());
  return {};
}

void UpdateBatch::set_last_pull(std::shared_ptr<const PullPlan> plan) {
  const TableId table = plan->get_partition().get_table();
  last_pulls_[table] = std::move(plan);
}

template <typename Value>
Status UpdateBatch::add_pulled_updates(const PullPlan& plan, std::span<const Value> values) {
  const KeyPartition& partition = plan.get_partition();
  RETURN_IF_ERROR(layout_->check_values(partition.get_table(), kValueTypeOf<Value>,
                                        partition.get_key_count(), values.size(),
                                        /*is_update=*/true));
  RETURN_IF_ERROR(check_updates(partition.get_table(), partition.get_key_count(), values));
  RETURN_IF_ERROR(check_only_update(partition.get_table(), /*is_pulled=*/true));
  if (partition.has_duplicates()) {
    UnsummedRows<Value> rows = {partition.decode_keys(), {values.begin(), values.end()}};
    return encode_sums(partition.get_table(), rows, /*bit_count=*/0);
  }
  encode_updates(partition, values, /*bit_count=*/0);
  return {};
}

Status UpdateBatch::add_encoded_updates(TableId table, std::vector<base::Buffer> slices) {
  RETURN_IF_ERROR(check_only_update(table, /*is_pulled=*/true));
  size_t byte_count = 0;
  for (const base::Buffer& slice : slices) byte_count += slice.size();
  RETURN_IF_ERROR(check_request_size(byte_count));
  encoded_rows_.push_back({table, protocol::Operation::kUpdate, byte_count, std::move(slices)});
  return {};
}

Status UpdateBatch::add_assignments(TableId table, std::span<const uint64_t> keys,
                                    std::span<const std::byte> rows,
                                    protocol::Operation operation) {
  RETURN_IF_ERROR(layout_->check_table(table));
  const uint32_t row_bytes = layout_->rows[table].row_bytes;
  if (rows.size() != keys.size() * row_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "got {} bytes of rows for table \"{}\"; expected {} keys of {} bytes each",
                      rows.size(), layout_->info.tables[table].name, keys.size(), row_bytes);
  }
  RETURN_IF_ERROR(check_request_size(keys.size_bytes() + rows.size()));
  RETURN_IF_ERROR(check_assigned_values(*layout_, table, keys.size(), rows));
  AssignedRows& assigned = assigned_rows_[{table, operation}];
  const size_t min_bytes = kMinAssignedBytesPerShard * layout_->shard_count;
  if (assigned.keys.empty() && rows.size() >= min_bytes) {
    encode_assignments(table, operation, keys, rows);
    return {};
  }
  assigned.keys.insert(assigned.keys.end(), keys.begin(), keys.end());
  assigned.rows.insert(assigned.rows.end(), rows.begin(), rows.end());
  if (assigned.rows.size() >= min_bytes) {
    encode_assignments(table, operation, assigned.keys, assigned.rows);
    assigned = {};
  }
  return {};
}

Status UpdateBatch::add_initial_rows(TableId table, std::span<const uint64_t> keys,
                                     std::span<const float> prefixes) {
  RETURN_IF_ERROR(layout_->check_table(table));
  RETURN_IF_ERROR(check_request_size(keys.size_bytes() + prefixes.size_bytes()));
  encode_assignments(table, protocol::Operation::kAssignIfAbsent, keys, std::as_bytes(prefixes));
  return {};
}

Status UpdateBatch::add_value_assignments(TableId table, std::span<const uint64_t> keys,
                                          std::span<const float> values) {
  RETURN_IF_ERROR(layout_->check_values(table, ValueType::kFloat32, keys.size(), values.size(),
                                        /*is_update=*/false));
  RETURN_IF_ERROR(check_request_size(keys.size_bytes() + values.size_bytes()));
  encode_assignments(table, protocol::Operation::kAssignValues, keys, std::as_bytes(values));
  return {};
}

Status UpdateBatch::add_renewals(TableId table, std::span<const uint64_t> keys,
                                 std::span<const float> counts) {
  RETURN_IF_ERROR(layout_->check_table(table));
  if (counts.size() != keys.size()) {
    return make_error(ErrorCode::kInvalidArgument, "got {} counts; expected {}", counts.size(),
                      keys.size());
  }
  if (keys.empty()) return {};
  UnsummedRows<float>& rows = renewed_rows_[table];
  rows.keys.insert(rows.keys.end(), keys.begin(), keys.end());
  rows.values.insert(rows.values.end(), counts.begin(), counts.end());
  return {};
}

void UpdateBatch::encode_assignments(TableId table, protocol::Operation operation,
                                     std::span<const uint64_t> keys,
                                     std::span<const std::byte> rows) {
  if (keys.empty()) return;
  const auto duplicates = operation == protocol::Operation::kAssignIfAbsent
                              ? KeyPartition::Duplicates::kKeepFirst
                              : KeyPartition::Duplicates::kKeepLast;
  encode_rows(
      KeyPartition(table, keys, layout_->shard_count, layout_->rows[table].pull_bytes, duplicates),
      operation, rows.size() / keys.size(),
      /*is_bfloat16=*/false, rows);
}

template <typename Value>
Status UpdateBatch::check_updates(TableId table, size_t key_count, std::span<const Value> values,
                                  uint32_t bit_count) const {
  RETURN_IF_ERROR(bit_count == 0 ? layout_->check_table(table)
                                 : layout_->check_quantization(table, bit_count));
  const protocol::RowLayout& row = layout_->rows[table];
  const size_t row_bytes =
      bit_count == 0 ? row.push_bytes
                     : row.get_quantized_rows(protocol::Operation::kUpdateQuantized, bit_count)
                           .get_row_bytes();
  RETURN_IF_ERROR(check_request_size(key_count * (sizeof(uint64_t) + row_bytes)));
  return check_magnitudes(*layout_, table, key_count, values, bit_count);
}

template <typename Value>
Status UpdateBatch::sum_rows(TableId table, UnsummedRows<Value>& rows, uint32_t bit_count) const {
  const size_t previous_key_count = rows.keys.size();
  sum_duplicate_keys(rows.keys, rows.values, layout_->rows[table].push_dimension);
  const bool has_sums = rows.keys.size() != previous_key_count || rows.summed_key_count != 0;
  rows.summed_key_count = rows.keys.size();
  // Finite values can have an infinite sum.
  return has_sums ? check_updates<Value>(table, rows.keys.size(), rows.values, bit_count)
                  : Status();
}

template <typename Value>
void UpdateBatch::group_shared_keys(TableId table, UnsummedUpdates<Value>& updates) const {
  if (updates.size() < 2) return;
  absl::flat_hash_map<uint64_t, uint32_t> bit_counts;
  for (const auto& [bit_count, rows] : updates) {  // In ascending order.
    for (const uint64_t key : rows.keys) {
      uint32_t& key_bit_count = bit_counts.try_emplace(key, bit_count).first->second;
      if (key_bit_count != 0) key_bit_count = bit_count;
    }
  }
  const size_t row_size = layout_->rows[table].push_dimension;
  for (auto& [bit_count, rows] : updates) {
    size_t kept_count = 0;
    for (size_t index = 0; index < rows.keys.size(); ++index) {
      const uint64_t key = rows.keys[index];
      const Value* const row = &rows.values[index * row_size];
      if (UnsummedRows<Value>& target = updates.at(bit_counts.at(key)); &target != &rows) {
        target.keys.push_back(key);
        target.values.insert(target.values.end(), row, row + row_size);
      } else if (kept_count++ != index) {
        rows.keys[kept_count - 1] = key;
        std::copy_n(row, row_size, &rows.values[(kept_count - 1) * row_size]);
      }
    }
    rows.keys.resize(kept_count);
    rows.values.resize(kept_count * row_size);
  }
}

template <typename Value>
void UpdateBatch::encode_updates(const KeyPartition& partition, std::span<const Value> values,
                                 uint32_t bit_count) {
  const protocol::RowLayout& row = layout_->rows[partition.get_table()];
  if constexpr (std::is_same_v<Value, float>) {
    if (bit_count != 0 || row.push_bit_count != 0) {
      return encode_quantized_rows(partition,
                                   bit_count == 0 && row.has_dithered_wire
                                       ? protocol::Operation::kUpdateDithered
                                       : protocol::Operation::kUpdateQuantized,
                                   bit_count != 0 ? bit_count : row.push_bit_count, values);
    }
  }
  encode_rows(partition, protocol::Operation::kUpdate, row.push_bytes,
              /*is_bfloat16=*/row.wire_value_bytes != sizeof(Value), std::as_bytes(values));
}

template <typename Value>
Status UpdateBatch::encode_sums(TableId table, UnsummedRows<Value>& rows, uint32_t bit_count) {
  const auto pull = last_pulls_.find(table);
  const auto matches_pull = [&] {
    return pull != last_pulls_.end() && rows.summed_key_count == 0 &&
           !pull->second->get_partition().has_duplicates() &&
           pull->second->get_partition().matches_keys(rows.keys);
  };
  if (matches_pull()) {
    encode_updates<Value>(pull->second->get_partition(), rows.values, bit_count);
    return {};
  }
  RETURN_IF_ERROR(sum_rows(table, rows, bit_count));
  encode_updates<Value>(
      KeyPartition(table, rows.keys, layout_->shard_count, layout_->rows[table].pull_bytes),
      rows.values, bit_count);
  return {};
}

void UpdateBatch::encode_rows(const KeyPartition& partition, protocol::Operation operation,
                              uint32_t wire_row_bytes, bool is_bfloat16,
                              std::span<const std::byte> rows) {
  RowCopier copier(wire_row_bytes, is_bfloat16);
  const auto write_rows = [&](RowRange<std::byte> range) {
    copier.gather_rows(rows.data(), partition.get_indexes(range), range.rows);
  };
  const BlockFormat format = {operation, wire_row_bytes};
  encoded_rows_.push_back({partition.get_table(), operation,
                           partition.get_key_count() * (sizeof(uint64_t) + wire_row_bytes),
                           partition.get_slices().encode_writes({&format, 1}, write_rows)});
}

void UpdateBatch::encode_quantized_rows(const KeyPartition& partition,
                                        protocol::Operation operation, uint32_t bit_count,
                                        std::span<const float> values) {
  const protocol::QuantizedRows rows =
      layout_->rows[partition.get_table()].get_quantized_rows(operation, bit_count);
  const uint64_t first_seed = base::mix64(rounding_seed_ + encoded_rows_.size());
  const auto write_rows = [&](RowRange<std::byte> range) {
    gather_quantized_rows(rows, values.data(), partition.get_indexes(range),
                          first_seed + range.first_key_index, range.rows);
  };
  const BlockFormat format = {.operation = operation,
                              .row_bytes = rows.get_row_bytes(),
                              .bit_count = static_cast<uint8_t>(bit_count),
                              .first_seed = first_seed};
  encoded_rows_.push_back(
      {partition.get_table(), protocol::Operation::kUpdate,
       partition.get_key_count() * (sizeof(uint64_t) + format.row_bytes),
       partition.get_slices().encode_writes({&format, 1}, write_rows, parallelism_)});
}

Status UpdateBatch::check_only_update(TableId table, bool is_pulled) const {
  const bool has_pulled_update = std::ranges::any_of(encoded_rows_, [&](const EncodedRows& rows) {
    return rows.table == table && rows.operation == protocol::Operation::kUpdate;
  });
  if (!has_pulled_update && !(is_pulled && unsummed_rows_.contains(table))) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "update_pulled must be the unit's only update of table \"{}\"",
                    layout_->info.tables[table].name);
}

// Follows the templates that it calls; otherwise Clang 14 does not instantiate them.
Result<std::vector<base::Buffer>> UpdateBatch::encode_slices() && {
  for (auto& [table, variant] : unsummed_rows_) {
    const auto encode_table = [&, table = table](auto& updates) -> Status {
      group_shared_keys(table, updates);
      for (auto& [bit_count, rows] : updates) RETURN_IF_ERROR(encode_sums(table, rows, bit_count));
      return {};
    };
    RETURN_IF_ERROR(std::visit(encode_table, variant));
  }
  for (const auto& [target, assigned] : assigned_rows_) {
    encode_assignments(target.first, target.second, assigned.keys, assigned.rows);
  }
  for (auto& [table, rows] : renewed_rows_) {
    sum_duplicate_keys(rows.keys, rows.values, 1);
    encode_assignments(table, protocol::Operation::kRenew, rows.keys,
                       std::as_bytes(std::span(rows.values)));
  }
  size_t request_bytes = 0;
  const size_t slice_header_bytes = protocol::compute_slice_size({});
  size_t payload_bytes = layout_->shard_count * slice_header_bytes;
  for (const EncodedRows& rows : encoded_rows_) {
    request_bytes += rows.request_bytes;
    for (const base::Buffer& slice : rows.slices)
      payload_bytes += slice.size() - slice_header_bytes;
  }
  RETURN_IF_ERROR(check_request_size(request_bytes));
  // One server may hold every shard.
  if (payload_bytes > net::kMaxFramePayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the unit's updates take {} bytes with their headers; expected at most {}",
                      payload_bytes, net::kMaxFramePayloadBytes);
  }
  if (encoded_rows_.size() == 1) return std::move(encoded_rows_[0].slices);

  std::ranges::stable_sort(encoded_rows_, {}, [](const EncodedRows& rows) {
    return std::ranges::find(kWriteOrder, rows.operation);
  });
  std::vector<base::Buffer> slices;
  std::vector<base::Buffer> parts;
  for (protocol::ShardId shard = 0; shard < layout_->shard_count; ++shard) {
    parts.clear();
    for (EncodedRows& rows : encoded_rows_) parts.push_back(std::move(rows.slices[shard]));
    slices.push_back(protocol::merge_slices(shard, parts));
  }
  return slices;
}

template Status UpdateBatch::add_updates(TableId, std::span<const uint64_t>, std::span<const float>,
                                         uint32_t);
template Status UpdateBatch::add_updates(TableId, std::span<const uint64_t>,
                                         std::span<const int64_t>, uint32_t);
template Status UpdateBatch::check_updates(TableId, size_t, std::span<const float>, uint32_t) const;
template Status UpdateBatch::add_pulled_updates(const PullPlan&, std::span<const float>);
template Status UpdateBatch::add_pulled_updates(const PullPlan&, std::span<const int64_t>);

}  // namespace spotps::client
