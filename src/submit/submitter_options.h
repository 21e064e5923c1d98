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

struct SubmitterOptions {
  const std::string& get_output_location() const {
    return output_url.empty() ? output_directory : output_url;
  }

  Status check_interrupt() const {
    return stop_token.stop_requested() ? Status(ErrorCode::kAborted, "interrupted") : Status();
  }

  client::ClusterAccess cluster;
  bool owns_cluster = false;        // As `train` does.
  bool writes_predictions = false;  // As `predict --output` does.
  std::string scratch_directory;    // The command removes it when the job ends. May be empty.
  // After resolve_output, always local. It receives the results unless output_url is set.
  std::string output_directory;
  std::string output_url;
  std::string work_directory;  // For resolve_output.
  QualityLimits quality_limits;
  // Files, directories or globs in the format of the training data.
  std::vector<std::string> validation_paths;
  std::string slice_column;  // Of validation_paths. May be empty.
  // Plans a custom job's remote validation files as releases up to 0.5.0 did, which inspected all
  // of them and converted those that cannot be split.
  bool converts_remote_validation = false;
  // --init-model sets one of these two. See init_model.h.
  std::string init_model_directory;
  std::string init_model_pattern;
  CommandIdentity command_identity;
  uint64_t job_id = 0;  // --job-id. If it is not 0, the command finishes this job or fails.
  pb::WorkerPrices prices;
  base::Duration snapshot_interval = std::chrono::minutes(10);  // 0 for no snapshots.
  bool restores_snapshot = false;                               // --restore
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

}  // namespace spotps::submit
