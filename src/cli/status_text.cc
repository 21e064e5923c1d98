#include "cli/status_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/text_format.h"
#include "client/job_status.h"

namespace spotps::cli {
namespace {

constexpr size_t kMaxUnhealthyWorkerCount = 10;
constexpr int kMaxBlockingUnitCount = 4;
constexpr int kMaxOpenClockCount = 5;
constexpr int kMaxEventCount = 8;

using Table = std::vector<std::vector<std::string>>;

// Aligns the columns. Every cell is escaped, because names come from peers.
std::string format_table(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : table) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:<{}}", base::escape_for_terminal(row[column]), widths[column] + 2);
    }
    text += base::escape_for_terminal(row.back()) + '\n';
  }
  return text;
}

std::string format_bytes(uint64_t byte_count) { return base::format_count(byte_count) + "B"; }

void add_clock_rows(const pb::JobStatus& status, Table& table) {
  std::string progress =
      fmt::format("clock {} of {}, {} of {} units", status.min_clock(), status.clock_count(),
                  status.committed_unit_count(), client::get_total_unit_count(status));
  if (const auto seconds_left = client::estimate_seconds_left(status)) {
    progress += fmt::format(", {} left", base::format_seconds(*seconds_left));
  } else if (status.phase() == pb::PHASE_RUNNING) {
    progress += ", estimating the time left";
  }
  table.push_back({"Progress", progress});
  if (!status.wait_reason().empty()) table.push_back({"Waiting", status.wait_reason()});
  for (int index = 0; index < std::min(status.open_clocks_size(), kMaxOpenClockCount); ++index) {
    const pb::ClockStatus& clock = status.open_clocks(index);
    table.push_back({index == 0 ? "Window" : "",
                     fmt::format("clock {}: {} committed, {} leased", clock.clock(),
                                 clock.committed_unit_count(), clock.leased_unit_count())});
  }
  for (int index = 0; index < std::min(status.blocking_units_size(), kMaxBlockingUnitCount);
       ++index) {
    const pb::BlockingUnit& unit = status.blocking_units(index);
    const std::string holder = unit.worker_name().empty()
                                   ? "not leased"
                                   : fmt::format("on {} for {}", unit.worker_name(),
                                                 base::format_seconds(unit.leased_seconds()));
    table.push_back(
        {index == 0 ? "Blocked by" : "",
         fmt::format("partition {}, clock {}: {}", unit.partition(), unit.clock(), holder)});
  }
}

std::string summarize_workers(const pb::JobStatus& status) {
  std::map<std::string, int> counts_by_state;
  for (const pb::WorkerStatus& worker : status.workers()) ++counts_by_state[worker.state()];
  std::string text = std::to_string(status.worker_count());
  const char* separator = ": ";
  for (const auto& [state, count] : counts_by_state) {
    text += fmt::format("{}{} {}", std::exchange(separator, ", "), count, state);
  }
  if (status.useful_worker_count() > 0) {
    text += fmt::format("; the job can use {}", status.useful_worker_count());
  }
  return text;
}

void add_excluded_worker_rows(const pb::JobStatus& status, Table& table) {
  const char* heading = "Excluded";
  for (const pb::ExcludedWorker& worker : status.excluded_workers()) {
    table.push_back({std::exchange(heading, ""), worker.name() + ": " + worker.reason()});
  }
  const uint32_t omitted_count = status.excluded_worker_count() - status.excluded_workers_size();
  if (omitted_count > 0) table.push_back({"", fmt::format("and {} more", omitted_count)});
}

void add_bottleneck_rows(const pb::JobStatus& status, Table& table) {
  if (status.bottleneck().empty()) return;
  table.push_back(
      {"Worker time", client::format_time_fractions(
                          client::convert_time_fractions_to_json(status.recent_usage()))});
  table.push_back({"Bottleneck", status.bottleneck() + ". " + status.advice()});
  if (!status.slowest_server().empty())
    table.push_back({"Slowest", "server " + status.slowest_server()});
}

void add_event_rows(const pb::JobStatus& status, Table& table) {
  const char* heading = "Events";
  for (int index = std::max(0, status.events_size() - kMaxEventCount); index < status.events_size();
       ++index) {
    const pb::JobEvent& event = status.events(index);
    table.push_back({std::exchange(heading, ""),
                     fmt::format("{} ago: {}", base::format_seconds(event.age_seconds()),
                                 event.description())});
  }
}

