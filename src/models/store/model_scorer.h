#pragma once

#include <vector>

#include "data/manifest.pb.h"
#include "models/predictor.h"
#include "models/store/table_index.h"
#include "models/store/tsv_export.h"

namespace spotps::models {

// Returns kInvalidArgument unless the model is lr, fm or mf, with the table that its settings need.
Status check_predictive(const pb::ModelMetadata& metadata);

// Scores rows with a stored model. Thread-safe.
class ModelScorer {
 public:
  // Builds the index. Requires check_predictive.
  explicit ModelScorer(const StoredModel& model);

  // A RowLookup.
  void operator()(std::span<const uint64_t> keys, std::span<float> values) const {
    index_.read_values(keys, values);
  }

  bool has_key(uint64_t key) const;

  pb::WeightDetection make_weight_detection() const;

  // Appends one prediction for each row.
  void predict_batch(const data::ExampleBatch& batch, std::vector<float>& predictions) const;

  // Passes one line for each row of the input to sink, in order; "nan" for a skipped bad row.
  Status write_predictions(const pb::Manifest& manifest, TextSink sink) const;

 private:
  pb::ModelSettings settings_;
  TableIndex index_;
};

}  // namespace spotps::models
