// Prints what each scheduling mechanism gains, in an event simulation of the production scheduler
// with 800 workers, 250 ms units and bound 3. A cell is: efficiency / repeated work / longest stall
// of min_clock / longest reassignment.
// Usage: scheduling_ablations [SUBSTRING OF A VARIANT'S NAME]

#include <future>

#include "unit/scheduler/fleet_scenarios.h"

namespace spotps {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWorkerCount = 800;

struct Scenario {
  const char* name;
  base::Duration duration;
  std::function<void(coordinator::FleetSimulation&)> inject_faults;
  double unit_time_sigma = 0;
};

struct Variant {
  const char* name;
  std::function<void(coordinator::FleetOptions&)> configure;
};

std::vector<Scenario> list_scenarios() {
  const auto inject_night = [](coordinator::FleetSimulation& fleet) {
    for (size_t index = 0; index < 20; ++index) fleet.get_worker(index).speed = 0.3;
    coordinator::schedule_revocations(fleet, 75s, 0.2, 180s);
  };
  const auto inject_hangs = [](coordinator::FleetSimulation& fleet) {
    for (int index = 0; index < 10; ++index) {
      fleet.schedule(index * 5s, [&fleet] { fleet.choose_live_worker().speed = 0; });
    }
  };
  const auto silence_half = [](coordinator::FleetSimulation& fleet) {
    fleet.schedule(5s, [&fleet] {
      for (size_t index = 0; index < kWorkerCount / 2; ++index) {
        fleet.choose_live_worker().is_silent = true;
      }
    });
  };
  return {
      {"no faults", 30s, [](auto&) {}},
      {"night", 600s, inject_night},
      {"60x silent", 120s,
       [](auto& fleet) { coordinator::schedule_revocations(fleet, 1250ms, 1, 180s); }},
      {"40% at 55%", 60s,
       [](auto& fleet) { coordinator::schedule_slow_sets(fleet, kWorkerCount, 0.4, 0.55, 10s); }},
      {"2% at 5%", 60s,
       [](auto& fleet) { coordinator::schedule_slow_sets(fleet, kWorkerCount, 0.02, 0.05, 20s); }},
      {"half silent", 30s, silence_half},
      {"hangs", 60s, inject_hangs},
      {"log-normal 0.5", 60s, [](auto&) {}, 0.5},
      {"log-normal 1.0", 120s, [](auto&) {}, 1.0},
  };
}

void add_local_input(coordinator::FleetOptions& options) {
  options.scheduling.set_prepares_runs(true);
  options.compute_time_ms = 250;
  options.uses_cpu = false;
}

// A job of 20 minutes with the planner's clock size, in row groups of 305 units.
void add_remote_input(coordinator::FleetOptions& options) {
  const auto get_unit_time = options.get_unit_time;
  options = coordinator::make_night_options(kWorkerCount, 1, 1, /*scale=*/5);
  options.get_unit_time = get_unit_time;
  options.get_server_time = nullptr;
  options.server_delay = 0s;
  add_local_input(options);
  options.scheduling.clear_ramp_fraction();
}

std::vector<Variant> list_variants() {
  return {
      {"default", [](auto&) {}},
      {"local input", add_local_input},
      {"remote input", add_remote_input},
      {"barrier", [](auto& options) { options.scheduling.set_policy(pb::POLICY_BARRIER); }},
      {"fixed partitions",
       [](auto& options) { options.scheduling.set_policy(pb::POLICY_FIXED_PARTITIONS); }},
      {"no backups", [](auto& options) { options.scheduler.enable_backups = false; }},
      {"no recalls", [](auto& options) { options.scheduler.enable_recalls = false; }},
      {"no budget", [](auto& options) { options.scheduler.backup_fraction = 0; }},
      {"unlimited budget", [](auto& options) { options.scheduler.backup_fraction = 1; }},
      {"no queue", [](auto& options) { options.scheduler.grant_lead_time = -1h; }},
      {"queue always full", [](auto& options) { options.scheduler.grant_lead_time = 10s; }},
      {"P = workers", [](auto& options) { options.partition_count = kWorkerCount; }},
      {"P = 4 x workers", [](auto& options) { options.partition_count = 4 * kWorkerCount; }},
      {"bound 0", [](auto& options) { options.staleness_bound = 0; }},
      {"bound 1", [](auto& options) { options.staleness_bound = 1; }},
  };
}

std::string run_cell(const Variant& variant, const Scenario& scenario) {
  coordinator::FleetOptions options{.worker_count = kWorkerCount,
                                    .partition_count = 2 * kWorkerCount};
  if (scenario.unit_time_sigma > 0) {
    options.get_unit_time = coordinator::make_log_normal_times(scenario.unit_time_sigma);
  }
  variant.configure(options);
  coordinator::FleetSimulation fleet(options);
  fleet.run_for(options.scheduling.split_unit_counts().empty() ? 5s : 30s);
  fleet.take_measurements();
  scenario.inject_faults(fleet);
  fleet.run_for(scenario.duration);
  const coordinator::FleetSimulation::Measurements result = fleet.take_measurements();
  return fmt::format("{:.3f} / {:.2f}% / {:.1f} s / {:.1f} s", result.efficiency,
                     100 * result.repeated_fraction, result.counters.max_clock_stall_seconds(),
                     result.counters.max_reassignment_seconds());
}

void print_table(std::string_view name_filter) {
  const std::vector<Scenario> scenarios = list_scenarios();
  fmt::print("| Variant |");
  for (const Scenario& scenario : scenarios) fmt::print(" {} |", scenario.name);
  fmt::print("\n");
  for (const Variant& variant : list_variants()) {
    if (std::string_view(variant.name).find(name_filter) == std::string_view::npos) continue;
    std::vector<std::future<std::string>> cells;
    cells.reserve(scenarios.size());
    for (const Scenario& scenario : scenarios) {
      cells.push_back(std::async(std::launch::async, run_cell, variant, scenario));
    }
    fmt::print("| {} |", variant.name);
    for (auto& cell : cells) fmt::print(" {} |", cell.get());
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace spotps

int main(int argument_count, char** arguments) {
  spotps::print_table(argument_count > 1 ? arguments[1] : "");
}
