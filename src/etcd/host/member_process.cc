#include "etcd/host/member_process.h"

#include <netdb.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/child_process.h"
#include "base/file_system.h"
#include "etcd/member_addresses.h"
#include "etcd/supervisor/member_directories.h"
#include "net/address.h"
#include "net/credentials.h"

namespace spotps::etcd {
namespace {

constexpr int kHeartbeatsPerElectionTimeout = 10;
constexpr uint64_t kQuotaBytes = uint64_t{5} << 29;
constexpr uint64_t kWalSegmentBytes = 64'000'000;

// etcd matches other members by peer URL, so their names need only be distinct.
std::string make_member_name(const MemberOptions& options, const std::string& peer_url) {
  return peer_url == make_peer_url(options, options.address) ? options.address
                                                             : strip_scheme(peer_url);
}

// etcd does not listen on host names.
Result<std::string> resolve_url(const std::string& url) {
  const std::string text = strip_scheme(url);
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
  if (error == 0) {
    return url.substr(0, url.size() - text.size()) +
           net::format_address({host.data(), address.port});
  }
  return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", text, ::gai_strerror(error));
}

Result<std::vector<std::string>> make_common_arguments(const MemberOptions& options,
                                                       const ProcessOptions& process) {
  ASSIGN_OR_RETURN(const std::string client_listen_url, resolve_url(process.client_listen_url));
  ASSIGN_OR_RETURN(const std::string peer_listen_url, resolve_url(process.peer_listen_url));
  const auto election_timeout_ms = process.election_timeout.count();
  std::vector<std::string> arguments = {
      options.executable, "--name=" + make_member_name(options, process.peer_url),
      "--data-dir=" + process.directory, "--listen-client-urls=" + client_listen_url,
      "--listen-peer-urls=" + peer_listen_url, "--advertise-client-urls=" + process.client_url,
      "--initial-advertise-peer-urls=" + process.peer_url,
      fmt::format("--election-timeout={}", election_timeout_ms),
      fmt::format("--heartbeat-interval={}", election_timeout_ms / kHeartbeatsPerElectionTimeout),
      "--pre-vote",
      // The strict check refuses changes for 5 s after any member connects. MemberSupervisor makes
      // only changes that keep the quorum.
      "--strict-reconfig-check=false",
      "--snapshot-count=10000",  // Bounds the Raft entries in memory and in the WAL.
      // Above the default, so that a log with which an earlier release filled that can be imported.
      fmt::format("--quota-backend-bytes={}", kQuotaBytes), "--max-wals=2", "--max-snapshots=2",
      "--enable-grpc-gateway=false", "--logger=zap", "--log-level=warn"};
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

// Returns the line that precedes the stack trace of a Go panic, or "".
std::string find_panic(const std::string& log_path) {
  std::ifstream log(log_path);
  for (std::string line; std::getline(log, line);) {
    if (line.starts_with("panic: ")) return line;
  }
  return "";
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
  // etcd allows a second and an election timeout to connect to a peer, including the lookup. So the
  // resolver must turn to the next name server within a second.
  environment.emplace("RES_OPTIONS", "timeout:1");
  return environment;
}

std::string strip_scheme(const std::string& url) { return url.substr(url.rfind('/') + 1); }

std::string make_initial_cluster_flag(const MemberOptions& options,
                                      const std::vector<std::string>& peer_urls) {
  std::vector<std::string> entries = peer_urls;
  for (std::string& entry : entries)
    entry = fmt::format("{}={}", make_member_name(options, entry), entry);
  return fmt::format("--initial-cluster={}", fmt::join(entries, ","));
}

Result<std::string> create_private_member_directory(const MemberOptions& options) {
  ASSIGN_OR_RETURN(std::string path,
                   create_member_directory(base::get_posix_file_system(), options.data_directory));
  if (::chmod(path.c_str(), S_IRWXU) != 0) return make_errno_error("chmod", path);
  return path;
}

ProcessOptions make_process_options(const MemberOptions& options, std::string directory,
                                    std::vector<std::string> cluster_flags) {
  const auto make_client_url = [&options](const std::string& address) {
    return make_url(options, derive_address(address, MemberPort::kEtcdClient));
  };
  return {.directory = std::move(directory),
          .cluster_flags = std::move(cluster_flags),
          .client_url = make_client_url(options.address),
          .client_listen_url = make_client_url(options.listen_address),
          .peer_url = make_peer_url(options, options.address),
          .peer_listen_url = make_peer_url(options, options.listen_address),
          .election_timeout = options.election_timeout,
          .log_path = options.coordinator_directory + kEtcdLogFile,
          .pid_path = options.coordinator_directory + kEtcdPidFile};
}

Result<std::unique_ptr<MemberProcess>> MemberProcess::start(const MemberOptions& options,
                                                            const ProcessOptions& process_options) {
  ASSIGN_OR_RETURN(auto arguments, make_common_arguments(options, process_options));
  arguments.insert(arguments.end(), process_options.cluster_flags.begin(),
                   process_options.cluster_flags.end());
  const std::string& log_path = process_options.log_path;
  base::FileSystem& file_system = base::get_posix_file_system();
  static_cast<void>(file_system.rename_path(log_path, log_path + ".previous"));
  ASSIGN_OR_RETURN(const pid_t pid,
                   base::spawn_process(arguments, make_etcd_environment(), log_path));
  std::unique_ptr<MemberProcess> process(new MemberProcess(pid, log_path));
  if (!process_options.pid_path.empty()) {
    RETURN_IF_ERROR(
        file_system.write_file_atomically(process_options.pid_path, fmt::format("{}\n", pid)));
  }
  return process;
}

MemberProcess::~MemberProcess() {
  if (!exit_status_.ok()) return;
  ::kill(pid_, SIGKILL);
  while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

Status MemberProcess::check_running() {
  if (exit_status_.ok() && ::waitpid(pid_, &wait_status_, WNOHANG) == pid_) {
    std::string message = "etcd " + base::describe_wait_status(wait_status_);
    if (!base::is_killed_externally(wait_status_)) {
      // On a full disk, etcd cannot log the cause of its exit.
      const std::string cause = describe_full_disk(std::filesystem::path(log_path_).parent_path());
      if (!cause.empty()) message += "; " + cause;
      if (const std::string panic = find_panic(log_path_); !panic.empty()) message += "; " + panic;
      message += "; " + base::read_log_tail(log_path_);
    }
    exit_status_ = {ErrorCode::kAborted, std::move(message)};
  }
  return exit_status_;
}

std::string describe_full_disk(const std::string& directory) {
  const Result<base::DiskSpace> space = base::get_posix_file_system().measure_disk_space(directory);
  if (!space.ok() || space->free_bytes >= kWalSegmentBytes) return "";
  return fmt::format("{} is out of disk space ({} bytes free)", directory, space->free_bytes);
}

}  // namespace spotps::etcd
