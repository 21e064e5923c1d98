#pragma once

#include <string>
#include <vector>

#include "base/errors.h"

namespace spotps::net {

constexpr int kDefaultValidDayCount = 1825;

// Creates directory, accessible to its owner only, with the credentials of a new cluster: one
// subdirectory per role (see CredentialPaths). The authority's key is discarded. The coordinator's
// certificate also names dashboard_hosts.
//
// coordinator/etcd/ holds a second authority with its key. etcd trusts only that one, so no other
// role can be its client or peer.
Status create_cluster_credentials(const std::string& directory, int valid_day_count,
                                  const std::vector<std::string>& dashboard_hosts = {});

// Creates only coordinator/etcd/, for a cluster whose other connections have no TLS.
Status create_etcd_authority(const std::string& directory, int valid_day_count);

// Writes to output_directory the credentials of an etcd member that is reached as any of hosts,
// signed by the etcd authority in coordinator_directory. etcd verifies its peers' host names,
// which are unknown when the cluster's credentials are created.
Status issue_etcd_credentials(const std::string& coordinator_directory,
                              const std::vector<std::string>& hosts,
                              const std::string& output_directory);

}  // namespace spotps::net
