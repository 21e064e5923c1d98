#pragma once

#include "coordinator/scheduler/timing_model.h"

namespace spotps::coordinator {

// The backup rule. Returns whether the attempt will miss the reassignment deadline, or will finish
// later than time_to_block, at which it stops other workers. A backup would take backup_time.
bool needs_backup(const Prediction& prediction, base::Duration time_to_block,
                  base::Duration backup_time);

// Limits repeated work. Amounts are in typical attempts.
class BackupBudget {
 public:
  BackupBudget(double fraction, base::TimePoint now)
      : fraction_(fraction), probed_at_(now - rpc::kReassignmentDeadline), committed_at_(now) {}

  void record_commit(size_t worker_count, base::TimePoint now);

  // Call once per tick. computing_backup_count is the number of backups that are computing.
  void update_probe_interval(base::Duration server_wait, size_t computing_backup_count);

  // Returns whether a backup that needs_backup asks for may start. A missed deadline overdraws the
  // budget. While the prediction is uncertain, one run at a time probes whether any would help.
  bool allows_backup(const Prediction& prediction, base::TimePoint now) const;

  // Returns how many backups the next probe may have. It grows with each probe since the last
  // commit.
  size_t get_probe_size() const;

  // Returns the amount charged, which is the work that is lost if the backup loses.
  double charge_backup(const Prediction& prediction, base::Duration attempt_time,
                       base::TimePoint now);

  // Call for a backup that wins or is never granted.
  void refund_backup(double amount) { balance_ += amount; }

 private:
  static constexpr double kMaxCharge = 32;
  static constexpr base::Duration kMinProbeInterval = rpc::kReassignmentDeadline / 5;

  double fraction_;
  // Starts with enough for the backups that identify a slow worker.
  double balance_ = kMaxCharge / 2;
  base::Duration probe_interval_ = kMinProbeInterval;
  base::TimePoint probed_at_;
  size_t probe_count_ = 0;  // Since the last commit.
  base::TimePoint committed_at_;
};

}  // namespace spotps::coordinator
