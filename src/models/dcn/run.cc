#include "models/dcn/run.h"

#include <algorithm>

#include "models/dcn/feature_mapper.h"
#include "models/dcn/label_balance.h"
#include "models/training/normalization.h"
#include "models/training/row_splitter.h"
#include "models/unit_reader.h"

namespace spotps::models::dcn {
namespace {

// The square of a weighted gradient must stay finite, even when many are added.
constexpr float kMaxRowWeight = 1e9F;

// Also sets occurrence_counts and key_fields.
void move_repeated_keys_first(Run& run) {
  const std::span features(run.key_indexes.data(), run.get_feature_count());
  std::vector<uint32_t> counts(run.keys.size());
  for (const uint32_t index : features) ++counts[index];
  run.repeated_key_count = counts.size() - std::ranges::count(counts, 1);
  run.occurrence_counts.resize(counts.size());
  std::vector<uint64_t> keys(counts.size());
  std::vector<uint32_t> new_indexes(counts.size());
  size_t next_indexes[] = {0, run.repeated_key_count};
  for (size_t index = 0; index < counts.size(); ++index) {
    const size_t new_index = new_indexes[index] = next_indexes[counts[index] == 1]++;
    keys[new_index] = run.keys[index];
    run.occurrence_counts[new_index] = counts[index];
  }
  run.key_fields.resize(counts.size());
  for (size_t offset = 0; offset < features.size(); ++offset) {
    features[offset] = new_indexes[features[offset]];
    run.key_fields[features[offset]] = run.fields[offset];
  }
  run.keys = std::move(keys);
}

void add_metrics(const data::ExampleBatch& batch, UnitMetrics& metrics) {
  metrics.example_count += batch.get_row_count();
  metrics.bad_row_count += batch.bad_row_count;
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    metrics.label_sum += batch.labels[row];
    if (batch.get_weight(row) != 0) continue;
    ++metrics.zero_weight_example_count;
    metrics.zero_weight_label_sum += batch.labels[row];
  }
}

// Also sets weight_sum.
void normalize_weights(const pb::TrainingSettings& training, Run& run) {
  run.weights.resize(run.get_row_count(), 1);
  for (size_t row = 0; row < run.get_row_count(); ++row) {
    float& weight = run.weights[row];
    weight = std::min(limit_row_weight(training.weight_limits(), run.labels[row], weight) /
                          get_weight_scale(training, run.labels[row]),
                      kMaxRowWeight);
    run.weight_sum += weight;
  }
}

class DcnRunBuilder final : public input::RunBuilder {
 public:
  explicit DcnRunBuilder(const pb::Workload& workload)
      : workload_(workload),
        value_ranges_(workload.model().value_ranges()),
        mapper_(workload.model().dcn()),
        splitter_(workload.training().max_copy_weight()) {}

  void start_run(uint64_t expected_entry_count) override {
    run_ = std::make_shared<Run>();
    input_batches_.clear();
    if (splits_rows()) expected_entry_count = 0;
    run_->key_indexes.reset(expected_entry_count);
    run_->fields.reserve(expected_entry_count);
    run_->values.reserve(expected_entry_count);
    collector_.start_examples(*run_);
  }

  void append_batch(const data::ExampleBatch& batch) override {
    add_metrics(batch, run_->metrics);
    if (splits_rows()) {
      input_batches_.emplace_back(batch);
    } else {
      append_rows(batch);
    }
  }

  Result<input::PreparedRun> finish_run(input::UnitRange units) override {
    if (splits_rows()) {
      append_rows(splitter_.select_copies(input_batches_, units.begin,
                                          workload_.training().copy_epoch_count()));
      input_batches_.clear();
    }
    const std::shared_ptr<Run> run = std::move(run_);
    run->first_unit_index = units.begin;
    run->unit_count = units.get_length();
    RETURN_IF_ERROR(collector_.finish_examples(/*has_intercept=*/false, *run));
    move_repeated_keys_first(*run);
    normalize_weights(workload_.training(), *run);
    constexpr size_t kBytesPerEntry = 12;  // Of a row, a feature and a key alike.
    const size_t entry_count = run->get_row_count() + run->fields.capacity() + run->keys.size();
    return input::PreparedRun{run,
                              entry_count * kBytesPerEntry + run->all_labels.size() * sizeof(float),
                              run->keys.size() > get_max_run_key_count(workload_.model())};
  }

 private:
  bool splits_rows() const { return workload_.training().copy_epoch_count() > 0; }

  void append_rows(const data::ExampleBatch& batch) {
    const data::ExampleBatch mapped_batch =
        mapper_.map_batch(value_ranges_.clamp_batch(batch, clamped_values_), buffers_);
    collector_.append_batch(mapped_batch, *run_);
    run_->fields.insert(run_->fields.end(), mapped_batch.fields.begin(), mapped_batch.fields.end());
    run_->all_labels.insert(run_->all_labels.end(), batch.all_labels.begin(),
                            batch.all_labels.end());
  }

  const pb::Workload& workload_;
  const ValueRanges value_ranges_;
  const FeatureMapper mapper_;
  RowSplitter splitter_;
  std::vector<data::StoredBatch> input_batches_;  // Only if the rows are split.
  std::vector<float> clamped_values_;
  FeatureMapper::Buffers buffers_;
  ExampleCollector collector_;
  std::shared_ptr<Run> run_;
};

}  // namespace

std::unique_ptr<input::RunBuilder> make_run_builder(const pb::Workload& workload) {
  return std::make_unique<DcnRunBuilder>(workload);
}

}  // namespace spotps::models::dcn
