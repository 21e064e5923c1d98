#include "arrow_module/column_chunk.h"

#include <parquet/encoding.h>

#include <algorithm>
#include <array>

#include "arrow_module/int32_delta_decoder.h"
#include "arrow_module/level_decoder.h"
#include "arrow_module/seekable_pages.h"
#include "arrow_module/thrift_reader.h"
#include "arrow_module/value_converter.h"

namespace spotps::arrow_module {
namespace {

// Returns, by repetition level, the lowest definition level at which that list has an element.
std::vector<uint32_t> list_element_levels(const parquet::ColumnDescriptor& column) {
  std::vector<uint32_t> levels = {0};
  uint32_t level = column.max_definition_level();
  for (const auto* node = column.schema_node().get(); node->parent() != nullptr;
       node = node->parent()) {
    if (node->is_repeated()) levels.insert(levels.begin() + 1, level);
    level -= node->is_optional() || node->is_repeated();
  }
  return levels;
}

// Arrow decodes the values. Its column reader takes several times as long for levels and dictionary
// indexes, and cannot seek; see journal/parquet.md.
template <typename Type>
class TypedChunk final : public data::ColumnChunk {
 public:
  TypedChunk(const parquet::ColumnDescriptor& column, SeekablePages pages)
      : column_(column),
        element_levels_(list_element_levels(column)),
        converter_(column),
        pages_(std::move(pages)),
        repetition_levels_(column.max_repetition_level()),
        definition_levels_(column.max_definition_level()) {}

  data::PageStart find_page(uint64_t row) const override { return pages_.find_page(row); }

  Status add_page(const data::PageStart& page) override {
    return catch_exceptions([&] {
             pages_.add_page(page);
             return true;
           })
        .status();
  }

  std::vector<data::ByteRange> list_byte_ranges(uint64_t begin_row,
                                                uint64_t end_row) const override {
    return pages_.list_byte_ranges(begin_row, end_row);
  }

  Result<std::optional<uint64_t>> seek_row(uint64_t current_row, uint64_t target_row) override {
    return catch_exceptions([&]() -> std::optional<uint64_t> {
      const bool is_list = column_.max_repetition_level() > 0;
      const bool is_in_later_page = is_list ? pages_.find_page(target_row).first_row > current_row
                                            : target_row >= current_row + remaining_count_;
      const bool changes_page = target_row < current_row || is_in_later_page;
      if (changes_page) {
        current_row = pages_.seek_page(target_row);
        remaining_count_ = 0;
      }
      if (is_list) return changes_page ? std::optional(current_row) : std::nullopt;
      while (current_row < target_row) {
        const size_t count = decode_entries(target_row - current_row).entry_count;
        if (count == 0) throw parquet::ParquetException("a column chunk lacks row ", target_row);
        current_row += count;
      }
      return target_row;
    });
  }

  Result<data::EntryBatch> read_entries(size_t max_count) override {
    return catch_exceptions([&] { return decode_entries(max_count); });
  }

  data::Cell get_value(size_t index, uint32_t reading_version) override {
    converter_.set_reading_version(reading_version);
    return converter_.convert_value(values_[index]);
  }

  bool get_texts([[maybe_unused]] size_t first_index,
                 [[maybe_unused]] std::span<std::string_view> texts) override {
    if constexpr (std::is_same_v<Value, parquet::ByteArray>) {
      if (column_.logical_type()->is_string() || column_.logical_type()->is_none()) {
        const Value* value = values_ + first_index;
        for (std::string_view& text : texts) text = std::string_view(*value++);
        return true;
      }
    }
    return false;
  }

 private:
  using Value = typename Type::c_type;
  using Decoder = std::unique_ptr<parquet::TypedDecoder<Type>>;

  Decoder make_decoder(parquet::Encoding::type encoding, const Page& page) const {
    Decoder decoder = parquet::MakeTypedDecoder<Type>(encoding, &column_, get_memory_pool());
    decoder->SetData(page.header.entry_count, page.bytes.data(), page.bytes.size());
    return decoder;
  }

  static void decode_values(const Decoder& decoder, Value* values, int count) {
    if (decoder->Decode(values, count) != count) throw TruncationError();
  }

  bool load_page() {
    const std::optional<Page> page = pages_.read_data_page();
    if (!page) return false;
    page_ = *page;
    remaining_count_ = page_.header.entry_count;
    repetition_levels_.start_page(page_.header.repetition_levels, remaining_count_, page_.bytes);
    definition_levels_.start_page(page_.header.definition_levels, remaining_count_, page_.bytes);
    if (column_.max_repetition_level() > 0) {
      const auto [row_count, starts_with_row] = repetition_levels_.count_rows(remaining_count_);
      pages_.add_list_rows(row_count, starts_with_row);
    }
    index_decoder_.reset();
    value_decoder_.reset();
    delta_decoder_.reset();
    return true;
  }

