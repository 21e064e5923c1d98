// Prints the training time of 3e9 rows from a store, in an event simulation of the production
// scheduler. The fleet has 3.6 revocations per worker and hour, half of them silent, and 2.5% of it
// runs at 30% speed. A cell is one seed's seconds / bytes read over the input's / units in a run.
// Usage: split_ablations [SUBSTRING OF A VARIANT'S NAME]

#include <future>

#include "unit/scheduler/fleet_scenarios.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

struct Variant {
  const char* name;
  uint32_t worker_count;
  uint32_t thread_count;
  std::function<void(FleetOptions&)> configure = [](FleetOptions&) {};
  std::function<void(FleetSimulation&)> inject_faults = [](FleetSimulation&) {};
};

std::function<void(FleetOptions&)> add_fast_store(
    const std::function<void(FleetOptions&)>& configure) {
  return [configure](FleetOptions& options) {
    options.store_units_per_second *= 10;
    configure(options);
  };
}

// `dcn` on machines of 4 cores, in units of 1,465 rows. The time of a pull is part of the
// computation.
std::function<void(FleetOptions&)> use_deep_night(protocol::Clock clock_count,
                                                  double taper_fraction) {
  return [=](FleetOptions& options) {
    constexpr uint32_t kSplitCount = 2400;
    constexpr uint32_t kSplitUnitCount = 850;
    constexpr double kUnitBytes = 59 * 1465;
    options.clock_count = clock_count;
    options.partition_count = kSplitCount * kSplitUnitCount / clock_count;
    options.get_unit_time = [](protocol::UnitId) { return 9ms; };
    options.get_server_time = nullptr;
    options.prepare_time = 500us;
    options.store_units_per_second = 4e9 / kUnitBytes;
    options.connection_units_per_second = 100e6 / kUnitBytes;
    pb::SchedulingSpec& scheduling = options.scheduling;
    scheduling.mutable_split_unit_counts()->Clear();
    scheduling.mutable_split_unit_counts()->Resize(kSplitCount, kSplitUnitCount);
    scheduling.set_max_run_length(23);
    scheduling.set_max_pipeline_depth(1);
    scheduling.set_max_units_in_flight(4096);
    scheduling.set_min_units_in_flight(1024);
    scheduling.set_taper_fraction(taper_fraction);
  };
}

