#include "submit/snapshots/snapshot_writer.h"

#include <spdlog/spdlog.h>

#include "base/file_system.h"
#include "base/interruptible_sleep.h"
#include "base/ordered_tasks.h"
#include "base/random.h"
#include "base/text_format.h"
#include "client/job_status.h"
#include "models/store/stored_model.h"
#include "protocol/restored_job.h"
#include "rpc/timing.h"
#include "submit/export/commit_history.h"
#include "submit/export/model_metadata.h"
#include "submit/export/shard_export.h"
#include "submit/export/shard_holders.h"
#include "submit/output/job_output.h"
#include "submit/output/snapshot_store.h"
#include "submit/publication/report.h"
#include "submit/resume/model_identity.h"
#include "submit/snapshots/snapshot_files.h"

namespace spotps::submit {
namespace {

// It doubles after each failure, up to the interval.
constexpr base::Duration kFirstRetryDelay = std::chrono::seconds(1);

// Returns one server for each shard, among those whose replica has all commits. An unreachable
// server is the last choice.
Result<std::vector<protocol::ServerId>> choose_scanning_servers(
    pb::ShardMap map, const pb::JobStatus& status,
    const std::set<protocol::ServerId>& unreachable_ids) {
  std::set<std::string> lost_server_names;
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.state() == "lost") lost_server_names.insert(server.name());
  }
  const auto cannot_scan = [&](const pb::ShardMap::Replica& replica) {
    return !replica.synced() || lost_server_names.contains(map.servers(replica.server_id()).name());
  };
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    auto& replicas = *map.mutable_shards(shard)->mutable_replicas();
    replicas.erase(std::remove_if(replicas.begin(), replicas.end(), cannot_scan), replicas.end());
    if (replicas.empty()) {
      return make_error(ErrorCode::kUnavailable, "shard {} has no synced replica", shard);
    }
    const auto is_unreachable = [&](const pb::ShardMap::Replica& replica) {
      return unreachable_ids.contains(replica.server_id());
    };
    if (std::ranges::all_of(replicas, is_unreachable)) continue;
    replicas.erase(std::remove_if(replicas.begin(), replicas.end(), is_unreachable),
                   replicas.end());
  }
  return choose_first_holders(map);
}

// Returns the servers that do not answer this process, although the coordinator may reach them.
Result<std::set<protocol::ServerId>> find_unreachable_servers(const SubmitterOptions& options,
                                                              const pb::JobReply& job) {
  const auto& servers = job.shard_map().servers();
  std::set<protocol::ServerId> server_ids;
  const auto probe_server = [&](uint64_t server_id, int) -> Result<base::Completion> {
    ASSIGN_OR_RETURN(const auto client,
                     client::OperatorClient::create(options.cluster, options.stop_token));
    pb::Message request;
    request.mutable_upload_request();  // It names no job, so a server refuses it at once.
    const ErrorCode code = client
                               ->call_server(servers[static_cast<int>(server_id)].address(),
                                             request, pb::Message::kUploadReply, rpc::kReplyTimeout)
                               .status()
                               .code();
    return base::Completion([&, server_id, code] {
      if (code == ErrorCode::kDeadlineExceeded || code == ErrorCode::kUnavailable)
        server_ids.insert(server_id);
      return options.check_interrupt();
    });
  };
  RETURN_IF_ERROR(base::run_ordered_tasks(servers.size(), base::kIoThreadCount, probe_server));
  return server_ids;
}

uint64_t count_part_bytes(const pb::ModelMetadata& metadata) {
  uint64_t byte_count = 0;
  for (const pb::ModelTable& table : metadata.tables()) {
    for (const pb::ModelPart& part : table.parts()) {
      byte_count += models::get_part_file_size(table.spec(), part);
    }
  }
  return byte_count;
}

class SnapshotWriter {
 public:
  SnapshotWriter(const SubmitterOptions& options, const pb::JobSpec& spec,
                 const pb::Workload& workload)
      : options_(options),
        output_options_(options),
        spec_(spec),
        workload_(workload),
        store_(options),
        unit_count_(protocol::count_restored_units(spec)) {
    // A shard has one scan, so another try at the snapshot is better than a longer wait.
    options_.outage_timeout = std::min(options_.outage_timeout, rpc::kReassignmentDeadline);
  }

