#include "coordinator/cluster/server_sessions.h"

#include <spdlog/spdlog.h>

#include "coordinator/job/job_phase.h"
#include "coordinator/job/job_validation.h"
#include "protocol/messaging.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

constexpr std::string_view kOutdatedDisksReason =
    "the servers' disks are older than the log in etcd";

Status make_duplicate_name_error(ErrorCode code, const std::string& name,
                                 const std::string& address) {
  return make_error(code, "another server named {} has started at {}; server names must be unique",
                    name, address);
}

}  // namespace

ServerSessions::ServerSessions(CoordinatorContext& context, LogWriter& log,
                               std::set<uint64_t> searching_nonces)
    : context_(context),
      log_(log),
      monitor_(context),
      searching_nonces_(std::move(searching_nonces)) {}

void ServerSessions::close_connections() {
  monitor_.reset();
  for (const auto& [connection, session] : sessions_) context_.transport.close(connection);
}

void ServerSessions::handle_hello(net::ConnectionId connection, const pb::Message& message) {
  if (sessions_.contains(connection)) return;
  const pb::ServerHello& hello = message.server_hello();
  if (const Status error = validate_server_hello(hello, get_pending_map()); !error.ok()) {
    return protocol::send_message(context_.transport, connection,
                                  protocol::make_refusal(message, error));
  }
  if (const Status error = check_log_position(hello); !error.ok()) {
    // A deposed coordinator meets such servers too; its conditional write fails.
    return log_.call_when_durable(
        [this, connection, error, refusal = protocol::make_refusal(message, error)] {
          if (refusal.job_id() == log_.get_durable_state().get_spec().job_id()) {
            log_.pause_job(error.message());
          }
          protocol::send_message(context_.transport, connection, refusal);
        });
  }
  if (const Status error = check_server_name(hello, message.job_id()); !error.ok()) {
    return protocol::send_message(context_.transport, connection,
                                  protocol::make_refusal(message, error));
  }
  close_sessions([&](const Session& session) {
    return session.hello.process_nonce() == hello.process_nonce();
  });
  Session& session = sessions_[connection];
  session.job_id = message.job_id();
  session.hello = hello;
  if (log_.get_pending_state().is_process_drained(hello.process_nonce()))
    session.hello.set_is_draining(true);
  session.hello_time = session.contact_time = context_.get_running_time();
  admit_server(connection, session);
  if (log_.get_pending_state().is_server_known(hello.name())) return;
  pb::LogRecord record;
  record.mutable_server_joined()->set_name(hello.name());
  log_.append(std::move(record));
}

void ServerSessions::handle_report(net::ConnectionId connection, const pb::ServerReport& report) {
  const auto entry = sessions_.find(connection);
  if (entry == sessions_.end()) return monitor_.handle_probe_reply(connection);
  Session& session = entry->second;
  if (session.stream) session.stream->acknowledge(report.received_index());
  session.contact_time = context_.get_running_time();
  session.is_report_awaited = false;
  const protocol::JobState& state = log_.get_durable_state();
  if (has_finished_job(state) && report.received_index() >= state.get_log_index())
    session.job_id = 0;
  if (!session.server_id) return;
  const protocol::ServerId server_id = *session.server_id;
  if (!report.log_conflict().empty()) {
    // The server exits with this error, but a resume may arrive before its exit report.
    monitor_.record_exit(server_id, report.log_conflict());
    return log_.pause_job(report.log_conflict());
  }
  if (!report.exit_error().empty()) return monitor_.record_exit(server_id, report.exit_error());
  monitor_.record_contact(server_id);
  const pb::ShardMap& map = log_.get_durable_state().get_shard_map();
  if (!session.stream || report.incarnation() != map.servers(server_id).incarnation()) return;
  monitor_.record_report(server_id, report);
  if (log_.is_job_open()) log_synced_replicas(server_id, report.synced());
}

void ServerSessions::handle_close(net::ConnectionId connection) {
  const auto entry = sessions_.find(connection);
  if (entry == sessions_.end()) {
    return monitor_.handle_close(connection);
  }
  const Session& session = entry->second;
  if (session.server_id) {
    monitor_.handle_session_end(*session.server_id, session.hello.name(), session.hello.address());
  }
  sessions_.erase(entry);
}