std::vector<Variant> list_variants() {
  const auto keep_defaults = [](FleetOptions&) {};
  const auto disable_moves = [](FleetOptions& options) { options.scheduler.enable_moves = false; };
  const auto disable_limits = [](FleetOptions& options) {
    options.scheduler.enable_concurrency_limits = false;
  };
  const auto generate_rows = [](FleetOptions& options) {
    options.scheduling.clear_split_unit_counts();
    options.store_latency = 0s;
    options.store_units_per_second = options.connection_units_per_second = 1e12;
  };
  const auto vary_splits = [](FleetOptions& options) { draw_splits(0.5, options); };
  const auto slow_reads = [](FleetOptions& options) {
    options.store_units_per_second *= 1.5;
    options.connection_units_per_second /= 2;
    options.prepare_time = options.prepare_time * 4 / 3;
  };
  const auto vary_machines = [](FleetSimulation& fleet) {
    for (size_t index = 0; index < 25; ++index) {
      FleetSimulation::Worker& worker = fleet.get_worker(index);
      worker.speed *= std::uniform_real_distribution(0.55, 1.1)(fleet.get_generator());
      worker.fetch_speed = worker.speed;
    }
  };
  const auto lose_third = [](FleetSimulation& fleet) {
    fleet.schedule(15s, [&fleet] {
      for (int count = 0; count < 67; ++count) {
        fleet.choose_live_worker().is_silent = true;
        fleet.schedule(1ms, [&fleet] { fleet.add_worker(); });
      }
    });
  };
  const auto add_measured_faults = [](size_t worker_count) {
    return [worker_count](FleetSimulation& fleet) {
      vary_speeds(fleet, worker_count);
      if (worker_count > 25) schedule_revocations(fleet, 1250ms, 1, 0s);
    };
  };
  const auto delay_first_packets = [](FleetOptions& options) {
    use_measured_fleet(options);
    options.first_packet_delay = 300ms;
  };
  const auto vary_deep_speeds = [](FleetSimulation& fleet) { vary_speeds(fleet, 200); };
  return {
      {"dcn, 25 clocks, taper", 200, 1, use_deep_night(25, 1), vary_deep_speeds},
      {"dcn, 25 clocks", 200, 1, use_deep_night(25, 0), vary_deep_speeds},
      {"dcn, 16 clocks", 200, 1, use_deep_night(16, 0), vary_deep_speeds},
      {"dcn, 12 clocks", 200, 1, use_deep_night(12, 0), vary_deep_speeds},
      {"measured fleet, 25 x 8", 25, 8, use_measured_fleet, add_measured_faults(25)},
      {"measured fleet, 200 x 1", 200, 1, use_measured_fleet, add_measured_faults(200)},
      {"measured fleet, 800 x 1", 800, 1, delay_first_packets, add_measured_faults(800)},
      {"dcn, 200 x 4", 200, 1, use_deep_model},
      {"dcn, 200 x 4, uneven machines", 200, 1, use_deep_model,
       [](FleetSimulation& fleet) { vary_speeds(fleet, 200); }},
      {"25 x 8", 25, 8},
      {"25 x 8, uneven and saturated machines", 25, 8, slow_reads, vary_machines},
      {"25 x 8, uneven and saturated machines, no read ordering", 25, 8,
       [=](FleetOptions& options) {
         slow_reads(options);
         options.scheduler.enable_read_ordering = false;
       },
       vary_machines},
      {"25 x 8, uneven and saturated machines, no moves", 25, 8,
       [=](FleetOptions& options) {
         slow_reads(options);
         disable_moves(options);
       },
       vary_machines},
      {"25 x 8, generated rows", 25, 8, generate_rows},
      {"200 x 1", 200, 1},
      {"200 x 1, 0.8 silent revocations a second", 200, 1, keep_defaults,
       [](FleetSimulation& fleet) { schedule_revocations(fleet, 1250ms, 1, 0s); }},
      {"200 x 1, a third replaced at once", 200, 1, keep_defaults, lose_third},
      {"800 x 1", 800, 1},
      {"800 x 1, uneven splits", 800, 1, vary_splits},
      {"800 x 1, no moves", 800, 1, disable_moves},
      {"800 x 1, no concurrency limits", 800, 1, disable_limits},
      {"800 x 1, generated rows", 800, 1, generate_rows},
      {"800 x 1, fast store", 800, 1, add_fast_store(keep_defaults)},
      {"800 x 1, fast store, no moves", 800, 1, add_fast_store(disable_moves)},
      {"800 x 1, fast store, no concurrency limits", 800, 1, add_fast_store(disable_limits)},
      {"800 x 1, fast store, no taper", 800, 1,
       add_fast_store([](FleetOptions& options) { options.scheduling.set_taper_fraction(0); })},
      {"800 x 1, fast store, runs of 4 units", 800, 1,
       add_fast_store([](FleetOptions& options) { options.scheduling.set_max_run_length(4); })},
  };
}

std::string run_cell(const Variant& variant, uint64_t seed) {
  FleetOptions options = make_night_options(variant.worker_count, variant.thread_count, seed);
  variant.configure(options);
  FleetSimulation fleet(options);
  for (size_t index = 0; index < variant.worker_count; index += 40)
    fleet.get_worker(index).speed = 0.3;
  schedule_revocations(fleet, base::Duration(1000s) / variant.worker_count, 0.5, 180s);
  variant.inject_faults(fleet);
  fleet.run_for(600s);
  const FleetSimulation::Measurements result = fleet.take_measurements();
  const auto unit_count = static_cast<double>(fleet.get_status().committed_unit_count());
  return fmt::format("{:.1f} s / {:.2f} / {:.0f}", fleet.get_elapsed_seconds(),
                     static_cast<double>(result.fetched_unit_count) / unit_count,
                     unit_count / static_cast<double>(result.committed_run_count));
}

void print_table(std::string_view name_filter) {
  for (const Variant& variant : list_variants()) {
    if (std::string_view(variant.name).find(name_filter) == std::string_view::npos) continue;
    std::vector<std::future<std::string>> cells;
    for (const uint64_t seed : {1, 2, 3}) {
      cells.push_back(std::async(std::launch::async, run_cell, variant, seed));
    }
    fmt::print("| {} |", variant.name);
    for (auto& cell : cells) fmt::print(" {} |", cell.get());
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace spotps::coordinator

int main(int argument_count, char** arguments) {
  spotps::coordinator::print_table(argument_count > 1 ? arguments[1] : "");
}
