#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <thread>

#include "base/background_threads.h"
#include "cli/command.h"
#include "cli/connection_options.h"
#include "cli/heap_retention.h"
#include "models/builtin_worker.h"
#include "rpc/timing.h"
#include "spotps/worker.h"
#include "submit/background_task.h"
#include "submit/evaluation/worker_predictions.h"

namespace spotps::cli {
namespace {

constexpr int kMaxThreadCount = 512;
constexpr int kMinInputMemoryMib = 16;
constexpr int kMaxInputMemoryMib = 1 << 24;
// Sockets and TLS take about a fifth of the compute threads' CPU time.
constexpr uint32_t kThreadsPerNetworkThread = 4;
constexpr auto kDrainPollInterval = std::chrono::milliseconds(20);
constexpr auto kRejoinDelay = std::chrono::milliseconds(500);

struct WorkerArguments {
  ConnectionOptions connection;
  WorkerOptions worker{.max_run_length = UINT32_MAX};
  std::optional<uint32_t> thread_count;
  std::optional<uint32_t> compute_time_ms;
  uint32_t input_memory_mib = 0;
  int spot_notice_exit_status = 0;
  bool stays = false;
  uint32_t coordinator_timeout_ms = static_cast<uint32_t>(worker.coordinator_timeout.count());
};

// A worker calls the program's handler as well as its own.
std::atomic<bool> has_sigterm = false;
std::atomic<bool> is_joining = false;

// A signal may arrive before the new worker watches for it.
Result<Worker> connect_worker(WorkerOptions options) {
  options.check_interrupt = [] {
    return is_joining && has_sigterm ? Status(ErrorCode::kAborted, "interrupted") : Status();
  };
  is_joining = true;
  Result<Worker> worker = Worker::connect(options);
  is_joining = false;
  if (worker.ok() && has_sigterm) worker->drain();
  return worker;
}

// Trains, and predicts the submitter's validation rows before and after that.
Status run_job(Worker& worker, const WorkerOptions& options,
               const std::atomic<bool>& has_spot_notice) {
  pb::JobSpec spec;
  SPOTPS_CHECK(spec.ParseFromString(worker.get_job().serialized_spec));
  if (!submit::has_validating_workers(spec)) {
    return models::run_builtin_worker(worker, options.core_count);
  }
  const submit::SubmitterOptions cluster_options = {
      .cluster = {absl::StrSplit(options.coordinators, ','), options.credentials_directory}};
  const auto predict_rows = [&](const submit::SubmitterOptions& submitter_options,
                                submit::ModelVersion version) {
    submit::predict_validation_chunks(submitter_options, spec, version, options.core_count);
  };
  std::optional<submit::BackgroundTask<void>> initial_task;
  if (spec.load_unit_count() > 0) {
    initial_task.emplace(cluster_options, [&](const submit::SubmitterOptions& submitter_options) {
      predict_rows(submitter_options, submit::ModelVersion::kInitial);
    });
  }
  RETURN_IF_ERROR(models::run_builtin_worker(worker, options.core_count));
  // Its destructor abandons the current chunk, which the coordinator then reassigns.
  const submit::BackgroundTask<void> sealed_task(
      cluster_options, [&](const submit::SubmitterOptions& submitter_options) {
        predict_rows(submitter_options, submit::ModelVersion::kSealed);
      });
  while (!sealed_task.has_value() && !has_sigterm && !has_spot_notice)
    std::this_thread::sleep_for(kDrainPollInterval);
  return {};
}

// Follows the training of job_id. Returns once another job has started or this one has rows to
// validate, and at the latest after kMaxWaitTime. A join would connect to every server.
void wait_for_more_work(const WorkerOptions& options, uint64_t job_id,
                        const std::atomic<bool>& has_spot_notice) {
  constexpr auto kMaxWaitTime = std::chrono::seconds(30);
  const auto client = client::OperatorClient::create(
      {absl::StrSplit(options.coordinators, ','), options.credentials_directory});
  pb::Message request;
  request.set_job_id(job_id);
  request.mutable_chunk_request();  // The end of the connection releases any assigned chunk.
  const base::TimePoint deadline = std::chrono::steady_clock::now() + kMaxWaitTime;
  while (client.ok() && !has_sigterm && !has_spot_notice &&
         std::chrono::steady_clock::now() < deadline) {
    const Result<pb::Message> reply =
        (*client)->call_coordinator(request, pb::Message::kChunkReply, rpc::kReplyTimeout);
    if (!reply.ok() || !reply->chunk_reply().has_ended()) return;
    static_cast<void>((*client)->sleep_for(kRejoinDelay));
  }
}

// Returns only after a drain, or an error that the next job would not change.
Status serve_jobs(const WorkerOptions& options, const std::atomic<bool>& has_spot_notice) {
  std::string previous_error;
  for (; !has_sigterm && !has_spot_notice; std::this_thread::sleep_for(kRejoinDelay)) {
    Result<Worker> worker = connect_worker(options);
    Status status = worker.ok() ? run_job(*worker, options, has_spot_notice) : worker.status();
    if (status.ok()) {
      const uint64_t job_id = worker->get_job().job_id;
      worker = Status(ErrorCode::kAborted, "the session has ended");  // Frees its memory.
      wait_for_more_work(options, job_id, has_spot_notice);
    }
    if (status.ok() || status.code() == ErrorCode::kAborted) continue;
    // That code means that the job has failed, is paused or cancelled, or has an unreadable file
    // list.
    if (status.code() != ErrorCode::kFailedPrecondition ||
        (worker.ok() && worker->get_job().model == "custom")) {
      return status;
    }
    if (std::exchange(previous_error, status.message()) != status.message()) {
      spdlog::warn("{}; waiting for a job", status.message());
    }
  }
  return {};
}

Status run_worker(const WorkerArguments& arguments, std::atomic<bool>& has_spot_notice) {
  WorkerOptions options = arguments.worker;
  options.on_spot_notice = [&has_spot_notice] { has_spot_notice = true; };
  options.coordinators = fmt::to_string(fmt::join(arguments.connection.coordinator_addresses, ","));
  options.credentials_directory = arguments.connection.credentials_directory;
  options.coordinator_timeout = std::chrono::milliseconds(arguments.coordinator_timeout_ms);
  if (arguments.compute_time_ms) {
    options.compute_time = std::chrono::milliseconds(*arguments.compute_time_ms);
  }
  const uint32_t thread_count = arguments.thread_count.value_or(base::get_cpu_count());
  options.core_count = thread_count;
  options.input_memory_bytes = uint64_t{arguments.input_memory_mib} << 20;
  options.pipeline_depth = models::get_builtin_pipeline_depth(thread_count);
  options.network_thread_count = std::max(thread_count / kThreadsPerNetworkThread, 1U);
  std::signal(SIGTERM, [](int) { has_sigterm = true; });
  if (arguments.stays) return serve_jobs(options, has_spot_notice);
  while (true) {
    Result<Worker> worker = connect_worker(options);
    if (!worker.ok()) {
      return worker.status().code() == ErrorCode::kAborted ? Status() : worker.status();
    }
    Status status = run_job(*worker, options, has_spot_notice);
    // kAborted means that a resume has changed the job's spec, which a new session fetches.
    if (status.code() != ErrorCode::kAborted) return status;
  }
}

}  // namespace

void add_worker_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "worker", "Join a running job and train its built-in model. SIGTERM drains the worker.");
  const auto arguments = std::make_shared<WorkerArguments>();
  add_connection_options(command, arguments->connection);
  command
      .add_option("--name", arguments->worker.name,
                  "Name shown in status (default: <host name>:<pid>)")
      ->envname("SPOTPS_WORKER_NAME");
  command
      .add_option("--zone", arguments->worker.zone,
                  "Availability zone; the worker prefers to pull from its servers")
      ->envname("SPOTPS_ZONE");
  command
      .add_option("--threads", arguments->thread_count,
                  "Threads that read and compute (default: the cores that the process may use)")
      ->check(CLI::Range(1, kMaxThreadCount));
  command
      .add_option(
          "--input-memory-mib", arguments->input_memory_mib,
          "Memory for fetched and prepared input (default: half of what the process may use)")
      ->check(CLI::Range(kMinInputMemoryMib, kMaxInputMemoryMib));
  command.add_flag("--stay", arguments->stays,
                   "When the job ends, wait for the next instead of exiting");
  command.add_option("--compute-time-ms", arguments->compute_time_ms,
                     "Idle time added to each unit, to emulate a heavy model (default: the job's)");
  command
      .add_option("--coordinator-timeout-ms", arguments->coordinator_timeout_ms,
                  "Exit with an error after this long without an active coordinator")
      ->capture_default_str();
  command
      .add_option("--spot-notice", arguments->worker.spot_notice,
                  "Drain on the revocation notice of this cloud: aws, gcp or azure")
      ->envname("SPOTPS_SPOT_NOTICE");
  command
      .add_option("--spot-notice-address", arguments->worker.spot_notice_address,
                  "Base URL of the metadata service (default: the provider's own)")
      ->envname("SPOTPS_SPOT_NOTICE_ADDRESS");
  command
      .add_option("--spot-notice-exit-status", arguments->spot_notice_exit_status,
                  "Exit status after a notice, so that a service manager does not restart it")
      ->check(CLI::Range(0, 255))
      ->capture_default_str();
  set_command_action(command, [arguments] {
    configure_worker_memory();
    std::atomic<bool> has_spot_notice = false;
    Status status = run_worker(*arguments, has_spot_notice);
    if (status.ok() && has_spot_notice) throw CLI::RuntimeError(arguments->spot_notice_exit_status);
    return status;
  });
}

}  // namespace spotps::cli
