#include "simulation/unit_faults.h"

#include <utility>

namespace spotps::simulation {

base::Task UnitFaults::inject_fault() {
  Simulator& simulator = cluster_.simulator;
  if (simulator.draw_boolean(0.4)) {
    simulator.trace("start an input outage");
    has_outage_ = true;
    return [this] { has_outage_ = false; };
  }
  if (simulator.draw_boolean(0.6)) {
    const Host& host = cluster_.workers[simulator.draw_integer(0, cluster_.shape.worker_count - 1)];
    simulator.trace("misconfigure " + host.name);
    bad_worker_names_.insert(host.name);
    return [this, &host] { bad_worker_names_.erase(host.name); };
  }
  constexpr std::array<std::optional<pb::FailureKind>, 4> kFailures = {
      pb::FAILURE_RETRYABLE, pb::FAILURE_REPRODUCIBLE, pb::FAILURE_PERMANENT, std::nullopt};
  simulator.trace("corrupt the next unit");
  is_next_unit_bad_ = cluster_.submitter.accepts_any_pause = true;
  bad_unit_failure_ = kFailures[simulator.draw_integer(0, kFailures.size() - 1)];
  return [this] {
    is_next_unit_bad_ = false;
    bad_unit_.reset();
  };
}

void UnitFaults::heal_all_faults() {
  has_outage_ = is_next_unit_bad_ = false;
  bad_worker_names_.clear();
  bad_unit_.reset();
}

void UnitFaults::handle_start(Host& host, const client::Grant& grant) {
  host.worker->attempt_failure = apply_faults(host, grant.unit);
}

// Half of the faults are left for the attempt.
std::optional<pb::FailureKind> UnitFaults::handle_read(Host& host, protocol::UnitRange run) {
  if (cluster_.simulator.draw_boolean(0.5)) return std::nullopt;
  return apply_faults(host, protocol::UnitNumbering(cluster_.spec).get_unit(run.begin));
}

std::optional<pb::FailureKind> UnitFaults::apply_faults(Host& host, protocol::UnitId unit) {
  if (std::exchange(is_next_unit_bad_, false)) bad_unit_ = unit;
  if (has_outage_ || bad_worker_names_.contains(host.name)) return pb::FAILURE_RETRYABLE;
  if (unit != bad_unit_) return std::nullopt;
  if (!bad_unit_failure_) {
    cluster_.simulator.schedule(
        1ms, [this, &host] { cluster_.crash_host(host, /*is_power_loss=*/false); });
    cluster_.simulator.schedule(2ms, [this, &host] { cluster_.start_host(host); });
  }
  return bad_unit_failure_;
}

}  // namespace spotps::simulation
