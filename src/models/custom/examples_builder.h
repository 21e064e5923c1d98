#pragma once

#include "input/run_builder.h"
#include "models/training/key_indexer.h"
#include "spotps/examples.h"

namespace spotps::models {

struct CustomRun {
  Examples examples;
  uint64_t bad_row_count = 0;
  std::vector<std::string> slice_values = {};  // For each row, if the input has --slice-by.
};

// The builder of a custom model, whose prepared runs are CustomRun. Batches must have fields.
class ExamplesBuilder final : public input::RunBuilder {
 public:
  ExamplesBuilder(const pb::InputSchema& schema, uint32_t field_count);

  void start_run(uint64_t /*expected_entry_count*/) override {
    run_ = {{.field_count = field_count_, .label_count = label_count_}};
  }
  void append_batch(const data::ExampleBatch& batch) override;
  Result<input::PreparedRun> finish_run(input::UnitRange units) override;

  // As finish_run, for rows outside a job.
  Examples finish_examples();

 private:
  uint32_t field_count_;
  uint32_t label_count_;
  CustomRun run_;
  KeyIndexer indexer_;
};

}  // namespace spotps::models
