#pragma once

#include <asio/ip/address.hpp>
#include <optional>

#include "base/environment.h"
#include "base/errors.h"

namespace spotps::net {

// Returns the address in SPOTPS_SOURCE_ADDRESS, from which outbound connections originate.
inline Result<std::optional<asio::ip::address>> read_source_address() {
  const std::string text = base::get_environment_value({"SPOTPS_SOURCE_ADDRESS"});
  if (text.empty()) return std::nullopt;
  asio::error_code error;
  const auto address = asio::ip::make_address(text, error);
  if (!error) return address;
  return make_error(ErrorCode::kInvalidArgument,
                    "SPOTPS_SOURCE_ADDRESS is \"{}\"; expected an IP address", text);
}

}  // namespace spotps::net
