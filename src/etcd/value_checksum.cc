#include "etcd/value_checksum.h"

#include "base/hash.h"

namespace spotps::etcd {
namespace {

constexpr std::string_view kChecksumTag = "\xf9\x7f";
constexpr size_t kChecksumFieldBytes = kChecksumTag.size() + sizeof(uint64_t);

std::string encode_checksum_field(std::string_view contents) {
  const uint64_t checksum = base::hash_bytes(contents);
  return std::string(kChecksumTag)
      .append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
}

bool parse_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace

std::string serialize_with_checksum(const google::protobuf::MessageLite& message) {
  std::string value = message.SerializeAsString();
  value += encode_checksum_field(value);
  return value;
}

bool parse_with_checksum(std::string_view value, google::protobuf::MessageLite& message) {
  if (value.size() < kChecksumFieldBytes) return false;
  const std::string_view contents = value.substr(0, value.size() - kChecksumFieldBytes);
  return value.ends_with(encode_checksum_field(contents)) && parse_message(contents, message);
}

bool parse_without_checksum(std::string_view value, google::protobuf::MessageLite& message) {
  if (value.size() >= kChecksumFieldBytes) {
    const std::string_view contents = value.substr(0, value.size() - kChecksumFieldBytes);
    // Only the tag is damaged.
    if (value.ends_with(encode_checksum_field(contents).substr(kChecksumTag.size()))) return false;
    // The tag's bytes can also occur inside the last field of a value without a checksum.
    if (value.substr(contents.size()).starts_with(kChecksumTag) && parse_message(contents, message))
      return false;
  }
  return parse_message(value, message);
}

}  // namespace spotps::etcd
