#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "cli/command.h"
#include "cli/status_text.h"
#include "cli/submitter_options.h"
#include "cli/text_output.h"
#include "client/job_status.h"
#include "client/replica_check.h"
#include "protocol/job_state.h"
#include "rpc/timing.h"

namespace spotps::cli {
namespace {

struct RequestOptions {
  ConnectionOptions connection;
  double timeout_seconds = 5;

  base::Duration get_timeout() const { return base::from_seconds(timeout_seconds); }
};

struct StatusOptions : RequestOptions {
  bool prints_json = false;
  bool lists_workers = false;
  bool compares_replicas = false;
};

struct CancelOptions : RequestOptions {
  uint64_t job_id = 0;
};

struct DrainOptions : RequestOptions {
  std::string server_name;
  bool returns_at_once = false;
};

void add_request_options(CLI::App& command, RequestOptions& options) {
  add_connection_options(command, options.connection);
  command.add_option("--timeout-seconds", options.timeout_seconds, "Timeout of each request")
      ->capture_default_str()
      ->check(make_number_validator(0.01));
}

Status print_status(const StatusOptions& options) {
  const client::ClusterAccess cluster = get_cluster_access(options.connection);
  ASSIGN_OR_RETURN(const auto client, client::OperatorClient::create(cluster));
  ASSIGN_OR_RETURN(const pb::JobStatus status, client->fetch_status(true, options.get_timeout()));
  protocol::Json json = client::convert_status_to_json(status);
  std::string text = format_status_text(status, options.lists_workers);
  client::ReplicaComparison comparison;
  if (options.compares_replicas) {
    ASSIGN_OR_RETURN(const pb::JobReply job, client->fetch_job(0, options.get_timeout()));
    ASSIGN_OR_RETURN(comparison, client::compare_replicas(cluster, job, options.get_timeout()));
    json["replica_comparison"] = {{"matching_shard_count", comparison.matching_shard_count},
                                  {"differing_shards", comparison.differing_shards},
                                  {"uncompared_shards", comparison.uncompared_shards}};
    text += fmt::format("\nReplica digests: {} shards match, {} differ, {} could not be compared\n",
                        comparison.matching_shard_count, comparison.differing_shards.size(),
                        comparison.uncompared_shards.size());
  }
  RETURN_IF_ERROR(exit_if_output_closed(
      write_standard_output(options.prints_json ? protocol::format_json(json) : text)));
  if (comparison.differing_shards.empty()) return {};
  return make_error(ErrorCode::kDataLoss, "the replicas of shards {} differ",
                    fmt::join(comparison.differing_shards, ", "));
}

Status cancel_job(const CancelOptions& options) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(get_cluster_access(options.connection)));
  ASSIGN_OR_RETURN(pb::JobReply job, client->fetch_job(options.job_id, options.get_timeout()));
  const uint64_t job_id = job.spec().job_id();
  if (protocol::is_unfinished(job.phase())) {
    ASSIGN_OR_RETURN(
        job, client->control_job(job_id, client::make_control_request(pb::ControlRequest::CANCEL),
                                 options.get_timeout()));
  }
  if (job.phase() == pb::PHASE_CANCELLED) {
    spdlog::info("job {} is cancelled", job_id);
    if (job.is_publishing()) spdlog::warn("its model was being published and may exist");
    return {};
  }
  if (job_id == 0) return {ErrorCode::kFailedPrecondition, "there is no job to cancel"};
  return make_error(ErrorCode::kFailedPrecondition,
                    "there is no job to cancel: job {} has ended in phase {}", job_id,
                    client::get_phase_name(job.phase()));
}

size_t count_target_machines(const pb::JobStatus& status) {
  std::set<std::string_view> machines;
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.state() == "live" || server.state() == "evicted") machines.insert(server.machine());
  }
  return machines.size();
}

