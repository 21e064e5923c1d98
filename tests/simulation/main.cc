// Runs a range of simulation seeds in parallel, or replays one with a trace.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "simulation/membership/membership_run.h"
#include "simulation/random_run.h"

namespace {

using spotps::simulation::RunResult;

thread_local uint64_t current_seed = 0;

// A failed check aborts the process, which would otherwise hide the seed.
void report_crash(int) {
  fmt::print("seed {}: crashed\n", current_seed);
  std::fflush(stdout);
  std::_Exit(1);
}

void add_result(const RunResult& result, RunResult& totals) {
  totals.job_count += result.job_count;
  totals.pause_count += result.pause_count;
  totals.cancel_count += result.cancel_count;
  totals.snapshot_count += result.snapshot_count;
  totals.restore_count += result.restore_count;
  totals.fault_count += result.fault_count;
  totals.disk_loss_count += result.disk_loss_count;
  totals.rejected_push_count += result.rejected_push_count;
  totals.term_count += result.term_count;
  totals.map_version_count += result.map_version_count;
  totals.log_only_replica_count += result.log_only_replica_count;
  totals.slice_reply_count += result.slice_reply_count;
  totals.simulated_seconds += result.simulated_seconds;
  for (const auto& [name, count] : result.combined_fault_counts)
    totals.combined_fault_counts[name] += count;
}

}  // namespace

int main(int argc, char** argv) {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint64_t max_failure_count = 20;
  unsigned thread_count = std::thread::hardware_concurrency();
  bool is_tracing = false;
  bool takes_snapshots = false;
  bool combines_faults = false;
  bool supervises_etcd = false;
  CLI::App app("Runs the production nodes in a deterministic simulation and checks P1-P5.");
  app.add_option("--seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of seeds");
  app.add_option("--threads", thread_count, "The number of threads");
  app.add_option("--max-failures", max_failure_count, "Stop after this many failing seeds");
  app.add_flag("--trace", is_tracing, "Print every fault, message and log batch");
  app.add_flag("--snapshots", takes_snapshots, "Also take snapshots, and restore them");
  app.add_flag("--combined", combines_faults,
               "Lose power, disks and zones during merges, restarts, moves and snapshots");
  app.add_flag("--membership", supervises_etcd, "Run etcd's supervisors instead of a job");
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGABRT, report_crash);
  std::signal(SIGSEGV, report_crash);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  spdlog::set_pattern("    log: %v");
  spdlog::set_level(is_tracing ? spdlog::level::debug : spdlog::level::off);

  std::atomic<uint64_t> next_seed = first_seed;
  std::atomic<uint64_t> failed_count = 0;
  uint64_t passed_count = 0;
  RunResult totals;
  std::mutex mutex;
  const auto run_seeds = [&] {
    while (failed_count < max_failure_count &&
           (current_seed = next_seed++) < first_seed + seed_count) {
      const RunResult result =
          supervises_etcd ? spotps::simulation::run_membership_faults(current_seed, is_tracing)
          : combines_faults
              ? spotps::simulation::run_job_with_combined_faults(current_seed, is_tracing)
              : spotps::simulation::run_random_job(current_seed, is_tracing, takes_snapshots);
      const std::lock_guard lock(mutex);
      add_result(result, totals);
      if (result.violation.empty()) {
        ++passed_count;
      } else {
        ++failed_count;
        fmt::print("seed {}: {}\n", current_seed, result.violation);
      }
    }
  };
  std::vector<std::thread> threads(thread_count);
  for (std::thread& thread : threads) thread = std::thread(run_seeds);
  for (std::thread& thread : threads) thread.join();

  for (const auto& [name, count] : totals.combined_fault_counts) fmt::print("{} {}\n", count, name);
  fmt::print("{} jobs, {} pauses, {} cancels, {} snapshots, {} restores, ", totals.job_count,
             totals.pause_count, totals.cancel_count, totals.snapshot_count, totals.restore_count);
  fmt::print("{:.1f} simulated hours, {} faults, {} disk losses, {} terms, {} map versions, ",
             totals.simulated_seconds / 3600, totals.fault_count, totals.disk_loss_count,
             totals.term_count, totals.map_version_count);
  fmt::print("{} log-only replicas, {} replies with slices, ", totals.log_only_replica_count,
             totals.slice_reply_count);
  fmt::print("{} rejected pushes\n{} passed, {} failed\n", totals.rejected_push_count, passed_count,
             failed_count);
  return failed_count == 0 ? 0 : 1;
}
