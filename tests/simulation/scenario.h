#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/simulated_cluster.h"

namespace spotps::simulation {

using PacketPredicate = std::function<bool(const Packet&)>;

// A running job for a scripted test. Its destructor ends the faults and checks the result.
class Scenario {
 public:
  explicit Scenario(ClusterShape shape = {.clock_count = 30})
      : cluster(simulator, std::move(shape)) {
    simulator.is_tracing = std::getenv("SPOTPS_TRACE_SIMULATION") != nullptr;
    spdlog::set_level(simulator.is_tracing ? spdlog::level::debug : spdlog::level::off);
    EXPECT_TRUE(cluster.start_job());
    wait_until([this] { return cluster.get_job_state().get_committed_unit_count() >= 6; });
  }

  ~Scenario() {
    if (is_failure_expected) return;
    cluster.heal_all_faults();
    EXPECT_TRUE(cluster.check_export() && cluster.check_completion()) << simulator.get_violation();
  }

  void wait_until(const std::function<bool()>& is_done) {
    EXPECT_TRUE(simulator.run_until(is_done, 30s)) << simulator.get_violation();
  }

  void set_action(PacketAction action, PacketPredicate is_affected) {
    cluster.network.set_filter(
        [action, is_affected = std::move(is_affected)](const Packet& packet) {
          return is_affected(packet) ? action : PacketAction::kDeliver;
        });
  }

  // Returns once worker has computed an attempt, before any of its stages arrives.
  client::Grant wait_for_push() {
    std::optional<client::Grant> pushed;
    cluster.on_attempt_event = [&](Host& host, const client::Grant& grant,
                                   client::AttemptEvent event) {
      if (&host == &worker && event == client::AttemptEvent::kPushStarted) pushed = grant;
    };
    wait_until([&] { return pushed.has_value(); });
    cluster.on_attempt_event = nullptr;
    return pushed.value_or(client::Grant{});
  }

  void wait_for_packet(const PacketPredicate& is_expected) {
    bool is_sent = false;
    cluster.on_packet = [&](const Packet& packet) { is_sent = is_sent || is_expected(packet); };
    wait_until([&] { return is_sent; });
    cluster.on_packet = nullptr;
  }

  // Returns once worker has staged an attempt everywhere. Its commit request is held.
  client::Grant hold_commit_request() {
    const client::Grant grant = wait_for_push();
    const auto is_request = [grant](const Packet& packet) {
      return packet.message.commit_request().attempt_id() == grant.attempt_id;
    };
    set_action(PacketAction::kHold, is_request);
    wait_for_packet(is_request);
    return grant;
  }

  PushOutcome wait_for_outcome(const client::Grant& grant) {
    wait_until([&] { return cluster.get_checker().get_outcome(grant.attempt_id).has_value(); });
    return cluster.get_checker().get_outcome(grant.attempt_id).value_or(PushOutcome::kUnknown);
  }

  void wait_for_commit(protocol::UnitId unit) {
    wait_until([&] { return cluster.get_job_state().is_committed(unit); });
  }

  protocol::AttemptOutcome get_logged_outcome(const client::Grant& grant) const {
    return cluster.get_job_state().get_attempt_outcome(grant.attempt_id);
  }

  Host& get_replica(int index) {
    const auto& shard = cluster.get_job_state().get_shard_map().shards(0);
    return cluster.get_server(shard.replicas(index).server_id());
  }

  // Pauses server, if it is a replica of shard 0, until it has been replaced.
  void pause_until_replaced(Host& server) {
    server.process->set_paused(true);
    wait_until([&] { return &get_replica(0) != &server && &get_replica(1) != &server; });
  }

  void restart_with_empty_disk(Host& server) {
    cluster.replace_disk(server, {});
    cluster.start_host(server);
  }

  // Stops both ways to catch up.
  void drop_shard_copies() {
    set_action(PacketAction::kDrop, [](const Packet& packet) {
      return packet.message.has_shard_copy_request() || packet.message.has_slice_request();
    });
  }

  bool is_failure_expected = false;
  Simulator simulator{1};
  SimulatedCluster cluster;
  Host& worker = cluster.workers.front();
};

}  // namespace spotps::simulation
