#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "submit/export/shard_holders.h"

namespace spotps::submit {

// One server's upload of one shard. The destructor cancels it if the last poll found it running.
class ServerUpload {
 public:
  // request has an UploadRequest. holder must outlive this object.
  ServerUpload(ShardHolder& holder, pb::Message request)
      : holder_(holder), request_(std::move(request)) {}
  ServerUpload(const ServerUpload&) = delete;
  ServerUpload& operator=(const ServerUpload&) = delete;
  ~ServerUpload();

  // The first call starts the upload. Returns at its end, or after a heartbeat interval.
  Result<pb::UploadReply> poll_server();

 private:
  ShardHolder& holder_;
  pb::Message request_;
  bool is_running_ = false;
};

// Decides from the finished uploads of an export which others are late. Backups are not counted.
// Thread-safe.
class UploadTimes {
 public:
  explicit UploadTimes(int shard_count) : shard_count_(shard_count) {}

  void start_upload(const std::string& address);
  // duration is nullopt unless the upload has succeeded.
  void end_upload(const std::string& address, std::optional<base::Duration> duration);

  bool has_finished_upload(const std::string& address);

  // Returns whether an upload that has run for duration is late, and the server at backup_address
  // is idle.
  bool needs_backup(base::Duration duration, const std::string& backup_address);

 private:
  struct ServerCounts {
    int running_count = 0;
    int finished_count = 0;
  };

  const int shard_count_;
  std::mutex mutex_;
  std::map<std::string, ServerCounts> servers_;
  int finished_count_ = 0;
  base::Duration median_duration_{};  // The longest of the first half.
};

}  // namespace spotps::submit
