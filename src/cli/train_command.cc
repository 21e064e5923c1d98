#include <spdlog/spdlog.h>

#include <filesystem>
#include <thread>

#include "cli/checkpoint_option.h"
#include "cli/command.h"
#include "cli/dashboard_option.h"
#include "cli/heap_retention.h"
#include "cli/job_options.h"
#include "cli/launcher/local_cluster.h"
#include "cli/launcher/train_state.h"
#include "cli/outage_option.h"
#include "cli/submitter_options.h"
#include "net/socket_owner.h"
#include "object_store/retry_policy.h"
#include "protocol/job_state.h"
#include "submit/job_errors.h"
#include "submit/output/job_output.h"
#include "submit/output/snapshot_store.h"
#include "submit/planning/job_settings.h"
#include "submit/run_job.h"

namespace spotps::cli {
namespace {

struct TrainArguments {
  submit::JobOptions job;
  submit::SubmitterOptions run;
  LaunchOptions launch;
  std::string dashboard_address = "127.0.0.1:0";
};

Status validate_arguments(const TrainArguments& arguments) {
  if (arguments.job.model != "custom" && !arguments.launch.worker_command.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--worker-command requires --model custom, not --model {}",
                      arguments.job.model);
  }
  if (arguments.run.output_directory.empty())
    return {ErrorCode::kInvalidArgument, "--output is empty"};
  RETURN_IF_ERROR(submit::validate_job_options(arguments.job).status());
  if (arguments.launch.zone_count > arguments.job.server_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--zones is {}; expected at most --servers, which is {}",
                      arguments.launch.zone_count, arguments.job.server_count);
  }
  return validate_dashboard_address(arguments.dashboard_address);
}

void exclude_other_users(LaunchOptions& launch) {
  if (launch.uses_tls) return;
  if (const Status status = net::restrict_peers_to_owner(); !status.ok()) {
    spdlog::warn("using --tls to keep other users out: {}", status.message());
    launch.uses_tls = true;
  }
}

Status run_on_local_cluster(TrainArguments& arguments, TrainState& state) {
  const LaunchOptions& launch = arguments.launch;
  submit::SubmitterOptions& run = arguments.run;
  const std::unique_ptr<LocalCluster> cluster = std::move(state.cluster);
  cluster->begin_job();
  run.cluster = {get_coordinator_addresses(launch.layout),
                 get_credentials_directory(launch, "operator")};
  spdlog::info("{} servers, {} workers, --coordinators {}", launch.layout.server_count,
               launch.worker_count, fmt::join(run.cluster.coordinators, ","));
  ASSIGN_OR_RETURN(const auto dashboard,
                   start_optional_dashboard(arguments.dashboard_address, run.cluster));
  run.owns_cluster = true;
  run.stop_token = cluster->get_stop_token();
  JobProgress& progress = cluster->get_progress();
  state.is_resumable = true;
  run.on_status = [&](const pb::JobStatus& status) {
    state.is_resumable = protocol::is_unfinished(status.phase());
    progress.committed_unit_count = status.committed_unit_count();
    progress.has_started = status.shard_count() > 0;
    progress.is_sealed = status.phase() == pb::PHASE_SEALED;
  };
  const Status job_status = submit::run_job(run, state.spec);
  progress.has_failed = !job_status.ok();
  if (job_status.ok()) state.is_resumable = false;
  if (dashboard && !run.stop_token.stop_requested()) dashboard->wait_for_open_pages();
  // Deleting the files and ending the processes each take a while, so they overlap. The caller
  // removes what is left. A user's workers may still need the credentials.
  std::jthread remover;
  if (job_status.ok() && launch.worker_command.empty()) {
    remover = std::jthread([&run] { static_cast<void>(remove_node_data(run.output_directory)); });
  }
  const Status cluster_status = cluster->stop();
  // The workers of a paused job exit, which is a consequence and not the cause.
  const bool has_job_outcome = !state.is_resumable || job_status.code() == submit::kJobPaused;
  return cluster_status.ok() || has_job_outcome ? job_status : cluster_status;
}

Status run_train(TrainArguments& arguments) {
  RETURN_IF_ERROR(validate_arguments(arguments));
  exclude_other_users(arguments.launch);
  std::error_code error;
  submit::SubmitterOptions& run = arguments.run;
  object_store::set_outage_timeout(std::chrono::milliseconds(arguments.launch.outage_timeout_ms));
  RETURN_IF_ERROR(submit::resolve_output(run));
  run.output_directory = std::filesystem::weakly_canonical(
      std::filesystem::absolute(run.output_directory, error), error);
  if (error) return make_errno_error("resolve", "--output");
  run.discard_instruction =
      fmt::format("delete {} and any {}", get_state_directory(run.output_directory),
                  submit::SnapshotStore(run).locate_snapshot(""));
  LaunchOptions& launch = arguments.launch;
  launch.output_directory = run.output_directory;
  // The workers of a custom model can also be started elsewhere.
  const bool has_workers = arguments.job.model != "custom" || !launch.worker_command.empty();
  launch.worker_count = has_workers ? arguments.job.worker_count : 0;
  ASSIGN_OR_RETURN(TrainState state, open_train_state(arguments.job, run, launch));
  if (state.is_published) return {};
  Status status = run_on_local_cluster(arguments, state);
  if (!state.is_resumable) {
    // The model is complete even if these files remain.
    const Status removal_status = remove_train_state(run.output_directory);
    if (!removal_status.ok()) spdlog::warn("{}", removal_status.message());
  }
  return status;
}

}  // namespace

void add_train_command(CLI::App& app) {
  auto arguments = std::make_shared<TrainArguments>();
  CLI::App& command = *app.add_subcommand(
      "train", "Run a job on a cluster of local processes and export the model");
  add_job_options(command, arguments->job);
  add_submitter_options(command, arguments->run);
  add_dashboard_option(command, arguments->dashboard_address);
  constexpr const char* kGroup = "Local cluster";
  LaunchOptions& launch = arguments->launch;
  command
      .add_option("--worker-command", launch.worker_command,
                  "With --model custom: each worker's shell command")
      ->group(kGroup);
  command
      .add_option("--restart-delay-ms", launch.restart_delay_ms,
                  "Delay before a process that died is restarted; -1 for never")
      ->check(CLI::Range(-1, std::numeric_limits<int>::max()))
      ->capture_default_str()
      ->group(kGroup);
  add_outage_timeout_option(command, launch.outage_timeout_ms)->group(kGroup);
  add_checkpoint_interval_option(command, launch.checkpoint_interval_ms)->group(kGroup);
  command
      .add_option("--coordinator-count", launch.layout.coordinator_count,
                  "With 1, the commit log has a single copy")
      ->check(CLI::IsMember({1, 3}))
      ->capture_default_str()
      ->group(kGroup);
  command
      .add_option("--zones", launch.zone_count,
                  "Puts the server, coordinator and worker with index i in zone i % N")
      ->type_name("N")
      ->check(CLI::Range(1U, protocol::kMaxServerCount))
      ->group(kGroup);
  // Off by default: loopback traffic does not leave the machine, and TLS costs throughput. Turn it
  // on if workers run as another user. See journal/credentials.md.
  command.add_flag("--tls", launch.uses_tls, "Require mutual TLS, with new credentials")
      ->group(kGroup);
  set_command_action(command, [arguments] {
    retain_whole_heap();
    return run_train(*arguments);
  });
}

}  // namespace spotps::cli
