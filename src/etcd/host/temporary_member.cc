#include "etcd/host/temporary_member.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_system.h"
#include "etcd/host/polling.h"
#include "etcd/supervisor/member_directories.h"

namespace spotps::etcd {
namespace {

Status copy_sparse_file(const std::string& source_path, const std::string& target_path) {
  const int source = ::open(source_path.c_str(), O_RDONLY | O_CLOEXEC);
  if (source < 0) return make_errno_error("open", source_path);
  const absl::Cleanup close_source = [source] { ::close(source); };
  const int target = ::open(target_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (target < 0) return make_errno_error("create", target_path);
  const absl::Cleanup close_target = [target] { ::close(target); };
  for (off_t offset = 0; (offset = ::lseek(source, offset, SEEK_DATA)) >= 0;) {
    const off_t end = ::lseek(source, offset, SEEK_HOLE);
    if (end < 0 || ::lseek(target, offset, SEEK_SET) < 0 ||
        ::sendfile(target, source, &offset, end - offset) <= 0) {
      return make_errno_error("copy", source_path);
    }
  }
  if (errno == ENXIO && ::ftruncate(target, ::lseek(source, 0, SEEK_END)) == 0) return {};
  return make_errno_error("copy", source_path);
}

// Copies recursively, without the unwritten extents of preallocated files. Not durable.
Status copy_directory(const std::string& source, const std::string& target) {
  if (::mkdir(target.c_str(), S_IRWXU) != 0) return make_errno_error("create", target);
  ASSIGN_OR_RETURN(const auto names, base::get_posix_file_system().list_directory(source));
  for (const std::string& name : names) {
    const std::string source_path = fmt::format("{}/{}", source, name);
    const std::string target_path = fmt::format("{}/{}", target, name);
    std::error_code error;
    RETURN_IF_ERROR(std::filesystem::is_directory(source_path, error)
                        ? copy_directory(source_path, target_path)
                        : copy_sparse_file(source_path, target_path));
  }
  return {};
}

}  // namespace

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