void ServerSessions::handle_durable_state() {
  const protocol::JobState& state = log_.get_durable_state();
  if (has_finished_job(state)) {
    release_servers();
  } else if (state.get_created_index() != created_index_) {
    release_servers();  // The new job may have replaced an unfinished one.
    created_index_ = state.get_created_index();
    initial_unit_count_ = state.get_committed_unit_count();
    monitor_.start_monitoring(state, std::exchange(searching_nonces_, {}));
    // A server that has yet to learn of the last job's end follows the log, and then reconnects.
    for (auto& [connection, session] : sessions_) {
      if (session.job_id != 0) {
        arrival_time_ = context_.get_running_time();
        continue;
      }
      session.is_admitted = false;
      session.is_report_awaited = true;
      session.stream.reset();
    }
    admit_waiting_servers();
  }
  for (auto& [connection, session] : sessions_) {
    if (session.stream) session.stream->send_updates();
  }
}

void ServerSessions::tick() {
  monitor_.tick(log_.get_pending_state(), log_.get_cache().get_tail_index());
  close_sessions([&](const Session& session) {
    if (session.server_id) return get_servers()[*session.server_id].liveness == Liveness::kLost;
    return context_.get_time_since(session.contact_time) >= 2 * rpc::kNodeTimeout;
  });
  admit_waiting_servers();
  rename_duplicate_idle_servers();
  pause_for_outdated_disks();
  resume_with_latest_disks();
  std::map<uint64_t, uint32_t> server_counts;  // By file system ID.
  for (const auto& [connection, session] : sessions_) {
    if (session.hello.file_system_id() != 0) ++server_counts[session.hello.file_system_id()];
  }
  for (auto& [connection, session] : sessions_) {
    if (session.stream) {
      session.stream->set_disk_server_count(server_counts[session.hello.file_system_id()]);
      session.stream->send_updates();
    } else if (context_.get_time_since(session.heartbeat_time) >= rpc::kHeartbeatInterval &&
               context_.transport.get_queued_bytes(connection) == 0) {
      session.heartbeat_time = context_.get_running_time();
      pb::Message heartbeat;
      heartbeat.set_job_id(session.job_id);
      heartbeat.mutable_log_update();
      protocol::send_message(context_.transport, connection, heartbeat);
    }
  }
}

void ServerSessions::set_speeds(std::span<const double> speeds) {
  for (auto& [connection, session] : sessions_) {
    if (!session.server_id) continue;
    session.hello.set_speed(static_cast<float>(speeds[*session.server_id]));
    monitor_.set_speed(*session.server_id, session.hello.speed());
    if (session.stream) session.stream->set_server_speed(session.hello.speed());
  }
}

bool ServerSessions::has_enough_servers() const {
  const protocol::JobState& state = log_.get_pending_state();
  const uint32_t required_count = state.get_spec().server_count();
  const uint32_t server_count = get_pending_map().servers_size();
  return server_count >= required_count ||
         (2 * server_count > required_count && state.get_known_server_count() >= required_count &&
          context_.get_time_since(arrival_time_) >= 3 * rpc::kNodeTimeout);
}

bool ServerSessions::is_any_report_awaited() const {
  return std::ranges::any_of(sessions_, [](const auto& entry) {
    return entry.second.server_id && entry.second.is_report_awaited;
  });
}

void ServerSessions::fill_idle_status(pb::JobStatus& status) const {
  status.set_under_replicated_shard_count(0);
  auto& servers = *status.mutable_servers();
  for (pb::ServerStatus& server : servers) {
    server.clear_replica_count();
    server.clear_synced_replica_count();
    server.set_state(server.state() == "live" ? "lost" : "drained");
  }
  for (const auto& [connection, session] : sessions_) {
    const auto listed = std::ranges::find(servers, session.hello.name(), &pb::ServerStatus::name);
    pb::ServerStatus& server = listed == servers.end() ? *servers.Add() : *listed;
    server.set_name(session.hello.name());
    server.set_address(session.hello.address());
    server.set_machine(session.hello.machine());
    server.set_zone(session.hello.zone());
    server.set_state(session.hello.is_draining() ? "drained" : "live");
  }
}

