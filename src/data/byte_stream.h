#pragma once

#include <memory>
#include <span>
#include <string>

#include "data/decompressor.h"
#include "data/input_files.h"

namespace spotps::data {

// Sequential access to a file's contents, decompressed if it is gzip or zstd.
class ByteStream {
 public:
  // file and source must outlive the stream.
  static Result<std::unique_ptr<ByteStream>> open(const pb::InputFile& file,
                                                  object_store::ByteSource& source);

  // Returns false if state comes from a process with an incompatible gzip library.
  static bool can_resume(const pb::ByteStreamState& state);
  // As open, at the position of a save_state for the same file. Requires can_resume(state).
  static Result<std::unique_ptr<ByteStream>> resume(const pb::InputFile& file,
                                                    object_store::ByteSource& source,
                                                    const pb::ByteStreamState& state);

  ~ByteStream();

  pb::ByteStreamState save_state();

  bool is_compressed() const { return decompressor_ != nullptr; }

  // Returns the number of stored bytes that have been consumed.
  uint64_t get_stored_offset() const { return next_offset_ - input_.size(); }

  // Appends byte_count bytes to output, or fewer at the end of the stream, and returns how many.
  // Returns kDataLoss if the compressed data is corrupt or truncated.
  Result<size_t> append_to(std::string& output, size_t byte_count);

 private:
  ByteStream(const pb::InputFile& file, object_store::ByteSource& source);

  Status refill_input();
  Status produce_output(std::span<char>& output);

  const pb::InputFile& file_;
  object_store::ByteSource& source_;
  std::unique_ptr<Decompressor> decompressor_;
  std::string input_buffer_;
  std::string_view input_;  // The unconsumed part of input_buffer_.
  uint64_t next_offset_ = 0;
};

}  // namespace spotps::data
