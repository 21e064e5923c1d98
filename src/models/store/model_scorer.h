#pragma once

#include <memory>
#include <vector>

#include "data/manifest.pb.h"
#include "models/scorer.h"
#include "models/store/table_index.h"
#include "models/store/tsv_export.h"
#include "models/value_ranges.h"

namespace spotps::models {

// Returns kInvalidArgument unless the model is predictive, with the tables that its settings need.
Status check_predictive(const pb::ModelMetadata& metadata);

// Returns the values of kDenseTable in key order, if the model has it. Requires check_predictive.
std::vector<float> read_dense_rows(const StoredModel& model);

// Appends the lines that `predict` prints for batch. predictions has label_count for each row.
void append_prediction_lines(const pb::InputSchema& schema, size_t label_count,
                             const data::ExampleBatch& batch, std::span<const float> predictions,
                             std::string& text);

// Scores rows with a stored model. Thread-safe.
class ModelScorer {
 public:
  // Builds the index. Requires check_predictive.
  explicit ModelScorer(const StoredModel& model);

  // A RowLookup.
  void operator()(std::span<const uint64_t> keys, std::span<float> values) const {
    index_->read_values(keys, values);
  }

  bool has_key(uint64_t key) const { return index_->has_key(key); }

  bool uses_fields() const;

  // Appends a prediction for each label of each row.
  void predict_batch(const data::ExampleBatch& batch, std::vector<float>& predictions) const;

  // Passes one line for each row of the input to sink, in order; "nan" for a skipped bad row.
  // A line starts with the row's kept text and a tab, if the input has one.
  Status write_predictions(const pb::Manifest& manifest, TextSink sink) const;

 private:
  pb::ModelSettings settings_;
  size_t label_count_;
  ValueRanges value_ranges_;
  std::shared_ptr<const TableIndex> index_;
  std::unique_ptr<const Scorer> scorer_;
};

}  // namespace spotps::models
