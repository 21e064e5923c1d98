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
  keys_.resize(row_count);
  for (size_t first_row = 0; first_row < row_count;) {
    ASSIGN_OR_RETURN(const EntryBatch batch, cursor.read_batch(row_count - first_row));
    uint64_t* const keys = &keys_[first_row];
    const bool has_all_keys = find_plain_keys(cursor.get_chunk(), batch, {keys, batch.value_count});
    // Moves each value's key to its row, from the last.
    size_t value = batch.value_count;
    for (size_t row = batch.entry_count; row > (has_all_keys ? value : 0);) {
      const bool has_value = cursor.has_value(--row);
      value -= has_value;
      keys[row] = keys[value] & -uint64_t{has_value};
      if (has_all_keys || !has_value || keys[row] != kNoKey) continue;
      const size_t index = batch.dictionary_indexes ? batch.dictionary_indexes[value] : value;
      keys[row] = find_key(cursor, index);
      if (keys[row] != kNoKey) continue;
      features_.clear();
      encode_value(cursor, first_row + row, index, errors);
      if (!features_.empty()) keys[row] = features_.front().key;
    }
    first_row += batch.entry_count;
  }
  return {};
}

// Stores kNoKey for each value that needs encode_value, and returns whether there is none.
bool ColumnFeatures::find_plain_keys(ColumnChunk& chunk, const EntryBatch& batch,
                                     std::span<uint64_t> keys) {
  if (batch.dictionary_indexes == nullptr) {
    encode_plain_texts(chunk, keys);
    return std::ranges::count(keys, kNoKey) == 0;
  }
  if (dictionary_.size() != batch.dictionary_size) {
    dictionary_.resize(batch.dictionary_size);
    encode_plain_texts(chunk, dictionary_);
    texts_ = std::vector<std::string_view>();
  }
  const uint64_t* const dictionary = dictionary_.data();
  const int32_t* const indexes = batch.dictionary_indexes;
  bool lacks_key = false;
  for (size_t value = 0; value < keys.size(); ++value) {
    keys[value] = dictionary[indexes[value]];
    lacks_key |= keys[value] == kNoKey;
  }
  return !lacks_key;
}

void ColumnFeatures::encode_plain_texts(ColumnChunk& chunk, std::span<uint64_t> keys) {
  texts_.resize(keys.size());
  if (chunk.get_texts(texts_))
    return encoder_.encode_plain_texts(column_index_, texts_, keys.data());
  std::ranges::fill(keys, kNoKey);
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
