// The module's entry point.

#include <parquet/file_reader.h>

#include <algorithm>

#include "arrow_module/column_chunk.h"
#include "arrow_module/column_description.h"
#include "arrow_module/seekable_pages.h"

namespace spotps::arrow_module {
namespace {

// Keeps positions far from overflow.
constexpr int64_t kMaxRowCount = int64_t{1} << 40;

class ArrowFile final : public data::ParquetFile {
 public:
  ArrowFile(uint64_t byte_count, data::ReadFunction read_at)
      : source_(std::make_shared<SourceFile>(byte_count, std::move(read_at))) {
    const Footer footer = read_footer(*source_);
    metadata_ = footer.metadata;
    reader_ =
        parquet::ParquetFileReader::Open(source_, parquet::default_reader_properties(), metadata_);
    columns_ = describe_columns(footer);
    int64_t row_count = 0;
    for (int index = 0; index < metadata_->num_row_groups(); ++index) {
      const int64_t size = metadata_->RowGroup(index)->num_rows();
      if (size < 0 || size > kMaxRowCount - row_count) {
        throw parquet::ParquetException("a row group has ", size, " rows");
      }
      group_sizes_.push_back(size);
      row_count += size;
    }
    if (row_count != metadata_->num_rows()) {
      throw parquet::ParquetException("the row groups have ", row_count, " rows; expected ",
                                      metadata_->num_rows());
    }
  }

  std::vector<data::ParquetColumn> list_columns() const override { return columns_; }

  std::vector<uint64_t> list_row_group_sizes() const override { return group_sizes_; }

  std::vector<uint32_t> list_duration_units() const override {
    return arrow_module::list_duration_units(*metadata_);
  }

  Result<data::ByteRange> get_chunk_bytes(int group_index, int column_index) override {
    return catch_exceptions([&] {
      return arrow_module::get_chunk_bytes(
          *metadata_->RowGroup(group_index)->ColumnChunk(column_index), *source_->GetSize());
    });
  }

  Result<uint64_t> read_page_size(int column_index) override {
    return catch_exceptions([&]() -> uint64_t {
      const int group_index = std::ranges::max_element(group_sizes_) - group_sizes_.begin();
      const auto chunk = metadata_->RowGroup(group_index)->ColumnChunk(column_index);
      const auto [begin, end] = arrow_module::get_chunk_bytes(*chunk, *source_->GetSize());
      const uint64_t offset = std::clamp<uint64_t>(chunk->data_page_offset(), begin, end);
      return read_page_header(*source_, {offset, end}).uncompressed_size;
    });
  }

  Result<std::unique_ptr<data::ColumnChunk>> open_chunk(int group_index,
                                                        int column_index) override {
    return catch_exceptions([&] {
      if (std::exchange(group_index_, group_index) != group_index) {
        const auto file_indexes = reader_->GetPageIndexReader();
        page_indexes_ = file_indexes ? file_indexes->RowGroup(group_index) : nullptr;
      }
      const auto page_index = page_indexes_ ? page_indexes_->GetOffsetIndex(column_index) : nullptr;
      return make_column_chunk(*source_, *metadata_, group_index, column_index, page_index.get());
    });
  }

 private:
  std::shared_ptr<SourceFile> source_;
  std::unique_ptr<parquet::ParquetFileReader> reader_;
  std::shared_ptr<parquet::FileMetaData> metadata_;
  std::vector<data::ParquetColumn> columns_;
  std::vector<uint64_t> group_sizes_;
  int group_index_ = -1;
  std::shared_ptr<parquet::RowGroupPageIndexReader> page_indexes_;
};

Result<std::unique_ptr<data::ParquetFile>> open_file(uint64_t byte_count,
                                                     data::ReadFunction read_at) {
  return catch_exceptions([&]() -> std::unique_ptr<data::ParquetFile> {
    return std::make_unique<ArrowFile>(byte_count, std::move(read_at));
  });
}

}  // namespace

// The symbol that data::kParquetModuleSymbol names.
extern "C"
    [[gnu::visibility("default")]] const data::ParquetModule spotps_parquet_module_8 = {open_file};

}  // namespace spotps::arrow_module
