#pragma once

#include <map>
#include <span>
#include <vector>

#include "data/features/feature_encoder.h"
#include "data/parquet/column_cursor.h"

namespace spotps::data {

// The first error of each malformed row.
using RowErrors = std::map<size_t, Status>;

// The features of one column in some consecutive rows. Each value of a dictionary is encoded once,
// when a row first has it.
class ColumnFeatures {
 public:
  // has_elements says that the file's column is a list, so that its values are not split again.
  ColumnFeatures(const FeatureEncoder& encoder, size_t column_index, bool has_elements)
      : encoder_(encoder), column_index_(column_index), has_elements_(has_elements) {}

  size_t get_column_index() const { return column_index_; }

  // Must be called when the cursor moves to another row group.
  void clear_dictionary() { dictionary_.clear(); }

  Status read_rows(ColumnCursor& cursor, size_t row_count, RowErrors& errors);

  std::span<const Feature> get_features(size_t row) const {
    return std::span(features_).subspan(offsets_[row], offsets_[row + 1] - offsets_[row]);
  }

 private:
  struct DictionaryEntry {
    uint64_t key = 0;
    float value = 0;
    bool is_encoded = false;  // Only a value with exactly one feature is kept.
  };

  void encode_value(ColumnCursor& cursor, size_t row, size_t index, RowErrors& errors);

  const FeatureEncoder& encoder_;
  size_t column_index_;
  bool has_elements_;
  std::vector<DictionaryEntry> dictionary_;
  std::vector<Feature> features_;
  std::vector<size_t> offsets_;
};

}  // namespace spotps::data
