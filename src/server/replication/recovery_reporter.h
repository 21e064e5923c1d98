#pragma once

#include <optional>

#include "protocol/messages.pb.h"
#include "server/storage/wal_replay.h"

namespace spotps::server {

// Shows the progress of a recovery in the log and in reports, unless the job has no files yet.
class RecoveryReporter {
 public:
  explicit RecoveryReporter(base::TimePoint start_time) : start_time_(start_time) {}

  // Call it after each step, from the start of replay until the recovery has ended.
  void update(size_t unloaded_checkpoint_count, const WalReplay& replay, base::TimePoint now);

  void fill_report(pb::ServerReport& report) const;

 private:
  const base::TimePoint start_time_;
  base::TimePoint log_time_;
  std::optional<pb::RecoveryProgress> progress_;  // Set while the recovery runs.
};

}  // namespace spotps::server
