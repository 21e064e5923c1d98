#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "spotps/examples.h"
#include "spotps/status.h"

namespace spotps::client {

// Supplies the occurrence counts of one unit's updates of a table with admission.
class OccurrenceCounter {
 public:
  // examples is nullptr for a unit without them.
  explicit OccurrenceCounter(const Examples* examples);

  // Passes values to add_rows, with a count after each key's `dimension` values. A key of the
  // examples counts all its occurrences there, once; any other key counts 1 each time. If add_rows
  // fails, nothing has been counted.
  Status append_counts(std::span<const uint64_t> keys, std::span<const float> values,
                       size_t dimension,
                       absl::FunctionRef<Status(std::span<const float>)> add_rows);

 private:
  absl::flat_hash_map<uint64_t, float> unreported_counts_;
};

}  // namespace spotps::client
