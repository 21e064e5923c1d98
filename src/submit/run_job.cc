#include "submit/run_job.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include "base/file_system.h"
#include "base/step_timer.h"
#include "base/text_format.h"
#include "client/job_status.h"
#include "data/parallel_scan.h"
#include "input/unit_layout.h"
#include "models/store/load_units.h"
#include "models/workload.h"
#include "protocol/job_state.h"
#include "protocol/restored_job.h"
#include "protocol/spec_version.h"
#include "submit/job_errors.h"
#include "submit/output/job_output.h"
#include "submit/output/mount_watchdog.h"
#include "submit/output/snapshot_store.h"
#include "submit/planning/job_command.h"
#include "submit/publication/job_files.h"
#include "submit/publication/job_results.h"
#include "submit/publication/published_job.h"
#include "submit/resume/job_upgrade.h"
#include "submit/snapshots/job_cleanup.h"
#include "submit/snapshots/restore.h"
#include "submit/snapshots/snapshot_writer.h"
#include "submit/training/divergence.h"
#include "submit/training/init_model.h"
#include "submit/training/progress_display.h"
#include "submit/training/warm_start.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;

// Within these bounds, polling adds at most 0.2% to the job's time.
constexpr base::Duration kMinPollInterval = 2ms;
constexpr base::Duration kMaxPollInterval = 20ms;
constexpr int kPollIntervalDivisor = 500;
// This process loads the warm start after this long without a worker that can.
constexpr base::Duration kWorkerLoaderTimeout = 1s;
// The longest wait of the training for ValidationPrefetch.
constexpr base::Duration kMaxTrainingDelay = 20s;
// Every status request renews it, so the training also starts if this process is lost.
constexpr uint32_t kTrainingDelayMs = 2000;
constexpr base::Duration kBadRowSearchTimeout = 30s;
// In the reason of each pause for a server that has seen another log, in every release.
constexpr std::string_view kRollbackReason = "etcd was rolled back";

class JobRunner {
 public:
  JobRunner(const SubmitterOptions& options, client::OperatorClient& client)
      : options_(options), client_(client) {}

  Status run_new_or_unfinished_job(pb::JobSpec requested_spec) {
    RETURN_IF_ERROR(base::get_posix_file_system().create_directories(options_.output_directory));
    ASSIGN_OR_RETURN(const pb::JobReply latest_job, client_.fetch_job(0, options_.outage_timeout));
    // A duplicate of this command may have published while this one was planning.
    if (latest_job.spec().job_id() != 0 && !protocol::is_unfinished(latest_job.phase())) {
      ASSIGN_OR_RETURN(const auto published_job_id, find_published_job(options_));
      if (published_job_id == requested_spec.job_id()) {
        return confirm_model_of_job(options_, *published_job_id);
      }
      if (published_job_id) return confirm_published_model(options_).status();
    }
    ASSIGN_OR_RETURN(started_spec_, start_job(latest_job, std::move(requested_spec)));
    Status status = train_and_export(started_spec_);
    const bool has_ended =
        status.ok() || status.code() == kJobCancelled || status.code() == kModelRejected;
    if (has_ended && latest_job.spec().job_id() == job_id_) {
      remove_earlier_validation_copy(options_, latest_job.spec());
    }
    return status;
  }

  // For the status of run_new_or_unfinished_job, after explain_refusal.
  void clean_up_ended_job(const Status& status) {
    if (status.code() == kJobCancelled || status.code() == kModelRejected || may_have_ended_) {
      remove_ended_job_files(options_, client_, started_spec_);
    }
  }

  Status run_until_sealed(const pb::JobSpec& requested_spec) {
    ASSIGN_OR_RETURN(const pb::JobReply latest_job, client_.fetch_job(0, options_.outage_timeout));
    ASSIGN_OR_RETURN(const pb::JobSpec spec, start_job(latest_job, requested_spec));
    Status status =
        explain_refusal(wait_until_sealed(spec, ValidationPrefetch(options_, spec, workload_)));
    if (status.code() == kJobCancelled) remove_job_files(options_, spec);
    return status;
  }

  // Returns whether error is the effect of another command's publication of the same job.
  bool is_published_by_other_command(const Status& error) const {
    // That command ends the job, and removes the parts that its model does not use.
    const bool may_be_effect = error.code() == ErrorCode::kAborted ||
                               error.code() == ErrorCode::kFailedPrecondition ||
                               error.code() == ErrorCode::kNotFound;
    if (!may_be_effect || options_.stop_token.stop_requested()) return false;
    const auto published_job_id = find_published_job(options_);
    return published_job_id.ok() && *published_job_id == job_id_;
  }

