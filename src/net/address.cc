#include "net/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <asio/ip/address.hpp>
#include <charconv>

namespace spotps::net {

Result<Address> parse_address(std::string_view text) {
  const auto make_syntax_error = [text] {
    return make_error(ErrorCode::kInvalidArgument,
                      "address is \"{}\"; expected HOST:PORT with a port in [0, 65535]", text);
  };
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return make_syntax_error();
  Address address;
  const auto [parse_end, error] =
      std::from_chars(text.begin() + colon_index + 1, text.end(), address.port);
  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return make_syntax_error();
  }
  if (error != std::errc{} || parse_end != text.end() || host.empty()) return make_syntax_error();
  address.host = host;
  return address;
}

Result<std::vector<std::string>> parse_address_list(std::string_view text) {
  std::vector<std::string> addresses = absl::StrSplit(std::string(text), ',');
  for (std::string& address : addresses) {
    absl::StripAsciiWhitespace(&address);
    RETURN_IF_ERROR(parse_address(address).status());
  }
  return addresses;
}

std::string format_address(const Address& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

bool is_loopback_host(const std::string& host) {
  asio::error_code error;
  const auto address = asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

}  // namespace spotps::net
