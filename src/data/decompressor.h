#pragma once

#include <span>
#include <string_view>

#include "data/seek_points.pb.h"

namespace spotps::data {

// The decoder of a ByteStream.
class Decompressor {
 public:
  virtual ~Decompressor() = default;

  // Advances input and output past the bytes consumed and produced. Returns the library's error
  // message, or nullptr.
  virtual const char* decompress(std::string_view& input, std::span<char>& output) = 0;

  // Completes state, whose stored_offset is the end of the consumed input.
  virtual void save_state(pb::ByteStreamState& state) = 0;

  // Whether the input so far ends at the end of a gzip member or a zstd frame.
  bool is_at_frame_end = false;
};

}  // namespace spotps::data
