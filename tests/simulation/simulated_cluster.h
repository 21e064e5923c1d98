#pragma once

#include "coordinator/coordinator_node.h"
#include "protocol/job_state.h"
#include "server/server_node.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_operator.h"
#include "simulation/simulated_store.h"
#include "simulation/simulated_worker.h"

namespace spotps::simulation {

struct ClusterShape {
  uint32_t server_count = 3;
  uint32_t worker_count = 3;
  uint32_t shard_count = 4;
  uint32_t replica_count = 2;
  uint32_t zone_count = 0;  // The host with index i of each role is in zone i % zone_count.
  uint32_t partition_count = 4;
  protocol::Clock clock_count = 8;
  uint32_t staleness_bound = 1;
  uint32_t load_unit_count = 0;
  bool takes_snapshots = false;
  uint32_t max_run_length = 1;
  // If set, workers prepare their runs. 0 lists no splits.
  std::optional<uint32_t> split_length;
  bool has_window_table = false;
  bool has_narrow_weights = false;
  uint32_t window_unit_count = 0;
  protocol::Clock validation_clock_count = 0;
  base::Duration compute_time = 100ms;
  uint64_t disk_capacity_bytes = uint64_t{1} << 40;
  // The cluster sets names and addresses.
  server::ServerOptions server_options;
  coordinator::CoordinatorOptions coordinator_options;
};

// A process and, for a server, its disk. It persists across restarts.
struct Host {
  std::string name;
  net::PeerRole role = net::PeerRole::kWorker;
  // Both may change while it is not running.
  std::string address = name;
  bool has_wrong_name = false;       // Each of its processes then has a new name.
  bool lacks_recorded_name = false;  // Its disk may have been used under another name.
  bool is_loader = false;
  std::string zone;
  bool has_revocation_notice = false;
  std::unique_ptr<SimulatedDisk> disk;
  uint64_t free_memory_bytes = uint64_t{1} << 40;
  std::optional<base::Duration> checkpoint_interval;  // Overrides that of the shape.
  std::function<double()> measure_busy_seconds = [] { return 0.0; };
  SimulatedProcess* process = nullptr;  // Null while it is not running.
  SimulatedWorker* worker = nullptr;
  coordinator::CoordinatorNode* coordinator = nullptr;
  std::shared_ptr<void> node;
  uint64_t process_nonce = 0;  // Of a running server that has sent its hello.
  // The nonces of the server processes that started after the last disk loss.
  std::set<uint64_t> nonces_since_disk_loss;
  bool has_lost_disk = false;
  uint64_t welcomed_job_id = 0;        // Of the last welcome sent to a worker, which may be lost.
  std::set<uint64_t> earlier_job_ids;  // The jobs that had ended when the process started.
};

// Three coordinators, servers and workers, all running the production code.
class SimulatedCluster {
 public:
  SimulatedCluster(Simulator& simulator, ClusterShape shape);

  // Starts every host that is not running and submits the job.
  bool start_job();

  // Ends the job unless it was cancelled, submits another of the same shape, and starts workers.
  // Requires check_export. Faults may continue.
  bool start_next_job();

  // Submits the job that continues the operator's latest snapshot, and starts a loader for it.
  // Requires that the operator has cancelled the job for that.
  bool restore_job();

  // Waits for the seal and checks an export, while faults may continue.
  bool check_export();

  // Requires that faults have stopped. Checks that redundancy returns, that replicas are
  // identical, that the history is right and that the servers delete the files of every ended
  // job and no others.
  bool check_completion();

  // These do nothing if the host is already in that state.
  void start_host(Host& host);
  // A power loss is silent and drops unsynced writes.
  void crash_host(Host& host, bool is_power_loss);

  // Crashes the server and gives it an empty or an old disk.
  void replace_disk(Host& server, SimulatedDisk::Entries entries);

  // Crashes the coordinators and restores the store's values. What clients have seen so far is
  // forgotten, because a rollback loses acknowledged commits.
  void roll_back_store(SimulatedStore::Values values);

  // Crashes the servers that run under another name than their own, and restores those names.
  void restore_server_names();

  // Ends every fault and starts every host.
  void heal_all_faults();

  // Whether P3 covers another disk loss.
  bool is_redundancy_restored() const;

  // Whether every shard has a replica outside of zone.
  bool has_replicas_outside(const std::string& zone) const;

  // Cuts or heals all links between zone and the other hosts. Its coordinators also lose the store.
  void set_zone_isolated(const std::string& zone, bool is_isolated);

  PromiseChecker& get_checker() { return checkers_.at(spec.job_id()); }
  Host* find_active_coordinator();
  Host& get_server(protocol::ServerId server_id);
  std::vector<Host*> list_hosts();
  std::vector<Host*> list_zone_hosts(const std::string& zone);

  // The fold of the batches that coordinators have sent so far.
  const protocol::JobState& get_job_state() const { return job_state_; }

  Simulator& simulator;
  const ClusterShape shape;
  pb::JobSpec spec;
  SimulatedNetwork network;
  SimulatedStore store;
  SimulatedOperator submitter;
  std::deque<Host> coordinators;
  std::deque<Host> servers;
  std::deque<Host> workers;
  uint64_t log_only_replica_count = 0;
  uint64_t slice_reply_count = 0;  // Those that are not empty.

  // If set, it gets each process's error, which is then no violation.
  std::function<void(Host&, const Status&)> on_failure;
  std::function<void(const Packet&)> on_packet;
  std::function<void(Host&, const client::Grant&, client::AttemptEvent)> on_attempt_event;
  std::function<void(protocol::UnitRange)> on_assigned;
  std::function<std::optional<pb::FailureKind>(Host&, protocol::UnitRange)> find_read_failure;

 private:
  void start_coordinator(Host& host, net::MeteredTransport& transport);
  void start_server(Host& host, net::Transport& transport);
  void start_worker(Host& host, net::Transport& transport);
  void check_worker_job(const Host& host);
  bool is_exit_expected(const Host& host, const Status& error) const;
  void handle_exit(Host& host, const Status& status);
  void observe_packet(const Packet& packet);
  void observe_batch(const std::string& serialized_batch);

  CheckersByJob checkers_;
  std::vector<pb::JobSpec> ended_specs_;
  std::deque<SimulatedProcess> processes_;
  protocol::JobState job_state_;
  std::map<protocol::LogIndex, uint64_t> batch_hashes_;
  std::optional<Model> exported_model_;
};

}  // namespace spotps::simulation
