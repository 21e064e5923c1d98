#pragma once

#include <string>
#include <vector>

#include "base/errors.h"
#include "etcd/member_options.h"

namespace spotps::etcd {

// The further ports of a coordinator that runs an etcd member, as offsets from its own port. They
// are spaced so that coordinators on one host can have consecutive or round port numbers.
enum class MemberPort { kEtcdClient = 13, kEtcdPeer = 26, kMembership = 39 };

// Requires an address that validate_member_addresses accepts.
std::string derive_address(const std::string& coordinator_address, MemberPort port);

std::string make_url(const MemberOptions& options, const std::string& address);
std::string make_peer_url(const MemberOptions& options, const std::string& coordinator_address);

// Checks that every derived port exists and that no two coincide.
Status validate_member_addresses(const std::vector<std::string>& coordinator_addresses);

}  // namespace spotps::etcd
