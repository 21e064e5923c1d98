#include "arrow_module/column_chunk.h"

#include <algorithm>
#include <array>

#include "arrow_module/seekable_pages.h"
#include "arrow_module/value_converter.h"

namespace spotps::arrow_module {
namespace {

constexpr size_t kMaxBatchSize = 1024;

template <typename Type>
class TypedChunk final : public data::ColumnChunk {
 public:
  TypedChunk(const parquet::ColumnDescriptor& column, std::unique_ptr<SeekablePages> pages)
      : column_(column),
        converter_(column),
        pages_(*pages),
        reader_(std::static_pointer_cast<Reader>(
            parquet::ColumnReader::Make(&column, std::move(pages), get_memory_pool()))) {}

  std::vector<data::ByteRange> list_byte_ranges(uint64_t begin_row,
                                                uint64_t end_row) const override {
    return pages_.list_byte_ranges(begin_row, end_row);
  }

  Result<std::optional<uint64_t>> seek_row(uint64_t current_row, uint64_t target_row) override {
    return catch_exceptions([&]() -> std::optional<uint64_t> {
      const bool changes_page = pages_.seek_page(current_row, target_row);
      if (changes_page) {
        skip_entries(remaining_count_);
        if (!load_page()) throw parquet::ParquetException("a column chunk lacks row ", target_row);
        current_row = pages_.get_first_row();
      }
      if (column_.max_repetition_level() > 0) {
        return changes_page ? std::optional(current_row) : std::nullopt;
      }
      skip_entries(target_row - current_row);
      return target_row;
    });
  }

  Result<data::EntryBatch> read_entries(size_t max_count) override {
    return catch_exceptions([&] {
      if (remaining_count_ == 0 && !load_page()) return data::EntryBatch();
      return decode_entries(
          std::min<int64_t>(std::min(max_count, kMaxBatchSize), remaining_count_));
    });
  }

  data::Cell get_value(size_t index, [[maybe_unused]] uint32_t reading_version) override {
    if constexpr (std::is_same_v<Value, parquet::Int96>) {
      return converter_.convert_int96(values_[index], reading_version);
    } else {
      return converter_.convert_value(values_[index]);
    }
  }

  bool get_texts([[maybe_unused]] std::span<std::string_view> texts) override {
    if constexpr (std::is_same_v<Value, parquet::ByteArray>) {
      if (column_.logical_type()->is_string() || column_.logical_type()->is_none()) {
        for (size_t index = 0; index < texts.size(); ++index)
          texts[index] = std::string_view(values_[index]);
        return true;
      }
    }
    return false;
  }

 private:
  using Reader = parquet::TypedColumnReader<Type>;
  using Value = typename Type::c_type;

  bool load_page() {
    if (!reader_->HasNext()) return false;
    remaining_count_ = pages_.get_entry_count();
    return true;
  }

  // Skipping the rest of a page decodes nothing.
  void skip_entries(int64_t count) {
    if (count < 0 || count > remaining_count_ || (count > 0 && reader_->Skip(count) != count)) {
      throw parquet::ParquetException("a page has fewer values than its index says");
    }
    remaining_count_ -= count;
  }

  data::EntryBatch decode_entries(int64_t count) {
    data::EntryBatch batch;
    int64_t value_count = 0;
    if (pages_.has_dictionary_indexes()) {
      int32_t dictionary_size = 0;
      batch.entry_count = reader_->ReadBatchWithDictionary(
          count, definition_levels_.data(), repetition_levels_.data(), indexes_.data(),
          &value_count, &values_, &dictionary_size);
      check_indexes(value_count, dictionary_size);
      batch.dictionary_indexes = indexes_.data();
      batch.dictionary_size = dictionary_size;
    } else {
      batch.entry_count =
          reader_->ReadBatch(count, definition_levels_.data(), repetition_levels_.data(),
                             plain_values_.data(), &value_count);
      values_ = plain_values_.data();
    }
    int64_t expected_value_count = count;
    if (const int16_t max_level = column_.max_definition_level(); max_level > 0) {
      batch.definition_levels = definition_levels_.data();
      expected_value_count =
          std::count(batch.definition_levels, batch.definition_levels + count, max_level);
    }
    if (column_.max_repetition_level() > 0) batch.repetition_levels = repetition_levels_.data();
    if (std::cmp_not_equal(batch.entry_count, count) || value_count != expected_value_count) {
      throw parquet::ParquetException("a page has fewer values than its header says");
    }
    remaining_count_ -= count;
    batch.value_count = value_count;
    return batch;
  }

  void check_indexes(int64_t count, uint32_t dictionary_size) const {
    uint32_t invalid_count = 0;
    for (const uint32_t index : std::span(indexes_).first(count))
      invalid_count += index >= dictionary_size;
    if (invalid_count > 0) throw parquet::ParquetException("an index is outside its dictionary");
  }

  const parquet::ColumnDescriptor& column_;
  ValueConverter converter_;
  SeekablePages& pages_;  // Owned by reader_.
  std::shared_ptr<Reader> reader_;
  int64_t remaining_count_ = 0;  // Of entries in the current page.

  std::array<int16_t, kMaxBatchSize> definition_levels_{};
  std::array<int16_t, kMaxBatchSize> repetition_levels_{};
  std::array<int32_t, kMaxBatchSize> indexes_{};
  std::array<Value, kMaxBatchSize> plain_values_{};
  const Value* values_ = nullptr;  // The dictionary or plain_values_.
};

}  // namespace

std::unique_ptr<data::ColumnChunk> make_column_chunk(SourceFile& file,
                                                     const parquet::FileMetaData& metadata,
                                                     int group_index, int column_index,
                                                     const parquet::OffsetIndex* page_index) {
  const parquet::ColumnDescriptor& column = *metadata.schema()->Column(column_index);
  const auto make_chunk = [&]<typename Type>(Type) -> std::unique_ptr<data::ColumnChunk> {
    return std::make_unique<TypedChunk<Type>>(
        column,
        std::make_unique<SeekablePages>(file, metadata, group_index, column_index, page_index));
  };
  switch (column.physical_type()) {
    case parquet::Type::BOOLEAN:
      return make_chunk(parquet::BooleanType());
    case parquet::Type::INT32:
      return make_chunk(parquet::Int32Type());
    case parquet::Type::INT64:
      return make_chunk(parquet::Int64Type());
    case parquet::Type::INT96:
      return make_chunk(parquet::Int96Type());
    case parquet::Type::FLOAT:
      return make_chunk(parquet::FloatType());
    case parquet::Type::DOUBLE:
      return make_chunk(parquet::DoubleType());
    case parquet::Type::BYTE_ARRAY:
      return make_chunk(parquet::ByteArrayType());
    case parquet::Type::FIXED_LEN_BYTE_ARRAY:
      return make_chunk(parquet::FLBAType());
    default:
      throw parquet::ParquetException("column ", column.name(), " has an unknown type");
  }
}

}  // namespace spotps::arrow_module
