#include "simulation/promise_checker.h"

#include <algorithm>
#include <cstring>

#include "protocol/quantized_rows.h"
#include "protocol/window_state.h"
#include "simulation/simulated_snapshots.h"

namespace spotps::simulation {
namespace {

std::string describe_unit(protocol::UnitId unit) {
  return fmt::format("unit (partition {}, clock {})", unit.partition, unit.clock);
}

}  // namespace

WindowRow make_window_marker(protocol::AttemptId attempt_id) {
  constexpr int kMaxCode = protocol::get_max_quantized_code(kWindowMarkerBitCount);
  WindowRow row = {kMaxCode};
  for (size_t column = 1; column < row.size(); ++column) {
    row[column] = base::mix64(base::mix64(attempt_id) + column) % kMaxCode;
  }
  return row;
}

SumUpdate::SumUpdate(protocol::UnitId unit) {
  constexpr uint64_t kKeyCount = 12;
  constexpr uint64_t kNewKeysPerClock = 4;
  if (unit.clock == protocol::kLoadClock) return;
  for (uint64_t index = 0; index < kKeyCount; ++index) {
    // The order in which the keys are inserted depends on the partition that commits first.
    keys.push_back(kNewKeysPerClock * unit.clock + (index + unit.partition + 8) % kKeyCount);
    values.push_back(static_cast<int64_t>(base::mix64(keys.back() << 32 | unit.partition) >> 32));
  }
}

PromiseChecker::PromiseChecker(Simulator& simulator, const pb::JobSpec& spec)
    : simulator_(simulator),
      staleness_bound_(spec.staleness_bound()),
      training_clock_count_(spec.clock_count() - spec.validation_clock_count()),
      has_window_tables_(std::cmp_greater(spec.tables_size(), kExactWindowTable)) {
  for (protocol::Clock clock = protocol::kLoadClock; clock < spec.clock_count(); ++clock) {
    const uint32_t count =
        clock == protocol::kLoadClock ? spec.load_unit_count() : spec.partition_count();
    for (uint32_t partition = 0; partition < count; ++partition)
      units_.push_back({clock, partition});
  }
  while (marker_keys_.size() < units_.size() * kMarkersPerUnit) {
    marker_keys_.push_back(base::mix64(spec.seed() + marker_keys_.size()));
  }
}

std::span<const uint64_t> PromiseChecker::get_marker_keys(protocol::UnitId unit) const {
  const size_t index = std::ranges::lower_bound(units_, unit) - units_.begin();
  return std::span(marker_keys_).subspan(index * kMarkersPerUnit, kMarkersPerUnit);
}

void PromiseChecker::check_read(const client::Grant& reader,
                                const std::set<protocol::UnitId>& saved_units,
                                std::span<const int64_t> values) {
  const protocol::Clock last_required_clock = get_last_required_clock(reader.unit.clock);
  for (size_t index = 0; index < marker_keys_.size(); ++index) {
    const protocol::UnitId unit = units_[index / kMarkersPerUnit];
    if (values[2 * index] != 0 || values[2 * index + 1] != 0) {
      check_marker(unit, values[2 * index], values[2 * index + 1], "a read");
    } else if (unit.clock <= last_required_clock || saved_units.contains(unit)) {
      simulator_.report_violation(fmt::format("P1: a read of {} by attempt {} lacks {}",
                                              describe_unit(reader.unit), reader.attempt_id,
                                              describe_unit(unit)));
    }
  }
}

void PromiseChecker::check_window_read(const client::Grant& reader, std::span<const float> values) {
  for (size_t index = 0; index < units_.size(); ++index) {
    const protocol::UnitId unit = units_[index];
    if (unit.clock != protocol::kLoadClock &&
        unit.clock <= get_last_required_clock(reader.unit.clock) &&
        values[index * kMarkersPerUnit * kWindowDimension] == 0) {
      simulator_.report_violation(fmt::format("P1: a read of {} lacks the window of {}",
                                              describe_unit(reader.unit), describe_unit(unit)));
    }
  }
}

void PromiseChecker::check_exact_window_read(const client::Grant& reader,
                                             std::span<const float> values) {
  check_window_read(reader, values);
  for (size_t index = 0; index < units_.size(); ++index) {
    WindowRow row;
    std::copy_n(&values[index * kMarkersPerUnit * kWindowDimension], row.size(), row.begin());
    if (row != WindowRow{} &&
        window_markers_.try_emplace(units_[index], row).first->second != row) {
      simulator_.report_violation(
          fmt::format("P2/P3: two reads differ in the window of {}", describe_unit(units_[index])));
    }
  }
}

protocol::Clock PromiseChecker::get_last_required_clock(protocol::Clock read_clock) const {
  return std::max(
      read_clock - protocol::Clock{staleness_bound_} - 1,
      read_clock < training_clock_count_ ? protocol::kLoadClock : training_clock_count_ - 1);
}

void PromiseChecker::record_outcome(const client::Grant& grant, PushOutcome outcome) {
  outcomes_[grant.attempt_id] = outcome;
  if (restored_snapshot_ && grant.unit.clock == protocol::kLoadClock) return;
  if (outcome == PushOutcome::kSaved || get_winner(grant.unit) == grant.attempt_id) {
    for (uint32_t index = 0; index < grant.unit_count; ++index) {
      check_marker(grant.get_unit(index), 1, grant.attempt_id, "an acknowledgement");
    }
  }
}

void PromiseChecker::check_sums(const Model& model, std::span<const protocol::UnitId> units) {
  std::map<uint64_t, int64_t> expected_sums;
  for (const protocol::UnitId unit : units) {
    const SumUpdate update(unit);
    for (size_t index = 0; index < update.keys.size(); ++index) {
      expected_sums[update.keys[index]] += update.values[index];
    }
  }
  std::map<uint64_t, int64_t> sums;
  for (const auto& [key, row] : model[kSumTable])
    std::memcpy(&sums[key], row.data(), sizeof(int64_t));
  if (sums != expected_sums) {
    simulator_.report_violation("P5: the shared rows differ from the sums of all units");
  }
}

// Requires the winner of every unit.
void PromiseChecker::check_window_sums(const Model& model) {
  std::map<uint64_t, WindowRow> expected_sums;
  for (const protocol::UnitId unit : units_) {
    if (unit.clock == protocol::kLoadClock || unit.clock >= training_clock_count_) continue;
    const WindowRow marker = make_window_marker(winners_.at(unit));
    expected_sums[get_marker_keys(unit)[0]] = marker;
    std::ranges::transform(expected_sums[0], marker, expected_sums[0].begin(), std::plus());
    if (window_markers_.try_emplace(unit, marker).first->second != marker) {
      simulator_.report_violation(fmt::format(
          "P2: a read of the window of {} lacks its winner's update", describe_unit(unit)));
    }
  }
  Model::value_type expected_rows;
  for (const auto& [key, sums] : expected_sums) {
    // The descriptors and the open window's sum are zero, and the momentum equals the values.
    const std::string values(reinterpret_cast<const char*>(sums.data()), sizeof(sums));
    expected_rows[key] = values;
    expected_rows[key]
        .append(protocol::kRowMatrixValueCount * sizeof(float) + sizeof(sums), 0)
        .append(values);
  }
  if (model[kExactWindowTable] != expected_rows) {
    simulator_.report_violation("P5: the windowed rows differ from the sums of all units");
  }
}

void PromiseChecker::check_model(const Model& model) {
  check_sums(model, units_);
  for (const auto& [key, row] : model[kWindowTable]) {
    if (row.starts_with(std::string(kWindowDimension * sizeof(float), 0))) {
      simulator_.report_violation(fmt::format("P5: the window of key {} is open at the seal", key));
    }
  }
  check_markers(model, units_);
  if (has_window_tables_) check_window_sums(model);
}

void PromiseChecker::check_markers(const Model& model, std::span<const protocol::UnitId> units) {
  const auto& rows = model[kMarkerTable];
  if (rows.size() != units.size() * kMarkersPerUnit) {
    return simulator_.report_violation(fmt::format("P5: the model has {} rows; expected {}",
                                                   rows.size(), units.size() * kMarkersPerUnit));
  }
  for (const protocol::UnitId unit : units) {
    for (const uint64_t key : get_marker_keys(unit)) {
      std::array<int64_t, 2> values{};
      const auto row = rows.find(key);
      if (row != rows.end()) std::memcpy(values.data(), row->second.data(), sizeof(values));
      check_marker(unit, values[0], values[1], "the model");
    }
  }
}

void PromiseChecker::check_snapshot(const SimulatedSnapshot& snapshot) {
  std::vector units(units_.begin(), std::ranges::lower_bound(units_, protocol::UnitId{0, 0}));
  for (const auto& [unit, attempt_id] : snapshot.history) {
    check_marker(unit, 1, attempt_id, "the history of a snapshot");
    units.push_back(unit);
  }
  check_sums(snapshot.rows, units);
  check_markers(snapshot.rows, units);
}

void PromiseChecker::restore_snapshot(std::shared_ptr<const SimulatedSnapshot> snapshot) {
  forget_attempts();
  check_snapshot(*snapshot);  // Its attempts become the winners.
  restored_snapshot_ = std::move(snapshot);
}

void PromiseChecker::check_history(const CommitHistory& history) {
  std::vector<protocol::UnitId> listed_units;
  for (const auto& [unit, attempt_id] : history) {
    check_marker(unit, 1, attempt_id, "the history");
    listed_units.push_back(unit);
  }
  std::ranges::sort(listed_units);
  if (!std::equal(std::ranges::lower_bound(units_, protocol::UnitId{0, 0}), units_.end(),
                  listed_units.begin(), listed_units.end())) {
    simulator_.report_violation("P2: the history does not list each unit once");
  }
}

void PromiseChecker::forget_attempts() {
  winners_.clear();
  window_markers_.clear();
  outcomes_.clear();
}

std::optional<PushOutcome> PromiseChecker::get_outcome(protocol::AttemptId attempt_id) const {
  const auto entry = outcomes_.find(attempt_id);
  return entry == outcomes_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<protocol::AttemptId> PromiseChecker::get_winner(protocol::UnitId unit) const {
  const auto entry = winners_.find(unit);
  return entry == winners_.end() ? std::nullopt : std::optional(entry->second);
}

size_t PromiseChecker::count_outcomes(PushOutcome outcome) const {
  return std::ranges::count(outcomes_, outcome, &decltype(outcomes_)::value_type::second);
}

void PromiseChecker::check_marker(protocol::UnitId unit, int64_t count,
                                  protocol::AttemptId attempt_id, std::string_view source) {
  const protocol::AttemptId winner = winners_.try_emplace(unit, attempt_id).first->second;
  const bool is_rejected = get_outcome(attempt_id) == PushOutcome::kRejected;
  if (count == 1 && winner == attempt_id && !is_rejected) return;
  simulator_.report_violation(fmt::format(
      "P2/P3: {} has {} applied {} times by {}attempt {}; expected once by attempt {}", source,
      describe_unit(unit), count, is_rejected ? "rejected " : "", attempt_id, winner));
}

}  // namespace spotps::simulation
