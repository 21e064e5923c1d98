#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace spotps {

// An index into JobInfo::tables.
using TableId = uint32_t;

enum class ValueType { kFloat32, kInt64 };

struct TableInfo {
  std::string name;
  ValueType value_type = ValueType::kFloat32;
  uint32_t dimension = 0;          // Values for each key in a pull.
  uint32_t update_dimension = 0;   // Values for each key in an update.
  uint32_t stored_row_bytes = 0;   // Bytes for each key in an assignment.
  std::string optimizer;           // As in --table.
  uint64_t initial_row_count = 0;  // The rows that a warm start has loaded.
  uint32_t expiry_run_count = 0;   // 0 if rows do not expire.
};

// The immutable description of a job.
struct JobInfo {
  uint64_t job_id = 0;
  std::string model;
  uint32_t partition_count = 0;
  int64_t clock_count = 0;
  uint32_t staleness_bound = 0;
  uint64_t seed = 0;
  std::vector<TableInfo> tables;
  // Opaque to the client; the built-in models keep their settings and input manifest here.
  std::string workload;
  // The complete specification, as a serialized spotps.pb.JobSpec.
  std::string serialized_spec;
  // With --validation, this many of the last clocks have validation units.
  int64_t validation_clock_count = 0;
};

}  // namespace spotps