void ServerSessions::release_servers() {
  const pb::ShardMap& map = log_.get_durable_state().get_shard_map();
  for (auto& [connection, session] : sessions_) {
    const std::optional<protocol::ServerId> server_id = std::exchange(session.server_id, {});
    if (server_id && std::cmp_less(*server_id, map.servers_size())) {
      session.hello.set_is_draining(map.servers(*server_id).draining());
    }
  }
  monitor_.reset();
}

Status ServerSessions::check_log_position(const pb::ServerHello& hello) const {
  const LogCache& cache = log_.get_cache();
  if (hello.log_index() == 0 ||
      (hello.log_index() <= cache.get_tail_index() &&
       cache.find_hash(hello.log_index()).value_or(hello.log_hash()) == hello.log_hash())) {
    return {};
  }
  return make_error(ErrorCode::kDataLoss,
                    "server {} has log batch {} with hash {:x}, which the log of {} batches in "
                    "etcd lacks: etcd was rolled back or replaced",
                    hello.name(), hello.log_index(), hello.log_hash(), cache.get_tail_index());
}

// job_id is that of the job which the process has joined, or 0.
Status ServerSessions::check_server_name(const pb::ServerHello& hello, uint64_t job_id) const {
  const auto& servers = get_pending_map().servers();
  const auto server = std::ranges::find(servers, hello.name(), &pb::ShardMap::Server::name);
  if (!log_.is_job_open() || server == servers.end() || server->address() == hello.address()) {
    return {};
  }
  // The start of a superseded process would make its successor exit.
  const bool is_superseded = job_id == log_.get_pending_state().get_spec().job_id();
  if (!is_superseded && !hello.can_rename()) return {};
  return make_duplicate_name_error(
      is_superseded ? ErrorCode::kFailedPrecondition : ErrorCode::kAborted, server->name(),
      server->address());
}

void ServerSessions::admit_waiting_servers() {
  std::vector<net::ConnectionId> connections;
  for (const auto& [connection, session] : sessions_) {
    if (!session.is_admitted) connections.push_back(connection);
  }
  for (const net::ConnectionId connection : connections) {
    admit_server(connection, sessions_.at(connection));
  }
}

// Leaves the session waiting if there is no job, or if another process has its name.
void ServerSessions::admit_server(net::ConnectionId connection, Session& session) {
  const protocol::JobState& state = log_.get_durable_state();
  const bool hosts_ended_job = state.has_job_ended(session.job_id);
  if ((!hosts_ended_job && !check_job_id(state, session.job_id).ok()) ||
      !validate_server_hello(session.hello, get_pending_map()).ok() ||
      !check_server_name(session.hello, session.job_id).ok()) {
    context_.transport.close(connection);  // Its next hello is refused.
    sessions_.erase(connection);
    return;
  }
  if (log_.is_job_open() && !hosts_ended_job) {
    const int server_count = get_pending_map().servers_size();
    session.server_id = register_server(session);
    if (!session.server_id) return handle_duplicate_name(connection, session);
    session.job_id = state.get_spec().job_id();
    if (get_pending_map().servers_size() > server_count) {
      arrival_time_ = std::max(arrival_time_, session.hello_time);
    }
  } else if (!hosts_ended_job && !has_finished_job(state)) {
    return;
  }
  session.is_admitted = true;
  const protocol::LogIndex tail_index = log_.get_cache().get_tail_index();
  if (session.server_id &&
      get_pending_map().servers(*session.server_id).incarnation() > tail_index) {
    log_.call_when_durable([this, connection] { start_stream(connection); });
  } else {
    start_stream(connection);
  }
}

