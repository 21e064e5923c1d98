#include "data/text/chunk_stream.h"

namespace spotps::data {
namespace {

constexpr size_t kChunkSize = 1 << 20;

}  // namespace

Result<std::unique_ptr<ChunkStream>> ChunkStream::open(const pb::InputFile& file,
                                                       object_store::ByteSource& source,
                                                       uint64_t data_offset,
                                                       RowDelimiter delimiter) {
  ASSIGN_OR_RETURN(auto bytes, ByteStream::open(file, source));
  std::string header;
  RETURN_IF_ERROR(bytes->append_to(header, data_offset).status());
  std::unique_ptr<ChunkStream> stream(new ChunkStream(file, std::move(bytes), delimiter));
  stream->line_number_ += count_lines(header);
  return stream;
}

Result<std::unique_ptr<ChunkStream>> ChunkStream::resume(const pb::InputFile& file,
                                                         object_store::ByteSource& source,
                                                         const pb::SeekPoint& point,
                                                         RowDelimiter delimiter) {
  ASSIGN_OR_RETURN(auto bytes, ByteStream::resume(file, source, point.stream()));
  std::unique_ptr<ChunkStream> stream(new ChunkStream(file, std::move(bytes), delimiter));
  stream->line_number_ = point.line_number();
  stream->incomplete_row_ = point.row_prefix();
  return stream;
}

pb::SeekPoint ChunkStream::save_point() {
  pb::SeekPoint point;
  point.set_line_number(line_number_);
  point.set_row_prefix(incomplete_row_);
  *point.mutable_stream() = stream_->save_state();
  return point;
}

Result<TextChunk> ChunkStream::read_chunk() {
  std::string text;
  text.reserve(incomplete_row_.size() + kChunkSize + kTextPadding);
  text.append(incomplete_row_);
  size_t complete_size = 0;
  bool is_at_end = false;
  while (complete_size == 0 && !is_at_end) {
    if (text.size() > kMaxRowBytes) {
      return make_long_row_error(
          fmt::format("{}:{}", object_store::redact_location(file_.location()), line_number_));
    }
    ASSIGN_OR_RETURN(const size_t read_size, stream_->append_to(text, kChunkSize));
    is_at_end = read_size < kChunkSize;
    complete_size = is_at_end ? text.size() : delimiter_.get_complete_size(text);
  }
  incomplete_row_.assign(text, complete_size);
  text.resize(complete_size + kTextPadding);
  TextChunk chunk = {std::move(text), line_number_};
  line_number_ += count_lines(chunk.get_text());
  return chunk;
}

}  // namespace spotps::data
