#include "etcd/member_process.h"

#include <netdb.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <random>

#include "base/child_process.h"
#include "base/file_system.h"
#include "etcd/member_addresses.h"
#include "net/address.h"
#include "net/credentials.h"

namespace spotps::etcd {
namespace {

constexpr int kHeartbeatsPerElectionTimeout = 10;

std::string make_url(const MemberOptions& options, const std::string& coordinator_address,
                     MemberPort port) {
  return fmt::format("{}://{}", options.security.credentials_directory.empty() ? "http" : "https",
                     derive_address(coordinator_address, port));
}

// etcd does not listen on host names.
Result<std::string> resolve_address(const std::string& text) {
  ASSIGN_OR_RETURN(const net::Address address, net::parse_address(text));
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  std::array<char, NI_MAXHOST> host{};
  int error = ::getaddrinfo(address.host.c_str(), nullptr, &hints, &entries);
  if (error == 0) {
    error = ::getnameinfo(entries->ai_addr, entries->ai_addrlen, host.data(), host.size(), nullptr,
                          0, NI_NUMERICHOST);
    ::freeaddrinfo(entries);
  }
  if (error == 0) return net::format_address({host.data(), address.port});
  return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", text, ::gai_strerror(error));
}

Result<std::vector<std::string>> make_common_arguments(const MemberOptions& options,
                                                       const std::string& directory) {
  ASSIGN_OR_RETURN(const std::string listen_address, resolve_address(options.listen_address));
  const auto election_timeout_ms = options.election_timeout.count();
  std::vector<std::string> arguments = {
      options.executable, "--name=" + options.address, "--data-dir=" + directory,
      "--listen-client-urls=" + make_url(options, listen_address, MemberPort::kEtcdClient),
      "--listen-peer-urls=" + make_url(options, listen_address, MemberPort::kEtcdPeer),
      "--advertise-client-urls=" + make_url(options, options.address, MemberPort::kEtcdClient),
      "--initial-advertise-peer-urls=" + make_peer_url(options, options.address),
      fmt::format("--election-timeout={}", election_timeout_ms),
      fmt::format("--heartbeat-interval={}", election_timeout_ms / kHeartbeatsPerElectionTimeout),
      "--pre-vote",
      // The strict check refuses changes for 5 s after any member connects. MemberSupervisor makes
      // only changes that keep the quorum.
      "--strict-reconfig-check=false",
      "--snapshot-count=10000",  // Bounds the Raft entries in memory and in the WAL.
      "--max-wals=2", "--max-snapshots=2", "--enable-grpc-gateway=false", "--logger=zap",
      "--log-level=warn"};
  if (options.security.credentials_directory.empty()) return arguments;
  const net::CredentialPaths paths(options.security.credentials_directory);
  for (const char* prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}cert-file={}", prefix, paths.certificate));
    arguments.push_back(fmt::format("{}key-file={}", prefix, paths.key));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, paths.authority));
    arguments.push_back(fmt::format("{}client-cert-auth", prefix));
  }
  // A peer's source address need not match its advertised name. Its certificate is still verified.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification");
  return arguments;
}

}  // namespace

base::Environment make_etcd_environment() {
  base::Environment environment = base::read_environment();
  // These configure another etcd, or would send peer traffic through a proxy.
  std::erase_if(environment, [](const auto& variable) {
    const std::string& name = variable.first;
    return (name.starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH") ||
           name.ends_with("_proxy") || name.ends_with("_PROXY");
  });
  environment.emplace("GOMAXPROCS", "4");
  return environment;
}

std::string make_peer_url(const MemberOptions& options, const std::string& coordinator_address) {
  return make_url(options, coordinator_address, MemberPort::kEtcdPeer);
}

MemberProcess::StartResult MemberProcess::start_new_cluster(const MemberOptions& options,
                                                            const std::string& directory) {
  std::random_device random;  // The token determines the cluster ID.
  return start(options, directory,
               {fmt::format("--initial-cluster={}={}", options.address,
                            make_peer_url(options, options.address)),
                fmt::format("--initial-cluster-token={:08x}{:08x}", random(), random())});
}

MemberProcess::StartResult MemberProcess::start_as_only_member(const MemberOptions& options,
                                                               const std::string& directory) {
  return start(options, directory, {"--force-new-cluster"});
}

MemberProcess::StartResult MemberProcess::start_added_member(
    const MemberOptions& options, const std::string& directory,
    const etcd_pb::MemberAddResponse& addition) {
  std::vector<std::string> entries;
  for (const etcd_pb::Member& member : addition.members()) {
    const std::string name =
        member.id() == addition.member().id() ? options.address : std::to_string(member.id());
    for (const std::string& url : member.peer_urls()) {
      entries.push_back(fmt::format("{}={}", name, url));
    }
  }
  return start(options, directory,
               {fmt::format("--initial-cluster={}", fmt::join(entries, ",")),
                "--initial-cluster-state=existing"});
}

MemberProcess::StartResult MemberProcess::start(const MemberOptions& options,
                                                const std::string& directory,
                                                const std::vector<std::string>& cluster_arguments) {
  ASSIGN_OR_RETURN(auto arguments, make_common_arguments(options, directory));
  arguments.insert(arguments.end(), cluster_arguments.begin(), cluster_arguments.end());
  const std::string log_path = options.coordinator_directory + kEtcdLogFile;
  base::FileSystem& file_system = base::get_posix_file_system();
  static_cast<void>(file_system.rename_path(log_path, log_path + ".previous"));
  ASSIGN_OR_RETURN(const pid_t pid,
                   base::spawn_process(arguments, make_etcd_environment(), log_path));
  std::unique_ptr<MemberProcess> process(new MemberProcess(pid, log_path));
  RETURN_IF_ERROR(file_system.write_file_atomically(options.coordinator_directory + kEtcdPidFile,
                                                    fmt::format("{}\n", pid)));
  return process;
}

MemberProcess::~MemberProcess() {
  if (!exit_status_.ok()) return;
  ::kill(pid_, SIGKILL);
  while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

Status MemberProcess::check_running() {
  int wait_status = 0;
  if (exit_status_.ok() && ::waitpid(pid_, &wait_status, WNOHANG) == pid_) {
    std::string message = "etcd " + base::describe_wait_status(wait_status);
    if (!base::is_killed_externally(wait_status)) message += "; " + base::read_log_tail(log_path_);
    exit_status_ = {ErrorCode::kAborted, std::move(message)};
  }
  return exit_status_;
}

}  // namespace spotps::etcd