  void write_periodically(base::Duration delay) {
    const base::Duration interval = options_.snapshot_interval;
    base::Duration retry_delay = kFirstRetryDelay;
    while (base::sleep_unless_stopped(delay, options_.stop_token)) {
      const size_t copied_server_count = servers_without_storage_.size();
      const Result<bool> is_written = write_snapshot();
      if (options_.stop_token.stop_requested()) return;
      if (!is_written.ok() && servers_without_storage_.size() > copied_server_count) {
        delay = {};  // Their shards now pass through this process.
        continue;
      }
      // A server's access to a bucket may have returned.
      if (!options_.output_url.empty()) servers_without_storage_.clear();
      if (is_written.ok()) {
        retry_delay = kFirstRetryDelay;
        delay = *is_written ? interval : std::min(interval, kFirstRetryDelay);
        continue;
      }
      probes_servers_ = true;
      delay = std::min(retry_delay, interval);
      retry_delay = 2 * delay;
      spdlog::warn("cannot write a snapshot; trying again in {}: {}",
                   base::format_seconds(base::to_seconds(delay)), is_written.status().message());
    }
  }

 private:
  // Returns false if the job has nothing new to save.
  Result<bool> write_snapshot() {
    ASSIGN_OR_RETURN(const auto client,
                     client::OperatorClient::create(options_.cluster, options_.stop_token));
    ASSIGN_OR_RETURN(const pb::JobStatus status,
                     client->fetch_status(/*detailed=*/false, options_.outage_timeout));
    if (status.job_id() != spec_.job_id() || status.phase() != pb::PHASE_RUNNING ||
        status.committed_unit_count() <= unit_count_) {
      return false;
    }
    // Another cluster may have finished a job that has the same origin.
    ASSIGN_OR_RETURN(const auto output, JobOutput::open(output_options_));
    ASSIGN_OR_RETURN(const bool has_model, output->has_model());
    if (has_model) return false;
    ASSIGN_OR_RETURN(const uint64_t sequence_number, remove_obsolete_snapshots());
    RETURN_IF_ERROR(check_disk_space(status));
    ASSIGN_OR_RETURN(last_name_, store_.create_snapshot(sequence_number + 1, spec_.job_id()));
    const Status write_status = write_files(*client, status, store_.locate_snapshot(last_name_));
    // If this fails, it is repeated before the next snapshot.
    if (!options_.stop_token.stop_requested()) static_cast<void>(remove_obsolete_snapshots());
    RETURN_IF_ERROR(write_status);
    return true;
  }

  // Returns whether another submitter of the job may still complete entry as its newest snapshot.
  // If its files were removed, it would count as complete and displace a usable one.
  bool may_be_in_progress(const SnapshotEntry& entry,
                          const std::vector<SnapshotEntry>& entries) const {
    // The lock on a local output excludes other submitters.
    if (options_.output_url.empty() || entry.is_complete || entry.job_id != spec_.job_id() ||
        entry.name == last_name_) {
      return false;
    }
    return std::ranges::none_of(entries, [&](const SnapshotEntry& other) {
      return other.is_complete && other.job_id == entry.job_id &&
             other.sequence_number > entry.sequence_number;
    });
  }

  // Keeps two of the job's complete snapshots. Returns the highest sequence number in the store.
  Result<uint64_t> remove_obsolete_snapshots() {
    constexpr size_t kKeptCount = 2;
    ASSIGN_OR_RETURN(std::vector<SnapshotEntry> entries, store_.list_snapshots());
    const uint64_t sequence_number = entries.empty() ? 0 : entries.front().sequence_number;
    // Of the snapshots of earlier jobs, those after the restored one are corrupt or abandoned.
    std::stable_partition(entries.begin(), entries.end(), [&](const SnapshotEntry& entry) {
      return entry.job_id == spec_.job_id() || spec_.restore().location().ends_with(entry.name);
    });
    size_t kept_count = 0;
    for (const SnapshotEntry& entry : entries) {
      if (!is_snapshot_of_job(entry, spec_) || (entry.is_complete && ++kept_count <= kKeptCount)) {
        continue;
      }
      // The job that has restored it may still be loading it, and removes it later.
      if (entry.is_restored && entry.job_id == spec_.job_id()) continue;
      if (may_be_in_progress(entry, entries)) continue;
      // Without the permission to delete, a failed snapshot must not prevent the first three.
      const Status status = store_.remove_snapshot(entry.name);
      if (entry.is_complete || status.code() != ErrorCode::kPermissionDenied)
        RETURN_IF_ERROR(status);
    }
    return sequence_number;
  }