// Returns a shard whose holders all run with files of the job, and lack commits of that shard.
std::optional<protocol::ShardId> ServerSessions::find_outdated_shard() const {
  const pb::ShardMap& map = get_pending_map();
  std::map<protocol::ShardId, size_t> outdated_counts;
  for (const auto& [connection, session] : sessions_) {
    if (!session.server_id ||
        std::ranges::count(session.hello.stored_job_ids(), session.job_id) == 0) {
      continue;
    }
    const pb::ServerReport& report = get_servers()[*session.server_id].report;
    if (!report.resources().exhausted_resource().empty()) continue;
    for (const protocol::ShardId shard : report.stalled_shards()) {
      if (std::cmp_greater_equal(shard, map.shards_size())) continue;
      const auto* replica = protocol::find_replica(map.shards(shard), *session.server_id);
      if (replica != nullptr && !replica->synced() &&
          ++outdated_counts[shard] == protocol::list_holders(map.shards(shard)).size()) {
        return shard;
      }
    }
  }
  return std::nullopt;
}

// A restore stops every process, so a commit under this coordinator excludes one.
void ServerSessions::pause_for_outdated_disks() {
  const protocol::JobState& state = log_.get_pending_state();
  const bool may_be_restored = log_.is_job_open() && state.get_phase() != pb::PHASE_PAUSED &&
                               state.get_committed_unit_count() == initial_unit_count_;
  const auto shard = may_be_restored ? find_outdated_shard() : std::nullopt;
  if (!shard) return outdated_time_.reset();
  if (!outdated_time_) outdated_time_ = context_.get_running_time();
  if (context_.get_time_since(*outdated_time_) < context_.options.scheduler.outage_timeout) return;
  log_.pause_job(
      fmt::format("{}: no replica of shard {} has all commits. The job continues when a server of "
                  "each such shard starts on its latest disk; cancel it if there is none",
                  kOutdatedDisksReason, *shard));
}

void ServerSessions::resume_with_latest_disks() {
  const protocol::JobState& state = log_.get_pending_state();
  if (state.get_phase() != pb::PHASE_PAUSED ||
      !state.get_failure_reason().starts_with(kOutdatedDisksReason)) {
    return;
  }
  for (const auto& shard : get_pending_map().shards()) {
    if (std::ranges::none_of(shard.replicas(), &pb::ShardMap::Replica::synced)) return;
  }
  spdlog::info("job {} resumes: every shard has a synced replica", state.get_spec().job_id());
  pb::LogRecord record;
  record.mutable_job_resumed();
  log_.append(std::move(record));
}

// A server's files may have the only copy of a shard, which it can offer only under its name.
void ServerSessions::handle_duplicate_name(net::ConnectionId connection, Session& session) {
  if (context_.get_time_since(session.hello_time) < rpc::kWarningInterval) return;
  const auto& servers = get_pending_map().servers();
  const auto server = std::ranges::find(servers, session.hello.name(), &pb::ShardMap::Server::name);
  if (server->address() == session.hello.address()) return;
  if (session.hello.has_default_name() &&
      get_servers()[server - servers.begin()].liveness == Liveness::kLive &&
      log_.get_durable_state().count_under_replicated_shards() == 0) {
    return request_rename(connection, server->address());
  }
  if (std::exchange(session.has_warned, true)) return;
  spdlog::warn("the server at {} cannot join while the server at {} has its name, {}",
               session.hello.address(), server->address(), server->name());
}

// The delay outlasts the session of a server's previous process.
void ServerSessions::rename_duplicate_idle_servers() {
  if (has_unfinished_job(log_.get_durable_state())) return;
  std::map<std::string, std::string> addresses_by_name;
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    const auto& [connection, session] = *entry++;
    const pb::ServerHello& hello = session.hello;
    const std::string& address =
        addresses_by_name.try_emplace(hello.name(), hello.address()).first->second;
    if (address != hello.address() && hello.can_rename() && session.job_id == 0 &&
        context_.get_time_since(session.hello_time) >= rpc::kWarningInterval) {
      request_rename(connection, address);
    }
  }
}

// Ends the session, which has no server_id.
void ServerSessions::request_rename(net::ConnectionId connection,
                                    const std::string& duplicate_address) {
  const Status error = make_duplicate_name_error(
      ErrorCode::kAborted, sessions_.at(connection).hello.name(), duplicate_address);
  protocol::send_message(context_.transport, connection, protocol::make_refusal({}, error));
  context_.transport.close(connection);
  sessions_.erase(connection);
}

void ServerSessions::start_stream(net::ConnectionId connection) {
  const auto entry = sessions_.find(connection);
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  session.stream.emplace(context_, log_.get_cache(), connection, session.hello.log_index());
  if (session.server_id) monitor_.record_contact(*session.server_id);
}

