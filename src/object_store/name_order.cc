#include "object_store/name_order.h"

#include <absl/strings/ascii.h>

#include <tuple>

namespace spotps::object_store {
namespace {

// Removes a number or one other byte from text, which must not be empty, and returns its sort key.
std::tuple<int, size_t, std::string_view> consume_token(std::string_view& text) {
  const auto first_byte = static_cast<unsigned char>(text.front());
  if (!absl::ascii_isdigit(first_byte)) {
    text.remove_prefix(1);
    return {first_byte == '/' ? -1 : first_byte, 0, {}};
  }
  while (text.starts_with('0')) text.remove_prefix(1);
  size_t digit_count = 0;
  while (digit_count < text.size() && absl::ascii_isdigit(text[digit_count])) ++digit_count;
  const std::string_view digits = text.substr(0, digit_count);
  text.remove_prefix(digit_count);
  return {'0', digit_count, digits};
}

}  // namespace

bool precedes_in_name_order(std::string_view left, std::string_view right) {
  std::string_view left_suffix = left;
  std::string_view right_suffix = right;
  while (!left_suffix.empty() && !right_suffix.empty()) {
    const auto left_token = consume_token(left_suffix);
    const auto right_token = consume_token(right_suffix);
    if (left_token != right_token) return left_token < right_token;
  }
  return left_suffix.empty() && (!right_suffix.empty() || left < right);
}

}  // namespace spotps::object_store
