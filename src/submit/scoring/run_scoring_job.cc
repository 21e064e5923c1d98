#include "submit/scoring/run_scoring_job.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <map>

#include "base/file_system.h"
#include "base/text_format.h"
#include "models/scoring/prediction_parts.h"
#include "models/workload.h"
#include "protocol/job_state.h"
#include "submit/export/commit_history.h"
#include "submit/export/shard_holders.h"
#include "submit/job_errors.h"
#include "submit/publication/job_results.h"
#include "submit/queue_ticket.h"
#include "submit/resume/input_check.h"
#include "submit/run_job.h"
#include "submit/scoring/plan_scoring_job.h"
#include "submit/scoring/prediction_output.h"

namespace spotps::submit {
namespace {

// The longest wait for a coordinator once the predictions are published.
constexpr base::Duration kCleanupTimeout = std::chrono::seconds(5);

class ScoringCommand {
 public:
  ScoringCommand(const SubmitterOptions& run, client::OperatorClient& client,
                 const PredictionOutput& output, pb::JobSpec spec)
      : run_(run), client_(client), output_(output), spec_(std::move(spec)) {}

  // Returns kOtherJobUnfinished unless running_spec is of this command.
  Status check_is_own_job(const pb::JobSpec& running_spec) const {
    const auto& settings = running_spec.settings();
    if (has_scoring_settings({settings.begin(), settings.end()}, spec_) &&
        check_owns_job(run_, running_spec).ok()) {
      return {};
    }
    return make_error(kOtherJobUnfinished,
                      "job {} is unfinished, and has another --model, --data, --output or input "
                      "option. Repeat its command to resume it, add --queue to wait for it, or {} "
                      "to discard it.",
                      running_spec.job_id(), run_.discard_instruction);
  }

  // Returns kPlanOutdated if another job has been submitted first.
  Status run_or_resume_job() {
    ASSIGN_OR_RETURN(const pb::JobReply latest_job, client_.fetch_job(0, run_.outage_timeout));
    ASSIGN_OR_RETURN(const bool is_published, output_.has_predictions(spec_));
    if (is_published) return {};
    pb::JobSpec spec = spec_;
    if (protocol::is_unfinished(latest_job.phase())) {
      RETURN_IF_ERROR(check_is_own_job(latest_job.spec()));
      // URLs may have new signatures.
      spec = latest_job.spec();
      spec.set_workload(spec_.workload());
      spec.set_max_bad_row_count(std::max(spec.max_bad_row_count(), spec_.max_bad_row_count()));
    } else {
      spec.set_previous_job_id(latest_job.spec().job_id());
    }
    RETURN_IF_ERROR(output_.create_part_directory());
    Status status = run_job_until_sealed(run_, client_, spec);
    if (status.ok()) status = check_input_is_unchanged(spec);
    if (status.ok()) status = publish_predictions(spec);
    if (status.ok() || status.code() == kPlanOutdated) return status;
    // A duplicate of this command may have published the predictions and removed their parts.
    const Result<bool> has_predictions = output_.has_predictions(spec_);
    if (has_predictions.ok() && *has_predictions) return {};
    if (status.code() == kJobCancelled) output_.remove_job_parts(spec.job_id());
    if (status.code() != ErrorCode::kDataLoss) return status;
    return make_error(status.code(), "{}; {}, and repeat the command", status.message(),
                      run_.discard_instruction);
  }

  // The command that has published the predictions may have crashed before this.
  Status clean_up_job() {
    output_.remove_all_parts();
    ASSIGN_OR_RETURN(const pb::JobReply job,
                     client_.fetch_job(0, std::min(run_.outage_timeout, kCleanupTimeout)));
    if (!protocol::is_unfinished(job.phase()) || !check_is_own_job(job.spec()).ok()) return {};
    if (job.phase() == pb::PHASE_SEALED) return finish_job(run_, client_, job.spec().job_id(), "");
    return send_control_request(job.spec(), pb::ControlRequest::CANCEL).status();
  }

 private:
  Result<pb::JobReply> send_control_request(const pb::JobSpec& spec,
                                            pb::ControlRequest::Action action) {
    return client_.control_job(spec.job_id(), client::make_control_request(action),
                               run_.outage_timeout);
  }

  // Cancels the job if a file has changed. In a job of release 0.5.0, the parts of a URL without a
  // version may have the rows of either contents, so restoring the file must not publish them.
  Status check_input_is_unchanged(const pb::JobSpec& spec) {
    ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec_.workload()));
    const Status error = check_recorded_files(run_, workload, /*was_verified=*/true).status();
    if (error.ok()) return {};
    if (error.code() != ErrorCode::kFailedPrecondition) {
      return make_unverified_input_error(spec, error);
    }
    const Status status = send_control_request(spec, pb::ControlRequest::CANCEL).status();
    if (!status.ok()) {
      return make_error(error.code(), "{}; {} to discard job {}, which could not be cancelled: {}",
                        error.message(), run_.discard_instruction, spec.job_id(), status.message());
    }
    output_.remove_job_parts(spec.job_id());
    return make_error(error.code(),
                      "{}. Job {} is cancelled; repeat the command to score the present contents",
                      error.message(), spec.job_id());
  }

