#include "data/parquet/column_features.h"

namespace spotps::data {

Status ColumnFeatures::read_rows(ColumnCursor& cursor, size_t row_count, RowErrors& errors) {
  if (has_single_keys_) return read_keys(cursor, row_count, errors);
  features_.clear();
  offsets_.resize(row_count + 1);
  size_t started_count = 0;
  RETURN_IF_ERROR(cursor.read_rows(row_count, [&](size_t row, size_t index) {
    while (started_count <= row) offsets_[started_count++] = features_.size();
    if (const uint64_t key = find_key(cursor, index); key != kNoKey) {
      features_.push_back({key, 1});
    } else {
      encode_value(cursor, row, index, errors);
    }
  }));
  std::fill(offsets_.begin() + started_count, offsets_.end(), features_.size());
  return {};
}

Status ColumnFeatures::read_keys(ColumnCursor& cursor, size_t row_count, RowErrors& errors) {
  keys_.assign(row_count, kNoKey);
  return cursor.read_rows(row_count, [&](size_t row, size_t index) {
    keys_[row] = find_key(cursor, index);
    if (keys_[row] != kNoKey) return;
    features_.clear();
    encode_value(cursor, row, index, errors);
    if (!features_.empty()) keys_[row] = features_.front().key;
  });
}

void ColumnFeatures::encode_value(ColumnCursor& cursor, size_t row, size_t index,
                                  RowErrors& errors) {
  const size_t previous_count = features_.size();
  const Cell value = cursor.get_chunk().get_value(index, encoder_.get_reading_version());
  Status status = has_elements_ ? encoder_.encode_element(column_index_, value, features_)
                                : encoder_.encode_cell(column_index_, value, features_);
  if (!status.ok()) {
    errors.try_emplace(row, std::move(status));
  } else if (cursor.get_dictionary_size() > 0 && features_.size() == previous_count + 1 &&
             features_.back().value == 1) {
    dictionary_.resize(cursor.get_dictionary_size());
    dictionary_[index] = features_.back().key;
  }
}

}  // namespace spotps::data
