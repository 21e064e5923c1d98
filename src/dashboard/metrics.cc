#include "dashboard/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>
#include <vector>

#include "client/job_status.h"
#include "protocol/worker_usage.h"

namespace spotps::dashboard {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricList {
 public:
  // A name that ends in _total is a counter, and any other a gauge. The series of one name must be
  // added consecutively.
  void add_series(const std::string& name, const char* help, double value, Labels labels = {}) {
    if (families_.empty() || families_.back().name != "spotps_" + name) {
      const auto type = name.ends_with("_total") ? prometheus::MetricType::Counter
                                                 : prometheus::MetricType::Gauge;
      families_.push_back({.name = "spotps_" + name, .help = help, .type = type});
    }
    prometheus::ClientMetric& series = families_.back().metric.emplace_back();
    series.label = std::move(labels);
    series.counter.value = value;
    series.gauge.value = value;
  }

  std::string serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_job_metrics(const pb::JobStatus& status, MetricList& metrics) {
  metrics.add_series("job_info", "The job's identity.", 1,
                     {{"job_id", std::to_string(status.job_id())}, {"model", status.model()}});
  for (int phase = pb::JobPhase_MIN; phase <= pb::JobPhase_MAX; ++phase) {
    metrics.add_series("job_phase", "1 for the job's current phase.", status.phase() == phase,
                       {{"phase", client::get_phase_name(static_cast<pb::JobPhase>(phase))}});
  }
  metrics.add_series("job_waiting", "1 while the job cannot advance.",
                     client::is_job_waiting(status));
  metrics.add_series("coordinators", "Configured coordinators.", status.coordinator_count());
  metrics.add_series("live_coordinators",
                     "The active coordinator and its standbys, if their etcd members work.",
                     status.live_coordinator_count());
  metrics.add_series("coordinator_disk_errors", "Coordinators with a full disk.",
                     status.coordinator_disk_errors_size());
  metrics.add_series("term", "Grows with each coordinator failover.", status.term());
  metrics.add_series("log_index", "Batches in the commit log.", status.log_index());
  metrics.add_series("progress_ratio", "The committed share of the work.",
                     client::estimate_progress_fraction(status));
  metrics.add_series("min_clock", "The lowest incomplete clock.", status.min_clock());
  metrics.add_series("clocks", "Clocks in the job.", status.clock_count());
  metrics.add_series("units", "Units in the job.", client::get_total_unit_count(status));
  metrics.add_series("committed_units_total", "Committed units.", status.committed_unit_count());
  const pb::UnitMetrics& totals = status.totals();
  metrics.add_series("examples_total", "Examples in committed units.", totals.example_count());
  metrics.add_series("bad_rows_total", "Skipped malformed rows.", totals.bad_row_count());
  metrics.add_series("examples_per_second", "Recent throughput.", status.examples_per_second());
  metrics.add_series("loss", "Recent training loss per example.", status.recent_loss());
}

void add_quality_metrics(const pb::JobStatus& status, MetricList& metrics) {
  const auto add_family = [&](const char* name, const char* help, auto has_figure,
                              auto get_figure) {
    for (const auto& [rows, labels] : {std::pair("recent", &status.recent_quality()),
                                       std::pair("progressive", &status.progressive_quality()),
                                       std::pair("validation", &status.validation_quality())}) {
      for (int index = 0; index < labels->size(); ++index) {
        if (!std::invoke(has_figure, labels->at(index))) continue;
        Labels series_labels = {{"rows", rows}, {"label_index", std::to_string(index)}};
        if (index < status.label_names_size())
          series_labels.push_back({"label", status.label_names(index)});
        metrics.add_series(name, help, std::invoke(get_figure, labels->at(index)),
                           std::move(series_labels));
      }
    }
  };
  using Figures = pb::QualityFigures;
  add_family("log_loss", "Log-loss of the predictions.", &Figures::has_log_loss,
             &Figures::log_loss);
  add_family("auc", "Area under the ROC curve.", &Figures::has_auc, &Figures::auc);
  add_family("calibration_ratio", "Predicted over actual clicks.", &Figures::has_calibration,
             &Figures::calibration);
}

void add_worker_metrics(const pb::JobStatus& status, MetricList& metrics) {
  std::map<std::string, int> counts_by_state = {{"running", 0}, {"idle", 0},     {"slow", 0},
                                                {"stalled", 0}, {"excluded", 0}, {"draining", 0}};
  for (const pb::WorkerStatus& worker : status.workers()) ++counts_by_state[worker.state()];
  for (const auto& [state, count] : counts_by_state) {
    metrics.add_series("workers", "Connected workers.", count, {{"state", state}});
  }
  metrics.add_series("useful_workers", "Workers beyond which the job would be no faster.",
                     status.useful_worker_count());
  metrics.add_series("queued_jobs", "Commands that wait for the cluster.",
                     status.queued_jobs_size());
  metrics.add_series("excluded_workers", "Excluded workers, including recently exited ones.",
                     status.excluded_worker_count());
  const pb::JobCounters& counters = status.counters();
  metrics.add_series("revocations_total", "Workers lost or drained.", counters.revocation_count());
  metrics.add_series("reassignments_total",
                     "Times that the work of a lost or stalled worker moved.",
                     counters.reassignment_count());
  metrics.add_series("rejected_pushes_total", "Late pushes.", counters.rejected_push_count());
  metrics.add_series("backup_attempts_total", "Backup attempts.", counters.backup_attempt_count());
  metrics.add_series("repeated_attempts_total", "Attempts that started and did not commit.",
                     counters.repeated_attempt_count());
  metrics.add_series("worker_seconds_total", "Workers' connected time.", counters.worker_seconds());
  metrics.add_series("max_reassignment_seconds", "The slowest reassignment.",
                     counters.max_reassignment_seconds());
  metrics.add_series("max_clock_stall_seconds", "The longest time that min_clock did not advance.",
                     counters.max_clock_stall_seconds());
  if (const auto cost = client::compute_worker_cost(status)) {
    constexpr const char* kHelp = "The workers' connected time at each given price.";
    metrics.add_series("worker_cost_total", kHelp, cost->spot, {{"price", "spot"}});
    metrics.add_series("worker_cost_total", kHelp, cost->on_demand, {{"price", "on_demand"}});
  }
}

void add_usage_metrics(const pb::JobStatus& status, MetricList& metrics) {
  for (const char* name : {"input", "compute", "servers", "commit", "staleness", "ramp"}) {
    metrics.add_series("bottleneck", "1 for what limits the job.", status.bottleneck() == name,
                       {{"bottleneck", name}});
  }
  const pb::WorkerUsage& usage = status.counters().worker_usage();
  for (const auto& [name, seconds] : protocol::list_activity_seconds(usage)) {
    metrics.add_series("worker_activity_seconds_total", "Workers' wall time.", seconds,
                       {{"activity", name}});
  }
  metrics.add_series("worker_cpu_seconds_total", "Workers' CPU time.", usage.cpu_seconds());
  metrics.add_series("worker_sent_bytes_total", "Payloads sent to servers.", usage.sent_bytes());
  metrics.add_series("worker_received_bytes_total", "Payloads received from servers.",
                     usage.received_bytes());
  metrics.add_series("worker_cross_zone_bytes_total",
                     "Payloads exchanged with servers of other zones.", usage.cross_zone_bytes());
}

void add_server_metrics(const pb::JobStatus& status, MetricList& metrics) {
  metrics.add_series("shards", "Virtual shards.", status.shard_count());
  metrics.add_series("under_replicated_shards", "Shards that lack a copy after a failure.",
                     status.under_replicated_shard_count());
  metrics.add_series("moving_shards", "Shards with a replica that moves between live servers.",
                     status.moving_shard_count());
  const auto add_for_servers = [&](const char* name, const char* help, auto get_value) {
    for (const pb::ServerStatus& server : status.servers()) {
      metrics.add_series(name, help, std::invoke(get_value, server), {{"server", server.name()}});
    }
  };
  using Server = pb::ServerStatus;
  add_for_servers("server_live", "1 if the server is live.",
                  [](const Server& server) { return server.state() == "live"; });
  add_for_servers("server_replicas", "Replicas placed on the server.", &Server::replica_count);
  add_for_servers("server_synced_replicas", "Synced replicas.", &Server::synced_replica_count);
  add_for_servers("server_applied_index", "The lowest applied log index.", &Server::applied_index);
  add_for_servers("server_rows", "Rows in the server's replicas.", &Server::row_count);
  add_for_servers("server_table_bytes", "Memory of the row tables.", &Server::table_bytes);
  add_for_servers("server_staged_bytes", "Staged updates not yet applied.", &Server::staged_bytes);
  add_for_servers("server_share_ratio", "Share of an even number of replicas.", &Server::share);
  add_for_servers("server_push_latency_seconds", "Recent mean latency of a push.",
                  &Server::push_latency_seconds);
  add_for_servers("server_slowest", "1 for the highest push latency.",
                  [&](const Server& server) { return server.name() == status.slowest_server(); });
  add_for_servers("server_cpu_seconds_total", "CPU time of the process.", &Server::cpu_seconds);
  // A server without a job has measured neither.
  const auto add_free_space = [&](const char* name, const char* help, auto get_value) {
    for (const Server& server : status.servers()) {
      if (server.free_memory_bytes() + server.free_disk_bytes() == 0) continue;
      metrics.add_series(name, help, std::invoke(get_value, server), {{"server", server.name()}});
    }
  };
  add_free_space("server_free_memory_bytes", "Free memory.", &Server::free_memory_bytes);
  add_free_space("server_free_disk_bytes", "Free disk space.", &Server::free_disk_bytes);
  add_for_servers("server_exhausted", "1 if it is out of memory, disk space or file descriptors.",
                  [](const Server& server) { return !server.exhausted_resource().empty(); });
  add_for_servers("server_has_error", "1 if it was lost or evicted in this term.",
                  [](const Server& server) { return !server.last_error().empty(); });
}

}  // namespace

std::string format_metrics(const Result<pb::JobStatus>& status) {
  MetricList metrics;
  metrics.add_series("coordinator_up", "1 if an active coordinator answers.", status.ok());
  if (status.ok()) {
    add_job_metrics(*status, metrics);
    add_quality_metrics(*status, metrics);
    add_worker_metrics(*status, metrics);
    add_usage_metrics(*status, metrics);
    add_server_metrics(*status, metrics);
  }
  return metrics.serialize();
}

}  // namespace spotps::dashboard
