#include <spdlog/spdlog.h>

#include "base/directory_lock.h"
#include "base/file_system.h"
#include "cli/command.h"
#include "cli/heap_retention.h"
#include "cli/job_options.h"
#include "cli/submitter_options.h"
#include "protocol/job_state.h"
#include "protocol/restored_job.h"
#include "rpc/timing.h"
#include "submit/job_errors.h"
#include "submit/output/job_output.h"
#include "submit/output/mount_watchdog.h"
#include "submit/publication/published_job.h"
#include "submit/queue_ticket.h"
#include "submit/resume/job_resume.h"
#include "submit/resume/model_identity.h"
#include "submit/run_job.h"
#include "submit/snapshots/restore.h"
#include "submit/training/init_model.h"

namespace spotps::cli {
namespace {

struct SubmitOptions {
  SubmissionOptions submission;
  submit::JobOptions job;
  submit::SubmitterOptions run;
};

Result<pb::JobSpec> resume_spec(const submit::JobCommand& command, const pb::JobReply& job) {
  return submit::make_resumed_spec(command, job.spec(), job.phase() == pb::PHASE_SEALED);
}

// A new job is planned while no coordinator answers. Its errors count only once it is known that
// the cluster has no job to resume.
Result<pb::JobSpec> make_spec(const submit::JobCommand& command) {
  ASSIGN_OR_RETURN(const auto restored_spec, submit::plan_restore_on_cluster(command));
  if (restored_spec) return *restored_spec;
  submit::SubmitterOptions first_contact = command.run;
  if (command.run.job_id == 0) {
    first_contact.outage_timeout = std::min(first_contact.outage_timeout, rpc::kReplyTimeout);
  }
  Result<pb::JobReply> job = submit::fetch_latest_job(first_contact);
  if (job.ok() && protocol::is_unfinished(job->phase())) return resume_spec(command, *job);
  if (command.run.job_id != 0) {
    return job.ok() ? submit::check_may_start_job(command.run) : job.status();
  }
  while (true) {
    submit::SubmitterOptions run = command.run;
    const Status selection_status = submit::select_last_init_model(run);
    Result<pb::JobSpec> spec =
        selection_status.ok() ? submit::plan_command({command.job, run, command.scratch_directory})
                              : selection_status;
    if (job.ok() && (!spec.ok() || run.init_model_pattern.empty())) return spec;
    if (!spec.ok()) {
      spdlog::warn("{}; waiting for a coordinator, which may have a job to resume",
                   spec.status().message());
    }
    job = submit::fetch_latest_job(command.run);
    RETURN_IF_ERROR(job.status());
    if (protocol::is_unfinished(job->phase())) return resume_spec(command, *job);
    if (!spec.ok()) return spec;
    // Another job may have published its model during the planning, or do so before the submission.
    spec->set_previous_job_id(job->spec().job_id());
    ASSIGN_OR_RETURN(const bool is_current, submit::has_last_init_model(run));
    if (is_current) return spec;
  }
}

// Returns whether a duplicate of this command has submitted its restored job before spec.
Result<bool> is_restored_by_other_command(const submit::SubmitterOptions& run,
                                          const pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(const pb::JobReply job, submit::fetch_latest_job(run));
  return protocol::is_unfinished(job.phase()) && job.spec().job_id() != spec.previous_job_id() &&
         protocol::get_original_job_id(job.spec()) == protocol::get_original_job_id(spec);
}

Status submit_job(const SubmitOptions& options) {
  ASSIGN_OR_RETURN(submit::SubmitterOptions run,
                   apply_submission_options(options.submission, options.run));
  // The blocked thread cannot return. The job is kept, as after a kill.
  run.on_hung_output = [](const Status& error) { std::_Exit(report_error("submit", error)); };
  std::optional<submit::MountWatchdog> watchdog(std::in_place, run);
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(run.output_directory));
  ASSIGN_OR_RETURN(const base::DirectoryLock lock,
                   base::DirectoryLock::acquire(run.output_directory, kOutputLockTimeout));
  ASSIGN_OR_RETURN(const bool has_model, submit::inspect_output(run));
  ASSIGN_OR_RETURN(run.command_identity, submit::identify_command(options.job, run, ""));
  run.scratch_directory = run.output_directory + "/converted-input";
  if (has_model) return submit::confirm_published_model(run).status();
  std::optional<submit::QueueTicket> ticket;
  if (options.submission.waits_in_queue && run.job_id == 0) ticket.emplace(run);
  run.on_status = [&](const pb::JobStatus&) {
    watchdog.reset();  // The training needs no output, and the export has its own watchdog.
    ticket.reset();
  };
  const auto may_resume = [&](const pb::JobReply& job) {
    options.job.input.listings->clear();
    const Status status = resume_spec({options.job, run, run.scratch_directory}, job).status();
    return status.code() != submit::kOtherJobUnfinished;
  };
  Status status;
  // A command without --queue may take the cluster during the planning.
  do {
    if (ticket) RETURN_IF_ERROR(ticket->wait_for_turn(may_resume));
    options.job.input.listings->clear();  // --data may have changed during a wait.
    const Result<pb::JobSpec> spec = make_spec({options.job, run, run.scratch_directory});
    if (!spec.ok() && !(ticket && spec.status().code() == submit::kOtherJobUnfinished))
      return spec.status();
    status = spec.ok() ? submit::run_job(run, *spec) : Status(submit::kPlanOutdated, "");
    if (status.code() == submit::kPlanOutdated && spec.ok() && run.restores_snapshot) {
      ASSIGN_OR_RETURN(const bool is_restored, is_restored_by_other_command(run, *spec));
      run.restores_snapshot = !is_restored;
    }
  } while (status.code() == submit::kPlanOutdated);
  RETURN_IF_ERROR(status);
  return base::get_posix_file_system().remove_path(run.scratch_directory);
}

}  // namespace

void add_submit_command(CLI::App& app) {
  const auto options = std::make_shared<SubmitOptions>();
  CLI::App& command = *app.add_subcommand(
      "submit", "Run a job on an existing cluster and export its model; repeat it to reattach");
  add_submission_options(command, options->submission);
  add_job_options(command, options->job);
  add_submitter_options(command, options->run);
  set_command_action(command, [options] {
    retain_whole_heap();
    return submit_job(*options);
  });
}

}  // namespace spotps::cli
