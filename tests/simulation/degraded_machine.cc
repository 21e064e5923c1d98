#include "simulation/degraded_machine.h"

namespace spotps::simulation {

DegradedMachine::DegradedMachine(SimulatedCluster& cluster, size_t index, Degradation degradation)
    : cluster_(cluster), degradation_(degradation), hosts_{&cluster.servers[index]} {
  if (index < cluster.coordinators.size()) hosts_.push_back(&cluster.coordinators[index]);
  cluster.simulator.trace(
      fmt::format("degrade machine {}: kind {}", index, static_cast<int>(degradation.kind)));
  run_cycle(/*is_faulty=*/true);
}

void DegradedMachine::repair() {
  if (!std::exchange(is_repaired_, true)) set_faulty(false);
}

void DegradedMachine::run_cycle(bool is_faulty) {
  if (is_repaired_) return;
  set_faulty(is_faulty);
  if (degradation_.kind < DegradationKind::kMostlyStopped) return;
  cluster_.simulator.schedule(degradation_.period * (is_faulty ? 4 : 1) / 5,
                              [this, is_faulty] { run_cycle(!is_faulty); });
}

void DegradedMachine::set_faulty(bool is_faulty) {
  const double bytes_per_second = is_faulty ? degradation_.bytes_per_second : INFINITY;
  for (Host* host : hosts_) {
    switch (degradation_.kind) {
      case DegradationKind::kSlowDisk:
        if (host->disk) host->disk->write_bytes_per_second = bytes_per_second;
        break;
      case DegradationKind::kSlowLink:
        cluster_.network.links[host->name].bytes_per_second = bytes_per_second;
        break;
      case DegradationKind::kPacketLoss:
        cluster_.store.loss_probabilities[host->name] =
            cluster_.network.links[host->name].packet_loss = is_faulty ? 0.3 : 0;
        break;
      case DegradationKind::kMostlyStopped:
        if (host->process != nullptr) host->process->set_paused(is_faulty);
        break;
      case DegradationKind::kFlappingLink:
        set_isolated(*host, is_faulty);
        break;
      case DegradationKind::kCrashLoop:
        is_faulty ? cluster_.crash_host(*host, /*is_power_loss=*/true) : cluster_.start_host(*host);
    }
  }
}

void DegradedMachine::set_isolated(const Host& host, bool is_isolated) {
  const auto change_link = is_isolated ? &SimulatedNetwork::cut_link : &SimulatedNetwork::heal_link;
  for (const std::string& peer : cluster_.network.list_names()) {
    if (std::ranges::count(hosts_, peer, &Host::name) != 0) continue;
    (cluster_.network.*change_link)(host.name, peer);
    (cluster_.network.*change_link)(peer, host.name);
  }
  cluster_.store.loss_probabilities[host.name] = is_isolated ? 1 : 0;
}

}  // namespace spotps::simulation
