#include "server/server_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <utility>

#include "protocol/messaging.h"
#include "protocol/spec_version.h"
#include "rpc/leader_link.h"
#include "server/hosted_job.h"
#include "server/job_directories.h"
#include "server/server_name.h"

namespace spotps::server {

// Follows the coordinator's log, and hosts each job once this process's start is in it.
class ServerNode::Implementation final : public net::TransportHandler,
                                         private rpc::LeaderLink::Listener {
 public:
  Implementation(ServerOptions options, base::Executor& executor, net::Transport& transport,
                 base::FileSystem& file_system, std::function<void(Status)> on_exit)
      : context_(std::move(options), executor, file_system,
                 [this](Status error) { report_exit(std::move(error)); }),
        executor_(executor),
        on_exit_(std::move(on_exit)),
        transport_(transport),
        process_nonce_(executor.generate_random()),
        clock_(executor, rpc::kHeartbeatInterval),
        link_(get_options().coordinator_addresses, rpc::kHeartbeatInterval, executor, clock_,
              transport, *this),
        directories_(context_) {}

  void start() {
    transport_.set_handler(this);
    link_.start();
    run_maintenance();
  }

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override {
    if (context_.is_stopped()) return;
    Result<pb::Message> message = protocol::decode_message(frame, role);
    if (!message.ok()) {
      refuse_connection(connection, {}, message.status());
    } else if (link_.owns_connection(connection)) {
      if (link_.handle_message(connection, *message))
        stop_on_error(handle_coordinator_message(connection, *message));
    } else if (const Status error = check_recipient(*message); !error.ok()) {
      refuse_connection(connection, *message, error);
    } else if (message->has_coordinator_ping()) {
      pb::Message reply;
      reply.mutable_server_report();
      protocol::send_message(transport_, connection, reply);
    } else {
      if (message->has_pull_request()) pull_bytes_ += frame.payload.size();
      route_request({connection, *std::move(message), std::move(frame.payload), context_.now()});
    }
  }

  void handle_close(net::ConnectionId connection, const Status& reason) override {
    if (context_.is_stopped()) return;
    if (!link_.owns_connection(connection)) {
      std::erase_if(deferred_requests_,
                    [&](const Request& request) { return request.connection == connection; });
      if (job_) job_->handle_close(connection);
    } else {
      link_.handle_close(connection, reason);
    }
  }

 private:
  const ServerOptions& get_options() const { return context_.get_options(); }
  const protocol::JobState& get_state() const { return log_.get_state(); }

  void stop_on_error(const Status& status) {
    if (!status.ok()) context_.stop_with_error(status);
  }

  Status check_recipient(const pb::Message& request) const {
    if (request.server_name().empty() || request.server_name() == get_options().name) return {};
    return make_error(ErrorCode::kUnavailable, "{} is the address of server {}, not of server {}",
                      get_options().address, get_options().name, request.server_name());
  }

  void refuse_connection(net::ConnectionId connection, const pb::Message& request,
                         const Status& error) {
    protocol::send_message(transport_, connection, protocol::make_refusal(request, error));
    transport_.close(connection);
    handle_close(connection, error);
  }

  void handle_link_failure(Status error) override { context_.stop_with_error(std::move(error)); }
  void handle_session_loss() override { is_report_due_ = true; }

  // The delay lets the transport send the report.
  void report_exit(Status error) {
    pb::Message message;
    message.mutable_server_report()->set_exit_error(
        protocol::sanitize_failure_reason(error.message()));
    link_.send(message);
    link_.suspend();
    executor_.post_after(rpc::kHeartbeatInterval,
                         [this, error = std::move(error)] { on_exit_(error); });
  }

  pb::Message make_hello(bool /*has_silent_session*/) const override {
    pb::Message message;
    if (job_) message.set_job_id(job_->get_job_id());
    pb::ServerHello& hello = *message.mutable_server_hello();
    hello.set_name(get_options().name);
    hello.set_address(get_options().address);
    hello.set_machine(get_options().machine);
    hello.set_zone(get_options().zone);
    hello.set_process_nonce(process_nonce_);
    hello.set_speed(speed_);
    hello.set_is_draining(is_draining_ || get_options().has_revocation_notice());
    hello.set_can_rename(get_options().has_default_name && !has_job_files_);
    hello.set_has_default_name(get_options().has_default_name);
    hello.set_file_system_id(get_options().file_system_id);
    for (const uint64_t job_id : get_options().stored_job_ids) hello.add_stored_job_ids(job_id);
    hello.set_descriptor_limit(get_options().descriptor_limit);
    hello.set_log_index(get_state().get_log_index());
    hello.set_log_hash(get_state().get_log_hash());
    return message;
  }

  // Another server has chosen the same address as its default name.
  Status rename_server(const Status& refusal) {
    const std::string name =
        fmt::format("{}-{:04x}", get_options().address, context_.generate_random() & 0xffff);
    spdlog::warn("{}; this server is now named {}", refusal.message(), name);
    RETURN_IF_ERROR(
        record_server_name(context_.get_file_system(), get_options().data_directory, name));
    context_.set_name(name);
    link_.restart_session();
    return {};
  }

  // Finds this process in the shard map.
  std::optional<protocol::ServerId> find_own_server_id() const {
    const auto& servers = get_state().get_shard_map().servers();
    const auto found = std::ranges::find_if(servers, [&](const pb::ShardMap::Server& server) {
      return server.process_nonce() == process_nonce_ && server.name() == get_options().name;
    });
    if (found == servers.end()) return std::nullopt;
    return static_cast<protocol::ServerId>(found - servers.begin());
  }

  void run_maintenance() {
    context_.post_after(rpc::kHeartbeatInterval, [this] { run_maintenance(); });
    clock_.tick();
    link_.check_timeouts();
    pb::Message empty_report;
    empty_report.mutable_server_report();  // Without a session it has no effect.
    link_.connect_to_standbys(empty_report);
    std::erase_if(deferred_requests_, [&](const Request& request) {
      return context_.now() - request.arrival_time > kRequestTimeout;
    });
    send_report();
    remove_ended_jobs();
    record_confirmed_name();
  }

  void record_confirmed_name() {
    if (!must_record_name_ || !job_ || !job_->is_name_confirmed()) return;
    must_record_name_ = false;
    context_.run_with_retries(
        [this] {
          return record_server_name(context_.get_file_system(), get_options().data_directory,
                                    get_options().name);
        },
        [] {});
  }

  void send_report() {
    pb::Message message;
    message.mutable_server_report()->set_received_index(log_.get_last_index());
    if (job_) {
      message.set_job_id(job_->get_job_id());
      pb::ServerReport& report = *message.mutable_server_report() =
          job_->run_maintenance(disk_server_count_);
      report.set_requests_drain(get_options().has_revocation_notice());
      report.set_transferred_bytes(get_options().count_transferred_bytes());
      if (report.has_resources()) {
        report.mutable_resources()->set_cpu_seconds(context_.get_options().measure_cpu_seconds());
        report.mutable_resources()->set_busy_seconds(get_options().measure_busy_seconds());
        report.mutable_resources()->set_pull_bytes(pull_bytes_);
      }
    }
    // A server that receives nothing cannot follow the log, and lets itself be declared lost.
    if (!link_.has_leader_failed()) link_.send(message);
  }

  // A sender can know the job and a shard map before this server does.
  void route_request(Request request) {
    const uint64_t job_id = request.message.job_id();
    // The sender learns of the end from the coordinator.
    if ((!job_ || job_id != job_->get_job_id()) && get_state().has_job_ended(job_id)) {
      return transport_.close(request.connection);
    }
    const pb::ShardMap& map = get_state().get_shard_map();
    const bool must_wait =
        !job_ ||
        (request.message.job_id() == job_->get_job_id() &&
         (map.shards().empty() || request.message.stage_request().map_version() > map.version()));
    if (must_wait) {
      // A worker sends its stage again for each shard map, and no longer awaits the earlier one.
      const pb::StageRequest& stage = request.message.stage_request();
      std::erase_if(deferred_requests_, [&](const Request& deferred) {
        const pb::StageRequest& earlier = deferred.message.stage_request();
        return deferred.message.job_id() == job_id && deferred.message.has_stage_request() &&
               earlier.attempt_id() == stage.attempt_id() &&
               earlier.map_version() < stage.map_version();
      });
      deferred_requests_.push_back(std::move(request));
    } else {
      job_->handle_request(std::move(request));
    }
  }

  Status handle_coordinator_message(net::ConnectionId connection, const pb::Message& message) {
    if (message.has_refusal()) {
      const Status refusal = protocol::convert_refusal(message.refusal());
      if (!job_ && refusal.code() == ErrorCode::kDataLoss) {
        spdlog::warn("{}; following the new log", refusal.message());
        log_ = {};
        process_nonce_ = context_.generate_random();
        link_.restart_session();
        return {};
      }
      if (refusal.code() == ErrorCode::kAborted && !job_) return rename_server(refusal);
      // The hello was accepted, so a report was corrupt. The next report repeats its content.
      if (refusal.code() == ErrorCode::kInvalidArgument && connection == accepted_connection_) {
        spdlog::warn("reconnecting to coordinator {}, which refused a report: {}",
                     link_.get_address(), refusal.message());
        link_.restart_session();
        return {};
      }
      return make_error(refusal.code(), "coordinator {} refused this server: {}",
                        link_.get_address(), refusal.message());
    }
    if (!message.has_log_update()) return {};

    accepted_connection_ = connection;
    const pb::LogUpdate& update = message.log_update();
    if (update.server_speed() != 0) speed_ = update.server_speed();
    if (update.disk_server_count() != 0) disk_server_count_ = update.disk_server_count();
    const uint64_t previous_map_version = get_state().get_shard_map().version();
    const bool had_job = job_ != nullptr;
    RETURN_IF_ERROR(apply_log_update(update));
    if (context_.is_stopped()) return {};
    const bool is_at_tail = update.tail_index() == log_.get_last_index();
    // A new job has started, or a delayed hello of the previous process was logged after this
    // one's.
    if (is_at_tail && has_unfinished_job(get_state()) && !find_own_server_id()) {
      link_.restart_session();
    }
    if (!job_) return {};
    job_->get_replicas().apply_batches();
    // A new coordinator places no replica here before it knows the free resources.
    if (std::exchange(is_report_due_, false)) send_report();
    if (!had_job || get_state().get_shard_map().version() != previous_map_version) {
      job_->handle_map_change();
      for (Request& request : std::exchange(deferred_requests_, {}))
        route_request(std::move(request));
    }
    return {};
  }

  Status apply_log_update(const pb::LogUpdate& update) {
    if (update.base_state().log_index() > log_.get_last_index()) {
      RETURN_IF_ERROR(log_.install_base_state(update.base_state()));
      RETURN_IF_ERROR(follow_job_state());
      if (job_) job_->get_replicas().handle_base_state();
    }
    for (const std::string& serialized_batch : update.batches()) {
      if (context_.is_stopped()) break;
      const Result<pb::LogBatch> batch = log_.append_batch(serialized_batch);
      if (batch.ok()) {
        RETURN_IF_ERROR(follow_job_state());
        if (job_) job_->get_replicas().handle_batch(*batch);
      } else {
        RETURN_IF_ERROR(handle_unexpected_batch(serialized_batch, batch.status()));
      }
    }
    return {};
  }

  // Ignores a duplicate and recovers from a gap. Anything else is another log than this server's.
  Status handle_unexpected_batch(const std::string& serialized_batch, const Status& error) {
    pb::LogBatch batch;
    const protocol::LogIndex next_index = log_.get_last_index() + 1;
    if (!batch.ParseFromString(serialized_batch) || batch.index() == next_index) {
      return make_error(ErrorCode::kDataLoss,
                        "the log of coordinator {} diverges from this server's: {}",
                        link_.get_address(), error.message());
    }
    if (batch.index() > next_index) link_.restart_session();
    return {};
  }

  // Starts or ends the hosted job as the log requires.
  Status follow_job_state() {
    const protocol::JobState& state = get_state();
    if (job_ && has_hosted_job_ended()) end_hosted_job();
    if (job_) {
      RETURN_IF_ERROR(check_identity());
      is_draining_ = state.get_shard_map().servers(job_->get_replicas().get_server_id()).draining();
      return {};
    }
    const std::optional<protocol::ServerId> server_id = find_own_server_id();
    // The conversion of an earlier release's spec can change its tables.
    const bool awaits_conversion =
        get_options().convert_job_files && protocol::needs_conversion(state.get_spec());
    if (server_id && has_unfinished_job(state) && !awaits_conversion) {
      spdlog::debug("joined job {} as server {}", state.get_spec().job_id(), *server_id);
      has_job_files_ = true;
      job_ = std::make_unique<HostedJob>(
          context_, transport_, log_, *server_id, directories_.get_path(state.get_spec().job_id()),
          [this](Status error) { report_log_conflict(std::move(error)); },
          [this] { send_report(); });
    }
    return {};
  }

  bool has_hosted_job_ended() const {
    const protocol::JobState& state = get_state();
    return state.get_spec().job_id() == job_->get_job_id()
               ? !has_unfinished_job(state)
               : state.has_job_ended(job_->get_job_id());
  }

  void end_hosted_job() {
    spdlog::info("job {} has ended", job_->get_job_id());
    get_options().set_heap_retention(false);
    has_job_files_ = false;
    const auto entry = ending_jobs_.insert(ending_jobs_.end(), std::move(job_));
    (*entry)->end([this, entry] {
      ending_jobs_.erase(entry);
      remove_ended_jobs();
    });
  }

  void remove_ended_jobs() {
    if (ending_jobs_.empty()) directories_.remove_ended_jobs(get_state());
  }

  // Has the coordinator pause the job. If the message is lost, the next start repeats it.
  void report_log_conflict(Status error) {
    pb::Message message;
    message.set_job_id(job_->get_job_id());
    message.mutable_server_report()->set_log_conflict(error.message());
    link_.send(message);
    context_.stop_with_error(std::move(error));
  }

  Status check_identity() const {
    const uint64_t job_id = get_state().get_spec().job_id();
    if (job_id != job_->get_job_id()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "coordinator {} runs job {}; this server belongs to job {}",
                        link_.get_address(), job_id, job_->get_job_id());
    }
    const auto& servers = get_state().get_shard_map().servers();
    const auto server_id = static_cast<int>(job_->get_replicas().get_server_id());
    if (server_id >= servers.size() || servers[server_id].name() != get_options().name) {
      return make_error(
          ErrorCode::kDataLoss,
          "the log of coordinator {} lacks the start of server {}: etcd was rolled back",
          link_.get_address(), get_options().name);
    }
    const auto& server = servers[server_id];
    if (server.address() == get_options().address) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "another server named {} has started at {}; server names must be unique",
                      server.name(), server.address());
  }

  NodeContext context_;
  base::Executor& executor_;
  const std::function<void(Status)> on_exit_;
  net::Transport& transport_;
  uint64_t process_nonce_;
  float speed_ = 0;  // See ServerHello.
  uint32_t disk_server_count_ = 1;
  uint64_t pull_bytes_ = 0;
  RetainedLog log_;
  rpc::RunningClock clock_;
  rpc::LeaderLink link_;
  net::ConnectionId accepted_connection_ = 0;  // Of the last log update.
  bool is_report_due_ = false;
  bool is_draining_ = false;
  bool has_job_files_ = !get_options().stored_job_ids.empty();  // That an unfinished job may need.
  bool must_record_name_ = get_options().must_record_name;
  JobDirectories directories_;
  std::unique_ptr<HostedJob> job_;
  std::list<std::unique_ptr<HostedJob>> ending_jobs_;  // Their background work is unfinished.
  std::vector<Request> deferred_requests_;
};

ServerNode::ServerNode(ServerOptions options, base::Executor& executor, net::Transport& transport,
                       base::FileSystem& file_system, std::function<void(Status)> on_exit)
    : implementation_(std::make_unique<Implementation>(std::move(options), executor, transport,
                                                       file_system, std::move(on_exit))) {}

ServerNode::~ServerNode() = default;

void ServerNode::start() { implementation_->start(); }

}  // namespace spotps::server
