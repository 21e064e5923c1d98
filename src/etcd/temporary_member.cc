#include "etcd/temporary_member.h"

#include <netinet/in.h>
#include <unistd.h>

#include "base/file_system.h"
#include "etcd/member_directories.h"
#include "etcd/polling.h"
#include "net/address.h"
#include "net/certificates.h"

namespace spotps::etcd {
namespace {

ProcessOptions make_isolated_options(const MemberOptions& options,
                                     std::vector<std::string> cluster_flags,
                                     std::chrono::milliseconds election_timeout) {
  return {.cluster_flags = std::move(cluster_flags),
          .peer_url = make_unreachable_peer_url(options),
          .peer_listen_url = make_unreachable_peer_url(options),
          .election_timeout = election_timeout};
}

}  // namespace

std::string make_unreachable_peer_url(const MemberOptions& options) {
  return make_url(options, "127.0.0.1:0");
}

TemporaryMember::StartResult TemporaryMember::start_standalone_copy(const MemberOptions& options,
                                                                    const std::string& directory) {
  return start(options, directory,
               make_isolated_options(options, {"--force-new-cluster", kExistingClusterFlag},
                                     kMinElectionTimeout));
}

TemporaryMember::StartResult TemporaryMember::start_voting_copy(const MemberOptions& options,
                                                                const std::string& directory,
                                                                const std::string& peer_url) {
  MemberOptions copy_options = options;
  // TLS has been turned off, but the logs name https URLs. The last certificates are still stored.
  if (peer_url.starts_with("https:") && options.security.credentials_directory.empty()) {
    copy_options.security.credentials_directory =
        options.coordinator_directory + kEtcdCredentialsDirectory;
  }
  ProcessOptions process_options = make_process_options(copy_options, {}, {});
  // The coordinator's address has changed, but the other logs name the old one.
  if (peer_url != process_options.peer_url) {
    process_options.peer_listen_url = peer_url;
    if (!options.coordinator_credentials_directory.empty()) {
      // The other copies verify the old host against this one's certificate.
      ASSIGN_OR_RETURN(const net::Address old_address, net::parse_address(strip_scheme(peer_url)));
      copy_options.security.credentials_directory += "-temporary";
      RETURN_IF_ERROR(net::issue_etcd_credentials(options.coordinator_credentials_directory,
                                                  {old_address.host},
                                                  copy_options.security.credentials_directory));
    }
  }
  return start(copy_options, directory, std::move(process_options));
}

TemporaryMember::StartResult TemporaryMember::start_empty_voter(const MemberOptions& options) {
  const std::vector<std::string> peer_urls = make_peer_urls(options);
  return start(
      options, {},
      make_process_options(options, {},
                           {make_initial_cluster_flag(options, peer_urls), kExistingClusterFlag}));
}

TemporaryMember::StartResult TemporaryMember::start_new_member(
    const MemberOptions& options, std::vector<std::string> cluster_flags,
    std::chrono::milliseconds election_timeout) {
  return start(options, {},
               make_isolated_options(options, std::move(cluster_flags), election_timeout));
}

TemporaryMember::StartResult TemporaryMember::start(const MemberOptions& options,
                                                    const std::string& source_directory,
                                                    ProcessOptions process_options) {
  std::unique_ptr<TemporaryMember> member(new TemporaryMember(options));
  RETURN_IF_ERROR(base::get_posix_file_system().remove_path(member->directory_));
  if (!source_directory.empty()) {
    RETURN_IF_ERROR(copy_directory(source_directory, member->directory_));
  }
  RETURN_IF_ERROR(member->reserve_client_port());
  process_options.directory = member->directory_;
  process_options.client_url = make_url(options, member->client_address_);
  process_options.client_listen_url = process_options.client_url;
  process_options.log_path = options.coordinator_directory + "/etcd-temporary.log";
  process_options.pid_path.clear();
  ASSIGN_OR_RETURN(member->process_, MemberProcess::start(options, process_options));
  return member;
}

TemporaryMember::TemporaryMember(const MemberOptions& options)
    : security_(options.security), directory_(get_scratch_directory(options.data_directory)) {}

TemporaryMember::~TemporaryMember() {
  process_.reset();
  if (reservation_socket_ >= 0) ::close(reservation_socket_);
  static_cast<void>(base::get_posix_file_system().remove_path(directory_));
}

// While the socket is bound, the kernel assigns its port to no one else, but etcd can listen on it.
Status TemporaryMember::reserve_client_port() {
  reservation_socket_ = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  if (reservation_socket_ < 0 ||
      ::setsockopt(reservation_socket_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) !=
          0 ||
      ::bind(reservation_socket_, reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      ::getsockname(reservation_socket_, reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return make_errno_error("reserve", "a loopback port");
  }
  client_address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  return {};
}

Result<EtcdClient> TemporaryMember::connect(base::Duration timeout) const {
  return EtcdClient::connect(client_address_, security_, timeout);
}

Result<EtcdClient> TemporaryMember::wait_until_serving(const std::stop_token& stop_token) {
  const base::TimePoint deadline = std::chrono::steady_clock::now() + kStartTimeout;
  while (true) {
    RETURN_IF_ERROR(process_->check_running());
    Result<EtcdClient> client = connect(kProbeTimeout);
    const Status status = client.ok() ? client->get_status().status() : client.status();
    if (status.ok()) return client;
    if (std::chrono::steady_clock::now() > deadline) return status;
    RETURN_IF_ERROR(sleep_for(kMinPollInterval, stop_token));
  }
}

}  // namespace spotps::etcd