  // Once another job has started, requests for this one are refused. Returns this job's outcome if
  // that explains error, and otherwise error.
  Status explain_refusal(const Status& error) {
    if (job_id_ == 0 ||
        (error.code() != ErrorCode::kFailedPrecondition && error.code() != ErrorCode::kAborted)) {
      return error;
    }
    const Result<pb::JobReply> latest_job = fetch_job_outcome(
        client_, job_id_, std::min(options_.outage_timeout, kOptionalRequestTimeout));
    if (!latest_job.ok() || latest_job->spec().job_id() == job_id_) return error;
    const pb::JobPhase phase = latest_job->ended_job_phase();
    if (phase != pb::PHASE_CANCELLED && phase != pb::PHASE_FAILED) return error;
    pb::JobStatus status;
    status.set_phase(phase);
    options_.on_status(status);
    pb::JobReply job;
    job.set_phase(phase);
    job.mutable_spec()->set_job_id(job_id_);
    job.set_failure_reason(protocol::is_successor_of(latest_job->spec(), job_id_)
                               ? protocol::kReplacedJobReason
                               : "another command has rejected its model");
    return check_job_phase(job);
  }

 private:
  Result<pb::JobSpec> start_job(const pb::JobReply& latest_job, pb::JobSpec spec) {
    const base::StepTimer timer("submitting");
    job_id_ = spec.job_id();
    spec.mutable_submission()->set_output_hash(hash_output_location(options_));
    if (!protocol::is_unfinished(latest_job.phase())) {
      return submit_job(std::move(spec), /*replaces_job=*/false);
    }
    const uint64_t latest_job_id = latest_job.spec().job_id();
    const bool replaces_job =
        spec.previous_job_id() == latest_job_id && protocol::is_successor_of(spec, latest_job_id);
    return replaces_job ? submit_job(std::move(spec), replaces_job)
                        : resume_job(latest_job, std::move(spec));
  }

  Status train_with_snapshots(const pb::JobSpec& spec, const ValidationPrefetch& validation) {
    if (options_.snapshot_interval == base::Duration::zero())
      return wait_until_sealed(spec, validation);
    std::optional<BackgroundTask<void>> writer;
    writer.emplace(options_, [&](const SubmitterOptions& options) {
      write_snapshots(options, spec, workload_, options.snapshot_interval - unsaved_time_);
    });
    Status status = wait_until_sealed(spec, validation);
    const MountWatchdog watchdog(options_);  // The writer may be blocked.
    writer.reset();
    return status;
  }

  Status train_and_export(const pb::JobSpec& spec) {
    ValidationPrefetch validation(options_, spec, workload_);
    measurements_.restored_unit_count = protocol::count_restored_units(spec);
    RETURN_IF_ERROR(train_with_snapshots(spec, validation));
    ASSIGN_OR_RETURN(pb::JobReply job, client_.fetch_job(spec.job_id(), options_.outage_timeout));
    RETURN_IF_ERROR(check_job_phase(job));
    job.mutable_spec()->set_workload(spec.workload());
    *job.mutable_spec()->mutable_submission() = spec.submission();
    spdlog::info("training is complete; exporting the model");
    may_have_ended_ = true;  // A verdict on the model fails the job.
    RETURN_IF_ERROR(
        write_job_results(options_, client_, job, workload_, validation, measurements_));
    const Status status = finish_job(options_, client_, spec.job_id(), "");
    // The log may have other files for a sealed job than this command has used.
    if (status.ok()) remove_job_files(options_, spec);
    warn_if_unfinished(status);
    remove_all_snapshots(options_);
    return {};
  }

