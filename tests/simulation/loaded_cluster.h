#pragma once

#include <gtest/gtest.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "client/update_batch.h"
#include "simulation/simulated_cluster.h"

// A fixture that measures the commit rate in virtual time, on servers whose links have a limit.

namespace spotps::simulation {

struct Load {
  size_t worker_count = 8;
  uint64_t key_count = 40'000;
  uint64_t keys_per_unit = 200;
  base::Duration compute_time = 100ms;  // The mean.
  // The time for which the fixture runs the job before the test.
  base::Duration warm_up_time = 25s;
  // Of the servers' links, at the rate that the job has without their limit.
  double link_utilization = 0.8;
  bool has_worker_zones = false;  // Worker i is in the zone of server i % ClusterShape::zone_count.
};

// Pulls and updates Load::keys_per_unit rows in each unit.
class LoadWorker {
 public:
  LoadWorker(SimulatedCluster& cluster, const std::string& name, const std::string& zone,
             const Load& load)
      : simulator_(cluster.simulator),
        load_(load),
        process_(simulator_, name),
        session_({.coordinators = {cluster.coordinators[0].name, cluster.coordinators[1].name,
                                   cluster.coordinators[2].name},
                  .name = name,
                  .zone = zone},
                 process_, cluster.network.add_process(process_, net::PeerRole::kWorker)),
        layout_(cluster.get_job_state().get_spec()) {
    session_.start({.on_granted = [this] { start_next_attempt(); }});
  }

  void lose_power(SimulatedNetwork& network) {
    process_.kill();
    network.disconnect_process(process_.get_name(), /*is_silent=*/true);
  }

 private:
  void start_next_attempt() {
    const std::optional<client::Grant> grant =
        keys_.empty() ? session_.start_next_attempt() : std::nullopt;
    if (!grant) return;
    const uint64_t first_key = simulator_.draw_integer(0, load_.key_count);
    while (keys_.size() < load_.keys_per_unit)
      keys_.push_back(base::mix64(first_key + keys_.size()));
    session_.pull(
        grant->attempt_id, client::PullPlan::create(layout_, kWeightTable, keys_)->encode_reads(),
        [this, attempt_id = grant->attempt_id](const Result<client::PulledValues>&) {
          process_.post_after(
              simulator_.draw_duration(load_.compute_time * 4 / 5, load_.compute_time * 6 / 5),
              [=, this] { push_update(attempt_id); });
        });
  }

  void push_update(protocol::AttemptId attempt_id) {
    client::UpdateBatch batch(layout_);
    const std::vector<float> gradients(keys_.size(), 1);
    SPOTPS_CHECK(batch.add_updates<float>(kWeightTable, keys_, gradients).ok());
    session_.push(attempt_id, *std::move(batch).encode_slices(), {},
                  [](const Result<PushOutcome>&) {});
    keys_.clear();
    start_next_attempt();
  }

  Simulator& simulator_;
  const Load load_;
  SimulatedProcess process_;
  client::WorkerSession session_;
  const client::JobLayout layout_;
  std::vector<uint64_t> keys_;  // Of the running attempt.
};

// Prints the nodes' log lines with the virtual time.
class TimedLogSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TimedLogSink(const Simulator& simulator) : simulator_(simulator) {}

 private:
  void sink_it_(const spdlog::details::log_msg& line) override {
    fmt::print("{:.2f} {}\n", base::to_seconds(simulator_.now().time_since_epoch()), line.payload);
  }
  void flush_() override {}

  const Simulator& simulator_;
};

struct Throughput {
  double relative_rate = 0;
  double max_gap_seconds = 0;  // Between commits.
};

