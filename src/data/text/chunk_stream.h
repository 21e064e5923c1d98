#pragma once

#include <memory>
#include <string>

#include "data/byte_stream.h"
#include "data/text/text_decoder.h"

namespace spotps::data {

// Whole rows, followed by the padding that parsers need.
struct TextChunk {
  std::string padded_text = std::string(kTextPadding, '\0');
  uint64_t first_line_number = 0;

  std::string_view get_text() const {
    return {padded_text.data(), padded_text.size() - kTextPadding};
  }

  // Returns "location:line" for the row at byte index of the text.
  std::string locate_row(const std::string& location, size_t index) const {
    return fmt::format("{}:{}", location,
                       first_line_number + count_lines(get_text().substr(0, index)));
  }
};

// Cuts a possibly compressed text file into chunks at row boundaries.
class ChunkStream {
 public:
  // Skips data_offset bytes of text. file and source must outlive the stream.
  static Result<std::unique_ptr<ChunkStream>> open(const pb::InputFile& file,
                                                   object_store::ByteSource& source,
                                                   uint64_t data_offset, RowDelimiter delimiter);

  // As open, at a result of save_point for the same file.
  static Result<std::unique_ptr<ChunkStream>> resume(const pb::InputFile& file,
                                                     object_store::ByteSource& source,
                                                     const pb::SeekPoint& point,
                                                     RowDelimiter delimiter);

  // Returns the start of the next chunk, without the file's hash and the row counts.
  pb::SeekPoint save_point();

  // Returns a chunk without text at the end of the file.
  Result<TextChunk> read_chunk();

  uint64_t get_stored_offset() const { return stream_->get_stored_offset(); }

 private:
  ChunkStream(const pb::InputFile& file, std::unique_ptr<ByteStream> stream, RowDelimiter delimiter)
      : file_(file), stream_(std::move(stream)), delimiter_(delimiter) {}

  const pb::InputFile& file_;
  std::unique_ptr<ByteStream> stream_;
  RowDelimiter delimiter_;
  std::string incomplete_row_;
  uint64_t line_number_ = 1;
};

}  // namespace spotps::data