// Each logged start makes all workers repeat their stages. So a server in a crash loop must run for
// longer each time before its start is logged, unless the job may need it.
base::Duration ServerSessions::get_registration_delay(protocol::ServerId server_id) const {
  const int restart_count = monitor_.count_recent_restarts(server_id);
  if (restart_count == 0) return {};
  for (const auto& shard : get_pending_map().shards()) {
    const auto is_missing = [&](const pb::ShardMap::Replica& replica) {
      return get_servers()[replica.server_id()].liveness != Liveness::kLive;
    };
    if (std::ranges::any_of(shard.replicas(), is_missing) ||
        std::ranges::none_of(shard.replicas(), &pb::ShardMap::Replica::synced)) {
      return {};
    }
  }
  return rpc::kNodeTimeout * (1 << std::min(restart_count - 1, 4));
}

std::optional<protocol::ServerId> ServerSessions::register_server(const Session& session) {
  const pb::ServerHello& hello = session.hello;
  const auto& servers = get_pending_map().servers();
  const auto server = std::ranges::find(servers, hello.name(), &pb::ShardMap::Server::name);
  const auto server_id = static_cast<protocol::ServerId>(server - servers.begin());
  const bool is_known = server != servers.end();
  const bool is_new_process = !is_known || server->process_nonce() != hello.process_nonce();
  if (is_known && is_new_process) {
    // Two processes cannot listen on one address, so the same address proves a restart.
    const Liveness liveness = get_servers()[server_id].liveness;
    const bool is_replaceable =
        liveness == Liveness::kLost ||
        (liveness == Liveness::kUnknown && server->address() == hello.address());
    // An incarnation is a log index, so two of one server must not share a batch.
    if (!is_replaceable || server->incarnation() > log_.get_cache().get_tail_index() ||
        context_.get_time_since(session.hello_time) < get_registration_delay(server_id)) {
      return std::nullopt;
    }
  }
  if (is_new_process) {
    spdlog::info("server {} has started at {} on machine {}", hello.name(), hello.address(),
                 hello.machine());
    pb::LogRecord record;
    auto& started = *record.mutable_server_started();
    started.set_server_id(server_id);
    started.set_name(hello.name());
    started.set_address(hello.address());
    started.set_machine(hello.machine());
    started.set_zone(hello.zone());
    started.set_process_nonce(hello.process_nonce());
    started.set_draining(hello.is_draining());
    log_.append(std::move(record));
  }
  monitor_.handle_session_start(server_id, hello, is_new_process);
  return server_id;
}

// Logs only the entries that change the map, because a server repeats them until it sees them.
void ServerSessions::log_synced_replicas(protocol::ServerId server_id,
                                         const pb::ReplicasSynced& synced) {
  const pb::ShardMap& map = get_pending_map();
  std::map<protocol::ShardId, protocol::LogIndex> durable_indexes;
  const int entry_count = std::min(synced.shards_size(), synced.durable_indexes_size());
  for (int index = 0; index < entry_count; ++index) {
    const protocol::ShardId shard = synced.shards(index);
    if (shard >= static_cast<protocol::ShardId>(map.shards_size())) continue;
    const auto* replica = protocol::find_replica(map.shards(shard), server_id);
    if (replica && !replica->synced() && replica->join_index() <= synced.durable_indexes(index)) {
      durable_indexes[shard] = synced.durable_indexes(index);
    }
  }
  if (durable_indexes.empty()) return;
  pb::LogRecord record;
  auto& logged = *record.mutable_replicas_synced();
  logged.set_server_id(server_id);
  logged.set_incarnation(map.servers(server_id).incarnation());
  for (const auto& [shard, durable_index] : durable_indexes) {
    logged.add_shards(shard);
    logged.add_durable_indexes(durable_index);
  }
  log_.append(std::move(record));
}

void ServerSessions::close_sessions(const std::function<bool(const Session&)>& predicate) {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    const auto& [connection, session] = *entry++;
    if (!predicate(session)) continue;
    context_.transport.close(connection);
    handle_close(connection);
  }
}

}  // namespace spotps::coordinator
