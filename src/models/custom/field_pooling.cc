#include "models/custom/field_pooling.h"

#include <algorithm>

#include "base/vectorize.h"

namespace spotps::models {
namespace {

Status check_sizes(const Examples& examples, size_t dimension, size_t key_value_count,
                   size_t field_value_count) {
  if (key_value_count != examples.distinct_keys.size() * dimension ||
      field_value_count != examples.get_row_count() * examples.field_count * dimension) {
    return make_error(ErrorCode::kInvalidArgument,
                      "got {} row values and {} field values; expected {} each for {} keys and for "
                      "{} rows of {} fields",
                      key_value_count, field_value_count, dimension, examples.distinct_keys.size(),
                      examples.get_row_count(), examples.field_count);
  }
  if (examples.fields.empty() || std::ranges::max(examples.fields) < examples.field_count)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a feature has field {}, but the sampled input rows have {} fields",
                    std::ranges::max(examples.fields), examples.field_count);
}

template <bool kIsTransposed>
SPOTPS_VECTORIZED [[gnu::flatten]] void add_feature_products(const Examples& examples,
                                                             size_t dimension,
                                                             const float* __restrict source,
                                                             float* __restrict target) {
  for (size_t row = 0; row < examples.get_row_count(); ++row) {
    for (size_t feature = examples.offsets[row]; feature < examples.offsets[row + 1]; ++feature) {
      size_t source_offset = examples.key_indexes[feature] * dimension;
      size_t target_offset = (row * examples.field_count + examples.fields[feature]) * dimension;
      if constexpr (kIsTransposed) std::swap(source_offset, target_offset);
      const float value = examples.values[feature];
      for (size_t column = 0; column < dimension; ++column) {
        target[target_offset + column] += value * source[source_offset + column];
      }
    }
  }
}

}  // namespace

Status sum_rows_by_field(const Examples& examples, size_t dimension,
                         std::span<const float> key_rows, std::span<float> field_sums) {
  RETURN_IF_ERROR(check_sizes(examples, dimension, key_rows.size(), field_sums.size()));
  std::ranges::fill(field_sums, 0.0F);
  add_feature_products<false>(examples, dimension, key_rows.data(), field_sums.data());
  return {};
}

Status sum_gradients_by_key(const Examples& examples, size_t dimension,
                            std::span<const float> field_sums, std::span<float> key_rows) {
  RETURN_IF_ERROR(check_sizes(examples, dimension, key_rows.size(), field_sums.size()));
  std::ranges::fill(key_rows, 0.0F);
  add_feature_products<true>(examples, dimension, field_sums.data(), key_rows.data());
  return {};
}

Result<Examples> select_fields(const Examples& examples, std::span<const uint32_t> field_indexes) {
  constexpr uint32_t kUnselected = UINT32_MAX;
  Examples selected = {
      .labels = examples.labels, .weights = examples.weights, .label_count = examples.label_count};
  std::vector<uint32_t> new_fields(examples.field_count, kUnselected);
  std::vector<FieldInfo> field_infos;
  for (const uint32_t index : field_indexes) {
    if (index >= new_fields.size() || new_fields[index] != kUnselected) {
      return make_error(ErrorCode::kInvalidArgument,
                        "field {} is selected; expected different indexes below {}", index,
                        examples.field_count);
    }
    new_fields[index] = selected.field_count++;
    const bool has_info = examples.field_infos && index < examples.field_infos->size();
    field_infos.push_back(has_info ? (*examples.field_infos)[index] : FieldInfo());
  }
  selected.field_infos = std::make_shared<std::vector<FieldInfo>>(std::move(field_infos));
  std::vector<uint32_t> new_key_indexes(examples.distinct_keys.size(), kUnselected);
  for (size_t row = 0; row < examples.get_row_count(); ++row) {
    for (size_t feature = examples.offsets[row]; feature < examples.offsets[row + 1]; ++feature) {
      const uint32_t field = examples.fields[feature];
      if (field >= new_fields.size() || new_fields[field] == kUnselected) continue;
      uint32_t& key_index = new_key_indexes[examples.key_indexes[feature]];
      if (key_index == kUnselected) {
        key_index = selected.distinct_keys.size();
        selected.distinct_keys.push_back(examples.keys[feature]);
      }
      selected.keys.push_back(examples.keys[feature]);
      selected.values.push_back(examples.values[feature]);
      selected.fields.push_back(new_fields[field]);
      selected.key_indexes.push_back(key_index);
    }
    selected.offsets.push_back(selected.keys.size());
  }
  return selected;
}

}  // namespace spotps::models
