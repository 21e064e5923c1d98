#include "client/job_status.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>

#include "protocol/job_state.h"
#include "protocol/worker_usage.h"

namespace spotps::client {
namespace {

// Earlier rates are those of the ramp.
constexpr double kMinEstimatedProgressFraction = 0.1;

// A custom job's units are of equal size, and its workers may count other examples than the rows.
bool has_example_estimate(const pb::JobStatus& status) {
  return status.estimated_example_count() > 0 && status.model() != "custom";
}

}  // namespace

std::string get_phase_name(pb::JobPhase phase) {
  return absl::AsciiStrToLower(absl::StripPrefix(pb::JobPhase_Name(phase), "PHASE_"));
}

uint64_t get_total_unit_count(const pb::JobStatus& status) {
  return static_cast<uint64_t>(status.clock_count()) * status.partition_count();
}

// The first units are smaller than the others, so the count of units overstates the progress. The
// estimate of examples is inexact, so it only ever lowers that figure.
double estimate_progress_fraction(const pb::JobStatus& status) {
  const double unit_fraction = static_cast<double>(status.committed_unit_count()) /
                               std::max<uint64_t>(get_total_unit_count(status), 1);
  if (!has_example_estimate(status) || unit_fraction == 1) return unit_fraction;
  return std::min(unit_fraction, static_cast<double>(status.totals().example_count()) /
                                     status.estimated_example_count());
}

std::optional<double> estimate_seconds_left(const pb::JobStatus& status) {
  if (status.phase() != pb::PHASE_RUNNING || status.min_clock() < 0 ||
      status.sustained_units_per_second() <= 0 ||
      estimate_progress_fraction(status) < kMinEstimatedProgressFraction) {
    return std::nullopt;
  }
  const double remaining_fraction = 1 - estimate_progress_fraction(status);
  if (has_example_estimate(status) && status.sustained_examples_per_second() > 0) {
    return remaining_fraction * status.estimated_example_count() /
           status.sustained_examples_per_second();
  }
  return remaining_fraction * get_total_unit_count(status) / status.sustained_units_per_second();
}

bool is_job_waiting(const pb::JobStatus& status) {
  return protocol::is_unfinished(status.phase()) && !status.wait_reason().empty();
}

std::string get_health(const pb::JobStatus& status) {
  if (is_job_waiting(status)) return "waiting";
  const bool has_failed_server = std::ranges::any_of(status.servers(), [](const auto& server) {
    return server.state() == "evicted" || (server.state() == "lost" && server.replica_count() > 0);
  });
  return has_failed_server || status.under_replicated_shard_count() > 0 ||
                 status.live_coordinator_count() < status.coordinator_count()
             ? "degraded"
             : "healthy";
}

protocol::Json convert_time_fractions_to_json(const pb::WorkerUsage& usage) {
  const double total_seconds = protocol::sum_activity_seconds(usage);
  protocol::Json fractions;
  for (const auto& [name, seconds] : protocol::list_activity_seconds(usage)) {
    fractions[name] = total_seconds > 0 ? seconds / total_seconds : 0;
  }
  return fractions;
}

std::string format_time_fractions(const protocol::Json& fractions) {
  std::string text;
  for (const auto& entry : fractions.items()) {
    text += fmt::format("{}{} {:.0f}%", text.empty() ? "" : ", ", entry.key(),
                        100 * entry.value().get<double>());
  }
  return text;
}

std::optional<WorkerCost> compute_worker_cost(const pb::JobStatus& status) {
  if (status.prices().on_demand() <= 0) return std::nullopt;
  const double worker_hours = status.counters().worker_seconds() / 3600;
  return WorkerCost{.spot = worker_hours * status.prices().spot(),
                    .on_demand = worker_hours * status.prices().on_demand()};
}

protocol::Json convert_cost_to_json(const pb::JobStatus& status) {
  const std::optional<WorkerCost> cost = compute_worker_cost(status);
  if (!cost) return nullptr;
  return {{"spot", cost->spot},
          {"on_demand", cost->on_demand},
          {"saved", cost->on_demand - cost->spot}};
}

protocol::Json convert_status_to_json(const pb::JobStatus& status) {
  protocol::Json json = protocol::convert_to_json(status);
  json["phase"] = get_phase_name(status.phase());
  // Scripts can rely on these objects before the first commit too.
  json["totals"] = protocol::convert_to_json(status.totals());
  for (const char* name : {"validation_totals", "init_model_totals"}) {
    if (json.contains(name)) json[name].erase("quality");  // validation_quality has its figures.
  }
  json["counters"] = protocol::convert_to_json(status.counters());
  if (status.counters().has_worker_usage())
    json["counters"]["worker_usage"].erase("latency_counts");
  json["recent_usage"] = protocol::convert_to_json(status.recent_usage());
  json["time_fractions"] = convert_time_fractions_to_json(status.recent_usage());
  json["health"] = get_health(status);
  json["total_unit_count"] = get_total_unit_count(status);
  json["progress_fraction"] = estimate_progress_fraction(status);
  const std::optional<double> seconds_left = estimate_seconds_left(status);
  json["seconds_left"] = seconds_left ? protocol::Json(*seconds_left) : protocol::Json();
  json["cost"] = convert_cost_to_json(status);
  return json;
}

}  // namespace spotps::client
