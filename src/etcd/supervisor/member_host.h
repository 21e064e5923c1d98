#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "etcd/etcd_client.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

struct StoredLog {
  std::string directory;  // Empty if there is no intact log.
  pb::LogSummary summary;
  std::vector<KeyValue> entries;  // Without the membership records.
  bool is_corrupt = false;
  bool needs_later_etcd = false;  // This etcd is too old to read one of the directories.
};

struct StartedCluster {
  std::string directory;
  // The caller releases these off the critical path, as that deletes large files.
  std::shared_ptr<void> temporary_files;
};

// Every observation and action of a MemberSupervisor, whose own code has no clock, thread, socket,
// file or process. Implemented by PosixHost and by the simulation. Calls block. Only now and
// get_file_system are thread-safe.
class MemberHost {
 public:
  virtual ~MemberHost() = default;

  virtual base::TimePoint now() const = 0;
  virtual uint64_t generate_nonce() = 0;
  virtual bool is_stop_requested() const = 0;
  // Returns kAborted as soon as a stop is requested.
  virtual Status sleep_for(base::Duration duration) = 0;

  virtual base::FileSystem& get_file_system() = 0;
  // Returns the unverified log of a stopped member, or kDataLoss if etcd cannot serve it. With
  // commits_legacy_log, that includes the entries above its stored commit index.
  virtual Result<StoredLog> read_log(const std::string& directory, bool commits_legacy_log) = 0;

  // The addresses are those of coordinators, including this one.
  virtual Result<EtcdClient> connect_to_member(const std::string& address) = 0;
  virtual Result<pb::MemberReport> fetch_member_report(const std::string& address,
                                                       const pb::MembershipRequest& request) = 0;

  // Returns the release series of the etcd that the next start runs; see etcd_executable.h.
  virtual Result<uint32_t> read_etcd_series() = 0;

  // These start the member in a directory from create_member_directory. It is the only member of an
  // empty cluster, or joins the cluster that has peer_urls, in which case the directory is
  // returned.
  virtual Result<StartedCluster> start_new_cluster() = 0;
  virtual Result<std::string> start_joining_member(const std::vector<std::string>& peer_urls) = 0;

  // Returns kAborted once the started member has exited.
  virtual Status check_member_running() = 0;
  // Kills the member, if one is started.
  virtual void stop_member() = 0;
};

}  // namespace spotps::etcd