Status wait_until_drained(client::OperatorClient& client, const DrainOptions& options) {
  // Servers count as lost for a moment after a failover.
  base::Duration shortage_duration{};
  for (int64_t logged_replica_count = -1;;) {
    ASSIGN_OR_RETURN(const pb::JobStatus status, client.fetch_status(false, options.get_timeout()));
    const auto server =
        std::ranges::find(status.servers(), options.server_name, &pb::ServerStatus::name);
    if (!protocol::is_unfinished(status.phase()) || server == status.servers().end() ||
        server->state() == "drained") {
      spdlog::info("{} holds no data that a job needs and can be stopped", options.server_name);
      return {};
    }
    if (server->state() == "live" || server->state() == "evicted") {
      return make_error(ErrorCode::kAborted, "{} restarted, which ended its drain",
                        options.server_name);
    }
    const size_t machine_count = count_target_machines(status);
    shortage_duration = machine_count < status.replica_count()
                            ? shortage_duration + rpc::kPollInterval
                            : base::Duration::zero();
    if (shortage_duration >= rpc::kReassignmentDeadline) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} must keep running: other live servers remain on {} machine, and {} are "
                        "required. Its drain continues once a server starts",
                        options.server_name, machine_count, status.replica_count());
    }
    if (std::exchange(logged_replica_count, server->replica_count()) != server->replica_count()) {
      spdlog::info("{} is {} and has {} replicas; {} shards are moving", options.server_name,
                   server->state(), server->replica_count(), status.moving_shard_count());
    }
    RETURN_IF_ERROR(client.sleep_for(rpc::kPollInterval));
  }
}

// Repeats the request while the coordinator cannot tell which servers remain.
Status start_drain(client::OperatorClient& client, const DrainOptions& options) {
  pb::Message request;
  request.mutable_drain_server_request()->set_name(options.server_name);
  for (base::Duration wait_time{};; wait_time += rpc::kPollInterval) {
    // A timeout has the same error code as that refusal, but ends the command.
    RETURN_IF_ERROR(client.fetch_status(false, options.get_timeout()).status());
    Status status =
        client.call_coordinator(request, pb::Message::kJobReply, options.get_timeout()).status();
    if (status.code() != ErrorCode::kUnavailable || wait_time >= rpc::kReassignmentDeadline) {
      return status;
    }
    if (wait_time == base::Duration::zero()) spdlog::info("waiting: {}", status.message());
    RETURN_IF_ERROR(client.sleep_for(rpc::kPollInterval));
  }
}

Status drain_server(const DrainOptions& options) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(get_cluster_access(options.connection)));
  RETURN_IF_ERROR(start_drain(*client, options));
  return options.returns_at_once ? Status() : wait_until_drained(*client, options);
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *app.add_subcommand("status", "Show the state of a cluster and its job");
  add_request_options(command, *options);
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.add_flag("--list-workers", options->lists_workers, "List every worker in the text");
  command.add_flag("--compare-replicas", options->compares_replicas,
                   "Compare the digests of each shard's replicas; fails if any differ");
  set_command_action(command, [options] { return print_status(*options); });
}

void add_cancel_command(CLI::App& app) {
  const auto options = std::make_shared<CancelOptions>();
  CLI::App& command = *app.add_subcommand("cancel", "End the current job and delete its work");
  add_request_options(command, *options);
  add_job_id_option(command, options->job_id, "Cancel only this job, as in `spotps status`");
  set_command_action(command, [options] { return cancel_job(*options); });
}

void add_drain_server_command(CLI::App& app) {
  const auto options = std::make_shared<DrainOptions>();
  CLI::App& command = *app.add_subcommand(
      "drain-server", "Move a server's replicas to the others and wait until it can be stopped");
  add_request_options(command, *options);
  command
      .add_option("--name,name", options->server_name, "The server's name, as in `spotps status`")
      ->required();
  command.add_flag("--no-wait", options->returns_at_once, "Return once the drain has started");
  set_command_action(command, [options] { return drain_server(*options); });
}

}  // namespace spotps::cli
