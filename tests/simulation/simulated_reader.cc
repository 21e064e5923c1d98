#include "simulation/simulated_reader.h"

namespace spotps::simulation {

void SimulatedReader::start() {
  session_.start_input(
      {.read_depth = 2,
       .on_assigned = std::bind_front(&SimulatedReader::start_read, this),
       .on_revoked = [this](protocol::UnitRange units) { unprepared_units.erase(units); },
       .get_progress =
           [this] { return client::InputProgress{progress_counter_ += is_hung ? 0 : 1}; }});
}

void SimulatedReader::start_read(const client::Assignment& assignment) {
  if (on_assigned) on_assigned(assignment.units);
  unprepared_units.insert(assignment.units);
  const base::Duration fetch_time =
      simulator_.draw_duration(1ms, simulator_.draw_boolean(0.05) ? 5000ms : 300ms);
  for (protocol::UnitRange rest = assignment.units; !rest.empty();) {
    const auto run_length = static_cast<int64_t>(
        simulator_.draw_boolean(0.2) ? simulator_.draw_integer(1, assignment.run_length)
                                     : assignment.run_length);
    const protocol::UnitRange run =
        protocol::UnitNumbering(session_.get_spec()).get_first_run(rest, run_length);
    executor_.post_after(fetch_time + simulator_.draw_duration(1ms, 100ms),
                         [this, run] { finish_read(run); });
    rest.begin = run.end;
  }
}

// Also reports a run that has been revoked, as a reader's thread may.
void SimulatedReader::finish_read(protocol::UnitRange run) {
  if (is_hung) return executor_.post_after(100ms, [this, run] { finish_read(run); });
  if (const auto failure = find_failure ? find_failure(run) : std::nullopt) {
    for (const protocol::UnitRange units : unprepared_units.list_overlaps(run)) {
      session_.fail_read(units.begin, "injected failure", *failure);
    }
    return;
  }
  unprepared_units.erase(run);
  session_.add_ready_run(run, std::make_shared<protocol::UnitRange>(run));
}

}  // namespace spotps::simulation
