#include "server/hosted_job.h"

#include <utility>

#include "server/services/slice_service.h"

namespace spotps::server {

HostedJob::HostedJob(NodeContext& context, net::Transport& transport, RetainedLog& log,
                     protocol::ServerId server_id, const std::string& job_directory,
                     std::function<void(Status)> on_log_conflict, base::Task on_first_measurement)
    : context_(&context),
      transport_(transport),
      log_(log),
      job_id_(log.get_state().get_spec().job_id()),
      replicas_(context_, log, server_id,
                [this] {
                  pulls_.answer_ready_pulls();
                  storage_.continue_replay();
                  slice_fetcher_.request_missing_slices();
                }),
      storage_(context_, replicas_, job_directory, std::move(on_log_conflict),
               [this, on_first = std::move(on_first_measurement)]() mutable {
                 stages_.admit_stages();
                 if (on_first) std::exchange(on_first, nullptr)();
               }),
      catch_up_(context_, transport, replicas_),
      retained_pulls_(context.get_options().retained_pull_bytes),
      pulls_(context_, transport, replicas_, retained_pulls_),
      stages_(context_, transport, replicas_, retained_pulls_, storage_.get_admission(),
              storage_.get_wal()),
      shard_copies_(context_, transport, replicas_),
      exports_(context_, transport, replicas_,
               [this] { return storage_.free_space_for_export(); }) {
  replicas_.get_memory().set_measurement_handler([this] {
    replicas_.get_memory().renew_reply_budget(storage_.get_admission().get_reserved_growth_bytes());
    // Only the first reply may exceed the new budget, so the oldest waiting pull must get it.
    pulls_.check_all_pulls();
  });
  storage_.start_recovery();
  catch_up_.start();
}

void HostedJob::handle_request(Request request) {
  const pb::Message& message = request.message;
  if (slice_fetcher_.owns_connection(request.connection))
    return slice_fetcher_.handle_reply(request.connection, message, request.payload);
  if (message.has_slice_reply()) return;  // Its connection has timed out.
  if (message.has_shard_copy_reply() || message.has_replica_query_reply() ||
      message.has_refusal()) {
    catch_up_.handle_reply(request.connection, message, std::move(request.payload));
    return;
  }
  const Status status = dispatch_request(request);
  if (!status.ok())
    protocol::send_message(transport_, request.connection, protocol::make_refusal(message, status));
}

Status HostedJob::dispatch_request(const Request& request) {
  if (request.message.job_id() != job_id_) {
    return make_error(ErrorCode::kFailedPrecondition, "server {} runs job {}, not job {}",
                      context_.get_options().name, job_id_, request.message.job_id());
  }
  switch (request.message.body_case()) {
    case pb::Message::kPullRequest:
      pulls_.handle_request(request);
      return {};
    case pb::Message::kStageRequest:
      return stages_.handle_request(request);
    case pb::Message::kShardCopyRequest:
      shard_copies_.handle_shard_copy_request(request);
      return {};
    case pb::Message::kSliceRequest:
      answer_slice_request(request, replicas_, context_.get_options().scan_chunk_bytes, transport_);
      return {};
    case pb::Message::kUploadRequest:
      return exports_.handle_upload_request(request);
    case pb::Message::kLookupRequest:
      return exports_.handle_lookup_request(request);
    case pb::Message::kReplicaQuery:
      shard_copies_.handle_replica_query(request);
      return {};
    default:
      return make_error(
          ErrorCode::kInvalidArgument, "{} is a server and does not accept message {}",
          context_.get_options().address, static_cast<int>(request.message.body_case()));
  }
}

void HostedJob::end(base::Task on_idle) {
  catch_up_.close_connections();
  slice_fetcher_.close_connections();
  exports_.abort_all_uploads({ErrorCode::kAborted, "the job has ended"});
  context_.end_job(std::move(on_idle));
}

void HostedJob::handle_close(net::ConnectionId connection) {
  catch_up_.handle_close(connection);
  slice_fetcher_.handle_close(connection);
  pulls_.handle_close(connection);
  shard_copies_.handle_close(connection);
}

pb::ServerReport HostedJob::run_maintenance(uint32_t disk_server_count) {
  // The recovery checks each entry of the WAL against the log.
  if (storage_.is_recovered()) log_.advance_base(replicas_.get_lowest_applied_index());
  replicas_.start_sweeps();
  storage_.run_maintenance(disk_server_count);
  slice_fetcher_.run_maintenance();
  pulls_.check_all_pulls();
  retained_pulls_.drop_decided_attempts(log_);
  stages_.run_maintenance();
  replicas_.get_snapshot_scans().run_maintenance();
  shard_copies_.release_idle_sessions();
  exports_.run_maintenance();

  pb::ServerReport report;
  const pb::ShardMap& map = log_.get_state().get_shard_map();
  report.set_incarnation(map.servers(replicas_.get_server_id()).incarnation());
  report.set_received_index(log_.get_last_index());
  replicas_.fill_report(report);
  catch_up_.fill_report(report);
  slice_fetcher_.fill_report(report);
  const WriteAheadLog& wal = storage_.get_wal();
  report.set_staged_bytes(report.staged_bytes() + wal.get_queued_bytes() +
                          stages_.count_waiting_bytes());
  const uint64_t budgeted_bytes =
      report.staged_bytes() - replicas_.get_staged_updates().get_log_only_byte_count();
  report.set_overloaded(budgeted_bytes > storage_.compute_staging_budget(budgeted_bytes) ||
                        storage_.is_overloaded());
  storage_.fill_report(report);
  if (const pb::ServerResources& resources = report.resources(); report.has_resources()) {
    replicas_.limit_log_only_slices(
        resources.exhausted_resource().empty() ? resources.stage_budget().total_bytes() : 0);
  }
  // These are bounded, and so cause no overload.
  report.set_staged_bytes(report.staged_bytes() + replicas_.get_queued_bytes());
  report.set_sync_stall_ms(wal.get_stall_duration() / std::chrono::milliseconds(1));
  return report;
}

}  // namespace spotps::server
