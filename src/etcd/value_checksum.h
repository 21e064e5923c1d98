#pragma once

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

// etcd's database has no checksums. A stored message ends with the fixed64 field 2047, which holds
// the hash of the bytes before it. Releases up to 0.3.0 wrote no such field.

namespace spotps::etcd {

std::string serialize_with_checksum(const google::protobuf::MessageLite& message);

// Returns false unless value has a matching checksum, and parses.
bool parse_with_checksum(std::string_view value, google::protobuf::MessageLite& message);

// Returns false if value ends with a checksum field, or does not parse. Damage can merge that field
// into the one before it, so the caller must also check that message is of a release up to 0.3.0.
bool parse_without_checksum(std::string_view value, google::protobuf::MessageLite& message);

}  // namespace spotps::etcd
