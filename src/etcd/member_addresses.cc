#include "etcd/member_addresses.h"

#include <map>

#include "net/address.h"

namespace spotps::etcd {

std::string derive_address(const std::string& coordinator_address, MemberPort port) {
  net::Address address = *net::parse_address(coordinator_address);
  address.port += static_cast<int>(port);
  return net::format_address(address);
}

std::string make_url(const MemberOptions& options, const std::string& address) {
  return (options.security.credentials_directory.empty() ? "http://" : "https://") + address;
}

std::string make_peer_url(const MemberOptions& options, const std::string& coordinator_address) {
  return make_url(options, derive_address(coordinator_address, MemberPort::kEtcdPeer));
}

Status validate_member_addresses(const std::vector<std::string>& coordinator_addresses) {
  constexpr int kMaxPort = 65535 - static_cast<int>(MemberPort::kMembership);
  std::map<std::string, std::string> owners;
  for (const std::string& coordinator : coordinator_addresses) {
    ASSIGN_OR_RETURN(const net::Address address, net::parse_address(coordinator));
    if (address.port == 0 || address.port > kMaxPort) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the port of coordinator {} is {}; expected a port in [1, {}]", coordinator,
                        address.port, kMaxPort);
    }
    for (const std::string& used_address :
         {coordinator, derive_address(coordinator, MemberPort::kEtcdClient),
          derive_address(coordinator, MemberPort::kEtcdPeer),
          derive_address(coordinator, MemberPort::kMembership)}) {
      if (const auto [entry, is_new] = owners.emplace(used_address, coordinator); !is_new) {
        return make_error(ErrorCode::kInvalidArgument, "coordinators {} and {} would both use {}",
                          entry->second, coordinator, used_address);
      }
    }
  }
  return {};
}

}  // namespace spotps::etcd