void add_job_rows(const pb::JobStatus& status, Table& table) {
  const pb::JobCounters& counters = status.counters();
  table.push_back(
      {"Job", fmt::format("{} ({}, staleness bound {}): {}", status.job_id(), status.model(),
                          status.staleness_bound(), client::get_phase_name(status.phase()))});
  if (!status.failure_reason().empty()) table.push_back({"Failure", status.failure_reason()});
  if (status.phase() == pb::PHASE_RUNNING) table.push_back({"Health", client::get_health(status)});
  add_clock_rows(status, table);
  table.push_back({"Throughput", fmt::format("{} examples/s, {} units/s; {} examples so far",
                                             base::format_count(status.examples_per_second()),
                                             base::format_count(status.units_per_second()),
                                             status.totals().example_count())});
  if (status.recent_loss() != 0)
    table.push_back({"Loss", fmt::format("{:.5f}", status.recent_loss())});
  for (int index = 0; index < status.recent_quality_size(); ++index) {
    const pb::QualityFigures& figures = status.recent_quality(index);
    if (!figures.has_auc()) continue;
    table.push_back(
        {"AUC",
         fmt::format("{:.4f}, predicted/actual {} {:.3f}", figures.auc(),
                     index < status.label_names_size() ? status.label_names(index) : "clicks",
                     figures.calibration())});
  }
  table.push_back({"Workers", summarize_workers(status)});
  add_excluded_worker_rows(status, table);
  add_bottleneck_rows(status, table);
  table.push_back(
      {"Faults", fmt::format("{} revocations, {} reassignments (slowest {:.2f}s), {} backup "
                             "attempts, {} rejected pushes",
                             counters.revocation_count(), counters.reassignment_count(),
                             counters.max_reassignment_seconds(), counters.backup_attempt_count(),
                             counters.rejected_push_count())});
  table.push_back(
      {"Shards",
       fmt::format("{}, of which {} are under-replicated and {} are moving", status.shard_count(),
                   status.under_replicated_shard_count(), status.moving_shard_count())});
  if (status.log_only_shard_count() > 0) {
    table.push_back({"", fmt::format("{} wait for a server to restart before they are copied",
                                     status.log_only_shard_count())});
  }
  if (const auto cost = client::compute_worker_cost(status)) {
    table.push_back(
        {"Cost", fmt::format("{:.2f} on spot, {:.2f} on demand, {:.2f} saved", cost->spot,
                             cost->on_demand, cost->on_demand - cost->spot)});
  }
}

void add_resource_rows(const pb::JobStatus& status, Table& table) {
  if (!status.zone_warning().empty()) table.push_back({"Zones", status.zone_warning()});
  if (!status.worker_limit_reason().empty())
    table.push_back({"Limit", status.worker_limit_reason()});
  for (const pb::ServerStatus& server : status.servers()) {
    if (!server.exhausted_resource().empty()) {
      table.push_back({"Limit", fmt::format("server {} is out of {}", server.name(),
                                            server.exhausted_resource())});
    }
  }
  for (const pb::ServerStatus& server : status.servers()) {
    if (!server.last_error().empty()) {
      table.push_back(
          {"Last error", fmt::format("server {}: {}", server.name(), server.last_error())});
    }
  }
}

Table make_server_table(const pb::JobStatus& status) {
  Table table = {{"SERVER", "ADDRESS", "MACHINE", "STATE", "SYNCED", "APPLIED", "ROWS", "MEMORY",
                  "STAGED", "FREE MEMORY", "FREE DISK", "SHARE", "MS/PUSH"}};
  for (const pb::ServerStatus& server : status.servers()) {
    const bool is_measured = server.free_memory_bytes() + server.free_disk_bytes() > 0;
    table.push_back(
        {server.name(), server.address(),
         server.zone().empty() ? server.machine() : server.zone() + "/" + server.machine(),
         server.state(),
         fmt::format("{}/{}", server.synced_replica_count(), server.replica_count()),
         std::to_string(server.applied_index()), base::format_count(server.row_count()),
         format_bytes(server.table_bytes()), format_bytes(server.staged_bytes()),
         is_measured ? format_bytes(server.free_memory_bytes()) : "-",
         is_measured ? format_bytes(server.free_disk_bytes()) : "-",
         fmt::format("{:.0f}%", 100 * server.share()),
         fmt::format("{:.1f}", 1000 * server.push_latency_seconds())});
  }
  // Shorter names first, so that server-9 precedes server-10.
  std::ranges::sort(table.begin() + 1, table.end(), {},
                    [](const auto& row) { return std::pair(row[0].size(), row[0]); });
  return table;
}

Table make_worker_table(const pb::JobStatus& status, bool lists_all_workers) {
  Table table = {{"WORKER", "STATE", "CLOCK", "PARTITIONS", "UNITS", "SECONDS/UNIT"}};
  for (const pb::WorkerStatus& worker : status.workers()) {
    const bool is_healthy = worker.state() == "running" || worker.state() == "idle";
    if (!lists_all_workers && (is_healthy || table.size() > kMaxUnhealthyWorkerCount)) continue;
    table.push_back({worker.name(), worker.state(), std::to_string(worker.clock()),
                     std::to_string(worker.partition_count()),
                     std::to_string(worker.committed_unit_count()),
                     fmt::format("{:.3f}", worker.unit_seconds())});
  }
  return table;
}

}  // namespace

std::string format_status_text(const pb::JobStatus& status, bool lists_all_workers) {
  Table summary;
  if (status.phase() == pb::PHASE_NO_JOB) {
    summary.push_back({"Job", "none; start one with `spotps submit`"});
    summary.push_back({"Workers", summarize_workers(status)});
  } else {
    add_job_rows(status, summary);
  }
  std::string heading = "Queue";
  for (const pb::QueuedJob& job : status.queued_jobs()) {
    summary.push_back(
        {std::exchange(heading, ""),
         fmt::format("{}, for {}", job.output(), base::format_seconds(job.waited_seconds()))});
  }
  add_resource_rows(status, summary);
  summary.push_back(
      {"Coordinator", fmt::format("{}, term {}, log index {}; {} of {} live",
                                  status.active_coordinator(), status.term(), status.log_index(),
                                  status.live_coordinator_count(), status.coordinator_count())});
  for (const auto& [address, error] : status.coordinator_disk_errors()) {
    summary.push_back({"Disk", fmt::format("coordinator {}: {}", address, error)});
  }
  add_event_rows(status, summary);
  std::string text = format_table(summary);
  for (const Table& table :
       {make_server_table(status), make_worker_table(status, lists_all_workers)}) {
    if (table.size() > 1) text += '\n' + format_table(table);
  }
  return text;
}

}  // namespace spotps::cli
