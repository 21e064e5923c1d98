#pragma once

#include <map>
#include <set>

#include "client/worker_session.h"
#include "simulation/simulator.h"

namespace spotps::simulation {

// The simulated job's tables. Each unit adds (1, attempt ID) to its own few rows of kMarkerTable,
// so the values of a read show which attempts it includes. kWeightTable has a few contended rows
// whose values depend on the order of application. The units of nearby clocks share rows of
// kSumTable, which they update after a pull. kWindowTable is optional and has a windowed optimizer:
// the row of a training unit's first marker key is zero until its window closes, and row 0 is
// contended. kExactWindowTable comes with it, and has quantized pulls and pushes: a training unit
// adds make_window_marker to the row of its first marker key, and to row 0.
constexpr TableId kMarkerTable = 0;
constexpr TableId kWeightTable = 1;
constexpr TableId kSumTable = 2;
constexpr TableId kWindowTable = 3;
constexpr TableId kExactWindowTable = 4;
constexpr size_t kMarkersPerUnit = 3;
constexpr size_t kWindowDimension = 4;

// The stored rows of each table, by key.
using Model = std::array<std::map<uint64_t, std::string>, kExactWindowTable + 1>;

using WindowRow = std::array<float, kWindowDimension>;

// Returns integers that quantization with kWindowMarkerBitCount bits does not change.
constexpr uint32_t kWindowMarkerBitCount = 8;
WindowRow make_window_marker(protocol::AttemptId attempt_id);

// A unit's update of kSumTable.
struct SumUpdate {
  explicit SumUpdate(protocol::UnitId unit);

  std::vector<uint64_t> keys;
  std::vector<int64_t> values;
};

using CommitHistory = std::vector<std::pair<protocol::UnitId, protocol::AttemptId>>;

struct SimulatedSnapshot;

// Checks P1, P2, P3 and P5 of docs/guarantees.md against what the clients saw, and reports
// violations to the simulator.
class PromiseChecker {
 public:
  PromiseChecker(Simulator& simulator, const pb::JobSpec& spec);

  // Every unit's marker keys, in unit order.
  const std::vector<uint64_t>& get_marker_keys() const { return marker_keys_; }
  std::span<const uint64_t> get_marker_keys(protocol::UnitId unit) const;

  // values has the rows of get_marker_keys(). saved_units are the reader's own, before its read.
  void check_read(const client::Grant& reader, const std::set<protocol::UnitId>& saved_units,
                  std::span<const int64_t> values);
  void check_window_read(const client::Grant& reader, std::span<const float> values);
  void check_exact_window_read(const client::Grant& reader, std::span<const float> values);
  void record_outcome(const client::Grant& grant, PushOutcome outcome);
  void check_model(const Model& model);
  void check_history(const CommitHistory& history);
  void forget_attempts();

  // Checks that the rows have exactly the units of the history, and the warm start.
  void check_snapshot(const SimulatedSnapshot& snapshot);
  // Makes a copy of a job's checker that of a job which restores one of its snapshots.
  void restore_snapshot(std::shared_ptr<const SimulatedSnapshot> snapshot);
  const SimulatedSnapshot* get_restored_snapshot() const { return restored_snapshot_.get(); }

  std::optional<PushOutcome> get_outcome(protocol::AttemptId attempt_id) const;
  std::optional<protocol::AttemptId> get_winner(protocol::UnitId unit) const;
  size_t count_outcomes(PushOutcome outcome) const;

 private:
  protocol::Clock get_last_required_clock(protocol::Clock read_clock) const;
  void check_window_sums(const Model& model);
  void check_sums(const Model& model, std::span<const protocol::UnitId> units);
  void check_markers(const Model& model, std::span<const protocol::UnitId> units);
  void check_marker(protocol::UnitId unit, int64_t count, protocol::AttemptId attempt_id,
                    std::string_view source);

  Simulator& simulator_;
  const uint32_t staleness_bound_;
  const protocol::Clock training_clock_count_;
  const bool has_window_tables_;
  std::map<protocol::UnitId, WindowRow> window_markers_;  // As first read.
  std::vector<protocol::UnitId> units_;
  std::vector<uint64_t> marker_keys_;
  std::map<protocol::UnitId, protocol::AttemptId>
      winners_;  // The attempt that was first seen to be applied.
  std::map<protocol::AttemptId, PushOutcome> outcomes_;
  std::shared_ptr<const SimulatedSnapshot> restored_snapshot_;
};

using CheckersByJob = std::map<uint64_t, PromiseChecker>;

}  // namespace spotps::simulation
