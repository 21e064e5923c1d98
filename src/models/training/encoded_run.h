#pragma once

#include <array>
#include <vector>

#include "client/key_slices.h"
#include "models/training/row_splitter.h"
#include "models/training/run_indexer.h"
#include "models/training/unit_examples.h"
#include "models/value_ranges.h"
#include "protocol/job.pb.h"
#include "spotps/unit.h"

namespace spotps::models {

// Everything about a run that does not depend on the model's parameters, so that an attempt only
// pulls, trains and pushes. The examples are normalized, and their last key is the intercept.
struct EncodedRun : IndexedRun {
  client::KeySlices key_slices;
  std::vector<float> key_scales;  // As normalize_examples returns them.
  // These four are of the input's rows, before they are split and normalized.
  uint64_t input_row_count = 0;
  double label_sum = 0;
  uint64_t zero_weight_row_count = 0;
  double zero_weight_label_sum = 0;
  bool counts_towards_admission = true;

  // Returns the memory that the arrays use.
  size_t get_byte_count() const;

  UnitMetrics make_metrics(double loss_sum) const;
};

// Builds EncodedRuns from batches. Not thread-safe; reuses its memory, which takes up to 16 bytes
// for each feature whose key is not a frequent one.
class RunCollector {
 public:
  RunCollector(const pb::JobSpec& spec, const pb::Workload& workload);

  // Empties run, keeping its memory.
  void start_examples(EncodedRun& run, size_t expected_feature_count = 0);
  void append_batch(const data::ExampleBatch& batch, EncodedRun& run);
  // Returns kInvalidArgument if a feature has the intercept's key.
  Status finish_examples(EncodedRun& run);

 private:
  pb::TrainingSettings training_;
  ValueRanges value_ranges_;
  bool is_predictive_;
  std::array<client::BlockFormat, 2> read_formats_;
  RowSplitter splitter_;
  RunIndexer indexer_;
};

}  // namespace spotps::models
