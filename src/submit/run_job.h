#pragma once

#include <chrono>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "client/operator_client.h"
#include "protocol/job.pb.h"
#include "submit/quality_limits.h"

namespace spotps::submit {

// See model_identity.h.
struct CommandIdentity {
  std::string options_fingerprint;
  std::string worker_command;
  uint64_t command_fingerprint = 0;          // As in JobSpec.
  std::vector<std::string> input_locations;  // --data
};

struct RunOptions {
  const std::string& get_output_location() const {
    return output_url.empty() ? output_directory : output_url;
  }

  Status check_interrupt() const {
    return stop_token.stop_requested() ? Status(ErrorCode::kAborted, "interrupted") : Status();
  }

  client::ClusterAccess cluster;
  bool owns_cluster = false;      // As `train` does.
  std::string scratch_directory;  // The command removes it when the job ends. May be empty.
  // After resolve_output, always local. It receives the results unless output_url is set.
  std::string output_directory;
  std::string output_url;
  std::string work_directory;  // For resolve_output.
  QualityLimits quality_limits;
  // Files, directories or globs in the format of the training data.
  std::vector<std::string> validation_paths;
  // --init-model sets one of these two. See init_model.h.
  std::string init_model_directory;
  std::string init_model_pattern;
  CommandIdentity command_identity;
  uint64_t job_id = 0;  // --job-id. If it is not 0, the command finishes this job or fails.
  pb::WorkerPrices prices;
  // The longest time without an active coordinator, or without any holder of a shard at export.
  base::Duration outage_timeout = std::chrono::minutes(10);
  // The origin of the report's wall_seconds.
  base::TimePoint start_time = std::chrono::steady_clock::now();
  // A stop makes run_job return kAborted soon. The job stays resumable.
  std::stop_token stop_token;
  // Tells the user how to give up an unfinished job.
  std::string discard_instruction = "run `spotps cancel`";
  // Gets every status that run_job fetches, and one with PHASE_FAILED if run_job fails the job.
  std::function<void(const pb::JobStatus&)> on_status = [](const pb::JobStatus&) {};
  // Called on another thread while the export is blocked by the file system of output_directory.
  std::function<void(const Status&)> on_hung_output = [](const Status&) {};
};

// Checks a custom job's validation input and the warm-start model, and returns spec with those and
// the prices filled in. Needs no cluster. Writes only a converted copy of compressed validation
// input, in the output directory.
Result<pb::JobSpec> prepare_job(const RunOptions& options, pb::JobSpec spec);

// Returns kOtherJobUnfinished, naming each setting that differs, unless requested_spec may resume
// the job of running_spec. Both come from prepare_job.
Status check_same_settings(const pb::JobSpec& running_spec, const pb::JobSpec& requested_spec);

// Returns the cluster's latest job, after waiting up to options.outage_timeout for a coordinator.
Result<pb::JobReply> fetch_latest_job(const RunOptions& options);

// Submits the job of spec, or resumes the unfinished one if it has the same ID; pins the validation
// rows; loads the warm start; shows progress on standard error; writes
// commits.tsv, report.json and model/ in options.output_directory; and has "exported" logged.
//
// Blocks, and may be called before the coordinators listen. After a crash or an error at any point,
// the same call resumes the job. job_errors.h has the codes of the job's own outcomes.
Status run_job(const RunOptions& options, const pb::JobSpec& spec);

// For an output that already has a model: returns its job ID if it is complete, and the same
// command has published it from the same input. If options name a cluster that still has the
// model's job, or a duplicate of it, that job is ended.
Result<uint64_t> confirm_published_model(const RunOptions& options);

}  // namespace spotps::submit
