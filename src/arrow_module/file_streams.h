#pragma once

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>

#include <exception>
#include <optional>
#include <string>

#include "data/parquet/module_interface.h"

// Arrow's I/O interfaces on a data::ReadFunction.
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

 private:
  int64_t byte_count_;
  data::ReadFunction read_at_;
  int64_t offset_ = 0;
};

// The bytes of a column chunk, for Arrow's page reader. That reader is sequential, so this stream
// moves it from page to page.
class PageStream final : public arrow::io::InputStream {
 public:
  PageStream(SourceFile& file, int64_t begin_offset, int64_t end_offset)
      : file_(file), offset_(begin_offset), end_offset_(end_offset) {}

  // Continues at target_offset before the next page at or after first_data_offset, and so after the
  // dictionary if that has not been read.
  void schedule_jump(int64_t first_data_offset, int64_t target_offset) {
    jump_ = {first_data_offset, target_offset};
  }

  // Makes the next Read only advance. Arrow skips a page by reading it.
  void skip_next_read() { skips_next_read_ = true; }

  int64_t get_offset() const { return offset_; }
  int64_t get_header_offset() const { return header_offset_; }  // Of the latest page.

  arrow::Status Close() override { return {}; }
  bool closed() const override { return false; }
  arrow::Result<int64_t> Tell() const override { return offset_; }
  arrow::Result<std::string_view> Peek(int64_t size) override;
  arrow::Result<int64_t> Read(int64_t size, void* bytes) override;
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t size) override;

 private:
  struct Jump {
    int64_t first_data_offset;
    int64_t target_offset;
  };

  SourceFile& file_;
  int64_t offset_;
  int64_t end_offset_;
  std::optional<Jump> jump_;
  bool skips_next_read_ = false;
  int64_t header_offset_ = 0;
  std::shared_ptr<arrow::Buffer> header_bytes_;  // The result of the latest Peek.
};

}  // namespace spotps::arrow_module
