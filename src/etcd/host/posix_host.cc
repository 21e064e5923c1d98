#include "etcd/host/posix_host.h"

#include <algorithm>
#include <array>
#include <random>

#include "etcd/etcd_executable.h"
#include "etcd/host/first_election.h"
#include "etcd/host/membership_service.h"
#include "etcd/host/polling.h"
#include "etcd/supervisor/log_inspection.h"

namespace spotps::etcd {
namespace {

constexpr uint64_t kPreallocatedBytes = uint64_t{128} << 20;
constexpr std::array kResourceErrors = {"no space left on device", "disk quota exceeded",
                                        "cannot allocate memory", "too many open files"};

// Returns kIoError if root's file system lacks the space that etcd preallocates when it starts.
Status check_free_space(const std::string& root) {
  ASSIGN_OR_RETURN(const auto space, base::get_posix_file_system().measure_disk_space(root));
  if (space.free_bytes >= kPreallocatedBytes) return {};
  return make_error(ErrorCode::kIoError, "{} has {} MiB of free space; etcd needs {} MiB", root,
                    space.free_bytes >> 20, kPreallocatedBytes >> 20);
}

// Returns whether error, the exit of etcd, names a resource that the machine lacks.
bool is_resource_error(const Status& error) {
  return std::ranges::any_of(kResourceErrors, [&error](const char* text) {
    return error.message().find(text) != std::string::npos;
  });
}

}  // namespace

uint64_t PosixHost::generate_nonce() {
  std::random_device random;
  return uint64_t{random()} << 32 | random();
}

Status PosixHost::sleep_for(base::Duration duration) {
  return etcd::sleep_for(duration, stop_source_.get_token());
}

Result<StoredLog> PosixHost::read_copy(const std::string& directory, bool commits_legacy_log,
                                       bool& has_etcd_failed) {
  has_etcd_failed = false;
  StoredLog log{.directory = directory};
  const auto edit_copy = [&](const std::string& path) -> Status {
    if (!commits_legacy_log) return {};
    ASSIGN_OR_RETURN(*log.summary.mutable_legacy_log_end(), options_.commit_legacy_log(path));
    return {};
  };
  ASSIGN_OR_RETURN(auto copy,
                   TemporaryMember::start_standalone_copy(options_, directory, edit_copy));
  Status status = [&]() -> Status {
    ASSIGN_OR_RETURN(EtcdClient client, copy->wait_until_serving(stop_source_.get_token()));
    return read_served_log(client, log);
  }();
  if (status.ok()) return log;
  // An etcd that fails on a value closes the connection before its exit can be observed.
  if (status.code() == ErrorCode::kUnavailable) RETURN_IF_ERROR(sleep_for(rpc::kPollInterval));
  has_etcd_failed = copy->get_process().has_failed();
  if (!has_etcd_failed) return status;
  RETURN_IF_ERROR(check_free_space(options_.data_directory));
  return copy->get_process().check_running();
}

// The log is the cause of a failure only if etcd can start without it, and then fails on it again.
Result<StoredLog> PosixHost::read_log(const std::string& directory, bool commits_legacy_log) {
  for (bool is_repeated = false;; is_repeated = true) {
    bool has_etcd_failed = false;
    Result<StoredLog> log = read_copy(directory, commits_legacy_log, has_etcd_failed);
    if (!has_etcd_failed || log.status().code() != ErrorCode::kAborted) return log;
    const std::string message = log.status().message();
    if (is_resource_error(log.status())) return Status(ErrorCode::kIoError, message);
    if (is_repeated || message.find(kLearnerLogError) != std::string::npos)
      return Status(ErrorCode::kDataLoss, message);
    ASSIGN_OR_RETURN(const auto empty_member,
                     TemporaryMember::start_new_member(options_, {}, kMinElectionTimeout));
    RETURN_IF_ERROR(empty_member->wait_until_serving(stop_source_.get_token()).status());
  }
}

Result<EtcdClient> PosixHost::connect_to_member(const std::string& address) {
  return EtcdClient::connect(derive_address(address, MemberPort::kEtcdClient), options_.security,
                             rpc::kNodeTimeout);
}

Result<pb::MemberReport> PosixHost::fetch_member_report(const std::string& address,
                                                        const pb::MembershipRequest& request) {
  return etcd::fetch_member_report(address, credentials_directory_, request);
}

Result<uint32_t> PosixHost::read_etcd_series() {
  return etcd::read_etcd_series(options_.executable);
}

Result<StartedCluster> PosixHost::start_new_cluster() {
  ASSIGN_OR_RETURN(NewCluster cluster, etcd::start_new_cluster(options_, stop_source_.get_token()));
  process_ = std::move(cluster.process);
  return StartedCluster{std::move(cluster.directory), std::move(cluster.first_leader)};
}

Result<std::string> PosixHost::start_joining_member(const std::vector<std::string>& peer_urls) {
  ASSIGN_OR_RETURN(std::string directory, create_private_member_directory(options_));
  const ProcessOptions process_options = make_process_options(
      options_, directory, {make_initial_cluster_flag(options_, peer_urls), kExistingClusterFlag});
  ASSIGN_OR_RETURN(process_, MemberProcess::start(options_, process_options));
  return directory;
}

}  // namespace spotps::etcd
