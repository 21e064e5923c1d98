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
  if (std::exchange(is_next_unit_bad_, false)) bad_unit_ = grant.unit;
  if (has_outage_ || bad_worker_names_.contains(host.name)) {
    host.worker->attempt_failure = pb::FAILURE_RETRYABLE;
  } else if (grant.unit == bad_unit_ && bad_unit_failure_) {
    host.worker->attempt_failure = bad_unit_failure_;
  } else if (grant.unit == bad_unit_) {
    cluster_.simulator.schedule(
        1ms, [this, &host] { cluster_.crash_host(host, /*is_power_loss=*/false); });
    cluster_.simulator.schedule(2ms, [this, &host] { cluster_.start_host(host); });
  }
}

}  // namespace spotps::simulation
