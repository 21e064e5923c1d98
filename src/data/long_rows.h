#pragma once

#include <cstdint>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

// Positions in binary and Parquet files are rows of any length, so a short range can hold far more
// features than the input's sample predicts. This module finds such ranges from the files' indexes.
namespace spotps::data {

// Estimated counts of a range of positions.
struct RangeLoad {
  uint64_t entry_count = 0;  // Rows and features.
  uint64_t key_count = 0;    // Distinct keys.
};

// A sample of the features in the ranges that may have long rows.
class LongRows {
 public:
  // Decodes a bounded number of features, first the ranges with the most stored bytes per position.
  // Ranges of unit_length are resolved to 1 / kMaxDivisor of it. Fails only if the store is
  // unavailable, and skips any other range that it cannot read.
  static Result<LongRows> scan(const pb::Manifest& manifest, uint64_t unit_length);

  // Starts the requests that scan would wait for, into the shared ReadBuffer.
  static void prefetch_footers(const pb::Manifest& manifest);

  // Returns the largest counts in any `length` consecutive positions.
  RangeLoad find_max_load(uint64_t length) const;

  static constexpr uint32_t kMaxDivisor = 1024;

 private:
  struct Sample {
    uint64_t position;
    uint64_t key;
  };

  static uint64_t find_max_distinct_count(const std::vector<Sample>& samples, uint64_t length);

  // Both ascend by position.
  std::vector<Sample> entries_;  // Their keys are serial numbers.
  std::vector<Sample> keys_;
};

}  // namespace spotps::data
