#include "unit/server/server_fixture.h"

#include <array>

#include "protocol/slice.h"

namespace spotps::server {

ServerFixture::ServerFixture()
    : options_{.name = "tested",
               .address = "tested:1",
               .machine = "tested",
               .coordinator_addresses = {"first:1", "second:1", "third:1"},
               .data_directory = directory_,
               .table_segment_bytes = 1024} {}

void ServerFixture::start_server(uint32_t staleness_bound) {
  tasks_.clear();
  disk_tasks_.clear();
  node_ = std::make_unique<ServerNode>(
      options_, static_cast<base::Executor&>(*this), static_cast<net::Transport&>(*this),
      base::get_posix_file_system(), [this](const Status& status) { exit_status_ = status; });
  node_->start();
  if (batches_.empty()) {
    create_job(staleness_bound);
  } else {
    log_server_start(0, options_.name, last_hello_.process_nonce());
  }
  pb::LogUpdate update;
  update.mutable_batches()->Add(batches_.begin(), batches_.end());
  send_log_update(update);
  run_for({});
}

void ServerFixture::create_job(uint32_t staleness_bound) {
  pb::LogRecord record;
  record.mutable_term_started()->set_term(1);
  append_to_log(record);
  pb::JobSpec& spec = *record.mutable_job_created() = spec_;
  spec.set_partition_count(1);
  spec.set_clock_count(1000);
  spec.set_staleness_bound(staleness_bound);
  append_to_log(record);
  log_server_start(0, options_.name, last_hello_.process_nonce());
  log_server_start(1, "partner", 1);
  for (protocol::ShardId shard = 0; shard < spec_.shard_count(); ++shard) {
    auto& placement = *record.mutable_shard_map_changed()->add_placements();
    placement.set_shard(shard);
    placement.add_server_ids(0);
    placement.add_server_ids(1);
  }
  append_to_log(record);
}

void ServerFixture::log_server_start(protocol::ServerId server_id, const std::string& name,
                                     uint64_t process_nonce) {
  pb::LogRecord record;
  pb::ServerStarted& started = *record.mutable_server_started();
  started.set_server_id(server_id);
  started.set_name(name);
  started.set_address(name + ":1");
  started.set_machine(name);
  started.set_process_nonce(process_nonce);
  append_to_log(record);
}

void ServerFixture::append_to_log(const pb::LogRecord& record) {
  pb::LogBatch batch;
  batch.set_index(state_.get_log_index() + 1);
  batch.set_previous_hash(state_.get_log_hash());
  *batch.add_records() = record;
  batches_.push_back(batch.SerializeAsString());
  ASSERT_TRUE(state_.apply_batch(batches_.back()).ok());
}

void ServerFixture::append_record(const pb::LogRecord& record) {
  append_to_log(record);
  pb::LogUpdate update;
  update.add_batches(batches_.back());
  send_log_update(update);
  run_for({});
}

void ServerFixture::roll_back_log(protocol::LogIndex index) {
  batches_.resize(index);
  state_ = {};
  for (const std::string& batch : batches_) ASSERT_TRUE(state_.apply_batch(batch).ok());
}

void ServerFixture::commit_attempt(protocol::AttemptId attempt_id) {
  pb::LogRecord record;
  record.mutable_unit_committed()->set_attempt_id(attempt_id);
  record.mutable_unit_committed()->set_clock(state_.get_min_clock());
  append_record(record);
}

void ServerFixture::send_log_update(const pb::LogUpdate& update) {
  pb::Message message;
  *message.mutable_log_update() = update;
  message.mutable_log_update()->set_tail_index(state_.get_log_index());
  deliver_message(coordinator_connection_, message);
}

uint64_t ServerFixture::send_stage(protocol::AttemptId attempt_id, int64_t value,
                                   int64_t map_version_offset) {
  pb::Message message;
  message.mutable_stage_request()->set_attempt_id(attempt_id);
  message.mutable_stage_request()->set_map_version(state_.get_shard_map().version() +
                                                   map_version_offset);
  const uint64_t request_id =
      deliver_message(kWorkerConnection, message,
                      protocol::encode_slice(0, 0, protocol::Operation::kUpdate, std::array{kKey},
                                             std::as_bytes(std::span(&value, 1))));
  run_for({});
  return request_id;
}

uint64_t ServerFixture::send_pull(protocol::Clock clock, protocol::LogIndex min_log_index) {
  pb::Message message;
  message.mutable_pull_request()->set_clock(clock);
  message.mutable_pull_request()->set_min_log_index(min_log_index);
  const uint64_t request_id =
      deliver_message(kWorkerConnection, message,
                      protocol::encode_slice(0, 0, protocol::Operation::kRead, std::array{kKey}));
  run_for({});
  return request_id;
}

void ServerFixture::push_value(int64_t value) {
  const protocol::AttemptId attempt_id = make_attempt();
  ASSERT_EQ(find_stage_outcome(send_stage(attempt_id, value)), pb::StageReply::DURABLE);
  commit_attempt(attempt_id);
}

std::optional<pb::StageReply::Outcome> ServerFixture::find_stage_outcome(
    uint64_t request_id) const {
  const auto reply = replies_.find(request_id);
  if (reply == replies_.end() || !reply->second.message.has_stage_reply()) return std::nullopt;
  return reply->second.message.stage_reply().outcome();
}

std::optional<int64_t> ServerFixture::find_pulled_value(uint64_t request_id) const {
  const auto reply = replies_.find(request_id);
  if (reply == replies_.end() || reply->second.payload.empty()) return std::nullopt;
  return *reinterpret_cast<const int64_t*>(reply->second.payload.data());
}

std::optional<int64_t> ServerFixture::pull_latest_value() {
  return find_pulled_value(send_pull(0, state_.get_log_index()));
}

uint64_t ServerFixture::deliver_message(net::ConnectionId connection, pb::Message message,
                                        base::Buffer payload) {
  message.set_job_id(state_.get_spec().job_id());
  message.set_request_id(++request_count_);
  deliver_frame(connection, net::PeerRole::kUnrestricted,
                {protocol::encode_message(message), std::move(payload)});
  return message.request_id();
}

void ServerFixture::run_for(base::Duration duration) {
  const base::TimePoint end_time = now_ + duration;
  while (true) {
    if (sends_heartbeats_ && now_ - heartbeat_time_ >= rpc::kHeartbeatInterval) {
      heartbeat_time_ = now_;
      send_log_update({});
    }
    if (!is_disk_paused_) {
      for (base::Task& task : std::exchange(disk_tasks_, {}))
        post_after(disk_latency_, std::move(task));
    }
    if (tasks_.empty() || tasks_.begin()->first > end_time) break;
    auto task = tasks_.extract(tasks_.begin());
    now_ = task.key();
    task.mapped()();
  }
  now_ = end_time;
}

void ServerFixture::post_after(base::Duration delay, base::Task task) {
  tasks_.emplace(now_ + delay, std::move(task));
}

void ServerFixture::run_in_background(base::Task work, base::Task completion) {
  disk_tasks_.emplace_back([work = std::move(work), completion = std::move(completion)]() mutable {
    work();
    completion();
  });
}

net::ConnectionId ServerFixture::connect(const std::string& address, net::PeerRole expected_role) {
  dialed_addresses_.push_back(address);
  ++connection_count_;
  if (expected_role == net::PeerRole::kCoordinator) coordinator_connection_ = connection_count_;
  return connection_count_;
}

void ServerFixture::send(net::ConnectionId connection, std::string header,
                         std::vector<base::Buffer> payload_parts) {
  pb::Message message;
  ASSERT_TRUE(message.ParseFromString(header));
  if (message.has_server_hello()) last_hello_ = message.server_hello();
  if (!message.server_report().exit_error().empty()) {
    last_report_.MergeFrom(message.server_report());
  } else if (message.has_server_report()) {
    last_report_ = message.server_report();
  }
  if (connection != kWorkerConnection) return;
  replies_[message.request_id()] = {message,
                                    payload_parts.empty() ? base::Buffer() : payload_parts.front()};
}

}  // namespace spotps::server
