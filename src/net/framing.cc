#include "net/framing.h"

#include <bit>
#include <cstring>
#include <utility>

namespace spotps::net {
namespace {

static_assert(std::endian::native == std::endian::little);

Status validate_sizes(size_t header_size, size_t payload_size) {
  if (header_size <= kMaxFrameHeaderBytes && payload_size <= kMaxFramePayloadBytes) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "a frame has a header of {} bytes and a payload of {}; the limits are {} and {}", header_size,
      payload_size, kMaxFrameHeaderBytes, kMaxFramePayloadBytes);
}

// Recognizes the record types alert and handshake, with TLS's major version.
bool is_tls_record(const FramePrefix& prefix) {
  const uint32_t first_bytes = prefix.magic & 0xffff;
  return first_bytes == 0x0315 || first_bytes == 0x0316;
}

}  // namespace

Result<base::Buffer> encode_frame_start(std::string_view header, size_t payload_size) {
  RETURN_IF_ERROR(validate_sizes(header.size(), payload_size));
  const FramePrefix prefix{.header_size = static_cast<uint32_t>(header.size()),
                           .payload_size = static_cast<uint32_t>(payload_size)};
  base::Buffer buffer(sizeof(prefix) + header.size());
  std::memcpy(buffer.data(), &prefix, sizeof(prefix));
  std::memcpy(buffer.data() + sizeof(prefix), header.data(), header.size());
  return buffer;
}

std::span<std::byte> FrameDecoder::get_free_space() {
  return body_.empty() ? input_.span().subspan(input_size_)
                       : body_.span().subspan(body_received_size_);
}

Status FrameDecoder::consume(size_t byte_count, const std::function<void(Frame)>& handle_frame) {
  if (body_.empty()) {
    input_size_ += byte_count;
    return decode_input(handle_frame);
  }
  body_received_size_ += byte_count;
  if (body_received_size_ == body_.size()) {
    const base::Buffer body = std::exchange(body_, {});
    handle_frame({body.view().substr(0, body_header_size_),
                  body.slice(body_header_size_, body.size() - body_header_size_)});
  }
  return {};
}

Status FrameDecoder::decode_input(const std::function<void(Frame)>& handle_frame) {
  std::span<const std::byte> unread = input_.span().first(input_size_);
  while (unread.size() >= sizeof(FramePrefix)) {
    FramePrefix prefix;
    std::memcpy(&prefix, unread.data(), sizeof(prefix));
    if (is_tls_record(prefix)) {
      return {ErrorCode::kPermissionDenied,
              "the peer requires --credentials, or belongs to another user's `spotps train`"};
    }
    if (prefix.magic != FramePrefix::kMagic) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a frame starts with {:#010x}; expected {:#010x}: the peer uses another "
                        "protocol or another protocol version",
                        prefix.magic, FramePrefix::kMagic);
    }
    RETURN_IF_ERROR(validate_sizes(prefix.header_size, prefix.payload_size));
    unread = unread.subspan(sizeof(prefix));
    const size_t body_size = size_t{prefix.header_size} + prefix.payload_size;
    if (unread.size() < body_size) {
      start_large_frame(prefix, std::exchange(unread, {}));
      break;
    }
    const auto payload = unread.subspan(prefix.header_size, prefix.payload_size);
    handle_frame({{reinterpret_cast<const char*>(unread.data()), prefix.header_size},
                  payload.empty() ? base::Buffer() : base::Buffer::copy_from(payload)});
    unread = unread.subspan(body_size);
  }
  if (!unread.empty()) std::memmove(input_.data(), unread.data(), unread.size());
  input_size_ = unread.size();
  return {};
}

void FrameDecoder::start_large_frame(const FramePrefix& prefix,
                                     std::span<const std::byte> received) {
  const size_t body_size = size_t{prefix.header_size} + prefix.payload_size;
  const size_t padding = -size_t{prefix.header_size} % 8;  // Aligns the payload.
  body_ = base::Buffer(padding + body_size).slice(padding, body_size);
  std::memcpy(body_.data(), received.data(), received.size());
  body_header_size_ = prefix.header_size;
  body_received_size_ = received.size();
}

}  // namespace spotps::net
