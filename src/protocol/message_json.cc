#include "protocol/message_json.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <cstdlib>

namespace spotps::protocol {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Returns the double that prints as the shortest decimal form of value.
double widen_float(float value) { return std::strtod(fmt::to_string(value).c_str(), nullptr); }

// Converts element index of a repeated field, or the value of a singular one.
Json convert_value(const Message& message, const FieldDescriptor* field, int index) {
  const auto* reflection = message.GetReflection();
#define GET_VALUE(Type)                                                        \
  (field->is_repeated() ? reflection->GetRepeated##Type(message, field, index) \
                        : reflection->Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return GET_VALUE(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return GET_VALUE(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return GET_VALUE(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      if (field->type() == FieldDescriptor::TYPE_FIXED64) return std::to_string(GET_VALUE(UInt64));
      return GET_VALUE(UInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return GET_VALUE(Double);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return widen_float(GET_VALUE(Float));
    case FieldDescriptor::CPPTYPE_BOOL:
      return GET_VALUE(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return GET_VALUE(Enum)->name();
    case FieldDescriptor::CPPTYPE_STRING:
      if (field->type() == FieldDescriptor::TYPE_BYTES) {
        return absl::Base64Escape(GET_VALUE(String));
      }
      return GET_VALUE(String);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return convert_to_json(GET_VALUE(Message));
  }
#undef GET_VALUE
  return nullptr;
}

Json convert_repeated_field(const Message& message, const FieldDescriptor* field) {
  Json elements = Json::array();
  for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
    elements.push_back(convert_value(message, field, index));
  }
  if (!field->is_map()) return elements;
  std::map<std::string, Json> sorted_entries;
  for (const Json& entry : elements) {
    const Json& key = entry["key"];
    sorted_entries[key.is_string() ? key.get<std::string>() : key.dump()] = entry["value"];
  }
  return sorted_entries;
}

// U+FFFD would give one key to names that differ only in Latin-1 letters.
Json escape_invalid_keys(Json json) {
  if (!json.is_structured()) return json;
  if (json.is_array()) {
    for (Json& element : json) element = escape_invalid_keys(std::move(element));
    return json;
  }
  Json::object_t members;
  members.reserve(json.size());
  for (auto& [key, value] : json.get_ref<Json::object_t&>()) {
    const bool is_valid = google::protobuf::internal::IsStructurallyValidUTF8(key);
    std::string escaped_key;
    for (const unsigned char byte : key) {
      escaped_key += is_valid || byte < 0x80 ? std::string(1, static_cast<char>(byte))
                                             : fmt::format("\\x{:02x}", byte);
    }
    members.emplace_back(std::move(escaped_key), escape_invalid_keys(std::move(value)));
  }
  return members;
}

}  // namespace

Json convert_to_json(const Message& message) {
  Json json = Json::object();
  const auto* descriptor = message.GetDescriptor();
  for (int index = 0; index < descriptor->field_count(); ++index) {
    const FieldDescriptor* field = descriptor->field(index);
    if (field->is_repeated()) {
      json[field->name()] = convert_repeated_field(message, field);
    } else if (!field->has_presence() || message.GetReflection()->HasField(message, field)) {
      json[field->name()] = convert_value(message, field, 0);
    }
  }
  return json;
}

std::string format_json(const Json& json, bool is_indented) {
  return escape_invalid_keys(json).dump(is_indented ? 2 : -1, ' ', false,
                                        Json::error_handler_t::replace) +
         '\n';
}

}  // namespace spotps::protocol
