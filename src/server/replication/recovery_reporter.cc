#include "server/replication/recovery_reporter.h"

#include <spdlog/spdlog.h>

#include "protocol/recovery_progress.h"

namespace spotps::server {
namespace {

constexpr base::Duration kLogInterval = std::chrono::seconds(5);

}  // namespace

void RecoveryReporter::update(size_t unloaded_checkpoint_count, const WalReplay& replay,
                              base::TimePoint now) {
  if (unloaded_checkpoint_count == 0 && replay.is_finished()) {
    if (progress_) {
      spdlog::info("recovered in {:.1f} s, with a replay of {} MiB of write-ahead log",
                   base::to_seconds(now - start_time_), replay.get_replayed_bytes() >> 20);
    }
    return progress_.reset();
  }
  const bool is_log_due = !progress_ || now - log_time_ >= kLogInterval;
  pb::RecoveryProgress& progress = progress_.emplace();
  progress.set_unloaded_checkpoint_count(unloaded_checkpoint_count);
  progress.set_segment_count(replay.get_segment_count());
  progress.set_replayed_segment_count(replay.get_replayed_segment_count());
  if (!is_log_due) return;
  log_time_ = now;
  spdlog::info("recovering: {}", protocol::describe_recovery_progress(progress));
}

void RecoveryReporter::fill_report(pb::ServerReport& report) const {
  if (progress_) *report.mutable_recovery_progress() = *progress_;
}

}  // namespace spotps::server
