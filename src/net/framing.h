#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "net/transport.h"

namespace spotps::net {

// A frame is this prefix in little-endian byte order, then the header, then the payload.
struct FramePrefix {
  static constexpr uint32_t kMagic = 0x01535053;  // "SPS" and the protocol version.

  uint32_t magic = kMagic;
  uint32_t header_size = 0;
  uint32_t payload_size = 0;
};

// Returns the prefix and the header of a frame, or an error if a size exceeds its limit.
Result<base::Buffer> encode_frame_start(std::string_view header, size_t payload_size);

// Splits a byte stream into frames. A large frame is read directly into its own buffer.
class FrameDecoder {
 public:
  // Returns where the stream's next bytes belong. Never empty.
  std::span<std::byte> get_free_space();

  // Takes byte_count bytes written to get_free_space(), and passes on each frame they complete.
  // After an error the stream is unusable.
  Status consume(size_t byte_count, const std::function<void(Frame)>& handle_frame);

  bool has_incomplete_frame() const { return !body_.empty(); }

 private:
  static constexpr size_t kInputCapacity = 4096;

  Status decode_input(const std::function<void(Frame)>& handle_frame);
  void start_large_frame(const FramePrefix& prefix, std::span<const std::byte> received);

  base::Buffer input_{kInputCapacity};
  size_t input_size_ = 0;
  // The header and payload of an incomplete frame; empty between frames.
  base::Buffer body_;
  size_t body_header_size_ = 0;
  size_t body_received_size_ = 0;
};

}  // namespace spotps::net
