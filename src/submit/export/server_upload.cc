#include "submit/export/server_upload.h"

#include <algorithm>

namespace spotps::submit {
namespace {

// Until about the median, the store is saturated and a backup would only delay the other shards.
constexpr double kMaxDurationRatio = 1.15;
constexpr base::Duration kMinBackupDelay = std::chrono::seconds(2);

}  // namespace

ServerUpload::~ServerUpload() {
  if (!is_running_) return;
  request_.mutable_upload_request()->set_is_cancelled(true);
  // A failure marks only the copy, so that the shard is not exported again.
  static_cast<void>(ShardHolder(holder_).call_server(request_, pb::Message::kUploadReply));
}

Result<pb::UploadReply> ServerUpload::poll_server() {
  is_running_ = false;
  ASSIGN_OR_RETURN(const client::ServerReply reply,
                   holder_.call_server(request_, pb::Message::kUploadReply));
  is_running_ = !reply.message.upload_reply().has_ended();
  return reply.message.upload_reply();
}

void UploadTimes::start_upload(const std::string& address) {
  const std::lock_guard lock(mutex_);
  ++servers_[address].running_count;
}

void UploadTimes::end_upload(const std::string& address, std::optional<base::Duration> duration) {
  const std::lock_guard lock(mutex_);
  --servers_[address].running_count;
  if (!duration) return;
  ++servers_[address].finished_count;
  if (2 * finished_count_++ < shard_count_)
    median_duration_ = std::max(median_duration_, *duration);
}

bool UploadTimes::has_finished_upload(const std::string& address) {
  const std::lock_guard lock(mutex_);
  return servers_[address].finished_count > 0;
}

bool UploadTimes::needs_backup(base::Duration duration, const std::string& backup_address) {
  const std::lock_guard lock(mutex_);
  return 2 * finished_count_ >= shard_count_ && servers_[backup_address].running_count == 0 &&
         duration >
             std::max(kMinBackupDelay, base::scale_duration(median_duration_, kMaxDurationRatio));
}

}  // namespace spotps::submit
