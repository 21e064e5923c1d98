#pragma once

#include <optional>

#include "data/manifest.pb.h"
#include "input/run_builder.h"
#include "models/training/key_indexer.h"
#include "models/workload.pb.h"
#include "protocol/job.pb.h"
#include "spotps/examples.h"

namespace spotps::models {

struct CustomRun {
  Examples examples;
  uint64_t bad_row_count = 0;
  std::vector<std::string> slice_values = {};  // For each row, if the input has --slice-by.
};

// Returns no rows, with the description of the input's labels and fields.
Examples make_empty_examples(const pb::InputSchema& schema, uint32_t field_count);

// Features of --init-model that its job drops. The validation rows have them, for the units that
// score that model.
struct DroppedFeatures {
  std::vector<bool> is_dropped;  // By field index.
  input::UnitRange other_validation_units;
  std::shared_ptr<const std::vector<FieldInfo>> field_infos;  // With those features.
};

std::optional<DroppedFeatures> find_dropped_features(const pb::JobSpec& spec,
                                                     const pb::Workload& workload);

// The builder of a custom model, whose prepared runs are CustomRun. Batches must have fields.
class ExamplesBuilder final : public input::RunBuilder {
 public:
  // Takes a result of make_empty_examples.
  explicit ExamplesBuilder(Examples empty_examples,
                           std::optional<DroppedFeatures> dropped_features = std::nullopt)
      : empty_examples_(std::move(empty_examples)),
        dropped_features_(std::move(dropped_features)) {}

  void start_run(uint64_t /*expected_entry_count*/) override { run_ = {empty_examples_}; }
  void append_batch(const data::ExampleBatch& batch) override;
  Result<input::PreparedRun> finish_run(input::UnitRange units) override;

  // As finish_run, for rows outside a job.
  Examples finish_examples();

 private:
  Examples empty_examples_;
  std::optional<DroppedFeatures> dropped_features_;
  CustomRun run_;
  KeyIndexer indexer_;
};

}  // namespace spotps::models
