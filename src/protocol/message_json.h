#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>
#include <string>

namespace spotps::protocol {

using Json = nlohmann::ordered_json;

// Converts message to Protobuf's JSON mapping, with the original field names and with default
// values. Unlike Protobuf's printer it writes 64-bit counts as numbers; only fixed64 fields, which
// hold IDs and hashes that a double cannot represent, are strings.
Json convert_to_json(const google::protobuf::Message& message);

// Serializes with a final newline. Invalid UTF-8 becomes U+FFFD in a value, and \xNN in a key.
std::string format_json(const Json& json, bool is_indented = true);

}  // namespace spotps::protocol
