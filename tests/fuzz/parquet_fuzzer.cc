// Passes a mutated Parquet file to the footer's inspection, the page readers and value conversion.

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "data/features/feature_encoder.h"
#include "data/parquet/column_cursor.h"
#include "data/parquet/module_loader.h"
#include "unit/data/file_properties.h"

namespace spotps::data {
namespace {

// Seeks forwards and backwards, and converts every value that it reads.
Status read_chunk(ColumnCursor cursor, uint64_t row_count) {
  const uint64_t step = std::min<uint64_t>(row_count, 1000) / 6;
  for (const uint64_t index : {1, 2, 5, 0, 4, 3}) {
    RETURN_IF_ERROR(cursor.seek_row(index * step));
    RETURN_IF_ERROR(cursor.read_rows(step, [&](size_t /*row*/, size_t value_index) {
      format_cell(cursor.get_chunk().get_value(value_index, kReadingVersion));
    }));
  }
  return {};
}

Status read_chunks(const ParquetModule& module, std::string_view bytes) {
  const auto read_at = [bytes](uint64_t offset, std::span<char> output) {
    SPOTPS_CHECK(bytes.copy(output.data(), output.size(), offset) == output.size());
    return Status();
  };
  ASSIGN_OR_RETURN(const auto file, module.open_file(bytes.size(), read_at));
  const std::vector<ParquetColumn> columns = file->list_columns();
  const std::vector<uint64_t> group_sizes = file->list_row_group_sizes();
  for (int group_index = 0; group_index < std::ssize(group_sizes); ++group_index) {
    for (int column_index = 0; column_index < std::ssize(columns); ++column_index) {
      ASSIGN_OR_RETURN(auto chunk, file->open_chunk(group_index, column_index));
      RETURN_IF_ERROR(
          read_chunk({columns[column_index], std::move(chunk)}, group_sizes[group_index]));
    }
  }
  return {};
}

}  // namespace
}  // namespace spotps::data

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  spdlog::set_level(spdlog::level::err);
  const auto module = spotps::data::load_parquet_module();
  SPOTPS_CHECK(module.ok());
  const std::string_view bytes(data, size);
  static_cast<void>(spotps::data::read_chunks(**module, bytes));
  if (spotps::base::hash_bytes(bytes) % 32 == 0) {
    spotps::data::check_file_properties(bytes);  // The slowest.
  }
  return 0;
}
