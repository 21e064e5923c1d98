#include "models/training/row_splitter.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/hash.h"
#include "models/training/local_pass.h"

namespace spotps::models {

uint32_t count_row_copies(float weight, float max_copy_weight) {
  constexpr float kMaxCopyCount = 1 << 19;  // For a row that the planner has not seen.
  return static_cast<uint32_t>(
      std::clamp(std::ceil(weight / max_copy_weight), 1.0F, kMaxCopyCount));
}

void RowSplitter::clear_rows() {
  for (auto* values : {&labels_, &weights_, &values_, &all_labels_}) values->clear();
  row_offsets_.assign(1, 0);
  keys_.clear();
  fields_.clear();
}

void RowSplitter::append_copy(const data::ExampleBatch& batch, size_t row) {
  const auto append_features = [&](auto source, auto& target) {
    if (source.empty()) return;
    target.insert(target.end(), source.begin() + batch.row_offsets[row],
                  source.begin() + batch.row_offsets[row + 1]);
  };
  const float weight = batch.get_weight(row);
  labels_.push_back(batch.labels[row]);
  weights_.push_back(weight / static_cast<float>(count_row_copies(weight, max_copy_weight_)));
  if (!batch.values.empty()) values_.resize(keys_.size(), 1);
  append_features(batch.keys, keys_);
  append_features(batch.values, values_);
  append_features(batch.fields, fields_);
  if (!values_.empty()) values_.resize(keys_.size(), 1);
  row_offsets_.push_back(keys_.size());
  if (batch.all_labels.empty()) return;
  const std::span<const float> labels = batch.get_labels(row);
  all_labels_.insert(all_labels_.end(), labels.begin(), labels.end());
}

data::ExampleBatch RowSplitter::get_batch() const {
  return {.labels = labels_,
          .row_offsets = row_offsets_,
          .keys = keys_,
          .values = values_,
          .weights = weights_,
          .fields = fields_,
          .all_labels = all_labels_};
}

data::ExampleBatch RowSplitter::split_rows(const data::ExampleBatch& batch) {
  if (max_copy_weight_ == 0 || batch.weights.empty()) return batch;
  clear_rows();
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    const uint32_t copy_count = count_row_copies(batch.weights[row], max_copy_weight_);
    for (uint32_t copy = 0; copy < copy_count; ++copy) append_copy(batch, row);
  }
  data::ExampleBatch copies = get_batch();
  copies.bad_row_count = batch.bad_row_count;
  return copies;
}

data::ExampleBatch RowSplitter::select_copies(std::span<const data::StoredBatch> batches,
                                              uint64_t epoch_index, uint32_t epoch_count) {
  std::vector<std::pair<uint32_t, uint32_t>> copies;  // The index of the batch, and of its row.
  for (uint32_t index = 0; index < batches.size(); ++index) {
    const data::ExampleBatch batch = batches[index].get_batch();
    for (uint32_t row = 0; row < batch.get_row_count(); ++row) {
      // The order of the rows changes with the epoch, so a row's phase follows from its contents.
      uint64_t hash = batch.labels[row] > 0;
      for (size_t offset = batch.row_offsets[row]; offset < batch.row_offsets[row + 1]; ++offset) {
        const float value = batch.values.empty() ? 1 : batch.values[offset];
        hash += base::mix64(batch.keys[offset] + std::bit_cast<uint32_t>(value));
      }
      const uint64_t copy_count = count_row_copies(batch.get_weight(row), max_copy_weight_);
      const uint64_t phase =
          (base::mix64(hash) % epoch_count + epoch_index * copy_count) % epoch_count;
      copies.insert(copies.end(), (phase + copy_count) / epoch_count, {index, row});
    }
  }
  std::vector<uint32_t> order(copies.size());
  std::iota(order.begin(), order.end(), 0);
  shuffle_rows(epoch_index, order);
  clear_rows();
  for (const uint32_t index : order) {
    append_copy(batches[copies[index].first].get_batch(), copies[index].second);
  }
  return get_batch();
}

}  // namespace spotps::models
