#pragma once

#include <cstdint>
#include <string_view>

#include "base/errors.h"
#include "protocol/table.pb.h"

namespace spotps::protocol {

constexpr uint32_t kMaxTableDimension = 65536;
constexpr uint32_t kMaxAdmissionCount = 255;
constexpr uint32_t kMaxExpiryRunCount = 65535;

// Returns kInvalidArgument, naming the table, field and value.
Status validate_table_spec(const pb::TableSpec& spec);

// Parses NAME:TYPE:DIMENSION:OPTIMIZER[:OPTION=VALUE]... into a valid spec. The options are
// learning_rate, initial_accumulator, damping, l1, l2, weight_decay, initial_stddev,
// admission_count, expiry_runs, wire and storage.
Result<pb::TableSpec> parse_table_spec(std::string_view text);

// The names are add, sgd, adagrad, damped-adagrad, ftrl, muon and adam.
Result<pb::OptimizerKind> parse_optimizer_name(std::string_view name);
std::string_view get_optimizer_name(pb::OptimizerKind optimizer);

// Returns float32 or int64.
std::string_view get_value_type_name(pb::ValueType value_type);

}  // namespace spotps::protocol
