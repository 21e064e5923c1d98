#include "server/server_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "server/coordinator_link.h"
#include "server/hosted_job.h"

namespace spotps::server {
namespace {

std::string get_job_directory_name(uint64_t job_id) { return fmt::format("job-{}", job_id); }

}  // namespace

// Follows the coordinator's log, and hosts the job once this process's start is in it.
class ServerNode::Implementation final : public net::TransportHandler {
 public:
  Implementation(ServerOptions options, base::Executor& executor, net::Transport& transport,
                 base::FileSystem& file_system, std::function<void(Status)> on_exit)
      : context_(std::move(options), executor, file_system, std::move(on_exit)),
        transport_(transport),
        process_nonce_(executor.generate_random()),
        link_(context_, transport, [this] { return make_hello(); }) {}

  void start() {
    transport_.set_handler(this);
    link_.start();
    run_maintenance();
  }

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override {
    if (context_.is_stopped()) return;
    Result<pb::Message> message = protocol::decode_message(frame, role);
    if (!message.ok()) {
      protocol::send_message(transport_, connection, protocol::make_refusal({}, message.status()));
      transport_.close(connection);
      handle_close(connection, {});
    } else if (link_.owns_connection(connection)) {
      stop_on_error(handle_coordinator_message(*message));
    } else {
      route_request({connection, *std::move(message), std::move(frame.payload), context_.now()});
    }
  }

  void handle_close(net::ConnectionId connection, const Status& reason) override {
    if (context_.is_stopped()) return;
    if (!link_.owns_connection(connection)) {
      std::erase_if(deferred_requests_,
                    [&](const Request& request) { return request.connection == connection; });
      if (job_) job_->handle_close(connection);
    } else if (reason.code() == ErrorCode::kPermissionDenied) {
      context_.stop_with_error(reason);
    } else {
      link_.try_next_coordinator({});
    }
  }

 private:
  const ServerOptions& get_options() const { return context_.get_options(); }
  const protocol::JobState& get_state() const { return log_.get_state(); }

  std::string get_job_directory() const {
    return fmt::format("{}/{}", get_options().data_directory,
                       get_job_directory_name(get_state().get_spec().job_id()));
  }

  void stop_on_error(const Status& status) {
    if (!status.ok()) context_.stop_with_error(status);
  }

  pb::Message make_hello() const {
    pb::Message message;
    if (job_) message.set_job_id(job_->get_job_id());
    pb::ServerHello& hello = *message.mutable_server_hello();
    hello.set_name(get_options().name);
    hello.set_address(get_options().address);
    hello.set_machine(get_options().machine);
    hello.set_process_nonce(process_nonce_);
    hello.set_log_index(get_state().get_log_index());
    hello.set_log_hash(get_state().get_log_hash());
    return message;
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
    context_.post_after(get_options().report_interval, [this] { run_maintenance(); });
    link_.check_timeout();
    std::erase_if(deferred_requests_, [&](const Request& request) {
      return context_.now() - request.arrival_time > get_options().request_timeout;
    });
    pb::Message message;
    message.mutable_server_report()->set_received_index(log_.get_last_index());
    if (job_) {
      message.set_job_id(job_->get_job_id());
      *message.mutable_server_report() = job_->run_maintenance();
    }
    link_.send_message(message);
  }

  // A sender can know the job and a shard map before this server does.
  void route_request(Request request) {
    const pb::ShardMap& map = get_state().get_shard_map();
    const bool must_wait =
        !job_ ||
        (request.message.job_id() == job_->get_job_id() &&
         (map.shards().empty() || request.message.stage_request().map_version() > map.version()));
    if (must_wait) {
      deferred_requests_.push_back(std::move(request));
    } else {
      job_->handle_request(std::move(request));
    }
  }

