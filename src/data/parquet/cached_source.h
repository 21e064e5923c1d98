#pragma once

#include <memory>
#include <span>
#include <vector>

#include "data/input_files.h"
#include "data/parquet/module_interface.h"

namespace spotps::data {

// Reads a remote file through a block cache of bounded size that all threads of the process share,
// and a local file directly. Not thread-safe.
class CachedSource {
 public:
  // file must outlive the source.
  explicit CachedSource(const pb::InputFile& file);

  bool is_remote() const { return is_remote_; }

  Status read_at(uint64_t offset, std::span<char> bytes);

  // Fetches, with concurrent requests, the blocks of ranges that no thread has requested yet.
  // Requires is_remote().
  Status prefetch_ranges(std::span<const ByteRange> ranges);

  struct Block;

 private:
  using Blocks = std::vector<std::shared_ptr<Block>>;

  Result<Blocks> acquire_blocks(std::span<const ByteRange> ranges);
  Status fetch_blocks(std::span<const std::shared_ptr<Block>> blocks, int connection_index);
  Status read_directly(uint64_t offset, std::span<char> bytes, int connection_index);

  const pb::InputFile& file_;
  bool is_remote_;
  uint64_t file_hash_;
  std::vector<std::unique_ptr<object_store::ByteSource>> connections_;
};

}  // namespace spotps::data
