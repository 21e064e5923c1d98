#include "etcd/host/first_election.h"

#include <spdlog/spdlog.h>

#include <random>

#include "etcd/host/polling.h"
#include "etcd/member_addresses.h"

namespace spotps::etcd {
namespace {

// Covers the TLS handshakes of a vote while `train` plans on all cores.
constexpr auto kFirstTimeout = 2 * kMinElectionTimeout;
// An election needs a timeout above the latency of fdatasync, so each attempt has a longer one.
constexpr int kBackoffFactor = 5;
constexpr int kElectionTimeoutsPerCall = 25;

std::vector<std::string> make_bootstrap_flags(const MemberOptions& options,
                                              const std::vector<std::string>& peer_urls) {
  std::random_device random;  // The token determines the cluster ID and the member IDs.
  return {make_initial_cluster_flag(options, peer_urls),
          fmt::format("--initial-cluster-token={:08x}{:08x}", random(), random())};
}

Result<NewCluster> start_member(const MemberOptions& options, std::vector<std::string> flags) {
  NewCluster cluster;
  ASSIGN_OR_RETURN(cluster.directory, create_private_member_directory(options));
  ASSIGN_OR_RETURN(cluster.process,
                   MemberProcess::start(options, make_process_options(options, cluster.directory,
                                                                      std::move(flags))));
  return cluster;
}

Status replace_first_leader(EtcdClient& member, EtcdClient& first_leader) {
  ASSIGN_OR_RETURN(const auto leader_status, first_leader.get_status());
  ASSIGN_OR_RETURN(const auto status, member.get_status());
  if (status.leader_id() != status.header().member_id()) {
    RETURN_IF_ERROR(first_leader.move_leader(status.header().member_id()));
  }
  return member.remove_member(leader_status.header().member_id());
}

Status run_first_election(const MemberOptions& options, NewCluster& cluster,
                          base::Duration call_timeout, const std::stop_token& stop_token) {
  const std::string address = derive_address(options.address, MemberPort::kEtcdClient);
  const base::TimePoint deadline = std::chrono::steady_clock::now() + rpc::kRecoveryTimeout;
  while (true) {
    RETURN_IF_ERROR(cluster.process->check_running());
    RETURN_IF_ERROR(cluster.first_leader->get_process().check_running());
    Result<EtcdClient> first_leader = cluster.first_leader->connect(call_timeout);
    Result<EtcdClient> member = first_leader.ok()
                                    ? EtcdClient::connect(address, options.security, call_timeout)
                                    : first_leader.status();
    if (member.ok()) return replace_first_leader(*member, *first_leader);
    if (member.status().code() == ErrorCode::kDeadlineExceeded ||
        std::chrono::steady_clock::now() > deadline) {
      return member.status();
    }
    RETURN_IF_ERROR(sleep_for(kMinPollInterval, stop_token));
  }
}

}  // namespace

Result<NewCluster> start_new_cluster(const MemberOptions& options,
                                     const std::stop_token& stop_token) {
  const std::string peer_url = make_peer_url(options, options.address);
  for (auto timeout = kFirstTimeout; timeout * kBackoffFactor <= options.election_timeout;
       timeout *= kBackoffFactor) {
    auto flags = make_bootstrap_flags(options, {peer_url, make_unreachable_peer_url(options)});
    ASSIGN_OR_RETURN(NewCluster cluster, start_member(options, flags));
    flags.emplace_back("--unsafe-no-fsync");  // The first leader is removed before any write.
    ASSIGN_OR_RETURN(cluster.first_leader,
                     TemporaryMember::start_new_member(options, flags, timeout));
    const Status status =
        run_first_election(options, cluster, kElectionTimeoutsPerCall * timeout, stop_token);
    if (status.ok()) return cluster;
    if (status.code() == ErrorCode::kAborted) return status;
    spdlog::info("etcd's first election failed with a timeout of {} ms: {}", timeout.count(),
                 status.message());
  }
  return start_member(options, make_bootstrap_flags(options, {peer_url}));
}

}  // namespace spotps::etcd
