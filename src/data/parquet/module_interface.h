#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "data/features/cell.h"
#include "spotps/status.h"

// What the loadable module of src/arrow_module implements. The module links no code of spotps, and
// performs I/O only through a ReadFunction. No object is thread-safe, or usable after an error.
namespace spotps::data {

struct ParquetColumn {
  std::string name;  // A field of a struct is "parent.field".
  bool is_list = false;
  std::string unsupported_type = {};  // Such as "map". Empty if the column can be read.
  uint32_t max_definition_level = 0;
  StoredKind kind = StoredKind::kScalar;
  bool has_only_nulls = false;    // According to the footer.
  bool is_unnamed_index = false;  // According to pandas' metadata.
  // Omits the only field of a struct in a legacy list, as release 0.2.0 did.
  std::string version_1_name = {};
  bool is_decimal = false;  // Its values are text with a decimal point.
  // These two are uncompressed sizes in the largest row group, according to the footer.
  uint64_t chunk_size = 0;
  uint64_t page_size = 0;  // The mean; 0 if unknown.
};

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct PageStart {
  uint64_t first_row = 0;
  uint64_t offset = 0;
  uint64_t page_number = 0;  // The number of earlier data pages in its column chunk.
};

inline constexpr size_t kMaxEntryCount = 1024;

// Consecutive entries of a column. An entry is a value, a null or an empty list.
struct EntryBatch {
  size_t entry_count = 0;  // At most kMaxEntryCount.
  // An entry has a value if its level is the column's maximum. Null if every entry has one.
  const uint32_t* definition_levels = nullptr;
  // Level 0 starts a row. Null if every entry is a row.
  const uint32_t* repetition_levels = nullptr;
  // For each value, its index in the dictionary. Null if the page has no dictionary.
  const uint32_t* dictionary_indexes = nullptr;
  size_t dictionary_size = 0;
  size_t value_count = 0;
};

// One column of one row group. Rows count from the group's first.
class ColumnChunk {
 public:
  virtual ~ColumnChunk() = default;

  // Returns the last page that is known to start at or before row.
  virtual PageStart find_page(uint64_t row) const = 0;
  // Takes a result of find_page for the same chunk, so that the pages before it need not be read.
  virtual Status add_page(const PageStart& page) = 0;

  // Returns the bytes that seeking to begin_row and reading to end_row needs. They are an estimate
  // unless the file has a page index.
  virtual std::vector<ByteRange> list_byte_ranges(uint64_t begin_row, uint64_t end_row) const = 0;

  // Moves from current_row to target_row or, for a list, to an earlier row that starts a page.
  // Returns that row, or nullopt if the chunk did not move.
  virtual Result<std::optional<uint64_t>> seek_row(uint64_t current_row, uint64_t target_row) = 0;

  // Returns no entries at the end of the chunk. The batch is valid until the next call.
  virtual Result<EntryBatch> read_entries(size_t max_count) = 0;

  // Returns a value of the dictionary, if the last batch has one, else of that batch. Text is valid
  // until the next call.
  virtual Cell get_value(size_t index, uint32_t reading_version) = 0;

  // Stores what get_value returns for texts.size() indexes from first_index, valid as long as the
  // batch. Returns false, without any effect, unless the column stores text.
  virtual bool get_texts(size_t first_index, std::span<std::string_view> texts) = 0;
};

class ParquetFile {
 public:
  virtual ~ParquetFile() = default;

  virtual std::vector<ParquetColumn> list_columns() const = 0;
  virtual std::vector<uint64_t> list_row_group_sizes() const = 0;
  // Returns each column's unit in nanoseconds, or 0 unless Arrow has written it as a duration.
  virtual std::vector<uint32_t> list_duration_units() const = 0;

  virtual Result<ByteRange> get_chunk_bytes(int group_index, int column_index) = 0;

  // Returns the uncompressed size of the column's first data page in the largest row group.
  virtual Result<uint64_t> read_page_size(int column_index) = 0;

  // The file must outlive the chunk.
  virtual Result<std::unique_ptr<ColumnChunk>> open_chunk(int group_index, int column_index) = 0;
};

using ReadFunction = std::function<Status(uint64_t offset, std::span<char> bytes)>;

struct ParquetModule {
  Result<std::unique_ptr<ParquetFile>> (*open_file)(uint64_t byte_count, ReadFunction read_at);
};

// The name of the module's ParquetModule object. Its number changes with this header.
inline constexpr const char* kParquetModuleSymbol = "spotps_parquet_module_8";

}  // namespace spotps::data
