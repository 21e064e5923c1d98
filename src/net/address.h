#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"

namespace spotps::net {

struct Address {
  std::string host;  // An IPv6 literal has no brackets.
  uint16_t port = 0;
};

// Parses "host:port" or "[ipv6]:port".
Result<Address> parse_address(std::string_view text);

// Splits and validates a non-empty, comma-separated list of addresses.
Result<std::vector<std::string>> parse_address_list(std::string_view text);

std::string format_address(const Address& address);

// Returns whether host is "localhost" or a loopback literal.
bool is_loopback_host(const std::string& host);

}  // namespace spotps::net
