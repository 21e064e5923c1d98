#include "cli/launcher/train_state.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/file_system.h"
#include "etcd/etcd_executable.h"
#include "net/certificates.h"
#include "rpc/timing.h"
#include "submit/job_errors.h"
#include "submit/output/job_output.h"
#include "submit/output/snapshot_store.h"
#include "submit/publication/job_files.h"
#include "submit/publication/published_job.h"
#include "submit/resume/job_resume.h"
#include "submit/resume/model_identity.h"
#include "submit/snapshots/restore.h"
#include "submit/training/init_model.h"

namespace spotps::cli {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kOutputLockTimeout = 500ms;
// Below the state directory. The job exists once kLayoutFile does.
constexpr const char* kLayoutFile = "/layout.json";
// Marks data that belongs to no job: of nodes that started during the planning, or whose job ended.
constexpr const char* kPendingLayoutFile = "/layout.json.pending";
constexpr const char* kSpecFile = "/job.pb";
// Starts kSpecFile from 0.6.0 on. Its first byte is no protobuf tag, so `train --restore` of 0.5.0,
// which reads no other file of the job, refuses to replace it.
constexpr std::string_view kSpecHeader = "\x0fspotps job 2\n";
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

// The caller checks etcd's version before the nodes see a job.
Status start_cluster(LaunchOptions launch, TrainState& state) {
  const Result<std::string> etcd_path = base::find_executable("etcd");
  if (!etcd_path.ok()) return etcd::find_etcd_executable().status();
  launch.coordinator_environment.merge(etcd::make_checked_etcd_environment(*etcd_path));
  // A local job's etcd is nearly idle, and its threads' wake-ups take CPU time from the workers.
  launch.coordinator_environment.insert({{"GOMAXPROCS", "2"}, {"GOGC", "400"}});
  // Credentials last for one command.
  const std::string directory = get_credentials_parent_directory(launch);
  RETURN_IF_ERROR(base::get_posix_file_system().remove_path(directory));
  RETURN_IF_ERROR(launch.uses_tls
                      ? net::create_cluster_credentials(directory, net::kDefaultValidDayCount)
                      : net::create_etcd_authority(directory, net::kDefaultValidDayCount));
  ASSIGN_OR_RETURN(state.cluster, LocalCluster::start(launch, state.output_lock));
  return {};
}

// The URLs in spec may have passwords and signatures.
Status write_spec(const std::string& state_directory, const pb::JobSpec& spec) {
  return base::write_private_file(state_directory + kSpecFile,
                                  std::string(kSpecHeader) + spec.SerializeAsString());
}

Result<pb::JobSpec> read_spec(const std::string& state_directory) {
  const std::string path = state_directory + kSpecFile;
  ASSIGN_OR_RETURN(const std::string bytes, base::get_posix_file_system().read_file(path));
  pb::JobSpec spec;
  if (spec.ParseFromString(bytes.substr(bytes.starts_with(kSpecHeader) ? kSpecHeader.size() : 0)))
    return spec;
  return make_error(ErrorCode::kDataLoss, "cannot parse {}", path);
}

// The nodes would continue the job, so they start only once the command is known to be its own.
Status resume_job(const submit::JobCommand& command, LaunchOptions& launch, TrainState& state) {
  const std::string directory = get_state_directory(launch.output_directory);
  RETURN_IF_ERROR(etcd::find_etcd_executable().status());
  ASSIGN_OR_RETURN(const ClusterLayout layout, read_layout(directory + kLayoutFile));
  RETURN_IF_ERROR(
      check_same_cluster(layout, launch.layout.coordinator_count, command.job.server_count));
  launch.layout = layout;
  ASSIGN_OR_RETURN(const pb::JobSpec stored_spec, read_spec(directory));
  DirectoryRollback rollback(command.scratch_directory);
  ASSIGN_OR_RETURN(state.spec,
                   submit::make_resumed_spec(command, stored_spec, /*is_sealed=*/false));
  RETURN_IF_ERROR(write_layout(directory + kLayoutFile, layout));  // Raises its version.
  RETURN_IF_ERROR(write_spec(directory, state.spec));
  rollback.dismiss();
  return start_cluster(launch, state);
}

// Removes the data that kPendingLayoutFile marks, and keeps the marker.
Status remove_pending_nodes(const std::string& state_directory) {
  base::FileSystem& file_system = base::get_posix_file_system();
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(state_directory));
  if (!std::ranges::binary_search(names, kPendingLayoutFile + 1)) return {};
  for (const std::string& name : names) {
    const std::string path = "/" + name;
    if (path == kScratchDirectory || path == kPendingLayoutFile) continue;
    RETURN_IF_ERROR(file_system.remove_path(state_directory + path));
  }
  return {};
}

