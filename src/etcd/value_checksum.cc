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

}  // namespace

std::string serialize_with_checksum(const google::protobuf::MessageLite& message) {
  std::string value = message.SerializeAsString();
  value += encode_checksum_field(value);
  return value;
}

bool parse_with_checksum(std::string_view value, google::protobuf::MessageLite& message) {
  const auto parse_message = [&message](std::string_view bytes) {
    return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  };
  if (value.size() >= kChecksumFieldBytes) {
    const std::string_view contents = value.substr(0, value.size() - kChecksumFieldBytes);
    const std::string_view field = value.substr(contents.size());
    if (field == encode_checksum_field(contents)) return parse_message(contents);
    // The tag's bytes can also occur inside the last field of a value without a checksum.
    if (field.starts_with(kChecksumTag) && parse_message(contents)) return false;
  }
  return parse_message(value);
}

}  // namespace spotps::etcd
