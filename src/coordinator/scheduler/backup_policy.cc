#include "coordinator/scheduler/backup_policy.h"

#include <utility>

namespace spotps::coordinator {

bool needs_backup(const Prediction& prediction, base::Duration time_to_block,
                  base::Duration backup_time) {
  if (prediction.is_overdue) return true;
  if (prediction.misses_deadline) return prediction.remaining_time > backup_time;
  // The backup must save at least the time that it costs.
  return prediction.remaining_time > std::max(time_to_block, 2 * backup_time);
}

void BackupBudget::record_commit(size_t worker_count, base::TimePoint now) {
  balance_ =
      std::min(balance_ + fraction_, std::max(kMaxCharge, static_cast<double>(worker_count)));
  // When a server outage ends, the other blocked attempts are about to finish and need no probe.
  if (now - std::exchange(committed_at_, now) > probe_interval_) probed_at_ = now;
  probe_count_ = 0;
}

// A probe that waits for servers costs nothing, but one that computes repeats work.
void BackupBudget::update_probe_interval(base::Duration server_wait,
                                         size_t computing_backup_count) {
  constexpr size_t kMaxDoublingCount = 16;
  probe_interval_ = std::max(kMinProbeInterval, 2 * server_wait) *
                    (1 << std::min(computing_backup_count, kMaxDoublingCount));
}

bool BackupBudget::allows_backup(const Prediction& prediction, base::TimePoint now) const {
  if (prediction.is_uncertain) {
    return now - std::max(probed_at_, prediction.delayed_since) > probe_interval_;
  }
  return prediction.misses_deadline || prediction.is_overdue || prediction.has_slow_link ||
         balance_ > 0;
}

// The four probes that fit into kReassignmentDeadline have 1, 8, 64 and 512 backups.
size_t BackupBudget::get_probe_size() const {
  constexpr size_t kMaxGrowthCount = 3;
  return size_t{1} << (3 * std::min(probe_count_, kMaxGrowthCount));
}

double BackupBudget::charge_backup(const Prediction& prediction, base::Duration attempt_time,
                                   base::TimePoint now) {
  if (prediction.is_uncertain) {
    probed_at_ = now;
    ++probe_count_;
  }
  if (prediction.is_uncertain || prediction.has_slow_link ||
      prediction.remaining_time == Prediction::kInfinite)
    return 0;
  // The backup loses if the unit is long on every worker; assume that it is halfway.
  const double amount =
      std::min(kMaxCharge, 2 * base::to_seconds(attempt_time + prediction.overrun) /
                               base::to_seconds(attempt_time));
  balance_ -= amount;
  return amount;
}

}  // namespace spotps::coordinator