  // This and resume_job return the spec of the job in force.
  Result<pb::JobSpec> submit_job(pb::JobSpec spec, bool replaces_job) {
    // The `train` of an earlier release may have ended between planning and submitting.
    if (protocol::needs_conversion(spec)) {
      ASSIGN_OR_RETURN(spec, upgrade_spec(options_, spec, {}, /*is_sealed=*/false));
    }
    Result<pb::Workload> workload = write_job_files(options_, /*is_sealed=*/false, spec);
    if (!workload.ok() && spec.has_restore() && !is_restore_requested(options_)) {
      return explain_restore_error(options_, workload.status());
    }
    ASSIGN_OR_RETURN(workload_, std::move(workload));
    if (spec.has_restore()) RETURN_IF_ERROR(reserve_snapshot(options_, spec, replaces_job));
    pb::Message request;
    *request.mutable_submit_request()->mutable_spec() = spec;
    ASSIGN_OR_RETURN(
        const pb::Message reply,
        client_.call_coordinator(request, pb::Message::kJobReply, options_.outage_timeout));
    const pb::JobReply& job = reply.job_reply();
    if (const uint64_t latest_job_id = job.spec().job_id();
        latest_job_id != job_id_ &&
        (protocol::is_unfinished(job.phase()) ||
         (spec.has_previous_job_id() && spec.previous_job_id() != latest_job_id))) {
      remove_refused_job_files(options_, job, spec);
      if (replaces_job && latest_job_id == spec.previous_job_id()) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "--restore: the coordinators cannot replace job {}; upgrade them",
                          latest_job_id);
      }
      return make_outdated_plan_error(latest_job_id);
    }
    if (replaces_job) {
      spdlog::info("job {} is cancelled; its commits after the snapshot are lost",
                   spec.previous_job_id());
      // Only now, so that a refused command leaves no successor. It serves other clusters.
      static_cast<void>(SnapshotStore(options_).add_successor(get_restored_name(spec), job_id_));
    }
    if (spec.has_restore()) {
      spdlog::info("job {} restores snapshot {}, with {} of {} units", spec.job_id(),
                   spec.restore().location(), protocol::count_restored_units(spec),
                   spec.clock_count() * spec.partition_count());
    }
    pb::JobTotals restored_totals;
    restored_totals.ParseFromString(spec.restore().totals());
    measurements_.resumed_example_count = restored_totals.training().example_count();
    spdlog::info("job {}: {} partitions, {} clocks, staleness bound {}", spec.job_id(),
                 spec.partition_count(), spec.clock_count(), spec.staleness_bound());
    return spec;
  }

  Status make_outdated_plan_error(uint64_t latest_job_id) const {
    return make_error(options_.owns_cluster ? kOtherJobUnfinished : kPlanOutdated,
                      "job {} has been submitted since the planning", latest_job_id);
  }

  Result<pb::JobSpec> resume_job(pb::JobReply job, pb::JobSpec spec) {
    if (job.spec().job_id() != job_id_) return make_outdated_plan_error(job.spec().job_id());
    pb::Submission submission = spec.submission();
    submission.clear_validation();  // `train` stores its spec before the rows are pinned.
    if (job.spec().submission().has_validation()) {
      *submission.mutable_validation() = job.spec().submission().validation();
    }
    if (protocol::needs_conversion(spec)) {
      ASSIGN_OR_RETURN(spec, upgrade_resumed_spec(options_, spec, client_, job));
    }
    *spec.mutable_submission() = submission;
    ASSIGN_OR_RETURN(workload_, write_job_files(options_, job.phase() == pb::PHASE_SEALED, spec));
    pb::ControlRequest resume = client::make_control_request(pb::ControlRequest::RESUME);
    pb::JobSpec& revision = *resume.mutable_spec() = spec;
    if (spec.has_restore())
      revision.mutable_restore()->Clear();  // It is large, and is not revised.
    // A spec that needs conversion may pause the job at any moment.
    if (!protocol::needs_conversion(job.spec())) {
      resume.set_log_index(job.log_index());
      // No worker reads a sealed job's file list, of which spec may have only the summary.
      if (job.phase() == pb::PHASE_SEALED) revision.set_workload(job.spec().workload());
      if (revision.workload() == job.spec().workload() &&
          revision.max_bad_row_count() == job.spec().max_bad_row_count() &&
          google::protobuf::util::MessageDifferencer::Equals(revision.submission(),
                                                             job.spec().submission())) {
        resume.clear_spec();
      }
    }
    if (resume.has_spec() || job.phase() == pb::PHASE_PAUSED) {
      RETURN_IF_ERROR(client_.control_job(spec.job_id(), resume, options_.outage_timeout).status());
    }
    ASSIGN_OR_RETURN(const pb::JobStatus status, fetch_status(spec.job_id()));
    measurements_.resumed_example_count = status.totals().example_count();
    unsaved_time_ = base::from_seconds(status.counters().training_seconds());
    spdlog::info("resuming job {} with {} of {} units committed", spec.job_id(),
                 status.committed_unit_count(), client::get_total_unit_count(status));
    return spec;
  }

  Status wait_until_sealed(const pb::JobSpec& spec, const ValidationPrefetch& validation) {
    log_input_order(workload_);
    ProgressDisplay display;
    std::optional<BackgroundTask<Status>> loader;
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    base::TimePoint last_loading_time = start_time;
    base::TimePoint last_worker_loader_time = start_time;
    std::optional<base::StepTimer> load_timer;
    std::optional<base::StepTimer> first_commit_timer(std::in_place, "reaching the first commit");
    while (true) {
      const base::TimePoint now = std::chrono::steady_clock::now();
      const bool delays_training =
          validation.needs_initial_rows() && now - last_loading_time < kMaxTrainingDelay;
      ASSIGN_OR_RETURN(const pb::JobStatus status, fetch_status(spec.job_id(), delays_training));
      if (status.phase() == pb::PHASE_SEALED) return {};
      if (status.committed_unit_count() > 0) first_commit_timer.reset();
      if (status.min_clock() >= 0) load_timer.reset();
      if (status.min_clock() < 0) {
        if (!load_timer) load_timer.emplace("loading the initial rows");
        measurements_.warm_start_seconds = get_seconds_since(start_time);
        last_loading_time = now;
        if (status.loader_count() > 0) last_worker_loader_time = now;
        if (!loader && (models::get_load_location(spec).empty() ||
                        now - last_worker_loader_time > kWorkerLoaderTimeout)) {
          loader.emplace(options_, [&](const SubmitterOptions& options) {
            return load_warm_start(options, spec);
          });
        }
        if (loader && loader->has_value()) {
          RETURN_IF_ERROR(pause_on_error(spec, loader->take_value()));
        }
      }
      RETURN_IF_ERROR(stop_if_diverged(spec, status));
      display.show_status(status);
      RETURN_IF_ERROR(client_.sleep_for(std::clamp((now - start_time) / kPollIntervalDivisor,
                                                   kMinPollInterval, kMaxPollInterval)));
    }
  }

  // Releases the workers, which cannot go on without this command.
  Status pause_on_error(const pb::JobSpec& spec, const Status& status) {
    if (status.ok() || status.code() == ErrorCode::kAborted) return status;
    const std::string reason =
        spec.has_restore()
            ? status.message() + "; if that snapshot stays unreadable, --restore chooses another"
            : "--init-model: " + status.message();
    const auto job = client_.control_job(
        spec.job_id(), client::make_control_request(pb::ControlRequest::PAUSE, reason),
        kOptionalRequestTimeout);
    if (job.ok()) RETURN_IF_ERROR(check_job_phase(*job));
    return status;
  }

  Status stop_if_diverged(const pb::JobSpec& spec, const pb::JobStatus& status) {
    const std::string reason = find_stop_reason(options_.quality_limits, workload_, status);
    if (reason.empty()) return {};
    ASSIGN_OR_RETURN(const pb::JobReply job,
                     client_.fetch_job(spec.job_id(), options_.outage_timeout));
    RETURN_IF_ERROR(check_owns_job(options_, job.spec()));
    const auto request = client::make_control_request(pb::ControlRequest::SEAL, reason);
    return client_.control_job(status.job_id(), request, options_.outage_timeout).status();
  }

  // Fails unless the job is running or sealed.
  Result<pb::JobStatus> fetch_status(uint64_t job_id, bool delays_training = false) {
    pb::Message request;
    request.set_job_id(job_id);
    // The shortest delay ends the previous one.
    const bool ends_delay = std::exchange(is_training_delayed_, delays_training);
    request.mutable_status_request()->set_training_delay_ms(delays_training ? kTrainingDelayMs
                                                                            : uint32_t{ends_delay});
    while (true) {
      ASSIGN_OR_RETURN(
          const pb::Message reply,
          client_.call_coordinator(request, pb::Message::kStatusReply, options_.outage_timeout));
      const pb::JobStatus& status = reply.status_reply();
      options_.on_status(status);
      may_have_ended_ = !protocol::is_unfinished(status.phase());
      measurements_.timeline.add_status(get_seconds_since(options_.start_time), status);
      if (status.phase() == pb::PHASE_RUNNING || status.phase() == pb::PHASE_SEALED) return status;
      // A deposed coordinator may report a pause that has ended, but it cannot answer this request.
      ASSIGN_OR_RETURN(pb::JobReply job, client_.fetch_job(job_id, options_.outage_timeout));
      if (job.phase() == pb::PHASE_PAUSED &&
          status.totals().bad_row_count() > job.spec().max_bad_row_count()) {
        job.mutable_failure_reason()->append(locate_bad_row(status.totals()));
      }
      RETURN_IF_ERROR(check_job_phase(job));
    }
  }

  // Workers report only the number of rows that they skip, so their units are read again.
  std::string locate_bad_row(const pb::UnitMetrics& totals) const {
    spdlog::info("the job has exceeded --max-bad-rows; searching for a malformed row");
    const pb::Manifest& manifest = workload_.manifest();
    if (manifest.files().empty()) return "";
    const input::UnitLocator locator(workload_.layout(), manifest.position_count());
    const input::UnitRange units = {totals.first_bad_unit(),
                                    totals.first_bad_unit() + totals.bad_unit_count()};
    std::string description;
    const auto is_stopped = [&] { return options_.stop_token.stop_requested(); };
    if (units.get_length() > 0 && units.end <= locator.get_unit_count()) {
      description = data::describe_bad_row(manifest, locator.list_ranges(units), is_stopped);
    }
    // The state of an earlier release lacks the units.
    if (description.empty()) {
      const base::TimePoint deadline = std::chrono::steady_clock::now() + kBadRowSearchTimeout;
      description = data::describe_first_bad_row(
          manifest, [&] { return is_stopped() || std::chrono::steady_clock::now() > deadline; });
    }
    return description.empty() ? "; `spotps convert` with the same input options names one"
                               : "; one is " + description;
  }

  Status check_job_phase(const pb::JobReply& job) const {
    const uint64_t job_id = job.spec().job_id();
    switch (job.phase()) {
      case pb::PHASE_RUNNING:
      case pb::PHASE_SEALED:
        return {};
      case pb::PHASE_PAUSED:
        if (job.failure_reason().find(kRollbackReason) != std::string::npos) {
          return make_error(
              kJobPaused,
              "job {} is paused: {}\nThe log may lack committed work. If a coordinator disk with a "
              "later log exists, stop all coordinators before you use it, and start them on that "
              "disk and two empty directories. Otherwise continue from a snapshot with --restore, "
              "or {} to discard the job.",
              job_id, job.failure_reason(), options_.discard_instruction);
        }
        return make_error(kJobPaused,
                          "job {} is paused: {}\nIts committed work is kept. Repeat the command to "
                          "resume it, or {} to discard it.",
                          job_id, job.failure_reason(), options_.discard_instruction);
      case pb::PHASE_CANCELLED:
        return make_error(
            kJobCancelled, "job {} was cancelled{}", job_id,
            job.failure_reason() == protocol::kReplacedJobReason ? " by --restore" : "");
      case pb::PHASE_FAILED:
        return make_error(kModelRejected, "the job failed: {}", job.failure_reason());
      default:
        return make_error(ErrorCode::kAborted, "another command has ended job {}", job_id);
    }
  }

  const SubmitterOptions& options_;
  client::OperatorClient& client_;
  // These three are of the job in force.
  uint64_t job_id_ = 0;
  pb::JobSpec started_spec_;
  pb::Workload workload_;
  JobMeasurements measurements_;
  bool is_training_delayed_ = false;
  bool may_have_ended_ = false;
  // The most training time before this command that no snapshot may include.
  base::Duration unsaved_time_{};
};

}  // namespace

Result<pb::JobReply> fetch_latest_job(const SubmitterOptions& options) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(options.cluster, options.stop_token));
  return client->fetch_job(0, options.outage_timeout);
}

Status run_job(const SubmitterOptions& options, const pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(options.cluster, options.stop_token));
  JobRunner runner(options, *client);
  Status status = runner.run_new_or_unfinished_job(spec);
  if (status.ok()) return status;
  if (runner.is_published_by_other_command(status)) {
    return confirm_model_of_job(options, spec.job_id());
  }
  status = runner.explain_refusal(status);
  runner.clean_up_ended_job(status);
  return status;
}

Status run_job_until_sealed(const SubmitterOptions& options, client::OperatorClient& client,
                            const pb::JobSpec& spec) {
  JobRunner runner(options, client);
  return runner.explain_refusal(runner.run_until_sealed(spec));
}

}  // namespace spotps::submit