  // Returns the names of the committed attempts' parts, in the order of their units.
  Result<std::vector<std::string>> list_committed_parts(const pb::JobSpec& spec) {
    HistoryChecker checker(spec);
    std::map<uint64_t, uint64_t> attempts_by_unit;
    uint64_t previous_attempt_id = 0;
    const auto add_unit = [&](protocol::UnitId unit, protocol::AttemptId attempt_id) {
      checker.add_unit(unit);
      // The units of a run are consecutive in the log.
      if (std::exchange(previous_attempt_id, attempt_id) == attempt_id) return;
      attempts_by_unit[unit.clock * spec.partition_count() + unit.partition] = attempt_id;
    };
    RETURN_IF_ERROR(visit_commit_history(client_, spec.job_id(),
                                         spec.clock_count() * spec.partition_count(),
                                         run_.outage_timeout, add_unit)
                        .status());
    RETURN_IF_ERROR(checker.check_units(/*must_be_complete=*/true));
    std::vector<std::string> names;
    names.reserve(attempts_by_unit.size());
    for (const auto& [unit, attempt_id] : attempts_by_unit) {
      names.push_back(models::get_prediction_part_name(spec.job_id(), unit, attempt_id));
    }
    return names;
  }

  Status publish_predictions(const pb::JobSpec& spec) {
    ASSIGN_OR_RETURN(const std::vector<std::string> part_names, list_committed_parts(spec));
    pb::Message request;
    request.set_job_id(spec.job_id());
    request.mutable_status_request();
    ASSIGN_OR_RETURN(
        const pb::Message reply,
        client_.call_coordinator(request, pb::Message::kStatusReply, run_.outage_timeout));
    const pb::UnitMetrics& totals = reply.status_reply().totals();
    spdlog::info("{} rows are scored; concatenating {} parts", totals.example_count(),
                 part_names.size());
    // A cancel that precedes this record in the log leaves no predictions.
    const auto confirm_publication = [&] {
      RETURN_IF_ERROR(output_.has_predictions(spec_).status());
      ASSIGN_OR_RETURN(const pb::JobReply job,
                       send_control_request(spec, pb::ControlRequest::START_PUBLISHING));
      return check_is_sealed(job, spec.job_id());
    };
    return output_.publish_parts(spec, part_names, totals.example_count() + totals.bad_row_count(),
                                 confirm_publication);
  }

  const SubmitterOptions& run_;
  client::OperatorClient& client_;
  const PredictionOutput& output_;
  const pb::JobSpec spec_;  // As this command has planned it.
};

}  // namespace

Status run_scoring_job(const JobOptions& job, SubmitterOptions run, bool waits_in_queue) {
  std::optional<QueueTicket> ticket;
  if (waits_in_queue) ticket.emplace(run);
  run.on_status = [&](const pb::JobStatus&) { ticket.reset(); };
  run.quality_limits.max_regression = INFINITY;  // No labels are compared with the model.
  run.command_identity.input_locations = job.input.locations;
  run.writes_predictions = true;
  run.scratch_directory = run.output_directory + "/_converted-input";
  ASSIGN_OR_RETURN(const PredictionOutput output, PredictionOutput::open(run));
  ASSIGN_OR_RETURN(const pb::JobSpec spec, plan_scoring_job(job, run, output.get_part_location()));
  ASSIGN_OR_RETURN(const auto client, client::OperatorClient::create(run.cluster, run.stop_token));
  ScoringCommand command(run, *client, output, spec);
  const auto may_resume = [&](const pb::JobReply& unfinished_job) {
    return command.check_is_own_job(unfinished_job.spec()).ok();
  };
  ASSIGN_OR_RETURN(bool is_published, output.has_predictions(spec));
  while (!is_published) {
    if (ticket) RETURN_IF_ERROR(ticket->wait_for_turn(may_resume));
    const Status status = command.run_or_resume_job();
    is_published = status.ok();
    if (status.code() != kPlanOutdated && !(ticket && status.code() == kOtherJobUnfinished)) {
      RETURN_IF_ERROR(status);
    }
  }
  base::print_diagnostic("Predictions: {}\n", output.locate_predictions());
  if (const Status status = command.clean_up_job(); !status.ok()) {
    spdlog::warn("repeat the command if the cluster keeps the job: {}", status.message());
  }
  return base::get_posix_file_system().remove_path(run.scratch_directory);
}

}  // namespace spotps::submit
