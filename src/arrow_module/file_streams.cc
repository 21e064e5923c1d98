#include "arrow_module/file_streams.h"

#include <algorithm>
#include <utility>

namespace spotps::arrow_module {

arrow::Status SourceFile::Seek(int64_t offset) {
  if (offset < 0 || offset > byte_count_) {
    return arrow::Status::IOError("offset ", offset, " is outside the file");
  }
  offset_ = offset;
  return {};
}

arrow::Result<int64_t> SourceFile::Read(int64_t size, void* bytes) {
  size = std::clamp<int64_t>(size, 0, byte_count_ - offset_);
  const Status status = read_at_(offset_, {static_cast<char*>(bytes), static_cast<size_t>(size)});
  if (!status.ok()) return arrow::Status::IOError(status.message());
  offset_ += size;
  return size;
}

arrow::Result<std::shared_ptr<arrow::Buffer>> SourceFile::Read(int64_t size) {
  // Arrow's page index reader does not check the size of the buffer that it gets.
  if (size < 0 || size > byte_count_ - offset_) {
    return arrow::Status::IOError(size, " bytes at offset ", offset_, " are outside the file");
  }
  ARROW_ASSIGN_OR_RAISE(std::shared_ptr<arrow::Buffer> buffer,
                        arrow::AllocateBuffer(size, get_memory_pool()));
  ARROW_RETURN_NOT_OK(Read(buffer->size(), buffer->mutable_data()));
  return buffer;
}

// The page reader peeks only at the start of a page, to parse its header.
arrow::Result<std::string_view> PageStream::Peek(int64_t size) {
  if (jump_ && offset_ >= jump_->first_data_offset) {
    offset_ = jump_->target_offset;
    jump_.reset();
  }
  header_offset_ = offset_;
  ARROW_ASSIGN_OR_RAISE(header_bytes_,
                        file_.ReadAt(offset_, std::min(size, end_offset_ - offset_)));
  return std::string_view(*header_bytes_);
}

arrow::Result<int64_t> PageStream::Read(int64_t size, void* bytes) {
  ARROW_ASSIGN_OR_RAISE(size, file_.ReadAt(offset_, std::min(size, end_offset_ - offset_), bytes));
  offset_ += size;
  return size;
}

arrow::Result<std::shared_ptr<arrow::Buffer>> PageStream::Read(int64_t size) {
  size = std::clamp<int64_t>(size, 0, end_offset_ - offset_);
  const int64_t offset = std::exchange(offset_, offset_ + size);
  if (std::exchange(skips_next_read_, false)) return std::make_shared<arrow::Buffer>(nullptr, 0);
  if (header_bytes_ && offset_ <= header_offset_ + header_bytes_->size()) {
    return arrow::SliceBuffer(header_bytes_, offset - header_offset_, size);
  }
  return file_.ReadAt(offset, size);
}

}  // namespace spotps::arrow_module
