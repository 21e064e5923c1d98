#include "data/parquet/column_features.h"

#include <array>

#include "data/features/duration_units.h"
#include "data/features/value_changes.h"

namespace spotps::data {

Status ColumnFeatures::read_rows(ColumnCursor& cursor, size_t row_count, RowErrors& errors) {
  if (has_single_keys_) return read_keys(cursor, row_count, errors);
  features_.clear();
  offsets_.resize(row_count + 1);
  const Column& column = encoder_.get_columns()[column_index_];
  size_t started_count = 0;
  RETURN_IF_ERROR(cursor.read_rows(row_count, [&](size_t row, size_t index) {
    const size_t previous_count = features_.size();
    if (column.is_scalar && started_count > row && !errors.contains(row))
      errors.emplace(row, make_several_values_error(column));
    while (started_count <= row) offsets_[started_count++] = previous_count;
    const size_t dictionary_size = cursor.get_dictionary_size();
    if (dictionary_size > 0 && index < dictionary_keys_.size() &&
        dictionary_keys_[index] != kUnknownKey) {
      features_.emplace_back() = {dictionary_keys_[index], dictionary_values_[index]};
    } else if (Status status = append_features(cursor, index); !status.ok()) {
      errors.try_emplace(row, std::move(status));
    } else if (dictionary_size > 0 && features_.size() == previous_count + 1) {
      dictionary_keys_.resize(dictionary_size, kUnknownKey);
      dictionary_values_.resize(dictionary_size);
      dictionary_keys_[index] = features_.back().key;
      dictionary_values_[index] = features_.back().value;
    }
  }));
  std::fill(offsets_.begin() + started_count, offsets_.end(), features_.size());
  return {};
}

Status ColumnFeatures::read_keys(ColumnCursor& cursor, size_t row_count, RowErrors& errors) {
  keys_.resize(row_count);
  const uint32_t max_level = cursor.get_max_definition_level();
  for (size_t first_row = 0; first_row < row_count;) {
    ASSIGN_OR_RETURN(const EntryBatch batch, cursor.read_batch(row_count - first_row));
    uint64_t* const keys = &keys_[first_row];
    if (!find_plain_keys(cursor.get_chunk(), batch, {keys, batch.value_count}))
      encode_unknown_keys(cursor, batch, first_row, {keys, batch.value_count}, errors);
    // Moves each value's key to its row, from the last.
    const uint32_t* const levels = batch.definition_levels;
    for (size_t row = batch.entry_count, value = batch.value_count; row > value;) {
      const bool has_value = levels[--row] == max_level;
      value -= has_value;
      keys[row] = keys[value] & -uint64_t{has_value};
    }
    first_row += batch.entry_count;
  }
  return {};
}

// Stores kUnknownKey for each value that needs append_features, and returns whether there is none.
bool ColumnFeatures::find_plain_keys(ColumnChunk& chunk, const EntryBatch& batch,
                                     std::span<uint64_t> keys) {
  uint64_t all_bits = 0;
  if (batch.dictionary_indexes == nullptr) {
    encode_plain_texts(chunk, keys);
    for (const uint64_t key : keys) all_bits |= key;
    return all_bits != kUnknownKey;
  }
  if (dictionary_keys_.size() != batch.dictionary_size) {
    dictionary_keys_.resize(batch.dictionary_size);
    encode_plain_texts(chunk, dictionary_keys_);
  }
  const uint64_t* const dictionary = dictionary_keys_.data();
  const uint32_t* const indexes = batch.dictionary_indexes;
#pragma GCC unroll 8
  for (size_t value = 0; value < keys.size(); ++value) {
    all_bits |= keys[value] = dictionary[indexes[value]];
  }
  return all_bits != kUnknownKey;
}

void ColumnFeatures::encode_plain_texts(ColumnChunk& chunk, std::span<uint64_t> keys) {
  std::array<std::string_view, 128> buffer;
  for (size_t index = 0; index < keys.size(); index += buffer.size()) {
    const auto texts = std::span(buffer).first(std::min(buffer.size(), keys.size() - index));
    if (!chunk.get_texts(index, texts)) return std::fill(keys.begin(), keys.end(), kUnknownKey);
    encoder_.encode_plain_texts(column_index_, texts, &keys[index]);
  }
}

void ColumnFeatures::encode_unknown_keys(ColumnCursor& cursor, const EntryBatch& batch,
                                         size_t first_row, std::span<uint64_t> keys,
                                         RowErrors& errors) {
  size_t row = 0;        // Follows the row of the last malformed value.
  size_t row_value = 0;  // The number of values before row.
  for (size_t value = 0; value < keys.size(); ++value) {
    if (keys[value] != kUnknownKey) continue;
    const size_t index = batch.dictionary_indexes ? batch.dictionary_indexes[value] : value;
    uint64_t& cached_key = batch.dictionary_indexes ? dictionary_keys_[index] : keys[value];
    if (cached_key == kUnknownKey) {
      features_.clear();
      if (Status status = append_features(cursor, index); !status.ok()) {
        for (; row_value <= value; ++row) {
          row_value += !batch.definition_levels ||
                       batch.definition_levels[row] == cursor.get_max_definition_level();
        }
        errors.try_emplace(first_row + row - 1, std::move(status));
        continue;
      }
      cached_key = features_.empty() ? kNoKey : features_.front().key;
    }
    keys[value] = cached_key;
  }
}

Status ColumnFeatures::append_features(ColumnCursor& cursor, size_t index) {
  Cell value = cursor.get_chunk().get_value(index, encoder_.get_reading_version());
  if (is_decimal_) value = encoder_.convert_decimal(column_index_, value);
  if (stored_unit_ns_ != 0) {
    value = convert_duration(value, stored_unit_ns_,
                             encoder_.get_columns()[column_index_].duration_unit_ns);
  }
  return has_elements_ ? encoder_.encode_element(column_index_, value, features_)
                       : encoder_.encode_cell(column_index_, value, features_);
}

}  // namespace spotps::data
