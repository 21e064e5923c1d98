#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "data/example_batch.h"
#include "data/manifest.pb.h"
#include "data/position_range.h"
#include "data/seek_hint.h"
#include "data/text/text_header.h"
#include "object_store/read_buffer.h"

namespace spotps::data {

// A file of a manifest whose header is known.
struct OpenFile {
  const pb::Manifest& manifest;
  pb::InputFile entry;
  pb::TextLayout layout;
  uint64_t position_count;  // Positive.
  std::unique_ptr<object_store::ByteSource> source;
  ReaderOptions options = {};
  object_store::ReadBuffer* buffer = nullptr;  // Of source. Null for the shared one.

  TextHeader get_text_header() const {
    return {.has_multiline_rows = entry.has_multiline_rows(),
            .layout = layout,
            .data_offset = entry.data_offset()};
  }

  std::string get_redacted_location() const {
    return object_store::redact_location(entry.location());
  }
};

// Positions, and the size of their rows in the file.
struct StoredRange {
  PositionRange positions;
  uint64_t byte_count = 0;
};

// Reads the rows of one file by position, counted from the file's first position.
class FileReader {
 public:
  virtual ~FileReader() = default;

  // Each skipped bad row decrements bad_row_budget; a bad row beyond it is an error. After an
  // error the reader must not be used again.
  virtual Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                            BatchCallback callback) = 0;

  // Announces ascending, disjoint ranges of a remote file that will be read next.
  virtual Status prefetch_ranges(std::span<const PositionRange> ranges) = 0;

  // Returns the ascending ranges of the file's index, if its positions are rows of varying length.
  virtual Result<std::vector<StoredRange>> list_stored_ranges() {
    return std::vector<StoredRange>();
  }

  // As those of ExampleReader.
  virtual SeekHint get_seek_hint(uint64_t /*position*/) const { return {}; }
  virtual void set_seek_hint(const SeekHint& /*hint*/) {}
};

// Returns the last bytes of a Parquet or binary file, which usually include its metadata.
object_store::ByteRange get_footer_range(const pb::InputFile& file);

// Starts to fetch the bytes that open_file_reader will read.
void prefetch_file_header(const pb::InputFile& file, object_store::ByteSource& source);
// Returns whether those are the whole file.
bool is_fetched_with_header(const pb::InputFile& file);

// Takes a file that has positions. If the planner has not inspected it, reads its header and checks
// it against the schema. Returns nullopt if it has no rows. manifest must outlive the result.
Result<std::optional<OpenFile>> inspect_manifest_file(
    const pb::Manifest& manifest, int file_index, std::unique_ptr<object_store::ByteSource> source);

// Returns the reader of what inspect_manifest_file returns. buffer is that of source.
Result<std::unique_ptr<FileReader>> open_file_reader(
    const pb::Manifest& manifest, int file_index, std::unique_ptr<object_store::ByteSource> source,
    ReaderOptions options, object_store::ReadBuffer* buffer = nullptr);

}  // namespace spotps::data
