#include "simulation/simulated_cluster.h"

#include <algorithm>

#include "protocol/shard_map.h"
#include "protocol/table_spec.h"
#include "server/job_directories.h"
#include "server/server_name.h"

namespace spotps::simulation {
namespace {

// How long the job may take once faults have stopped.
constexpr base::Duration kLivenessTimeout = 180s;
// Simulated jobs have odd IDs.
constexpr const char* kUnknownJobName = "job-2";

std::vector<std::string> list_coordinator_addresses() {
  return {"coordinator0:1", "coordinator1:1", "coordinator2:1"};
}

pb::JobSpec make_job_spec(const ClusterShape& shape, uint64_t seed) {
  pb::JobSpec spec;
  spec.set_job_id(seed | 1);
  spec.set_seed(seed);
  spec.set_model("custom");
  spec.set_partition_count(shape.partition_count);
  spec.set_clock_count(shape.clock_count);
  spec.set_staleness_bound(shape.staleness_bound);
  spec.set_load_unit_count(shape.load_unit_count);
  spec.mutable_scheduling()->set_max_run_length(shape.max_run_length);
  if (shape.split_length) {
    spec.mutable_scheduling()->set_prepares_runs(true);
    const int64_t unit_count = shape.clock_count * shape.partition_count;
    spec.mutable_scheduling()->mutable_split_unit_counts()->Resize(
        *shape.split_length == 0 ? 0 : static_cast<int>(unit_count / *shape.split_length),
        *shape.split_length);
  }
  spec.set_shard_count(shape.shard_count);
  spec.set_server_count(shape.server_count);
  spec.set_replica_count(shape.replica_count);
  *spec.add_tables() = *protocol::parse_table_spec("markers:int64:2:add");
  *spec.add_tables() = *protocol::parse_table_spec("weights:float32:1:damped-adagrad");
  spec.mutable_tables(kWeightTable)->set_bfloat16_storage(shape.has_narrow_weights);
  *spec.add_tables() = *protocol::parse_table_spec("sums:int64:1:add");
  if (shape.has_window_table) {
    spec.set_window_unit_count(shape.window_unit_count);
    *spec.add_tables() =
        *protocol::parse_table_spec(fmt::format("windows:float32:{}:muon", kWindowDimension));
    *spec.add_tables() =
        *protocol::parse_table_spec(fmt::format("exact:float32:{}:windowed-add", kWindowDimension));
  }
  spec.set_validation_clock_count(shape.validation_clock_count);
  return spec;
}

}  // namespace

SimulatedCluster::SimulatedCluster(Simulator& simulator, ClusterShape cluster_shape)
    : simulator(simulator),
      shape(std::move(cluster_shape)),
      spec(make_job_spec(shape, simulator.generate_random())),
      network(simulator),
      store(simulator),
      submitter(simulator, network, list_coordinator_addresses()) {
  for (const std::string& address : list_coordinator_addresses()) {
    coordinators.push_back({.name = address, .role = net::PeerRole::kCoordinator});
  }
  for (uint32_t index = 0; index < shape.server_count; ++index) {
    servers.push_back(
        {.name = fmt::format("server{}:1", index),
         .role = net::PeerRole::kServer,
         .disk = std::make_unique<SimulatedDisk>(simulator, shape.disk_capacity_bytes)});
  }
  for (uint32_t index = 0; index < shape.worker_count; ++index) {
    workers.push_back({.name = fmt::format("worker{}", index)});
  }
  for (auto* group : {&coordinators, &servers, &workers}) {
    for (size_t index = 0; shape.zone_count > 0 && index < group->size(); ++index)
      (*group)[index].zone = fmt::format("zone{}", index % shape.zone_count);
  }
  for (const Host& server : servers) {
    SPOTPS_CHECK(server.disk->create_directories(fmt::format("/data/{}", kUnknownJobName)).ok());
  }
  checkers_.try_emplace(spec.job_id(), simulator, spec);
  if (shape.load_unit_count > 0 || shape.takes_snapshots) {
    workers.push_back({.name = "loader", .is_loader = true});
  }
  submitter.on_snapshot = [this](const auto& snapshot) { get_checker().check_snapshot(snapshot); };
  network.observer = [this](const Packet& packet) { observe_packet(packet); };
  submitter.deadline = simulator.now() + 3 * kLivenessTimeout;
}

bool SimulatedCluster::start_job() {
  for (Host* host : list_hosts()) start_host(*host);
  return submitter.submit_job(spec);
}

bool SimulatedCluster::start_next_job() {
  if (!submitter.ended_job_ids.contains(spec.job_id())) {
    if (const auto history = submitter.read_history()) get_checker().check_history(*history);
    if (!submitter.finish_job()) return false;
  }
  ended_specs_.push_back(std::exchange(spec, make_job_spec(shape, simulator.generate_random())));
  submitter.latest_snapshot = submitter.restored_snapshot = nullptr;
  submitter.repeat_submission(ended_specs_.front());
  checkers_.try_emplace(spec.job_id(), simulator, spec);
  for (Host& worker : workers) start_host(worker);
  simulator.run_for(simulator.draw_duration(1ms, 3s));
  return submitter.submit_job(spec);
}

bool SimulatedCluster::restore_job() {
  const auto snapshot = submitter.restored_snapshot = submitter.latest_snapshot;
  const PromiseChecker& previous_checker = get_checker();
  ended_specs_.push_back(spec);
  spec =
      make_restored_spec(*snapshot, simulator.generate_random() | 1, simulator.draw_integer(1, 6));
  spec.mutable_restore()->add_previous_job_ids(ended_specs_.back().job_id());
  spec.set_previous_job_id(ended_specs_.back().job_id());
  checkers_.try_emplace(spec.job_id(), previous_checker).first->second.restore_snapshot(snapshot);
  if (!submitter.submit_job(spec)) return false;
  for (Host& worker : workers) start_host(worker);
  return true;
}

bool SimulatedCluster::check_export() {
  exported_model_.reset();
  if (submitter.wait_for_seal()) exported_model_ = submitter.export_model(std::nullopt);
  if (exported_model_) get_checker().check_model(*exported_model_);
  return simulator.get_violation().empty();
}

bool SimulatedCluster::check_completion() {
  const auto is_registered = [this](const Host& host) {
    return std::ranges::count(job_state_.get_shard_map().servers(), host.process_nonce,
                              &pb::ShardMap::Server::process_nonce) > 0;
  };
  const auto has_recovered = [&] {
    return is_redundancy_restored() && std::ranges::all_of(servers, is_registered);
  };
  if (!simulator.run_until(has_recovered, kLivenessTimeout)) {
    simulator.report_violation(
        "liveness: redundancy was not restored, or a server did not register");
  }
  for (int replica_index = 0; std::cmp_less(replica_index, shape.replica_count); ++replica_index) {
    if (submitter.export_model(replica_index) != exported_model_) {
      simulator.report_violation("P5: the replicas differ");
    }
  }
  if (const auto history = submitter.read_history()) get_checker().check_history(*history);
  const auto has_files = [this](const Host& server) {
    const std::vector<std::string> names = *server.disk->list_directory("/data");
    const size_t unknown_count = std::ranges::count(names, kUnknownJobName);
    if (unknown_count == 0 && !server.has_lost_disk) {
      simulator.report_violation(server.name + " has deleted the files of an unknown job");
    }
    return names.size() > unknown_count + std::ranges::count(names, server::kEndedJobsName) +
                              std::ranges::count(names, "server-name");
  };
  const auto are_files_deleted = [&] { return std::ranges::none_of(servers, has_files); };
  if (submitter.finish_job() && !simulator.run_until(are_files_deleted, kLivenessTimeout)) {
    simulator.report_violation("liveness: a server did not delete the job's files");
  }
  return simulator.get_violation().empty();
}

void SimulatedCluster::start_host(Host& host) {
  if (host.process != nullptr) return;
  simulator.trace("start " + host.name);
  host.earlier_job_ids = submitter.ended_job_ids;
  host.process = &processes_.emplace_back(simulator, host.name);
  net::MeteredTransport& transport = network.add_process(*host.process, host.role, host.address);
  if (host.role == net::PeerRole::kCoordinator) return start_coordinator(host, transport);
  if (host.role == net::PeerRole::kServer) return start_server(host, transport);
  start_worker(host, transport);
}

void SimulatedCluster::crash_host(Host& host, bool is_power_loss) {
  if (host.process != nullptr) {
    simulator.trace((is_power_loss ? "power loss of " : "end of ") + host.name);
    if (host.worker != nullptr) check_worker_job(host);
    std::exchange(host.process, nullptr)->kill();
    network.disconnect_process(host.address, is_power_loss);
    host.process_nonce = 0;
    host.worker = nullptr;
    host.coordinator = nullptr;
    // The node may be on the call stack.
    simulator.schedule(0s, [node = std::move(host.node)] {});
  }
  if (is_power_loss && host.disk) host.disk->lose_power();
}

void SimulatedCluster::replace_disk(Host& server, SimulatedDisk::Entries entries) {
  crash_host(server, /*is_power_loss=*/simulator.draw_boolean(0.5));
  simulator.trace(
      fmt::format("{} gets an {} disk", server.name, entries.empty() ? "empty" : "old"));
  server.disk->replace_entries(std::move(entries));
  server.has_lost_disk = true;
  server.nonces_since_disk_loss.clear();
}

void SimulatedCluster::roll_back_store(SimulatedStore::Values values) {
  for (Host& host : coordinators) crash_host(host, /*is_power_loss=*/false);
  simulator.run_for(100ms);  // Transactions and frames in flight arrive.
  store.replace_values(std::move(values));
  job_state_ = {};
  batch_hashes_.clear();
  get_checker().forget_attempts();
}

void SimulatedCluster::restore_server_names() {
  for (Host& server : servers) {
    if (std::exchange(server.has_wrong_name, false)) crash_host(server, /*is_power_loss=*/false);
  }
}

void SimulatedCluster::heal_all_faults() {
  simulator.trace("faults stop");
  restore_server_names();
  network.faults = {};
  network.set_filter(nullptr);
  network.heal_all_links();
  store.timeout_probability = 0;
  store.is_unreachable = [](const std::string&) { return false; };
  for (Host* host : list_hosts()) {
    if (host->disk) host->disk->cancel_crash();
    start_host(*host);
    host->process->set_paused(false);
    host->process->set_background_blocked(false);
    if (host->worker != nullptr) {
      host->worker->is_compute_hung = host->worker->get_reader().is_hung = false;
    }
  }
  submitter.deadline = simulator.now() + kLivenessTimeout;
}

bool SimulatedCluster::is_redundancy_restored() const {
  const pb::ShardMap& map = job_state_.get_shard_map();
  return !map.shards().empty() && std::ranges::all_of(map.shards(), [&](const auto& shard) {
    return protocol::is_fully_synced(map, shard) &&
           std::ranges::all_of(shard.replicas(), [&](const auto& replica) {
             const auto& server = map.servers(replica.server_id());
             const Host& host = *std::ranges::find(servers, server.machine(), &Host::name);
             return !host.has_lost_disk ||
                    host.nonces_since_disk_loss.contains(server.process_nonce());
           });
  });
}

bool SimulatedCluster::has_replicas_outside(const std::string& zone) const {
  const pb::ShardMap& map = job_state_.get_shard_map();
  return std::ranges::all_of(map.shards(), [&](const auto& shard) {
    return std::ranges::any_of(shard.replicas(), [&](const auto& replica) {
      return map.servers(replica.server_id()).zone() != zone;
    });
  });
}

void SimulatedCluster::set_zone_isolated(const std::string& zone, bool is_isolated) {
  simulator.trace((is_isolated ? "isolate " : "reconnect ") + zone);
  const auto set_link = is_isolated ? &SimulatedNetwork::cut_link : &SimulatedNetwork::heal_link;
  std::set<std::string> isolated_names;
  for (const Host* host : list_zone_hosts(zone)) {
    if (is_isolated) isolated_names.insert(host->name);
    for (const Host* peer : list_hosts()) {
      if (peer->zone == zone) continue;
      (network.*set_link)(host->name, peer->name);
      (network.*set_link)(peer->name, host->name);
    }
  }
  store.is_unreachable = [isolated_names](const std::string& name) {
    return isolated_names.contains(name);
  };
}

std::vector<Host*> SimulatedCluster::list_zone_hosts(const std::string& zone) {
  std::vector<Host*> hosts = list_hosts();
  std::erase_if(hosts, [&](const Host* host) { return host->zone != zone; });
  return hosts;
}

Host* SimulatedCluster::find_active_coordinator() {
  for (Host& host : coordinators) {
    if (host.name == job_state_.get_term().coordinator_address()) return &host;
  }
  return nullptr;
}

Host& SimulatedCluster::get_server(protocol::ServerId server_id) {
  return *std::ranges::find(servers, job_state_.get_shard_map().servers(server_id).machine(),
                            &Host::name);
}

std::vector<Host*> SimulatedCluster::list_hosts() {
  std::vector<Host*> hosts;
  for (auto* group : {&coordinators, &servers, &workers}) {
    for (Host& host : *group) hosts.push_back(&host);
  }
  return hosts;
}

void SimulatedCluster::start_coordinator(Host& host, net::MeteredTransport& transport) {
  coordinator::CoordinatorOptions options = shape.coordinator_options;
  options.address = host.name;
  options.coordinator_addresses = list_coordinator_addresses();
  auto node = std::make_shared<coordinator::CoordinatorNode>(
      options, *host.process, transport, store.add_client(*host.process),
      [this, &host](const Status& status) { handle_exit(host, status); });
  host.node = node;
  host.coordinator = node.get();
  node->start();
}

void SimulatedCluster::start_server(Host& host, net::Transport& transport) {
  server::ServerOptions options = shape.server_options;
  options.name = host.has_wrong_name ? fmt::format("wrong{}", processes_.size()) : host.name;
  options.must_record_name = host.lacks_recorded_name;
  options.address = host.address;
  options.machine = host.name;
  options.zone = host.zone;
  options.checkpoint_interval = host.checkpoint_interval.value_or(options.checkpoint_interval);
  options.coordinator_addresses = list_coordinator_addresses();
  options.data_directory = "/data";
  options.measure_free_memory = [&host](bool) { return host.free_memory_bytes; };
  options.has_revocation_notice = [&host] { return host.has_revocation_notice; };
  options.measure_busy_seconds = [&host] { return host.measure_busy_seconds(); };
  options.count_transferred_bytes = [this, &host] {
    return network.count_transferred_bytes(host.name);
  };
  options.open_upload_directory = [this](const auto&...) {
    return submitter.bucket.open_directory();
  };
  options.compute_pool.submit_task =
      std::bind_front(&SimulatedProcess::submit_computation, &*host.process);
  host.disk->cancel_crash();
  SPOTPS_CHECK(host.disk->create_directories(options.data_directory).ok());
  SPOTPS_CHECK(server::remove_temporary_files(*host.disk, options.data_directory).ok());
  auto node = std::make_shared<server::ServerNode>(
      options, *host.process, transport, *host.disk,
      [this, &host](const Status& status) { handle_exit(host, status); });
  host.node = node;
  node->start();
}

void SimulatedCluster::start_worker(Host& host, net::Transport& transport) {
  auto node = std::make_shared<SimulatedWorker>(
      client::WorkerSessionOptions{.coordinators = list_coordinator_addresses(),
                                   .name = host.name,
                                   .zone = host.zone,
                                   .is_loader = host.is_loader,
                                   .max_run_length = UINT32_MAX,
                                   // Half of the workers push without their pulled keys.
                                   .min_retained_slice_bytes = host.name.back() % 2 * size_t{512}},
      *host.process, transport, simulator, checkers_, shape.compute_time);
  host.node = node;
  host.worker = node.get();
  node->on_attempt_event = [this, &host](const client::Grant& grant, client::AttemptEvent event) {
    if (on_attempt_event) on_attempt_event(host, grant, event);
  };
  node->get_reader().on_assigned = [this](protocol::UnitRange units) {
    if (on_assigned) on_assigned(units);
  };
  node->get_reader().find_failure = [this, &host](protocol::UnitRange run) {
    return find_read_failure ? find_read_failure(host, run) : std::nullopt;
  };
  node->start([this, &host](const Status& status) { handle_exit(host, status); });
}

void SimulatedCluster::check_worker_job(const Host& host) {
  if (!host.earlier_job_ids.contains(host.worker->get_job_id())) return;
  simulator.report_violation(host.name + " joined a job that had ended before its start");
}

bool SimulatedCluster::is_exit_expected(const Host& host, const Status& error) const {
  if (host.worker == nullptr) return false;
  const uint64_t job_id =
      host.worker->get_job_id() != 0 ? host.worker->get_job_id() : host.welcomed_job_id;
  if (error.message().starts_with("the job is paused")) {
    return submitter.pause_count > 0 || submitter.accepts_pause(error.message());
  }
  return submitter.cancelled_job_ids.contains(job_id) || (job_id != 0 && job_id != spec.job_id());
}

void SimulatedCluster::handle_exit(Host& host, const Status& status) {
  if (!status.ok() && on_failure) {
    on_failure(host, status);
  } else if (!status.ok() && !is_exit_expected(host, status)) {
    simulator.report_violation(host.name + " failed: " + status.message());
  }
  const uint64_t loaded_job_id = host.is_loader && status.ok() ? host.worker->get_job_id() : 0;
  crash_host(host, /*is_power_loss=*/false);
  if (host.role != net::PeerRole::kWorker) return;
  // A supervisor replaces the worker while the job needs one.
  simulator.schedule(1s, [this, &host, loaded_job_id] {
    const bool is_trained =
        job_state_.get_spec().job_id() == spec.job_id() && job_state_.get_sealed_index() != 0;
    if (!is_trained && loaded_job_id != spec.job_id()) start_host(host);
  });
}

void SimulatedCluster::observe_packet(const Packet& packet) {
  if (packet.message.has_server_hello()) {
    Host& host = *std::ranges::find(servers, packet.sender, &Host::name);
    host.process_nonce = packet.message.server_hello().process_nonce();
    host.nonces_since_disk_loss.insert(host.process_nonce);
  }
  if (packet.message.has_worker_welcome()) {
    std::ranges::find(workers, packet.receiver, &Host::name)->welcomed_job_id =
        packet.message.job_id();
  }
  if (!packet.message.slice_reply().attempt_ids().empty()) ++slice_reply_count;
  const pb::LogUpdate& update = packet.message.log_update();
  if (update.base_state().log_index() > job_state_.get_log_index()) {
    job_state_ = *protocol::JobState::restore(update.base_state());
  }
  for (const std::string& batch : update.batches()) observe_batch(batch);
  if (on_packet) on_packet(packet);
}

void SimulatedCluster::observe_batch(const std::string& serialized_batch) {
  pb::LogBatch batch;
  SPOTPS_CHECK(batch.ParseFromString(serialized_batch));
  const uint64_t hash = base::hash_bytes(serialized_batch);
  if (batch_hashes_.try_emplace(batch.index(), hash).first->second != hash) {
    return simulator.report_violation(fmt::format("batch {} has two versions", batch.index()));
  }
  if (batch.index() <= job_state_.get_log_index()) return;
  if (simulator.is_tracing) simulator.trace("LOG " + batch.ShortDebugString());
  for (const pb::LogRecord& record : batch.records()) {
    log_only_replica_count +=
        std::ranges::count_if(record.shard_map_changed().placements(),
                              &pb::ShardMapChanged::Placement::has_absent_server_id);
  }
  const Status status = job_state_.apply_batch(serialized_batch).status();
  if (!status.ok()) simulator.report_violation(status.message());
}

}  // namespace spotps::simulation
