#include "submit/snapshots/job_cleanup.h"

#include <spdlog/spdlog.h>

#include <future>
#include <set>
#include <thread>

#include "base/file_system.h"
#include "protocol/job_state.h"
#include "protocol/restored_job.h"
#include "submit/evaluation/validation_copy.h"
#include "submit/output/snapshot_store.h"
#include "submit/planning/job_command.h"
#include "submit/publication/job_files.h"
#include "submit/publication/published_job.h"
#include "submit/snapshots/snapshot_files.h"

namespace spotps::submit {
namespace {

// Returns whether a job other than that of spec, and than those that it continues, uses the output.
bool has_other_job(const SubmitterOptions& options, const pb::JobReply& latest_job,
                   const std::vector<SnapshotEntry>& entries, const pb::JobSpec& spec) {
  return (protocol::is_unfinished(latest_job.phase()) &&
          latest_job.spec().submission().output_hash() == hash_output_location(options)) ||
         std::ranges::any_of(
             entries, [&](const SnapshotEntry& entry) { return !is_snapshot_of_job(entry, spec); });
}

// Returns whether another job with the same original job as spec may be unfinished.
Result<bool> has_related_job(const SubmitterOptions& options, client::OperatorClient& client,
                             const std::vector<SnapshotEntry>& entries, const pb::JobSpec& spec) {
  // The lock on a local output excludes the commands of other clusters.
  if (options.owns_cluster && options.output_url.empty()) return false;
  const SnapshotStore store(options);
  const auto& previous_job_ids = spec.restore().previous_job_ids();
  std::set<uint64_t> job_ids(previous_job_ids.begin(), previous_job_ids.end());
  for (const SnapshotEntry& entry : entries) {
    if (entry.job_id == spec.job_id() && entry.is_restored) return true;
    if (is_snapshot_of_job(entry, spec)) {
      job_ids.insert(entry.successor_job_ids.begin(), entry.successor_job_ids.end());
    } else if (entry.is_complete) {
      const Result<uint64_t> original_job_id =
          read_original_job_id(store.locate_snapshot(entry.name), store.get_retry_policy());
      if (!original_job_id.ok() || *original_job_id == protocol::get_original_job_id(spec)) {
        job_ids.insert(entry.job_id);
      }
    }
  }
  for (const uint64_t job_id : spec.restore().deleted_job_ids()) job_ids.erase(job_id);
  for (const uint64_t job_id : job_ids) {
    ASSIGN_OR_RETURN(const pb::JobReply job,
                     fetch_job_outcome(client, job_id, kOptionalRequestTimeout));
    if (job.ended_job_phase() == pb::PHASE_NO_JOB) return true;
  }
  return false;
}

Status remove_unshared_files(const SubmitterOptions& options, client::OperatorClient& client,
                             const pb::JobReply& job, const pb::JobSpec& spec) {
  base::FileSystem& file_system = base::get_posix_file_system();
  const bool has_scratch_directory = !options.scratch_directory.empty();
  // Another job can make the files of a work directory again, or has them in the bucket.
  if (has_scratch_directory && !options.output_url.empty()) {
    static_cast<void>(file_system.remove_path(options.scratch_directory));
  }
  const bool is_continued_on_cluster =
      job.failure_reason() == protocol::kReplacedJobReason ||
      (job.spec().job_id() != spec.job_id() &&
       protocol::get_original_job_id(job.spec()) == protocol::get_original_job_id(spec));
  if (is_continued_on_cluster) return {};
  const SnapshotStore store(options);
  ASSIGN_OR_RETURN(const std::vector<SnapshotEntry> entries, store.list_snapshots());
  ASSIGN_OR_RETURN(const bool is_shared, has_related_job(options, client, entries, spec));
  store.remove_snapshots([&](const SnapshotEntry& entry) {
    return is_shared ? entry.job_id == spec.job_id() && !entry.is_restored
                     : is_snapshot_of_job(entry, spec);
  });
  if (is_shared) return {};
  static_cast<void>(remove_validation_copy(options, spec));
  if (has_other_job(options, job, entries, spec)) return {};
  remove_input_files(options, spec);
  return has_scratch_directory ? file_system.remove_path(options.scratch_directory) : Status();
}

}  // namespace

void remove_ended_job_files(const SubmitterOptions& options, client::OperatorClient& client,
                            const pb::JobSpec& spec) {
  const Result<pb::JobReply> job = fetch_job_outcome(
      client, spec.job_id(), std::min(options.outage_timeout, kOptionalRequestTimeout));
  if (!job.ok() || job->ended_job_phase() == pb::PHASE_NO_JOB) return;
  if (const Status status = remove_unshared_files(options, client, *job, spec); !status.ok()) {
    spdlog::warn("files of job {} may remain in --output: {}", spec.job_id(), status.message());
  }
}

void remove_refused_job_files(const SubmitterOptions& options, const pb::JobReply& latest_job,
                              const pb::JobSpec& spec) {
  const SnapshotStore store(options);
  if (spec.has_restore()) {
    return static_cast<void>(store.remove_successor(get_restored_name(spec), spec.job_id()));
  }
  static_cast<void>(remove_validation_copy(options, spec));
  const Result<std::vector<SnapshotEntry>> entries = store.list_snapshots();
  if (entries.ok() && !has_other_job(options, latest_job, *entries, spec)) {
    remove_input_files(options, spec);
  }
}

void remove_earlier_validation_copy(const SubmitterOptions& options,
                                    const pb::JobSpec& earlier_spec) {
  const std::string& directory = earlier_spec.submission().validation().directory();
  if (directory.empty() || is_same_directory(directory, get_copy_directory(options)) ||
      earlier_spec.has_restore()) {
    return;
  }
  const std::stop_source stop_source;
  SubmitterOptions earlier_options = {.scratch_directory = directory,
                                      .output_directory = directory.substr(0, directory.rfind('/')),
                                      .stop_token = stop_source.get_token()};
  if (object_store::is_url(directory))
    earlier_options.output_url = earlier_options.output_directory;
  std::packaged_task task([earlier_options = std::move(earlier_options), earlier_spec] {
    const auto entries = SnapshotStore(earlier_options).list_snapshots();
    if (!entries.ok() || std::ranges::any_of(*entries, [&](const SnapshotEntry& entry) {
          return entry.is_restored || entry.job_id != earlier_spec.job_id();
        })) {
      return;
    }
    static_cast<void>(remove_validation_copy(earlier_options, earlier_spec));
  });
  const std::future<void> completion = task.get_future();
  std::thread thread(std::move(task));
  completion.wait_for(kOptionalRequestTimeout);
  stop_source.request_stop();
  // A stop ends a request to a store, but not one to a hung mount.
  if (object_store::is_url(directory)) return thread.join();
  thread.detach();
}

Result<pb::JobReply> fetch_job_outcome(client::OperatorClient& client, uint64_t job_id,
                                       base::Duration timeout) {
  pb::Message request;
  request.mutable_job_request()->set_ended_job_id(job_id);
  ASSIGN_OR_RETURN(pb::Message reply,
                   client.call_coordinator(request, pb::Message::kJobReply, timeout));
  return std::move(*reply.mutable_job_reply());
}

}  // namespace spotps::submit
