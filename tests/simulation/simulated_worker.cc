#include "simulation/simulated_worker.h"

#include "protocol/training_clocks.h"
#include "simulation/simulated_snapshots.h"

namespace spotps::simulation {
namespace {

void add_window_updates(const client::JobLayout& layout, protocol::AttemptId attempt_id,
                        uint64_t own_key, float value, client::UpdateBatch& batch) {
  const std::array<uint64_t, 2> keys = {0, own_key};
  std::vector<float> initial_row = {value, 1, 2, 3, /* a 2 x 2 matrix */ 2, 2, 1, 1};
  initial_row.resize(layout.rows[kWindowTable].row_bytes / sizeof(float));
  SPOTPS_CHECK(batch
                   .add_assignments(kWindowTable, std::span(keys).first(1),
                                    std::as_bytes(std::span(initial_row)),
                                    protocol::Operation::kAssignIfAbsent)
                   .ok());
  const std::array<float, 2 * kWindowDimension> gradients = {value, -0.7F, 0.3F, 1 - value,
                                                             1,     value, 0,    0};
  SPOTPS_CHECK(batch.add_updates<float>(kWindowTable, keys, gradients).ok());
  const WindowRow marker = make_window_marker(attempt_id);
  std::vector<float> markers(marker.begin(), marker.end());
  markers.insert(markers.end(), marker.begin(), marker.end());
  SPOTPS_CHECK(
      batch.add_updates<float>(kExactWindowTable, keys, markers, kWindowMarkerBitCount).ok());
}

}  // namespace

SimulatedWorker::SimulatedWorker(client::WorkerSessionOptions options, base::Executor& executor,
                                 net::Transport& transport, Simulator& simulator,
                                 CheckersByJob& checkers, base::Duration compute_time)
    : session_(std::move(options), executor, transport),
      reader_(session_, executor, simulator),
      executor_(executor),
      simulator_(simulator),
      checkers_(checkers),
      compute_time_(compute_time) {}

void SimulatedWorker::start(std::function<void(const Status&)> on_exit) {
  session_.start(
      {.on_joined =
           [this] {
             if (session_.get_spec().scheduling().prepares_runs()) reader_.start();
           },
       .on_granted = [this] { start_next_attempt(); },
       .on_ended = std::move(on_exit),
       .on_attempt_event = [this](const client::Grant& grant,
                                  client::AttemptEvent event) { on_attempt_event(grant, event); }});
}

void SimulatedWorker::start_next_attempt() {
  if (is_busy_) return;
  attempt_failure.reset();
  const std::optional<client::Grant> grant = session_.start_next_attempt();
  if (!grant) return;
  is_busy_ = true;
  if (!layout_) layout_.emplace(session_.get_spec());
  if (grant->unit.clock == protocol::kLoadClock) return finish_computing(*grant);
  if (session_.get_spec().scheduling().prepares_runs()) {
    const auto run =
        std::static_pointer_cast<protocol::UnitRange>(session_.get_prepared_run(grant->attempt_id));
    const protocol::UnitIndex begin =
        protocol::UnitNumbering(session_.get_spec()).get_index(grant->unit);
    if (!run || *run != protocol::UnitRange{begin, begin + grant->unit_count}) {
      simulator_.report_violation(
          fmt::format("P2: attempt {} has the rows of other units", grant->attempt_id));
    }
  }
  pull_markers(*grant);
}

void SimulatedWorker::pull_markers(const client::Grant& grant) {
  const client::PullPlan plan =
      *client::PullPlan::create(*layout_, kMarkerTable, get_checker().get_marker_keys());
  std::vector<client::ShardRead> reads = plan.encode_reads();
  const size_t marker_read_count = reads.size();
  std::optional<client::PullPlan> window_plan;
  std::optional<client::PullPlan> exact_plan;
  if (layout_->rows.size() > kWindowTable) {
    window_plan =
        *client::PullPlan::create(*layout_, kWindowTable, get_checker().get_marker_keys());
    std::ranges::move(window_plan->encode_reads(), std::back_inserter(reads));
    exact_plan =
        *client::PullPlan::create(*layout_, kExactWindowTable, get_checker().get_marker_keys(),
                                  protocol::Operation::kReadQuantized, kWindowMarkerBitCount);
    std::ranges::move(exact_plan->encode_reads(), std::back_inserter(reads));
  }
  sum_plan_ = std::make_shared<client::PullPlan>(
      *client::PullPlan::create(*layout_, kSumTable, SumUpdate(grant.unit).keys));
  std::ranges::move(sum_plan_->encode_reads(), std::back_inserter(reads));
  session_.pull(
      grant.attempt_id, std::move(reads),
      [this, grant, plan, window_plan, exact_plan, marker_read_count,
       saved_units = saved_units_](const Result<client::PulledValues>& pulled) {
        if (!pulled.ok()) {
          if (pulled.status().code() != ErrorCode::kAborted) {
            // An error that ends the session also ends this process, and is judged at its exit.
            executor_.post_after(1s, [this, error = pulled.status()] {
              simulator_.report_violation("a pull failed: " + error.message());
            });
          }
          session_.release_attempt(grant.attempt_id);
          is_busy_ = false;
          return start_next_attempt();
        }
        std::vector<int64_t> values(2 * get_checker().get_marker_keys().size());
        SPOTPS_CHECK(plan.decode_values(*pulled, std::span(values)).ok());
        get_checker().check_read(grant, saved_units, values);
        if (window_plan) {
          std::vector<float> rows(kWindowDimension * get_checker().get_marker_keys().size());
          SPOTPS_CHECK(
              window_plan->decode_values(*pulled, std::span(rows), marker_read_count).ok());
          get_checker().check_window_read(grant, rows);
          SPOTPS_CHECK(
              exact_plan->decode_values(*pulled, std::span(rows), 2 * marker_read_count).ok());
          get_checker().check_exact_window_read(grant, rows);
        }
        executor_.post_after(simulator_.draw_duration(compute_time_ / 2, compute_time_),
                             [this, grant] { finish_computing(grant); });
      });
}

void SimulatedWorker::finish_computing(const client::Grant& grant) {
  if (is_compute_hung)
    return executor_.post_after(100ms, [this, grant] { finish_computing(grant); });
  if (attempt_failure) {
    session_.fail_attempt(grant.attempt_id, "injected failure", *attempt_failure);
    is_busy_ = false;
    return start_next_attempt();
  }
  session_.push(
      grant.attempt_id, encode_update(grant), {.example_count = 1},
      [this, grant](const Result<PushOutcome>& outcome) {
        if (!outcome.ok()) {
          return simulator_.report_violation("a push failed: " + outcome.status().message());
        }
        for (uint32_t index = 0; index < grant.unit_count; ++index) {
          if (*outcome == PushOutcome::kSaved) saved_units_.insert(grant.get_unit(index));
        }
        get_checker().record_outcome(grant, *outcome);
      });
  is_busy_ = false;
  start_next_attempt();
}

std::vector<base::Buffer> SimulatedWorker::encode_update(const client::Grant& grant) const {
  client::UpdateBatch batch(*layout_);
  for (uint32_t index = 0; index < grant.unit_count; ++index) {
    add_unit_updates({grant.attempt_id, grant.get_unit(index)}, batch);
  }
  if (grant.unit.clock != protocol::kLoadClock) batch.set_last_pull(sum_plan_);
  return *std::move(batch).encode_slices();
}

void SimulatedWorker::add_unit_updates(const client::Grant& grant,
                                       client::UpdateBatch& batch) const {
  const SimulatedSnapshot* const snapshot = get_checker().get_restored_snapshot();
  if (snapshot != nullptr && grant.unit.clock == protocol::kLoadClock) {
    return add_restored_rows(*snapshot, grant.unit.partition, batch);
  }
  std::vector<int64_t> markers;
  for (size_t index = 0; index < kMarkersPerUnit; ++index) {
    markers.insert(markers.end(), {1, static_cast<int64_t>(grant.attempt_id)});
  }
  const std::span<const uint64_t> marker_keys = get_checker().get_marker_keys(grant.unit);
  if (grant.unit.clock == protocol::kLoadClock) {
    SPOTPS_CHECK(
        batch.add_assignments(kMarkerTable, marker_keys, std::as_bytes(std::span(markers))).ok());
  } else {
    SPOTPS_CHECK(batch.add_updates<int64_t>(kMarkerTable, marker_keys, markers).ok());
    const uint64_t hash = base::mix64(grant.attempt_id);
    const std::array<uint64_t, 2> keys = {hash % 4, ~uint64_t{0} - hash / 4 % 4};
    const std::array<float, 2> gradients = {static_cast<float>(hash % 1000) / 300, -0.7F};
    SPOTPS_CHECK(batch.add_updates<float>(kWeightTable, keys, gradients).ok());
    const SumUpdate sums(grant.unit);
    SPOTPS_CHECK(batch.add_updates<int64_t>(kSumTable, sums.keys, sums.values).ok());
    if (layout_->rows.size() > kWindowTable &&
        grant.unit.clock < protocol::get_training_clock_count(session_.get_spec())) {
      add_window_updates(*layout_, grant.attempt_id, marker_keys[0], gradients[0], batch);
    }
  }
}

}  // namespace spotps::simulation
