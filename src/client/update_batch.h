#pragma once

#include <map>
#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "client/job_layout.h"
#include "client/pull_plan.h"

namespace spotps::client {

// Buffers the updates of one unit and encodes them as slices. Value is float or int64_t. A call
// that fails buffers nothing. The layout must outlive it.
class UpdateBatch {
 public:
  // rounding_seed decides how quantized values are rounded, and should differ between units.
  explicit UpdateBatch(const JobLayout& layout, uint64_t rounding_seed = 0)
      : layout_(&layout), rounding_seed_(rounding_seed) {}

  // For the encoding of quantized rows.
  void set_parallelism(base::Parallelism parallelism) { parallelism_ = parallelism; }
  base::Parallelism get_parallelism() const { return parallelism_; }

  // bit_count is as in Unit::update_quantized, or 0 for the table's wire. All updates of a key are
  // summed. The sum takes the table's wire if any of them does, and else their largest bit_count.
  template <typename Value>
  Status add_updates(TableId table, std::span<const uint64_t> keys, std::span<const Value> values,
                     uint32_t bit_count = 0);

  // Returns the error of add_updates for these values, whose rows may lack their occurrence counts.
  template <typename Value>
  Status check_updates(TableId table, size_t key_count, std::span<const Value> values,
                       uint32_t bit_count = 0) const;

  // Lets the updates of its table reuse the encoded keys of plan, if they have the same keys.
  void set_last_pull(std::shared_ptr<const PullPlan> plan);

  // Updates the keys of plan, as the table's only update.
  template <typename Value>
  Status add_pulled_updates(const PullPlan& plan, std::span<const Value> values);

  // Takes the result of KeySlices::encode_writes as the table's only update.
  Status add_encoded_updates(TableId table, std::vector<base::Buffer> slices);

  Status add_assignments(TableId table, std::span<const uint64_t> keys,
                         std::span<const std::byte> rows,
                         protocol::Operation operation = protocol::Operation::kAssign);

  // As Operation::kAssign, with rows of row_bytes or of server_row_bytes. Requires a valid table.
  void add_loaded_rows(TableId table, std::span<const uint64_t> keys,
                       std::span<const std::byte> rows) {
    encode_assignments(table, protocol::Operation::kAssign, keys, rows);
  }

  // As Operation::kAssignIfAbsent of a prefix of each stored row. The prefixes have equal sizes.
  Status add_initial_rows(TableId table, std::span<const uint64_t> keys,
                          std::span<const float> prefixes);

  // See Operation::kAssignValues. These follow the other assignments. Requires distinct keys.
  Status add_value_assignments(TableId table, std::span<const uint64_t> keys,
                               std::span<const float> values);

  // See Operation::kRenew. The counts of a repeated key are summed.
  Status add_renewals(TableId table, std::span<const uint64_t> keys, std::span<const float> counts);

  // Returns a checksummed slice for each shard. Assignments precede updates.
  Result<std::vector<base::Buffer>> encode_slices() &&;

 private:
  // The rows of one table and operation.
  struct EncodedRows {
    TableId table = 0;
    protocol::Operation operation = protocol::Operation::kUpdate;
    size_t request_bytes = 0;          // Counts towards kMaxRequestBytes.
    std::vector<base::Buffer> slices;  // One for each shard.
  };

  template <typename Value>
  struct UnsummedRows {
    std::vector<uint64_t> keys;
    std::vector<Value> values;
    size_t summed_key_count = 0;  // The size of keys after the last summing.
  };

  // One table's updates by their bit_count.
  template <typename Value>
  using UnsummedUpdates = std::map<uint32_t, UnsummedRows<Value>>;

  // The rows of consecutive small assignments, which share their blocks.
  struct AssignedRows {
    std::vector<uint64_t> keys;
    std::vector<std::byte> rows;
  };

  template <typename Value>
  Status sum_rows(TableId table, UnsummedRows<Value>& rows, uint32_t bit_count) const;
  // Moves all updates of each key to the rows of one bit_count.
  template <typename Value>
  void group_shared_keys(TableId table, UnsummedUpdates<Value>& updates) const;
  template <typename Value>
  Status encode_sums(TableId table, UnsummedRows<Value>& rows, uint32_t bit_count);
  template <typename Value>
  void encode_updates(const KeyPartition& partition, std::span<const Value> values,
                      uint32_t bit_count);
  void encode_assignments(TableId table, protocol::Operation operation,
                          std::span<const uint64_t> keys, std::span<const std::byte> rows);
  void encode_rows(const KeyPartition& partition, protocol::Operation operation,
                   uint32_t wire_row_bytes, bool is_bfloat16, std::span<const std::byte> rows);
  void encode_quantized_rows(const KeyPartition& partition, protocol::Operation operation,
                             uint32_t bit_count, std::span<const float> values);
  Status check_only_update(TableId table, bool is_pulled) const;

  const JobLayout* layout_;
  base::Parallelism parallelism_;
  uint64_t rounding_seed_;
  std::map<TableId, std::variant<UnsummedUpdates<float>, UnsummedUpdates<int64_t>>> unsummed_rows_;
  std::map<std::pair<TableId, protocol::Operation>, AssignedRows> assigned_rows_;
  std::map<TableId, UnsummedRows<float>> renewed_rows_;
  std::vector<EncodedRows> encoded_rows_;
  std::map<TableId, std::shared_ptr<const PullPlan>> last_pulls_;
};

}  // namespace spotps::client
