#include "net/credentials.h"

#include <array>

namespace spotps::net {

std::string_view get_role_name(PeerRole role) {
  constexpr std::array kRoleNames = {"unrestricted", "coordinator", "server",
                                     "worker",       "operator",    "monitor"};
  return kRoleNames.at(static_cast<size_t>(role));
}

std::optional<PeerRole> parse_role_name(std::string_view name) {
  for (const PeerRole role : kCertificateRoles) {
    if (name == get_role_name(role)) return role;
  }
  return std::nullopt;
}

}  // namespace spotps::net
