#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace spotps::simulation {

struct RunResult {
  std::string violation;  // Empty if every promise held.
  uint64_t event_hash = 0;
  uint64_t job_count = 0;
  uint64_t pause_count = 0;
  uint64_t cancel_count = 0;
  uint64_t snapshot_count = 0;
  uint64_t restore_count = 0;
  uint64_t fault_count = 0;
  uint64_t disk_loss_count = 0;
  uint64_t rejected_push_count = 0;
  uint64_t term_count = 0;
  uint64_t map_version_count = 0;
  uint64_t log_only_replica_count = 0;
  uint64_t slice_reply_count = 0;
  double simulated_seconds = 0;
  std::map<std::string, uint64_t> combined_fault_counts;
};

// Runs one or more jobs on a cluster. Its shape, thresholds and faults all follow from seed.
RunResult run_random_job(uint64_t seed, bool is_tracing = false, bool takes_snapshots = false);

// Runs one job with snapshots and restores under CombinedFaults.
RunResult run_job_with_combined_faults(uint64_t seed, bool is_tracing);

}  // namespace spotps::simulation
