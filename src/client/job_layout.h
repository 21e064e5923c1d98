#pragma once

#include <vector>

#include "protocol/job.pb.h"
#include "protocol/row_layout.h"
#include "spotps/job.h"
#include "spotps/unit.h"

namespace spotps::client {

// What encoding needs to know about a job.
struct JobLayout {
  explicit JobLayout(const pb::JobSpec& spec);

  // Returns kInvalidArgument unless table exists.
  Status check_table(TableId table) const;

  // Returns kInvalidArgument unless table exists and has value_type, and value_count is key_count
  // rows of the table's dimension, or update_dimension if is_update.
  Status check_values(TableId table, ValueType value_type, size_t key_count, size_t value_count,
                      bool is_update) const;

  // Returns kInvalidArgument unless the rows of table can travel with bit_count bits for each
  // value.
  Status check_quantization(TableId table, uint32_t bit_count) const;

  JobInfo info;
  uint32_t shard_count = 0;
  std::vector<protocol::RowLayout> rows;  // For each table.
};

template <typename Value>
constexpr ValueType kValueTypeOf =
    std::is_same_v<Value, float> ? ValueType::kFloat32 : ValueType::kInt64;

}  // namespace spotps::client
