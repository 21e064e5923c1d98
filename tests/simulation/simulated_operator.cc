#include "simulation/simulated_operator.h"

#include <cstring>

#include "protocol/row_layout.h"
#include "protocol/shard_map.h"

namespace spotps::simulation {
namespace {

constexpr const char* kPauseReason = "the operator paused it";
constexpr uint64_t kMaxPauseCount = 8;

}  // namespace

SimulatedOperator::SimulatedOperator(Simulator& simulator, SimulatedNetwork& network,
                                     std::vector<std::string> coordinator_addresses)
    : simulator_(simulator),
      process_(simulator, "operator"),
      transport_(network.add_process(process_, net::PeerRole::kOperator)),
      coordinator_addresses_(std::move(coordinator_addresses)) {
  transport_.set_handler(this);
}

bool SimulatedOperator::submit_job(const pb::JobSpec& spec) {
  pb::Message request;
  *request.mutable_submit_request()->mutable_spec() = spec;
  const bool is_submitted = call_coordinator(request).has_value();
  job_id_ = spec.job_id();
  return is_submitted;
}

void SimulatedOperator::repeat_submission(const pb::JobSpec& spec) {
  pb::Message request;
  *request.mutable_submit_request()->mutable_spec() = spec;
  const auto reply = call_coordinator(request);
  if (reply && reply->job_reply().phase() == pb::PHASE_RUNNING) {
    simulator_.report_violation("an ended job has started again");
  }
}

std::optional<pb::JobReply> SimulatedOperator::wait_for_seal() {
  do {
    auto job = get_job();
    if (!job || job->phase() == pb::PHASE_SEALED) return job;
    const bool is_paused = job->phase() == pb::PHASE_PAUSED &&
                           (accepts_any_pause || job->failure_reason() == kPauseReason ||
                            (accepts_full_disk &&
                             job->failure_reason().find("out of disk space") != std::string::npos));
    if (job->phase() != pb::PHASE_RUNNING && !is_paused) {
      simulator_.report_violation("the job stopped early: " + job->failure_reason());
    } else if (cancel_probability > 0 && simulator_.draw_boolean(cancel_probability)) {
      cancelled_job_ids.insert(job_id_);
      if (control_job(pb::ControlRequest::CANCEL)) ended_job_ids.insert(job_id_);
      return std::nullopt;
    } else if (is_paused) {
      if (simulator_.draw_boolean(0.2)) control_job(pb::ControlRequest::RESUME, job->log_index());
    } else if (pause_probability > 0 && pause_count < kMaxPauseCount &&
               simulator_.draw_boolean(pause_probability)) {
      ++pause_count;
      control_job(pb::ControlRequest::PAUSE, job->log_index());
      // Some workers miss so short a pause.
      if (simulator_.draw_boolean(0.3)) control_job(pb::ControlRequest::RESUME);
    }
  } while (wait_before_retry("the seal"));
  return std::nullopt;
}

std::optional<Model> SimulatedOperator::export_model(std::optional<int> replica_index) {
  std::optional<pb::JobReply> job = get_job();
  Model model;
  for (protocol::ShardId shard = 0; job && shard < job->spec().shard_count();) {
    const std::vector<protocol::ServerId> holders =
        protocol::list_holders(job->shard_map().shards(shard));
    const size_t index = replica_index.value_or(simulator_.draw_integer(0, holders.size() - 1));
    if (std::optional<Model> rows = read_shard(*job, shard, holders[index])) {
      for (size_t table = 0; table < model.size(); ++table) model[table].merge((*rows)[table]);
      ++shard;
    } else {
      job = wait_before_retry(fmt::format("shard {}", shard)) ? get_job() : std::nullopt;
    }
  }
  return job ? std::optional(model) : std::nullopt;
}

std::optional<CommitHistory> SimulatedOperator::read_history() {
  CommitHistory history;
  pb::Message request;
  request.mutable_history_request();
  while (const auto reply = call_coordinator(request)) {
    const pb::HistoryReply& page = reply->history_reply();
    for (int index = 0; index < page.attempt_ids_size(); ++index) {
      history.push_back({{page.clocks(index), page.partitions(index)}, page.attempt_ids(index)});
    }
    if (page.next_page_token() == 0) return history;
    request.mutable_history_request()->set_page_token(page.next_page_token());
  }
  return std::nullopt;
}

bool SimulatedOperator::finish_job() {
  if (!control_job(pb::ControlRequest::MARK_EXPORTED)) return false;
  ended_job_ids.insert(job_id_);
  return true;
}

bool SimulatedOperator::control_job(pb::ControlRequest::Action action,
                                    protocol::LogIndex log_index) {
  pb::Message request;
  request.mutable_control_request()->set_action(action);
  request.mutable_control_request()->set_reason(kPauseReason);
  request.mutable_control_request()->set_log_index(log_index);
  return call_coordinator(request).has_value();
}

bool SimulatedOperator::drain_server(const std::string& name) {
  pb::Message request;
  request.mutable_drain_server_request()->set_name(name);
  return call_coordinator(request).has_value();
}

void SimulatedOperator::handle_frame(net::ConnectionId, net::PeerRole role, net::Frame frame) {
  Result<pb::Message> message = protocol::decode_message(frame, role);
  if (message->request_id() == request_id_) reply_ = {*std::move(message), frame.payload};
}

void SimulatedOperator::handle_close(net::ConnectionId connection, const Status&) {
  std::erase_if(connections_, [=](const auto& entry) { return entry.second == connection; });
}

std::optional<SimulatedOperator::Reply> SimulatedOperator::call_once(const std::string& address,
                                                                     pb::Message request) {
  if (!connections_.contains(address)) {
    connections_[address] = transport_.connect(address, net::PeerRole::kUnrestricted);
  }
  request.set_job_id(job_id_);
  request.set_request_id(++request_id_);
  reply_.reset();
  protocol::send_message(transport_, connections_[address], request);
  if (!simulator_.run_until([&] { return reply_ || !connections_.contains(address); }, 2s)) {
    if (auto entry = connections_.extract(address)) transport_.close(entry.mapped());
  }
  if (reply_ && reply_->message.has_refusal()) {
    simulator_.report_violation("refused: " + reply_->message.refusal().reason());
  }
  return reply_;
}

std::optional<pb::Message> SimulatedOperator::call_coordinator(const pb::Message& request) {
  do {
    const auto reply = call_once(coordinator_addresses_[coordinator_index_], request);
    if (reply && !reply->message.has_not_leader()) return reply->message;
    coordinator_index_ = (coordinator_index_ + 1) % coordinator_addresses_.size();
  } while (wait_before_retry("an active coordinator"));
  return std::nullopt;
}

std::optional<pb::JobReply> SimulatedOperator::get_job() {
  pb::Message request;
  request.mutable_job_request();
  const auto reply = call_coordinator(request);
  return reply ? std::optional(reply->job_reply()) : std::nullopt;
}

std::optional<Model> SimulatedOperator::read_shard(const pb::JobReply& job, protocol::ShardId shard,
                                                   protocol::ServerId server_id) {
  pb::Message message;
  pb::SnapshotRequest& request = *message.mutable_snapshot_request();
  request.set_shard(shard);
  request.set_min_applied_index(job.sealed_index());
  Model rows;
  while (true) {
    const auto reply = call_once(job.shard_map().servers(server_id).address(), message);
    if (!reply || !reply->message.snapshot_reply().available()) return std::nullopt;
    const pb::SnapshotReply& chunk = reply->message.snapshot_reply();
    const size_t row_bytes = protocol::make_row_layout(job.spec().tables(chunk.table())).row_bytes;
    for (std::string_view bytes = reply->payload.view(); !bytes.empty();
         bytes.remove_prefix(sizeof(uint64_t) + row_bytes)) {
      uint64_t key = 0;
      std::memcpy(&key, bytes.data(), sizeof(key));
      if (!rows[chunk.table()].emplace(key, bytes.substr(sizeof(key), row_bytes)).second) {
        simulator_.report_violation(fmt::format("P5: a snapshot has key {} twice", key));
      }
    }
    if (chunk.is_last_chunk()) return rows;
    request.set_snapshot_id(chunk.snapshot_id());
    request.set_chunk_index(request.chunk_index() + 1);
  }
}

bool SimulatedOperator::wait_before_retry(std::string_view goal) {
  simulator_.run_for(100ms);
  if (simulator_.now() > deadline) {
    simulator_.report_violation(fmt::format("liveness: timed out waiting for {}", goal));
  }
  return simulator_.get_violation().empty();
}

}  // namespace spotps::simulation
