#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "etcd/grpc_channel.h"
#include "etcd/key_value_store.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// Below the coordinator's data directory. The PID file is replaced each time etcd starts.
constexpr const char* kEtcdPidFile = "/etcd.pid";
constexpr const char* kEtcdLogFile = "/etcd.log";
constexpr const char* kEtcdCredentialsDirectory = "/etcd-credentials";

// Between checks of a member that is starting.
constexpr base::Duration kMinPollInterval = std::chrono::milliseconds(2);

// Takes all keys of a member in order. Returns kDataLoss if they are damaged, kFailedPrecondition
// if they have a later format, and otherwise a count of the writes that they include, which never
// falls within one history.
using LogVerifier = std::function<Result<uint64_t>(const std::vector<KeyValue>&)>;

// The etcd member of one coordinator. The addresses are the coordinators' own (see MemberPort).
struct MemberOptions {
  std::string executable;
  std::string address;
  std::string listen_address;
  std::vector<std::string> coordinator_addresses;
  std::string coordinator_directory;
  std::string data_directory;
  GrpcSecurity security;                   // Of the member, and of its clients.
  bool recover_needs_credentials = false;  // The membership port has TLS.
  // etcd draws each timeout from [election_timeout, 2 * election_timeout).
  std::chrono::milliseconds election_timeout{500};
  // After etcd exited while it was in service; unset for no restart.
  std::optional<base::Duration> restart_delay = base::Duration::zero();
  LogVerifier verify_log = [](const std::vector<KeyValue>&) { return uint64_t{0}; };
  // Takes keys that verify_log has accepted. Returns LogSummary.is_upgraded.
  std::function<Result<bool>(const std::vector<KeyValue>&)> is_log_upgraded =
      [](const std::vector<KeyValue>&) { return false; };
  // Marks every entry in the copy of a member directory of 0.1.0 or 0.2.0 as committed, and returns
  // the position of the last one. Required to inspect such a directory.
  std::function<Result<pb::RaftPosition>(const std::string& directory)> commit_legacy_log;
};

}  // namespace spotps::etcd