  // The export needs as much as a snapshot, and the servers of `train` use the same disk.
  Status check_disk_space(const pb::JobStatus& status) const {
    if (!options_.output_url.empty()) return {};
    uint64_t required_bytes = 0;  // All replicas in memory: at least twice a snapshot.
    for (const pb::ServerStatus& server : status.servers()) required_bytes += server.table_bytes();
    if (options_.owns_cluster) required_bytes *= 2;
    ASSIGN_OR_RETURN(const base::DiskSpace space,
                     base::get_posix_file_system().measure_disk_space(options_.output_directory));
    if (space.free_bytes >= required_bytes) return {};
    return make_error(
        ErrorCode::kIoError,
        "{} has {} MiB of free space; a snapshot requires {} MiB, with what it leaves "
        "to the job",
        options_.output_directory, space.free_bytes >> 20, required_bytes >> 20);
  }

  // Returns the job with the snapshot as its latest.
  Result<pb::JobReply> start_scans(client::OperatorClient& client, const pb::JobStatus& status) {
    ASSIGN_OR_RETURN(const pb::JobReply previous_job,
                     client.fetch_job(spec_.job_id(), options_.outage_timeout));
    std::set<protocol::ServerId> unreachable_ids;
    if (probes_servers_) {
      ASSIGN_OR_RETURN(unreachable_ids, find_unreachable_servers(options_, previous_job));
      probes_servers_ = !unreachable_ids.empty();
    }
    ASSIGN_OR_RETURN(const auto server_ids,
                     choose_scanning_servers(previous_job.shard_map(), status, unreachable_ids));
    auto request = client::make_control_request(pb::ControlRequest::START_SNAPSHOT);
    const uint64_t snapshot_id = base::generate_system_random();
    request.mutable_snapshot()->set_snapshot_id(snapshot_id);
    request.mutable_snapshot()->mutable_server_ids()->Assign(server_ids.begin(), server_ids.end());
    ASSIGN_OR_RETURN(pb::JobReply job,
                     client.control_job(spec_.job_id(), request, options_.outage_timeout));
    if (job.latest_snapshot().request().snapshot_id() == snapshot_id) return job;
    return make_error(ErrorCode::kAborted, "the job has stopped, or another snapshot has started");
  }

  Status write_files(client::OperatorClient& client, const pb::JobStatus& status,
                     const std::string& location) {
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(const auto directory,
                     object_store::open_directory(location, store_.get_retry_policy()));
    ASSIGN_OR_RETURN(const pb::JobReply job, start_scans(client, status));
    const pb::SnapshotPoint& point = job.latest_snapshot();
    SnapshotContents contents{.spec = job.spec(), .totals = point.totals()};
    contents.spec.set_workload(workload_.SerializeAsString());
    ASSIGN_OR_RETURN(const auto tables,
                     export_snapshot_shards(options_, job, *directory, servers_without_storage_));
    contents.all_rows = make_model_metadata(job, workload_, point.totals().training(), tables);
    store_worker_command(options_.command_identity, contents.all_rows);
    ASSIGN_OR_RETURN(contents.commit_history,
                     fetch_commit_history(options_, client, spec_, point.committed_unit_count(),
                                          /*must_be_complete=*/false));
    // After a rollback of etcd, the history could be of another log than the rows.
    ASSIGN_OR_RETURN(const pb::JobReply current_job,
                     client.fetch_job(spec_.job_id(), options_.outage_timeout));
    if (current_job.latest_snapshot().log_hash() != point.log_hash()) {
      return {ErrorCode::kAborted, "another snapshot has started"};
    }
    RETURN_IF_ERROR(write_snapshot_files(*directory, contents));
    unit_count_ = point.committed_unit_count();
    spdlog::info("snapshot {}: {} of {} units, {} MiB in {}", location, unit_count_,
                 client::get_total_unit_count(status), count_part_bytes(contents.all_rows) >> 20,
                 base::format_seconds(get_seconds_since(start_time)));
    return {};
  }

  SubmitterOptions options_;
  const SubmitterOptions& output_options_;
  const pb::JobSpec& spec_;
  const pb::Workload& workload_;
  const SnapshotStore store_;
  uint64_t unit_count_;    // In the last snapshot.
  std::string last_name_;  // Of the last snapshot that this writer has started.
  std::set<std::string> servers_without_storage_;
  bool probes_servers_ = false;  // From a failure until all of them answer.
};

}  // namespace

void write_snapshots(const SubmitterOptions& options, const pb::JobSpec& spec,
                     const pb::Workload& workload, base::Duration first_delay) {
  SnapshotWriter(options, spec, workload).write_periodically(first_delay);
}

}  // namespace spotps::submit