// After a crash in between, the rest must be taken neither for a job nor for a user's files.
Status mark_nodes_as_pending(const std::string& state_directory) {
  ASSIGN_OR_RETURN(const bool has_job, submit::check_path_exists(state_directory + kLayoutFile));
  if (!has_job) return {};
  base::FileSystem& file_system = base::get_posix_file_system();
  RETURN_IF_ERROR(
      file_system.rename_path(state_directory + kLayoutFile, state_directory + kPendingLayoutFile));
  return file_system.sync_directory(state_directory);
}

// Without any coordinator's files, the nodes would form a new cluster and start the job again.
Result<bool> has_commit_log(const std::string& state_directory) {
  base::FileSystem& file_system = base::get_posix_file_system();
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(state_directory));
  return std::ranges::any_of(names, [&](const std::string& name) {
    if (!name.starts_with("coordinator-") && !name.starts_with("etcd-")) return false;
    const auto files = file_system.list_directory(state_directory + "/" + name);
    return !files.ok() || !files->empty();
  });
}

// Deleting the state directory discards a job, and nothing shows whether a custom job's program has
// been edited since.
Result<std::optional<pb::JobSpec>> plan_restore_without_job(const submit::JobCommand& command) {
  ASSIGN_OR_RETURN(auto spec, submit::plan_restore(command, nullptr));
  if (!spec || spec->model() != "custom" || submit::is_restore_requested(command.run)) return spec;
  return submit::explain_restore_error(
      command.run, {ErrorCode::kFailedPrecondition,
                    "a custom job is restored only on request, because its worker program may have "
                    "changed since the snapshot"});
}

// Returns the job to run on empty nodes, in place of any unfinished one: a restored job, or the
// unfinished one if its commit log is lost. Returns nullopt otherwise.
Result<std::optional<pb::JobSpec>> plan_restore(const submit::JobCommand& command, bool has_job) {
  const std::string directory = get_state_directory(command.run.output_directory);
  if (!has_job) return plan_restore_without_job(command);
  ASSIGN_OR_RETURN(const bool has_log, has_commit_log(directory));
  if (has_log && !command.run.restores_snapshot) return std::optional<pb::JobSpec>();
  ASSIGN_OR_RETURN(const pb::JobSpec stored_spec, read_spec(directory));
  ASSIGN_OR_RETURN(auto spec, submit::plan_restore(command, &stored_spec));
  if (!spec) {
    ASSIGN_OR_RETURN(spec, submit::make_resumed_spec(command, stored_spec, /*is_sealed=*/false));
    spdlog::warn(
        "job {} has neither its commit log nor a usable snapshot, so it starts from the beginning",
        spec->job_id());
    return spec;
  }
  auto& deleted_job_ids = *spec->mutable_restore()->mutable_deleted_job_ids();
  for (const uint64_t job_id : stored_spec.restore().deleted_job_ids()) {
    if (std::ranges::count(deleted_job_ids, job_id) == 0) deleted_job_ids.Add(job_id);
  }
  deleted_job_ids.Add(stored_spec.job_id());
  // Whatever can refuse the new job precedes the deletion of the nodes' data.
  RETURN_IF_ERROR(etcd::find_etcd_executable().status());
  pb::JobSpec submitted_spec = *spec;
  RETURN_IF_ERROR(
      submit::write_job_files(command.run, /*is_sealed=*/false, submitted_spec).status());
  RETURN_IF_ERROR(
      submit::SnapshotStore(command.run).mark_restored(submit::get_restored_name(*spec)));
  return spec;
}

Result<pb::JobSpec> plan_new_job(const submit::JobCommand& command) {
  submit::SubmitterOptions run = command.run;
  RETURN_IF_ERROR(submit::select_last_init_model(run));
  return submit::plan_command(
      {command.job, run, command.scratch_directory, command.is_job_in_output});
}

Status plan_on_starting_cluster(const submit::JobCommand& command, const LaunchOptions& launch,
                                const std::optional<pb::JobSpec>& restored_spec,
                                TrainState& state) {
  const std::string directory = get_state_directory(launch.output_directory);
  RETURN_IF_ERROR(write_layout(directory + kPendingLayoutFile, launch.layout));
  RETURN_IF_ERROR(start_cluster(launch, state));
  auto checked_etcd_path = std::async(std::launch::async, etcd::find_etcd_executable);
  ASSIGN_OR_RETURN(state.spec, restored_spec ? *restored_spec : plan_new_job(command));
  RETURN_IF_ERROR(checked_etcd_path.get().status());
  RETURN_IF_ERROR(write_spec(directory, state.spec));
  base::FileSystem& file_system = base::get_posix_file_system();
  RETURN_IF_ERROR(file_system.rename_path(directory + kPendingLayoutFile, directory + kLayoutFile));
  return file_system.sync_directory(directory);
}