  Status handle_coordinator_message(const pb::Message& message) {
    if (message.has_not_leader()) link_.try_next_coordinator(message.not_leader());
    if (message.has_refusal()) {
      const Status refusal = protocol::convert_refusal(message.refusal());
      return make_error(refusal.code(), "coordinator {} refused this server: {}",
                        link_.get_address(), refusal.message());
    }
    if (!message.has_log_update()) return {};

    const pb::LogUpdate& update = message.log_update();
    const protocol::LogIndex previous_index = log_.get_last_index();
    const uint64_t previous_map_version = get_state().get_shard_map().version();
    const bool had_job = job_ != nullptr;
    RETURN_IF_ERROR(apply_log_update(update));
    if (context_.is_stopped()) return {};
    const bool is_at_tail = update.tail_index() == log_.get_last_index();
    if (is_at_tail || log_.get_last_index() > previous_index) link_.record_heartbeat();
    if (is_at_tail && !find_own_server_id()) handle_missing_registration();
    if (!job_) return {};
    job_->get_replicas().apply_batches();
    if (!had_job || get_state().get_shard_map().version() != previous_map_version) {
      for (Request& request : std::exchange(deferred_requests_, {}))
        route_request(std::move(request));
    }
    return {};
  }

  Status apply_log_update(const pb::LogUpdate& update) {
    if (update.snapshot().log_index() > log_.get_last_index()) {
      RETURN_IF_ERROR(log_.install_snapshot(update.snapshot()));
      RETURN_IF_ERROR(follow_job_state());
      if (job_) job_->get_replicas().handle_log_snapshot();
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

    if (job_) {
      RETURN_IF_ERROR(check_identity());
    } else if (!find_own_server_id()) {
      return {};
    }
    if (state.get_phase() == pb::PHASE_FAILED) {
      return make_error(ErrorCode::kAborted, "the job failed: {} (its files remain in {})",
                        state.get_failure_reason(), get_job_directory());
    }
    if (state.get_phase() == pb::PHASE_EXPORTED) {
      exit_after_removing(get_job_directory());
    } else if (const std::optional<protocol::ServerId> server_id =
                   job_ ? std::nullopt : find_own_server_id()) {
      spdlog::debug("joined job {} as server {}", state.get_spec().job_id(), *server_id);
      job_ = std::make_unique<HostedJob>(
          context_, transport_, log_, *server_id, get_job_directory(),
          [this](Status error) { report_log_conflict(std::move(error)); });
    }
    return {};
  }

  // Has the coordinator fail the job. If the message is lost, the next start repeats it.
  void report_log_conflict(Status error) {
    pb::Message message;
    message.set_job_id(job_->get_job_id());
    message.mutable_server_report()->set_log_conflict(error.message());
    link_.send_message(message);
    context_.stop_with_error(std::move(error), /*exit_delay=*/get_options().report_interval);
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

  void handle_missing_registration() {
    const pb::JobPhase phase = get_state().get_phase();
    // A delayed hello of the previous process was logged after this one's.
    if (phase == pb::PHASE_RUNNING || phase == pb::PHASE_SEALED || phase == pb::PHASE_PAUSED)
      link_.restart_session();
    if (phase == pb::PHASE_EXPORTED) exit_if_job_has_files();
  }

  // A server that was down at the export cleans up. One without files waits for the next job.
  void exit_if_job_has_files() {
    const uint64_t job_id = get_state().get_spec().job_id();
    if (std::exchange(inspected_job_id_, job_id) == job_id) return;
    const auto has_files = std::make_shared<bool>(false);
    context_.run_in_background(
        [this, job_id, has_files] {
          const auto names =
              context_.get_file_system().list_directory(get_options().data_directory);
          *has_files = names.ok() && std::ranges::count(*names, get_job_directory_name(job_id)) > 0;
          return Status();
        },
        [this, has_files, directory = get_job_directory()] {
          if (*has_files && !job_) exit_after_removing(directory);
        });
  }

  void exit_after_removing(std::string job_directory) {
    context_.stop_with_cleanup([this, job_directory = std::move(job_directory)] {
      return context_.get_file_system().remove_path(job_directory);
    });
  }

  NodeContext context_;
  net::Transport& transport_;
  const uint64_t process_nonce_;
  RetainedLog log_;
  CoordinatorLink link_;
  std::unique_ptr<HostedJob> job_;
  std::vector<Request> deferred_requests_;

  uint64_t inspected_job_id_ = 0;
};

ServerNode::ServerNode(ServerOptions options, base::Executor& executor, net::Transport& transport,
                       base::FileSystem& file_system, std::function<void(Status)> on_exit)
    : implementation_(std::make_unique<Implementation>(std::move(options), executor, transport,
                                                       file_system, std::move(on_exit))) {}

ServerNode::~ServerNode() = default;

void ServerNode::start() { implementation_->start(); }

}  // namespace spotps::server
