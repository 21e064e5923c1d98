#pragma once

#include <optional>
#include <string>

#include "base/directory_lock.h"
#include "cli/launcher/local_cluster.h"
#include "submit/planning/plan_job.h"
#include "submit/submitter_options.h"

namespace spotps::cli {

// A job that `train` may start or resume in its output directory.
struct TrainState {
  std::optional<base::DirectoryLock> output_lock;  // Excludes another `train`.
  std::optional<base::DirectoryLock> state_lock;   // Excludes the nodes of an earlier `train`.
  std::unique_ptr<LocalCluster> cluster;           // Null if is_published.
  pb::JobSpec spec;
  bool is_resumable = false;  // The job may have been submitted, and has not ended.
  bool is_published = false;  // The same command has already published the model.
};

// Locks submitter_options.output_directory, plans the job, records it or checks that it matches the
// unfinished or published job there, and starts its cluster. Sets
// submitter_options.command_identity and launch.layout. After an error the directory is as it was.
Result<TrainState> open_train_state(const submit::JobOptions& job_options,
                                    submit::SubmitterOptions& submitter_options,
                                    LaunchOptions& launch);

// Deletes the nodes' data and the record of the job. The nodes may still be running.
Status remove_node_data(const std::string& output_directory);

// As remove_node_data, and then deletes their directory. Requires that the nodes have ended.
Status remove_train_state(const std::string& output_directory);

}  // namespace spotps::cli
