#pragma once

#include <cstdint>
#include <limits>
#include <string_view>

#include "base/errors.h"
#include "models/workload.pb.h"

namespace spotps::models {

// The key of the intercept in the table of lr, fm and mf. Its factors are unused.
constexpr uint64_t kInterceptKey = std::numeric_limits<uint64_t>::max();

// The indexes of a built-in model's tables: the features' rows, and any dense layers.
constexpr uint32_t kModelTable = 0;
constexpr uint32_t kDenseTable = 1;

// The JobSpec.model of a job of `predict`. Its tables have a stored model's values, without state.
constexpr const char* kScoringModelName = "predict";

constexpr uint32_t kMaxFactorCount = 256;

// Parses JobSpec.workload. An empty one is a custom job's. A very large one is read from storage.
Result<pb::Workload> parse_workload(std::string_view serialized_workload);

}  // namespace spotps::models
