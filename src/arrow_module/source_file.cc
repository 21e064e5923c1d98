#include "arrow_module/source_file.h"

#include <parquet/exception.h>

#include <algorithm>

namespace spotps::arrow_module {

std::span<uint8_t> PaddedBuffer::resize(size_t size) {
  if (size + kPadding > capacity_) {
    capacity_ = size + size / 8 + kPadding;
    bytes_.reset();
    bytes_ = std::make_unique_for_overwrite<uint8_t[]>(capacity_);
  }
  std::fill_n(bytes_.get() + size, kPadding, 0);
  return {bytes_.get(), size};
}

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

Bytes SourceFile::read_bytes(int64_t offset, int64_t size) {
  if (offset < 0 || size < 0 || size > byte_count_ - offset) {
    throw parquet::ParquetException(size, " bytes at offset ", offset, " are outside the file");
  }
  const std::span<uint8_t> bytes = buffer_.resize(size);
  offset_ = offset;
  PARQUET_THROW_NOT_OK(Read(size, bytes.data()));
  return bytes;
}

}  // namespace spotps::arrow_module