Status create_job(const submit::JobCommand& command,
                  const std::optional<pb::JobSpec>& restored_spec, LaunchOptions& launch,
                  TrainState& state) {
  const std::string directory = get_state_directory(launch.output_directory);
  RETURN_IF_ERROR(restored_spec ? mark_nodes_as_pending(directory)
                                : submit::check_may_start_job(command.run));
  RETURN_IF_ERROR(remove_pending_nodes(directory));
  RETURN_IF_ERROR(check_is_unused(directory));
  ASSIGN_OR_RETURN(launch.layout,
                   allocate_layout(launch.layout.coordinator_count, command.job.server_count));
  DirectoryRollback state_rollback(directory);
  DirectoryRollback log_rollback(launch.output_directory + "/logs");
  if (Status status = plan_on_starting_cluster(command, launch, restored_spec, state);
      !status.ok()) {
    state.cluster.reset();
    static_cast<void>(
        remove_pending_nodes(directory));  // The rollback may remove the marker first.
    return status;
  }
  state_rollback.dismiss();
  log_rollback.dismiss();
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

Status open_job(const submit::JobOptions& job_options, submit::SubmitterOptions& submitter_options,
                LaunchOptions& launch, TrainState& state) {
  const std::string directory = get_state_directory(submitter_options.output_directory);
  ASSIGN_OR_RETURN(state.is_published, submit::inspect_output(submitter_options));
  ASSIGN_OR_RETURN(submitter_options.command_identity,
                   submit::identify_command(job_options, submitter_options, launch.worker_command));
  if (state.is_published) {
    ASSIGN_OR_RETURN(const uint64_t job_id, submit::confirm_published_model(submitter_options));
    // That command may have crashed before it deleted the nodes' data. A work directory may instead
    // hold the job of another --output.
    ASSIGN_OR_RETURN(const bool has_state, submit::check_path_exists(directory + kLayoutFile));
    ASSIGN_OR_RETURN(const bool is_pending,
                     submit::check_path_exists(directory + kPendingLayoutFile));
    const Result<pb::JobSpec> spec = read_spec(directory);
    const bool is_obsolete = has_state ? spec.ok() && spec->job_id() == job_id : is_pending;
    if (!is_obsolete) {
      ::rmdir(directory.c_str());  // It removes only an empty directory.
      return {};
    }
  }
  // NFS cannot delete a directory with an open lock file. The output's lock excludes other
  // machines.
  RETURN_IF_ERROR(lock_directory(directory, rpc::kRecoveryTimeout, base::LockScope::kMachine,
                                 state.state_lock));
  if (state.is_published) return remove_train_state(submitter_options.output_directory);
  // The nodes' files hold the model and the input.
  if (::chmod(directory.c_str(), 0700) != 0) {
    return make_errno_error("restrict access to", directory);
  }
  ASSIGN_OR_RETURN(state.is_resumable, submit::check_path_exists(directory + kLayoutFile));
  submitter_options.scratch_directory = directory + kScratchDirectory;
  const submit::JobCommand command{job_options, submitter_options,
                                   submitter_options.scratch_directory,
                                   /*is_job_in_output=*/submitter_options.output_url.empty()};
  ASSIGN_OR_RETURN(const auto restored_spec, plan_restore(command, state.is_resumable));
  return state.is_resumable && !restored_spec ? resume_job(command, launch, state)
                                              : create_job(command, restored_spec, launch, state);
}

}  // namespace

Result<TrainState> open_train_state(const submit::JobOptions& job_options,
                                    submit::SubmitterOptions& submitter_options,
                                    LaunchOptions& launch) {
  const std::string& output_directory = submitter_options.output_directory;
  const std::string state_directory = get_state_directory(output_directory);
  ASSIGN_OR_RETURN(const bool had_output_directory, submit::check_path_exists(output_directory));
  TrainState state;
  RETURN_IF_ERROR(lock_directory(output_directory, kOutputLockTimeout, base::LockScope::kFileSystem,
                                 state.output_lock));
  ASSIGN_OR_RETURN(const bool had_state_directory, submit::check_path_exists(state_directory));
  const Status status = open_job(job_options, submitter_options, launch, state);
  if (status.ok()) return state;
  // rmdir removes only an empty directory.
  if (!had_state_directory) ::rmdir(state_directory.c_str());
  state.output_lock.reset();
  if (!had_output_directory) ::rmdir(output_directory.c_str());
  return status;
}

Status remove_node_data(const std::string& output_directory) {
  const std::string directory = get_state_directory(output_directory);
  RETURN_IF_ERROR(mark_nodes_as_pending(directory));
  RETURN_IF_ERROR(base::get_posix_file_system().remove_path(directory + kScratchDirectory));
  return remove_pending_nodes(directory);
}

Status remove_train_state(const std::string& output_directory) {
  const Status status = remove_node_data(output_directory);
  if (status.code() != ErrorCode::kNotFound) RETURN_IF_ERROR(status);
  base::FileSystem& file_system = base::get_posix_file_system();
  RETURN_IF_ERROR(file_system.remove_path(get_state_directory(output_directory)));
  return file_system.sync_directory(output_directory);
}

}  // namespace spotps::cli