  void load_dictionary() {
    const Page page = pages_.read_dictionary_page();
    dictionary_size_ = page.header.entry_count;
    if (dictionary_size_ > page.bytes.size() + 1) throw TruncationError();
    dictionary_ = std::make_unique_for_overwrite<Value[]>(dictionary_size_);
    decode_values(make_decoder(parquet::Encoding::PLAIN, page), dictionary_.get(),
                  dictionary_size_);
  }

  data::EntryBatch decode_entries(size_t max_count) {
    if (remaining_count_ == 0 && !load_page()) return {};
    data::EntryBatch batch = {std::min({max_count, data::kMaxEntryCount, remaining_count_})};
    remaining_count_ -= batch.entry_count;
    repetition_levels_.decode_levels(batch.entry_count);
    batch.value_count = definition_levels_.decode_levels(batch.entry_count);
    batch.repetition_levels = repetition_levels_.get_levels();
    if (batch.value_count < batch.entry_count)
      batch.definition_levels = definition_levels_.get_levels();
    check_list_levels(batch);
    if (batch.value_count == 0) return batch;
    if (is_dictionary_encoding(page_.header.encoding)) {
      decode_indexes(batch.value_count);
      batch.dictionary_indexes = indexes_.data();
      batch.dictionary_size = dictionary_size_;
      values_ = dictionary_.get();
    } else {
      decode_page_values(batch.value_count);
      values_ = plain_values_.data();
    }
    return batch;
  }

  void check_list_levels(const data::EntryBatch& batch) const {
    if (batch.repetition_levels == nullptr || batch.definition_levels == nullptr) return;
    for (size_t index = 0; index < batch.entry_count; ++index) {
      if (batch.definition_levels[index] < element_levels_[batch.repetition_levels[index]]) {
        throw parquet::ParquetException("a list continues without an element, at definition level ",
                                        batch.definition_levels[index]);
      }
    }
  }

  void decode_page_values(size_t count) {
    if constexpr (std::is_same_v<Type, parquet::Int32Type>) {
      if (page_.header.encoding == parquet::Encoding::DELTA_BINARY_PACKED) {
        if (!delta_decoder_) delta_decoder_.emplace(page_);
        delta_decoder_->decode_values(plain_values_.data(), count);
        return;
      }
    }
    if (!value_decoder_) value_decoder_ = make_decoder(page_.header.encoding, page_);
    decode_values(value_decoder_, plain_values_.data(), count);
  }

  void decode_indexes(size_t count) {
    if (!dictionary_) load_dictionary();
    if (!index_decoder_) {
      const uint8_t bit_width = take_bytes(page_.bytes, 1)[0];
      index_decoder_.emplace(page_.bytes, bit_width, /*requires_all_groups=*/false);
    }
    index_decoder_->decode_values(indexes_.data(), count);
    uint32_t invalid_count = 0;
    for (const uint32_t index : std::span(indexes_).first(count))
      invalid_count += index >= dictionary_size_;
    if (invalid_count > 0) throw parquet::ParquetException("an index is outside its dictionary");
  }

  const parquet::ColumnDescriptor& column_;
  const std::vector<uint32_t> element_levels_;
  ValueConverter converter_;
  SeekablePages pages_;
  std::unique_ptr<Value[]> dictionary_;  // Null until a page needs it.
  uint32_t dictionary_size_ = 0;

  Page page_;                   // Without the bytes of its levels.
  size_t remaining_count_ = 0;  // Of entries in page_.
  LevelDecoder repetition_levels_;
  LevelDecoder definition_levels_;
  // One of these is set at the page's first value. A page of nulls may have no bytes for them.
  std::optional<HybridDecoder> index_decoder_;
  Decoder value_decoder_;
  std::optional<Int32DeltaDecoder> delta_decoder_;

  std::array<uint32_t, data::kMaxEntryCount + HybridDecoder::kOutputPadding> indexes_{};
  std::array<Value, data::kMaxEntryCount> plain_values_{};
  const Value* values_ = nullptr;  // dictionary_ or plain_values_.
};

}  // namespace

std::unique_ptr<data::ColumnChunk> make_column_chunk(SourceFile& file,
                                                     const parquet::FileMetaData& metadata,
                                                     int group_index, int column_index,
                                                     const parquet::OffsetIndex* page_index) {
  const parquet::ColumnDescriptor& column = *metadata.schema()->Column(column_index);
  const auto make_chunk = [&]<typename Type>(Type) -> std::unique_ptr<data::ColumnChunk> {
    return std::make_unique<TypedChunk<Type>>(
        column, SeekablePages(file, metadata, group_index, column_index, page_index));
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
