#pragma once

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>

#include <exception>
#include <memory>
#include <span>

#include "data/parquet/module_interface.h"

namespace spotps::arrow_module {

// Arrow's default pool returns freed pages to the kernel, and faulting them in again is slow.
inline arrow::MemoryPool* get_memory_pool() { return arrow::system_memory_pool(); }

// Returns function's result, or the exception that it throws as kDataLoss.
template <typename Function>
auto catch_exceptions(Function function) -> Result<decltype(function())> {
  try {
    return function();
  } catch (const std::exception& exception) {
    return Status(ErrorCode::kDataLoss, exception.what());
  }
}

using Bytes = std::span<const uint8_t>;

// Reusable memory, followed by kPadding bytes that a decoder may load.
class PaddedBuffer {
 public:
  static constexpr size_t kPadding = 64;

  // Discards the contents.
  std::span<uint8_t> resize(size_t size);

 private:
  std::unique_ptr<uint8_t[]> bytes_;
  size_t capacity_ = 0;
};

// Arrow's file interface on a data::ReadFunction.
class SourceFile final : public arrow::io::RandomAccessFile {
 public:
  SourceFile(int64_t byte_count, data::ReadFunction read_at)
      : byte_count_(byte_count), read_at_(std::move(read_at)) {}

  arrow::Status Close() override { return {}; }
  bool closed() const override { return false; }
  arrow::Result<int64_t> GetSize() override { return byte_count_; }
  arrow::Result<int64_t> Tell() const override { return offset_; }
  arrow::Status Seek(int64_t offset) override;
  arrow::Result<int64_t> Read(int64_t size, void* bytes) override;
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t size) override;

  // The result is valid until the next call. Throws on an error.
  Bytes read_bytes(int64_t offset, int64_t size);

 private:
  int64_t byte_count_;
  data::ReadFunction read_at_;
  int64_t offset_ = 0;
  PaddedBuffer buffer_;
};

}  // namespace spotps::arrow_module
