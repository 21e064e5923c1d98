#include "cli/launcher/train_state.h"

#include <unistd.h>

#include <algorithm>

#include "base/file_system.h"
#include "submit/job_errors.h"
#include "submit/job_output.h"
#include "submit/job_resume.h"

namespace spotps::cli {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kOutputLockTimeout = 500ms;
constexpr base::Duration kNodeExitTimeout = 60s;
// Below the state directory. The job exists once kLayoutFile does.
constexpr const char* kLayoutFile = "/layout.json";
constexpr const char* kSpecFile = "/job.pb";
constexpr const char* kScratchDirectory = "/input";

// Removes, unless dismissed, what has been added to directory since construction.
class DirectoryRollback {
 public:
  explicit DirectoryRollback(std::string directory)
      : directory_(std::move(directory)),
        initial_names_(base::get_posix_file_system().list_directory(directory_)) {}

  ~DirectoryRollback() {
    base::FileSystem& file_system = base::get_posix_file_system();
    const auto names = file_system.list_directory(directory_);
    if (is_dismissed_ || !names.ok()) return;
    if (initial_names_.status().code() == ErrorCode::kNotFound) {
      static_cast<void>(file_system.remove_path(directory_));
    }
    if (!initial_names_.ok()) return;
    for (const std::string& name : *names) {
      if (std::ranges::binary_search(*initial_names_, name)) continue;
      static_cast<void>(file_system.remove_path(fmt::format("{}/{}", directory_, name)));
    }
  }

  void dismiss() { is_dismissed_ = true; }

 private:
  std::string directory_;
  Result<std::vector<std::string>> initial_names_;
  bool is_dismissed_ = false;
};

// The state directory is deleted at the end of the job, so it must not hold a user's files.
Status check_is_unused(const std::string& state_directory) {
  ASSIGN_OR_RETURN(const auto names, base::get_posix_file_system().list_directory(state_directory));
  for (const std::string& name : names) {
    const std::string path = "/" + name;
    if (path == kScratchDirectory || path.starts_with(kSpecFile) || path.starts_with(kLayoutFile)) {
      continue;
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} holds {} and no {}; delete the directory or choose another --output",
                      state_directory, name, kLayoutFile + 1);
  }
  return {};
}

Status check_same_cluster(const ClusterLayout& layout, uint32_t coordinator_count,
                          uint32_t server_count) {
  if (layout.coordinator_count == coordinator_count && layout.server_count == server_count) {
    return {};
  }
  return make_error(submit::kOtherJobUnfinished,
                    "the unfinished job has --servers {} and --coordinator-count {}, not {} and {}",
                    layout.server_count, layout.coordinator_count, server_count, coordinator_count);
}

Result<pb::JobSpec> resume_stored_job(const submit::JobCommand& command,
                                      const std::string& spec_path) {
  ASSIGN_OR_RETURN(const std::string bytes, base::get_posix_file_system().read_file(spec_path));
  pb::JobSpec stored_spec;
  if (!stored_spec.ParseFromString(bytes)) {
    return make_error(ErrorCode::kDataLoss, "cannot parse {}", spec_path);
  }
  return submit::make_resumed_spec(command, stored_spec, /*is_sealed=*/false);
}

Status plan_or_resume_job(const submit::JobOptions& job_options,
                          const submit::RunOptions& run_options, uint32_t coordinator_count,
                          TrainState& state) {
  const std::string directory = get_state_directory(run_options.output_directory);
  ASSIGN_OR_RETURN(const bool is_resumed, submit::check_path_exists(directory + kLayoutFile));
  state.is_resumable = is_resumed;
  if (is_resumed) {
    ASSIGN_OR_RETURN(state.layout, read_layout(directory + kLayoutFile));
    RETURN_IF_ERROR(check_same_cluster(state.layout, coordinator_count, job_options.server_count));
  } else {
    RETURN_IF_ERROR(check_is_unused(directory));
    ASSIGN_OR_RETURN(state.layout, allocate_layout(coordinator_count, job_options.server_count));
  }
  DirectoryRollback rollback(directory + kScratchDirectory);
  const submit::JobCommand command{job_options, run_options, directory + kScratchDirectory};
  ASSIGN_OR_RETURN(state.spec, is_resumed ? resume_stored_job(command, directory + kSpecFile)
                                          : submit::make_new_spec(command));
  RETURN_IF_ERROR(base::get_posix_file_system().write_file_atomically(
      directory + kSpecFile, state.spec.SerializeAsString()));
  if (!is_resumed) RETURN_IF_ERROR(write_layout(directory + kLayoutFile, state.layout));
  rollback.dismiss();
  return {};
}

Status lock_directory(const std::string& directory, base::Duration timeout, base::LockScope scope,
                      std::optional<base::DirectoryLock>& lock) {
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(directory));
  ASSIGN_OR_RETURN(base::DirectoryLock acquired_lock,
                   base::DirectoryLock::acquire(directory, timeout, scope));
  lock.emplace(std::move(acquired_lock));
  return {};
}

Status open_job(const submit::JobOptions& job_options, submit::RunOptions& run_options,
                uint32_t coordinator_count, TrainState& state) {
  const std::string directory = get_state_directory(run_options.output_directory);
  ASSIGN_OR_RETURN(state.is_published, submit::inspect_output(run_options));
  ASSIGN_OR_RETURN(run_options.command_identity,
                   submit::identify_command(job_options, run_options));
  if (state.is_published) {
    RETURN_IF_ERROR(submit::confirm_published_model(run_options));
    // That command may have crashed before it deleted the nodes' data.
    ASSIGN_OR_RETURN(const bool has_state, submit::check_path_exists(directory + kLayoutFile));
    if (!has_state) return {};
  }
  // NFS cannot delete a directory with an open lock file. The output's lock excludes other
  // machines.
  RETURN_IF_ERROR(
      lock_directory(directory, kNodeExitTimeout, base::LockScope::kMachine, state.state_lock));
  return state.is_published
             ? remove_train_state(run_options.output_directory)
             : plan_or_resume_job(job_options, run_options, coordinator_count, state);
}

}  // namespace

Result<TrainState> open_train_state(const submit::JobOptions& job_options,
                                    submit::RunOptions& run_options, uint32_t coordinator_count) {
  const std::string& output_directory = run_options.output_directory;
  const std::string state_directory = get_state_directory(output_directory);
  ASSIGN_OR_RETURN(const bool had_output_directory, submit::check_path_exists(output_directory));
  TrainState state;
  RETURN_IF_ERROR(lock_directory(output_directory, kOutputLockTimeout, base::LockScope::kFileSystem,
                                 state.output_lock));
  ASSIGN_OR_RETURN(const bool had_state_directory, submit::check_path_exists(state_directory));
  const Status status = open_job(job_options, run_options, coordinator_count, state);
  if (status.ok()) return state;
  // rmdir removes only an empty directory.
  if (!had_state_directory) ::rmdir(state_directory.c_str());
  state.output_lock.reset();
  if (!had_output_directory) ::rmdir(output_directory.c_str());
  return status;
}

Status remove_train_state(const std::string& output_directory) {
  // After a crash in between, the rest must not be taken for a job to resume.
  const std::string directory = get_state_directory(output_directory);
  RETURN_IF_ERROR(base::get_posix_file_system().remove_path(directory + kLayoutFile));
  return base::get_posix_file_system().remove_path(directory);
}

}  // namespace spotps::cli
