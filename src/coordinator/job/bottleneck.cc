#include "coordinator/job/bottleneck.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/text_format.h"
#include "protocol/worker_usage.h"

namespace spotps::coordinator {
namespace {

// Above this fraction of waiting, the job has more workers than it can use.
constexpr double kMaxWaitingFraction = 1.0 / 3;
// A server is an outlier if its latency exceeds both this multiple of the median and the minimum.
constexpr double kOutlierLatencyRatio = 3;
constexpr double kMinOutlierLatencySeconds = 0.01;
// Above this fraction of the workers' time in pulls and pushes, an outlier limits the job.
constexpr double kMaxOutlierWaitFraction = 0.2;

struct Diagnosis {
  std::string bottleneck;
  std::string advice;
};

// Returns an empty string unless slowest_server is an outlier.
std::string describe_outlier_server(const pb::JobStatus& status) {
  std::vector<double> latencies;
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.push_latency_seconds() > 0) latencies.push_back(server.push_latency_seconds());
  }
  if (latencies.empty()) return "";
  std::ranges::sort(latencies);
  const double median = latencies[(latencies.size() - 1) / 2];
  if (latencies.back() < std::max(kOutlierLatencyRatio * median, kMinOutlierLatencySeconds))
    return "";
  return fmt::format(
      "Server {} takes {:.0f} ms per push, against a median of {:.0f} ms. Repair or drain it.",
      status.slowest_server(), 1000 * latencies.back(), 1000 * median);
}

// Follows useful_worker_count, so that the two never disagree.
const char* advise_on_workers(const pb::JobStatus& status) {
  if (status.useful_worker_count() > status.worker_count()) return " More workers would help.";
  if (status.useful_worker_count() < status.worker_count()) return " Fewer workers would do.";
  return " More workers would not help.";
}

Diagnosis make_diagnosis(const FleetLoad& load, const pb::JobStatus& status) {
  const Constraint constraint = load.constraint;
  const pb::WorkerUsage& usage = status.recent_usage();
  const double server_seconds = usage.pull_seconds() + usage.push_seconds();
  const bool is_remote =
      constraint == Constraint::kServers ||
      server_seconds + usage.commit_seconds() > usage.input_seconds() + usage.compute_seconds();
  const bool is_server_bound = is_remote && server_seconds >= usage.commit_seconds();
  const bool are_workers_saturated = load.needed_worker_count > status.worker_count();
  const bool has_surplus_workers = load.needed_worker_count < status.worker_count();
  const bool has_idle_workers =
      !are_workers_saturated &&
      ((constraint != Constraint::kWorkers && has_surplus_workers) ||
       usage.waiting_seconds() > kMaxWaitingFraction * protocol::sum_activity_seconds(usage));

  const std::string worker_advice = advise_on_workers(status);

  // Whatever the few attempts then spend their time on, faster ones would not help.
  if (constraint == Constraint::kInput && !are_workers_saturated) {
    return {"input",
            "Workers are blocked while they read input. Faster storage would help, or more workers "
            "if each one's network is the limit."};
  }
  if (constraint == Constraint::kInput) {
    return {"input", "Workers are busy parsing input." + worker_advice};
  }
  // This fault also makes the unaffected workers wait, so it precedes the limits.
  const bool is_server_wait_long =
      is_server_bound ||
      server_seconds > kMaxOutlierWaitFraction * protocol::sum_activity_seconds(usage);
  if (std::string advice = describe_outlier_server(status);
      is_server_wait_long && !advice.empty()) {
    return {"servers", std::move(advice)};
  }
  if (has_idle_workers && constraint == Constraint::kRamp) {
    return {"ramp",
            "Few units may be in flight at the start and the end of a job. Fewer workers would do "
            "for now."};
  }
  if (is_server_bound) {
    return {"servers",
            fmt::format("Workers wait for all servers or for the network, at {}B/s. More servers "
                        "or a faster network would help.{}",
                        base::format_count(usage.sent_bytes() + usage.received_bytes()),
                        worker_advice)};
  }
  if (is_remote) {
    return {"commit",
            "Workers wait for commits. Faster coordinator disks or larger units would help." +
                worker_advice};
  }
  if (has_idle_workers) {
    return {
        "staleness",
        "The staleness bound or the limit on units in flight leaves workers idle." + worker_advice};
  }
  return {"compute", "Workers are busy computing." + worker_advice};
}

}  // namespace

void diagnose_bottleneck(const FleetLoad& load, const std::string& grant_pause_reason,
                         pb::JobStatus& status) {
  if (status.worker_count() == 0 || status.min_clock() < 0 || !status.has_recent_usage()) return;
  Diagnosis diagnosis =
      grant_pause_reason.empty()
          ? make_diagnosis(load, status)
          : Diagnosis{"servers", fmt::format("No units are granted: {}.", grant_pause_reason)};
  status.set_bottleneck(std::move(diagnosis.bottleneck));
  status.set_advice(std::move(diagnosis.advice));
}

}  // namespace spotps::coordinator
