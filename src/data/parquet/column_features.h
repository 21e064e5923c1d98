#pragma once

#include <map>
#include <span>
#include <vector>

#include "data/features/feature_encoder.h"
#include "data/parquet/column_cursor.h"

namespace spotps::data {

// The first error of each malformed row.
using RowErrors = std::map<size_t, Status>;

// The features of one column in some consecutive rows. Each value of a dictionary is encoded once.
class ColumnFeatures {
 public:
  // No column has this key.
  static constexpr uint64_t kNoKey = 0;

  // stored_unit_ns is 0 unless the values are durations.
  ColumnFeatures(const FeatureEncoder& encoder, size_t column_index, const ParquetColumn& stored,
                 uint32_t stored_unit_ns)
      : encoder_(encoder),
        column_index_(column_index),
        has_elements_(stored.is_list),
        is_decimal_(stored.is_decimal),
        stored_unit_ns_(stored_unit_ns),
        has_single_keys_(!stored.is_list && encoder.has_single_keys(column_index)) {}

  size_t get_column_index() const { return column_index_; }

  // Must be called when the cursor moves to another row group.
  void clear_dictionary() { dictionary_keys_.clear(); }

  Status read_rows(ColumnCursor& cursor, size_t row_count, RowErrors& errors);

  // If FeatureEncoder::has_single_keys, returns each row's key or kNoKey. Otherwise returns null,
  // and get_features applies.
  const uint64_t* get_single_keys() const { return has_single_keys_ ? keys_.data() : nullptr; }

  std::span<const Feature> get_features(size_t row) const {
    return std::span(features_).subspan(offsets_[row], offsets_[row + 1] - offsets_[row]);
  }

 private:
  Status read_keys(ColumnCursor& cursor, size_t row_count, RowErrors& errors);
  bool find_plain_keys(ColumnChunk& chunk, const EntryBatch& batch, std::span<uint64_t> keys);
  void encode_plain_texts(ColumnChunk& chunk, std::span<uint64_t> keys);
  void encode_unknown_keys(ColumnCursor& cursor, const EntryBatch& batch, size_t first_row,
                           std::span<uint64_t> keys, RowErrors& errors);
  Status append_features(ColumnCursor& cursor, size_t index);

  const FeatureEncoder& encoder_;
  size_t column_index_;
  bool has_elements_;  // The file's column is a list, so its values are not split again.
  bool is_decimal_;
  uint32_t stored_unit_ns_;
  bool has_single_keys_;
  // The feature of each value that was found to have exactly one, else kUnknownKey. With single
  // keys, kNoKey stands for none, and dictionary_values_ is unused.
  std::vector<uint64_t> dictionary_keys_;
  std::vector<float> dictionary_values_;
  std::vector<uint64_t> keys_;
  std::vector<Feature> features_;
  std::vector<size_t> offsets_;
};

}  // namespace spotps::data
