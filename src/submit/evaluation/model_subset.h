#pragma once

#include "models/scorer.h"
#include "models/value_ranges.h"
#include "submit/evaluation/key_set.h"
#include "submit/submitter_options.h"

// Reads the values that some rows need from a predictive model, without indexing all of it.
namespace spotps::submit {

// A model's rows for each index of a KeySet, which start as zeros, and its dense layers.
class ModelSubset {
 public:
  ModelSubset(const KeySet& keys, const pb::ModelSettings& settings);

  size_t get_value_bytes() const { return value_bytes_; }

  // Copies the values of indexes[i] from values + i * stride, unless its key is absent. Calls for
  // different indexes may run concurrently.
  void set_values(std::span<const uint64_t> indexes, const std::byte* values, size_t stride);

  // Takes the values of kDenseTable in key order, if the model has it. Required for predictions.
  void set_dense_rows(std::span<const float> dense_rows);

  // Appends a prediction for each label of each row. The keys of batch are results of
  // KeySet::find_indexes.
  void predict_batch(const data::ExampleBatch& batch, std::vector<float>& predictions) const;

 private:
  pb::ModelSettings settings_;
  uint64_t key_count_;
  uint64_t intercept_index_;
  size_t value_bytes_;  // For each key.
  base::AlignedBuffer values_;
  models::ValueRanges value_ranges_;  // By index.
  std::vector<uint64_t> keys_;        // By index. Empty unless the scorer needs them.
  std::unique_ptr<const models::Scorer> scorer_;
};

enum class ModelVersion {
  kInitial,  // The loaded warm start. Fails with kAborted once a training unit is committed.
  kSealed,
};

// Returns the settings with which the servers' rows of that version predict as their model does, or
// kAborted if the load has changed the rows.
Result<pb::ModelSettings> get_model_settings(const pb::JobSpec& spec, ModelVersion version);

// Both fetch the values of keys from the servers. job must already have reached that version.
Result<ModelSubset> fetch_model_subset(const SubmitterOptions& options, const pb::JobReply& job,
                                       ModelVersion version, const pb::ModelSettings& settings,
                                       const KeySet& keys);
Result<ModelSubset> fetch_model_subset(const SubmitterOptions& options, const pb::JobReply& job,
                                       ModelVersion version, const KeySet& keys);

// Reads the values of keys from the files of the job's warm-start model, in one pass.
Result<ModelSubset> read_model_subset(const SubmitterOptions& options, const pb::JobSpec& spec,
                                      const std::string& location, const KeySet& keys);

}  // namespace spotps::submit
