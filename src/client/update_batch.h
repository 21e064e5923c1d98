#pragma once

#include <map>
#include <span>
#include <variant>
#include <vector>

#include "client/job_layout.h"
#include "client/key_partition.h"
#include "client/pulled_row_ids.h"

namespace spotps::client {

// Buffers the updates of one unit and encodes them as slices. Value is float or int64_t. A call
// that fails buffers nothing. The layout must outlive it.
class UpdateBatch {
 public:
  explicit UpdateBatch(const JobLayout& layout) : layout_(&layout) {}

  template <typename Value>
  Status add_updates(TableId table, std::span<const uint64_t> keys, std::span<const Value> values);

  // Updates the keys of plan, which must be distinct, as the table's only update.
  template <typename Value>
  Status add_pulled_updates(const PullPlan& plan, std::span<const Value> values,
                            const PulledRowIds& pulled_row_ids = {});

  Status add_assignments(TableId table, std::span<const uint64_t> keys,
                         std::span<const std::byte> rows,
                         protocol::Operation operation = protocol::Operation::kAssign);

  // Returns a checksummed slice for each shard. Assignments precede updates. The keys of
  // add_updates are looked up in pulled_row_ids.
  Result<std::vector<base::Buffer>> encode_slices(
      std::map<TableId, PulledRowIds> pulled_row_ids = {}) &&;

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

  template <typename Value>
  Status check_updates(TableId table, size_t key_count, std::span<const Value> values) const;
  template <typename Value>
  Status sum_rows(TableId table, UnsummedRows<Value>& rows) const;
  template <typename Value>
  void encode_updates(const KeyPartition& partition, std::span<const Value> values,
                      const PulledRowIds& pulled_row_ids);
  void encode_rows(const KeyPartition& partition, protocol::Operation operation,
                   uint32_t wire_row_bytes, bool is_bfloat16, std::span<const std::byte> rows,
                   std::span<const protocol::RowId> row_ids = {});
  Status check_only_update(TableId table, bool is_pulled) const;

  const JobLayout* layout_;
  std::map<TableId, std::variant<UnsummedRows<float>, UnsummedRows<int64_t>>> unsummed_rows_;
  std::vector<EncodedRows> encoded_rows_;
};

}  // namespace spotps::client
