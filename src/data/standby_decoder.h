#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "data/byte_stream.h"

namespace spotps::data {

// Decompresses a zstd frame up to another worker's latest seek point, so that a reader in this
// process can resume there at once. Thread-safe.
class StandbyDecoder {
 public:
  // file must outlive the decoder.
  StandbyDecoder(const pb::InputFile& file, std::shared_ptr<object_store::ReadBuffer> buffer)
      : file_(file), buffer_(std::move(buffer)) {}

  const pb::InputFile& get_file() const { return file_; }

  // Returns whether it took at most half of the other worker's time to reach its first point.
  bool is_faster_than_reader() const { return is_faster_than_reader_; }

  // Lets advance_to continue after take_stream.
  void resume_decoding() { is_suspended_ = false; }
  // Interrupts advance_to, now and later.
  void cancel_decoding();

  // Blocks until the decoder is at state, or take_stream has been called.
  Status advance_to(const pb::ByteStreamState& state);

  // Returns a stream for ByteStream::resume, or null unless one precedes state in file. The decoder
  // must outlive it.
  std::unique_ptr<ByteStream> take_stream(const pb::InputFile& file,
                                          const pb::ByteStreamState& state);

 private:
  const pb::InputFile& file_;
  const std::shared_ptr<object_store::ReadBuffer> buffer_;
  std::atomic<bool> is_suspended_ = false;
  std::atomic<bool> is_faster_than_reader_ = false;

  std::mutex mutex_;
  std::unique_ptr<object_store::ByteSource> source_;
  std::unique_ptr<ByteStream> stream_;
};

}  // namespace spotps::data
