#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "net/transport.h"

namespace spotps::net {

// The files of one role's credentials directory. A certificate's role is its subject's
// organizational unit; host names are not verified, because spot machines have no stable names.
struct CredentialPaths {
  explicit CredentialPaths(const std::string& directory)
      : authority(directory + "/ca.pem"),
        certificate(directory + "/certificate.pem"),
        key(directory + "/key.pem") {}

  std::string authority;
  std::string certificate;
  std::string key;
};

inline constexpr PeerRole kCertificateRoles[] = {PeerRole::kCoordinator, PeerRole::kServer,
                                                 PeerRole::kWorker, PeerRole::kOperator,
                                                 PeerRole::kMonitor};

// Returns "coordinator", "server", "worker", "operator", "monitor" or "unrestricted".
std::string_view get_role_name(PeerRole role);

// The inverse of get_role_name, except that no name yields kUnrestricted.
std::optional<PeerRole> parse_role_name(std::string_view name);

}  // namespace spotps::net
