#include "etcd/temporary_member.h"

#include <netinet/in.h>
#include <unistd.h>

#include "base/file_system.h"
#include "etcd/member_directories.h"
#include "etcd/polling.h"

namespace spotps::etcd {

std::string make_unreachable_peer_url(const MemberOptions& options) {
  return make_url(options, "127.0.0.1:0");
}

TemporaryMember::StartResult TemporaryMember::start_standalone_copy(
    const MemberOptions& options, const std::string& directory,
    const std::function<Status(const std::string&)>& edit_copy) {
  std::unique_ptr<TemporaryMember> member(new TemporaryMember(options));
  RETURN_IF_ERROR(base::get_posix_file_system().remove_path(member->directory_));
  RETURN_IF_ERROR(copy_directory(directory, member->directory_));
  if (edit_copy) RETURN_IF_ERROR(edit_copy(member->directory_));
  RETURN_IF_ERROR(member->start_process(options, {"--force-new-cluster", kExistingClusterFlag},
                                        kMinElectionTimeout));
  return member;
}

TemporaryMember::StartResult TemporaryMember::start_new_member(
    const MemberOptions& options, std::vector<std::string> cluster_flags,
    std::chrono::milliseconds election_timeout) {
  std::unique_ptr<TemporaryMember> member(new TemporaryMember(options));
  RETURN_IF_ERROR(base::get_posix_file_system().remove_path(member->directory_));
  RETURN_IF_ERROR(member->start_process(options, std::move(cluster_flags), election_timeout));
  return member;
}

Status TemporaryMember::start_process(const MemberOptions& options,
                                      std::vector<std::string> cluster_flags,
                                      std::chrono::milliseconds election_timeout) {
  RETURN_IF_ERROR(reserve_client_port());
  const ProcessOptions process_options = {
      .directory = directory_,
      .cluster_flags = std::move(cluster_flags),
      .client_url = make_url(options, client_address_),
      .client_listen_url = make_url(options, client_address_),
      .peer_url = make_unreachable_peer_url(options),
      .peer_listen_url = make_unreachable_peer_url(options),
      .election_timeout = election_timeout,
      .log_path = options.coordinator_directory + "/etcd-temporary.log"};
  ASSIGN_OR_RETURN(process_, MemberProcess::start(options, process_options));
  return {};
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
  const base::TimePoint deadline = std::chrono::steady_clock::now() + rpc::kRecoveryTimeout;
  while (true) {
    RETURN_IF_ERROR(process_->check_running());
    Result<EtcdClient> client = connect(rpc::kNodeTimeout);
    const Status status = client.ok() ? client->get_status().status() : client.status();
    if (status.ok()) return client;
    if (std::chrono::steady_clock::now() > deadline) return status;
    RETURN_IF_ERROR(sleep_for(kMinPollInterval, stop_token));
  }
}

}  // namespace spotps::etcd
