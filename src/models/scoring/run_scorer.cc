#include "models/scoring/run_scorer.h"

#include <numeric>

#include "data/stored_batch.h"
#include "models/model.h"
#include "models/training/key_indexer.h"
#include "models/unit_reader.h"
#include "models/workload.h"

namespace spotps::models {
namespace {

struct ScoringRun {
  std::vector<data::StoredBatch> batches;
  std::vector<uint64_t> distinct_keys;  // They include kInterceptKey.
  std::vector<uint32_t> key_indexes;    // For each feature of the batches.
  uint32_t intercept_index = 0;
};

class ScoringRunBuilder final : public input::RunBuilder {
 public:
  explicit ScoringRunBuilder(const pb::ModelSettings& settings) : settings_(settings) {}

  void start_run(uint64_t expected_entry_count) override {
    run_ = std::make_shared<ScoringRun>();
    run_->key_indexes.reserve(expected_entry_count);
    indexer_.clear();
    indexer_.insert_keys({&kInterceptKey, 1}, &run_->intercept_index);
  }

  void append_batch(const data::ExampleBatch& batch) override {
    run_->batches.emplace_back(batch);
    const size_t offset = run_->key_indexes.size();
    run_->key_indexes.resize(offset + batch.keys.size());
    indexer_.insert_keys(batch.keys, run_->key_indexes.data() + offset);
  }

  Result<input::PreparedRun> finish_run(input::UnitRange /*units*/) override {
    const std::span<const uint64_t> keys = indexer_.get_distinct_keys();
    run_->distinct_keys.assign(keys.begin(), keys.end());
    uint64_t byte_count = keys.size_bytes() + run_->key_indexes.capacity() * sizeof(uint32_t);
    for (const data::StoredBatch& batch : run_->batches) byte_count += batch.get_byte_count();
    return input::PreparedRun{std::move(run_), byte_count,
                              keys.size() > get_max_run_key_count(settings_)};
  }

 private:
  const pb::ModelSettings& settings_;
  KeyIndexer indexer_;
  std::shared_ptr<ScoringRun> run_;
};

}  // namespace

std::unique_ptr<input::RunBuilder> make_scoring_run_builder(const pb::ModelSettings& settings) {
  return std::make_unique<ScoringRunBuilder>(settings);
}

RunScorer::RunScorer(const pb::ModelSettings& settings)
    : settings_(settings), value_ranges_(settings.value_ranges()) {}

Status RunScorer::pull_dense_rows(Unit& unit, const JobInfo& job) {
  const Model& model = get_model(settings_.kind());
  std::vector<uint64_t> keys(model.count_dense_rows(settings_));
  std::iota(keys.begin(), keys.end(), 0);
  std::vector<float> values;
  if (!keys.empty()) {
    values.resize(keys.size() * job.tables[kDenseTable].dimension);
    RETURN_IF_ERROR(unit.pull(kDenseTable, keys, values));
  }
  scorer_ = model.make_scorer(settings_, values);
  return {};
}

Status RunScorer::score_run(Unit& unit, const JobInfo& job, Consumer consume) {
  const auto& run = *static_cast<const ScoringRun*>(unit.get_prepared_run().get());
  if (!scorer_) RETURN_IF_ERROR(pull_dense_rows(unit, job));
  const size_t dimension = job.tables[kModelTable].dimension;
  rows_.resize(run.distinct_keys.size() * dimension);
  RETURN_IF_ERROR(unit.pull(kModelTable, run.distinct_keys, rows_));
  const auto look_up_rows = [&](std::span<const uint64_t> row_ids, std::span<float> values) {
    float* output = values.data();
    for (const uint64_t row_id : row_ids) {
      const float* row =
          &rows_[(row_id == kInterceptKey ? run.intercept_index : row_id) * dimension];
      // A call of memmove would take longer than the copy of one value.
      *output = *row;
      if (dimension > 1) std::copy(row + 1, row + dimension, output + 1);
      output += dimension;
    }
  };
  std::vector<uint64_t> row_ids;
  std::vector<float> clamped_values;
  std::vector<float> predictions;
  auto key_index = run.key_indexes.begin();
  for (const data::StoredBatch& stored_batch : run.batches) {
    const data::ExampleBatch batch = stored_batch.get_batch();
    row_ids.assign(key_index, key_index + std::ssize(batch.keys));
    key_index += std::ssize(batch.keys);
    predictions.clear();
    scorer_->predict(value_ranges_.clamp_batch(batch, clamped_values), row_ids, look_up_rows,
                     predictions);
    consume(batch, predictions);
  }
  return {};
}

}  // namespace spotps::models
