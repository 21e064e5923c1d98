#pragma once

#include <span>

#include "data/example_reader.h"
#include "models/training/key_indexer.h"
#include "models/unit_layout.h"
#include "spotps/examples.h"

namespace spotps::models {

// Reads ranges of an input as the public Examples. Not thread-safe.
class ExamplesBuilder {
 public:
  // manifest must have fields, and outlive the builder.
  ExamplesBuilder(const pb::Manifest& manifest, uint32_t field_count);

  // Adds the number of skipped rows to bad_row_count. Fails as ExampleReader does, or with
  // kInvalidArgument if the ranges have too many features.
  Result<Examples> read_ranges(std::span<const PositionRange> ranges, uint64_t& bad_row_count);

  // As read_ranges, for the batches that read_batches passes to its callback.
  Result<Examples> collect_examples(absl::FunctionRef<Status(data::BatchCallback)> read_batches,
                                    uint64_t& bad_row_count);

 private:
  std::unique_ptr<data::ExampleReader> reader_;
  uint32_t field_count_;
  KeyIndexer indexer_;
};

}  // namespace spotps::models
