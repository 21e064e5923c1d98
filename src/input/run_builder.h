#pragma once

#include <memory>

#include "data/example_batch.h"
#include "input/unit_layout.h"

namespace spotps::input {

// A run ends before it has more entries, which are its rows and features together.
inline constexpr uint64_t kMaxRunEntryCount = 1 << 25;
// A worker cannot divide a unit, so it may exceed that count and the memory budget.
inline constexpr uint64_t kMaxUnitEntryCount = 4 * kMaxRunEntryCount;

// What an attempt needs of a run's rows.
struct PreparedRun {
  std::shared_ptr<void> examples;
  uint64_t byte_count = 0;
  bool has_too_many_keys = false;  // A run of several units is then prepared again, in parts.
};

// Turns batches into one PreparedRun after another. Not thread-safe.
class RunBuilder {
 public:
  virtual ~RunBuilder() = default;

  // Discards the batches of an unfinished run.
  virtual void start_run(uint64_t expected_entry_count) = 0;
  virtual void append_batch(const data::ExampleBatch& batch) = 0;
  virtual Result<PreparedRun> finish_run(UnitRange units) = 0;
};

}  // namespace spotps::input
