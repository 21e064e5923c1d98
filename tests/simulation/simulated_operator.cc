#include "simulation/simulated_operator.h"

#include <cstring>

#include "protocol/hash_list.h"
#include "protocol/key_hash.h"
#include "protocol/row_layout.h"
#include "protocol/shard_map.h"
#include "table/part_format.h"

namespace spotps::simulation {
namespace {

constexpr const char* kPauseReason = "the operator paused it";
constexpr uint64_t kMaxPauseCount = 8;

}  // namespace

SimulatedOperator::SimulatedOperator(Simulator& simulator, SimulatedNetwork& network,
                                     std::vector<std::string> coordinator_addresses)
    : bucket(simulator),
      simulator_(simulator),
      process_(simulator, "operator"),
      transport_(network.add_process(process_, net::PeerRole::kOperator)),
      coordinator_addresses_(std::move(coordinator_addresses)) {
  transport_.set_handler(this);
}

bool SimulatedOperator::submit_job(const pb::JobSpec& spec) {
  pb::Message request;
  *request.mutable_submit_request()->mutable_spec() = spec;
  const std::optional<pb::Message> reply = call_coordinator(request);
  if (reply && spec.has_previous_job_id()) {
    if (reply->job_reply().spec().job_id() != spec.job_id()) {
      simulator_.report_violation("a restored job has not replaced its predecessor");
    }
    ended_job_ids.insert(spec.previous_job_id());
  }
  job_id_ = spec.job_id();
  return reply.has_value();
}

void SimulatedOperator::repeat_submission(const pb::JobSpec& spec) {
  pb::Message request;
  *request.mutable_submit_request()->mutable_spec() = spec;
  const auto reply = call_coordinator(request);
  if (reply && reply->job_reply().phase() == pb::PHASE_RUNNING) {
    simulator_.report_violation("an ended job has started again");
  }
}

bool SimulatedOperator::accepts_pause(const std::string& reason) const {
  return accepts_any_pause ||
         (accepts_shortage && reason.find("the model does not fit") != std::string::npos);
}

std::optional<pb::JobReply> SimulatedOperator::wait_for_seal() {
  do {
    auto job = get_job();
    if (!job || job->phase() == pb::PHASE_SEALED) return job;
    const bool is_paused =
        job->phase() == pb::PHASE_PAUSED &&
        (job->failure_reason() == kPauseReason || accepts_pause(job->failure_reason()));
    if (job->phase() != pb::PHASE_RUNNING && !is_paused) {
      simulator_.report_violation("the job stopped early: " + job->failure_reason());
    } else if (cancel_probability > 0 && simulator_.draw_boolean(cancel_probability)) {
      cancelled_job_ids.insert(job_id_);
      if (control_job(pb::ControlRequest::CANCEL)) ended_job_ids.insert(job_id_);
      return std::nullopt;
    } else if (latest_snapshot && simulator_.draw_boolean(restore_probability)) {
      cancelled_job_ids.insert(job_id_);
      replaced_job_ids.insert(job_id_);
      return std::nullopt;
    } else if (snapshot_probability > 0 && simulator_.draw_boolean(snapshot_probability)) {
      take_snapshot(*job);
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
    std::optional<Model> rows = simulator_.draw_boolean(0.5)
                                    ? upload_shard(*job, shard, holders[index])
                                    : read_shard(*job, shard, holders[index]);
    if (rows) {
      for (size_t table = 0; table < model.size(); ++table) model[table].merge((*rows)[table]);
      ++shard;
    } else {
      job = wait_before_retry(fmt::format("shard {}", shard)) ? get_job() : std::nullopt;
    }
  }
  return job ? std::optional(model) : std::nullopt;
}

std::optional<CommitHistory> SimulatedOperator::read_history() {
  CommitHistory history = restored_snapshot ? restored_snapshot->history : CommitHistory();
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
  if (!control_job(pb::ControlRequest::START_PUBLISHING)) return false;
  if (const auto job = get_job();
      job && job->phase() == pb::PHASE_SEALED && !job->is_publishing()) {
    simulator_.report_violation("the start of publishing has been lost");
  }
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
                                                                     pb::Message request,
                                                                     const base::Buffer& payload) {
  if (!connections_.contains(address)) {
    connections_[address] = transport_.connect(address, net::PeerRole::kUnrestricted);
  }
  request.set_job_id(job_id_);
  request.set_request_id(++request_id_);
  reply_.reset();
  protocol::send_message(transport_, connections_[address], request, {payload});
  if (!simulator_.run_until([&] { return reply_ || !connections_.contains(address); }, 2s)) {
    if (auto entry = connections_.extract(address)) transport_.close(entry.mapped());
  }
  if (reply_ && reply_->message.has_refusal()) {
    const ErrorCode code = protocol::convert_refusal(reply_->message.refusal()).code();
    if ((request.has_upload_request() || request.has_lookup_request()) &&
        (code == ErrorCode::kUnavailable || code == ErrorCode::kFailedPrecondition)) {
      return std::nullopt;
    }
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
                                                   protocol::ServerId server_id,
                                                   bool is_of_snapshot) {
  pb::Message message;
  pb::ShardCopyRequest& request = *message.mutable_shard_copy_request();
  request.set_shard(shard);
  request.set_min_applied_index(job.sealed_index());
  if (is_of_snapshot) request.set_snapshot_hash(job.sealed_hash());
  Model rows;
  while (true) {
    const auto reply = call_once(job.shard_map().servers(server_id).address(), message);
    if (!reply || !reply->message.shard_copy_reply().available()) return std::nullopt;
    const pb::ShardCopyReply& chunk = reply->message.shard_copy_reply();
    add_records(job.spec(), chunk.table(), reply->payload.view(), rows);
    if (chunk.is_last_chunk()) return rows;
    request.set_copy_id(chunk.copy_id());
    request.set_chunk_index(request.chunk_index() + 1);
  }
}

std::optional<Model> SimulatedOperator::upload_shard(const pb::JobReply& job,
                                                     protocol::ShardId shard,
                                                     protocol::ServerId server_id,
                                                     bool is_of_snapshot) {
  const std::string& address = job.shard_map().servers(server_id).address();
  pb::Message message;
  message.mutable_upload_request()->set_upload_id(simulator_.generate_random());
  pb::SealedShard& sealed_shard = *message.mutable_upload_request()->mutable_shard();
  sealed_shard.set_shard(shard);
  sealed_shard.set_sealed_index(job.sealed_index());
  sealed_shard.set_sealed_hash(job.sealed_hash());
  sealed_shard.set_is_of_snapshot(is_of_snapshot);
  std::optional<Reply> reply;
  do {
    reply = call_once(address, message);
  } while (reply && !reply->message.upload_reply().has_ended() && simulator_.now() < deadline &&
           simulator_.get_violation().empty());
  if (!reply || reply->message.upload_reply().parts().empty()) return std::nullopt;
  Model rows;
  for (int table = 0; table < job.spec().tables_size(); ++table) {
    const pb::ModelPart& part = reply->message.upload_reply().parts(table);
    if (part.row_count() == 0) continue;
    add_records(job.spec(), table, bucket.objects.at(part.file()).substr(table::kPartHeaderBytes),
                rows);
  }
  if (!is_of_snapshot) check_lookup(address, sealed_shard, job.spec().tables(0), rows);
  return rows;
}

void SimulatedOperator::check_lookup(const std::string& address, const pb::SealedShard& shard,
                                     const pb::TableSpec& spec, const Model& rows) {
  const protocol::RowLayout layout = protocol::make_row_layout(spec);
  const size_t byte_count = size_t{layout.dimension} * layout.value_bytes;
  // The random hash has no row.
  std::map<uint64_t, std::string> values_by_hash = {
      {simulator_.generate_random(), std::string(byte_count, '\0')}};
  for (const auto& [key, row] : rows[0]) {
    values_by_hash[protocol::hash_key(key)] = row.substr(0, byte_count);
  }
  std::vector<uint64_t> hashes;
  std::string expected_values;
  for (const auto& [hash, values] : values_by_hash) {
    hashes.push_back(hash);
    expected_values += values;
  }
  const protocol::HashListShape shape(hashes.size(), protocol::count_extra_bits(hashes));
  const base::Buffer list(shape.get_size());
  protocol::encode_hash_list(hashes, shape.extra_bit_count, list.data());
  pb::Message message;
  *message.mutable_lookup_request()->mutable_shard() = shard;
  message.mutable_lookup_request()->set_hash_count(shape.hash_count);
  message.mutable_lookup_request()->set_extra_bit_count(shape.extra_bit_count);
  const auto reply = call_once(address, message, list);
  if (reply && reply->payload.view() != expected_values) {
    simulator_.report_violation("a lookup differs from the uploaded part");
  }
}

void SimulatedOperator::add_records(const pb::JobSpec& spec, uint32_t table,
                                    std::string_view records, Model& rows) {
  const size_t row_bytes = protocol::make_row_layout(spec.tables(table)).row_bytes;
  const base::Buffer wide_records = table::widen_records(
      spec.tables(table), base::Buffer::copy_from(std::as_bytes(std::span(records))));
  records = wide_records.view();
  for (; !records.empty(); records.remove_prefix(sizeof(uint64_t) + row_bytes)) {
    uint64_t key = 0;
    std::memcpy(&key, records.data(), sizeof(key));
    if (!rows[table].emplace(key, records.substr(sizeof(key), row_bytes)).second) {
      simulator_.report_violation(fmt::format("P5: a snapshot has key {} twice", key));
    }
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