class LoadedClusterTest : public testing::Test {
 protected:
  explicit LoadedClusterTest(const ClusterShape& shape = make_shape(), const Load& load = {})
      : cluster(simulator, shape) {
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("", std::make_shared<TimedLogSink>(simulator)));
    spdlog::set_level(std::getenv("SPOTPS_TRACE_SIMULATION") ? spdlog::level::info
                                                             : spdlog::level::off);
    EXPECT_TRUE(cluster.start_job());
    simulator.run_for(1s);
    for (size_t index = 0; index < load.worker_count; ++index) {
      workers.emplace_back(
          cluster, fmt::format("load{}", index),
          load.has_worker_zones ? cluster.servers[index % shape.zone_count].zone : "", load);
    }
    const base::Duration sample_time = load.warm_up_time / 5;
    simulator.run_for(2 * sample_time);
    const Host& server = cluster.servers.front();
    const Link& link = cluster.network.links[server.name];
    server.disk->written_bytes = 0;
    simulator.run_for(sample_time);
    link_bytes_per_second = link.received_bytes / base::to_seconds(sample_time);
    disk_bytes_per_second = server.disk->written_bytes / base::to_seconds(sample_time);
    set_link_utilization(load.link_utilization);
    normal_rate = measure_throughput(2 * sample_time).relative_rate;
  }

  static ClusterShape make_shape() {
    ClusterShape shape{.server_count = 6,
                       .worker_count = 0,
                       .shard_count = 24,
                       .partition_count = 16,
                       .clock_count = 1000,
                       .staleness_bound = 3};
    shape.server_options.checkpoint_wal_bytes = 2 << 20;
    shape.server_options.wal_segment_bytes = 64 << 10;
    shape.server_options.scan_chunk_bytes = 4096;
    shape.server_options.table_segment_bytes = 16384;
    return shape;
  }

  void set_link_utilization(double utilization) {
    for (const Host& server : cluster.servers) {
      cluster.network.links[server.name].bytes_per_second = link_bytes_per_second / utilization;
    }
  }

  Throughput measure_throughput(base::Duration duration) {
    const auto count_units = [this] { return cluster.get_job_state().get_committed_unit_count(); };
    const uint64_t first_unit_count = count_units();
    uint64_t logged_unit_count = first_unit_count;
    base::Duration gap{};
    base::Duration max_gap{};
    for (base::Duration elapsed_time = 10ms; elapsed_time <= duration; elapsed_time += 10ms) {
      const uint64_t unit_count = count_units();
      simulator.run_for(10ms);
      gap = count_units() == unit_count ? gap + 10ms : 0ms;
      max_gap = std::max(max_gap, gap);
      if (gap == 4s && cluster.find_active_coordinator()->coordinator != nullptr) {
        spdlog::info("{}; {}", get_status().wait_reason(),
                     cluster.get_job_state().get_shard_map().ShortDebugString());
      }
      if (elapsed_time % 1s != 0s) continue;
      spdlog::info("{} units/s", count_units() - std::exchange(logged_unit_count, count_units()));
    }
    EXPECT_EQ(simulator.get_violation(), "");
    const Throughput throughput{
        (count_units() - first_unit_count) / base::to_seconds(duration) / normal_rate,
        base::to_seconds(max_gap)};
    if (normal_rate != 1) {
      fmt::print("{:.0f}% of the normal rate, longest gap {:.2f} s\n",
                 100 * throughput.relative_rate, throughput.max_gap_seconds);
    }
    return throughput;
  }

  size_t find_active_index() {
    const std::string& name = cluster.find_active_coordinator()->name;
    return std::ranges::find(cluster.coordinators, name, &Host::name) -
           cluster.coordinators.begin();
  }

  pb::JobStatus get_status() {
    return cluster.find_active_coordinator()->coordinator->get_status(false);
  }

  // Holds all traffic of these hosts for duration, also that to the store.
  void stall_hosts(const std::vector<std::string>& names, base::Duration duration) {
    for (const std::string& name : names) {
      cluster.store.loss_probabilities[name] = 1;
      for (const std::string& peer : cluster.network.list_names()) {
        cluster.network.cut_link(name, peer);
        cluster.network.cut_link(peer, name);
      }
    }
    simulator.run_for(duration);
    cluster.network.heal_all_links();
    cluster.store.loss_probabilities.clear();
  }

  void expect_no_running_server_lost() {
    const pb::JobStatus status = get_status();
    for (const pb::ServerStatus& server : status.servers()) {
      if (std::ranges::find(cluster.servers, server.name(), &Host::name)->process == nullptr)
        continue;
      EXPECT_EQ(server.last_error(), "") << server.name();
    }
  }

  // --gtest_shuffle --gtest_repeat=N runs other seeds.
  Simulator simulator{GTEST_FLAG_GET(shuffle)
                          ? static_cast<uint64_t>(testing::UnitTest::GetInstance()->random_seed())
                          : 1};
  SimulatedCluster cluster;
  std::deque<LoadWorker> workers;
  double normal_rate = 1;
  double link_bytes_per_second = 0;
  double disk_bytes_per_second = 0;
};

}  // namespace spotps::simulation
