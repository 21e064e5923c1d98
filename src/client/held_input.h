#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "protocol/messages.pb.h"
#include "protocol/range_map.h"

namespace spotps::client {

// Units to read and prepare: a split or part of one. It is no lease.
struct Assignment {
  protocol::UnitRange units;
  uint32_t run_length = 1;  // The most units in a run. A run also ends with its clock.
  std::vector<uint64_t> seek_hint = {};
  protocol::UnitRange urgent_units = {};  // A prefix of units, to be prepared before older ones.
};

// What a reader has prepared for a run. It serves one attempt at a time, but possibly several.
using PreparedRun = std::shared_ptr<void>;

struct InputProgress {
  uint64_t counter = 0;  // Changes while reading advances.
  bool is_waiting_for_memory = false;
  std::vector<protocol::UnitRange> fetched_ranges;  // Their remote bytes have arrived.
  base::Duration link_limited_time{0};              // See HeldUnits.link_limited_ms.
};

// A worker's reader. The callbacks run on the session's executor, and must neither block nor call
// the session.
struct InputCallbacks {
  // The number of unprepared assignments that keeps the reader busy.
  uint32_t read_depth = 0;
  // An assignment that precedes a prepared run must not wait for memory.
  std::function<void(const Assignment&)> on_assigned;
  // The range may cover any parts of any assignments.
  std::function<void(protocol::UnitRange)> on_revoked;
  std::function<InputProgress()> get_progress;
};

struct HeldRead {
  uint64_t assignment_id = 0;
  base::TimePoint waiting_since;
  bool has_new_run = false;  // Since the last report.
};

struct HeldRun {
  PreparedRun prepared;
  protocol::AttemptId attempt_id = 0;  // 0 while it is ready.
};

// The units that a worker has been assigned, from then until their commit. Each report lists them
// all, so a lost message or a new coordinator needs no other recovery. Performs no I/O.
class HeldInput {
 public:
  void start(InputCallbacks callbacks) { callbacks_ = std::move(callbacks); }

  // Drops all units and the callbacks. Later assignments are ignored.
  void stop();

  // Call when a new session with a coordinator starts.
  void reset_sequence() { sequence_ = 0; }

  // Applies the revoked ranges and the assignments. Returns whether a report is due.
  bool handle_update(const pb::WorkerUpdate& update, base::TimePoint now);

  // Releases the units instead, unless all of them are assigned and unprepared.
  void add_ready_run(protocol::UnitRange units, PreparedRun prepared);

  // Adds hint, which serves a read from index on, to the next report.
  void add_seek_hint(protocol::UnitIndex index, const std::vector<uint64_t>& hint);

  // Releases the unprepared units of the assignment of index. Returns false if index is not one.
  bool fail_read(protocol::UnitIndex index);

  // Also releases the rest of each run that overlaps units.
  void release_units(protocol::UnitRange units);

  // Returns nullopt unless units is a ready run. The run is not ready again before end_attempt.
  std::optional<PreparedRun> start_attempt(protocol::UnitRange units,
                                           protocol::AttemptId attempt_id);
  void end_attempt(protocol::UnitRange units, protocol::AttemptId attempt_id, bool keeps_run);

  void fill_report(pb::WorkerReport& report, base::TimePoint now);

 private:
  void add_assignment(const Assignment& assignment, base::TimePoint now);
  std::vector<protocol::UnitRange> list_unprepared_ranges(uint64_t assignment_id) const;
  void add_reads(pb::HeldUnits& input, base::TimePoint now);

  InputCallbacks callbacks_;
  uint64_t sequence_ = 0;
  protocol::RangeMap<HeldRead> unprepared_units_;
  uint64_t assignment_count_ = 0;
  protocol::RangeMap<HeldRun> runs_;
  google::protobuf::RepeatedPtrField<pb::HeldUnits::SeekHint> seek_hints_;
  uint64_t progress_counter_ = 0;
  base::TimePoint progress_time_;
};

}  // namespace spotps::client
