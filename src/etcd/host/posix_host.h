#pragma once

#include <stop_token>

#include "etcd/host/member_process.h"
#include "etcd/supervisor/member_host.h"

namespace spotps::etcd {

// Runs etcd as a child process, which is killed when the thread that started it ends.
class PosixHost final : public MemberHost {
 public:
  // credentials_directory is the coordinator's, or empty for plaintext.
  PosixHost(const MemberOptions& options, std::string credentials_directory)
      : options_(options), credentials_directory_(std::move(credentials_directory)) {}

  // Thread-safe.
  void request_stop() { stop_source_.request_stop(); }

  base::TimePoint now() const override { return std::chrono::steady_clock::now(); }
  uint64_t generate_nonce() override;
  bool is_stop_requested() const override { return stop_source_.stop_requested(); }
  Status sleep_for(base::Duration duration) override;
  base::FileSystem& get_file_system() override { return base::get_posix_file_system(); }
  Result<StoredLog> read_log(const std::string& directory, bool commits_legacy_log) override;
  Result<EtcdClient> connect_to_member(const std::string& address) override;
  Result<pb::MemberReport> fetch_member_report(const std::string& address,
                                               const pb::MembershipRequest& request) override;
  Result<uint32_t> read_etcd_series() override;
  Result<StartedCluster> start_new_cluster() override;
  Result<std::string> start_joining_member(const std::vector<std::string>& peer_urls) override;
  Status check_member_running() override { return process_->check_running(); }
  void stop_member() override { process_.reset(); }

 private:
  // Sets has_etcd_failed if the error is that of the copy's exit.
  Result<StoredLog> read_copy(const std::string& directory, bool commits_legacy_log,
                              bool& has_etcd_failed);

  const MemberOptions& options_;
  const std::string credentials_directory_;
  std::stop_source stop_source_;
  std::unique_ptr<MemberProcess> process_;
};

}  // namespace spotps::etcd
