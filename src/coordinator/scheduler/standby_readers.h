#pragma once

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/seek_hints.h"
#include "coordinator/scheduler/worker_fleet.h"

namespace spotps::coordinator {

// Second workers that hold the seek hints of splits. A hint then survives the loss of its reader
// together with the coordinator, and its holder can decode up to it in advance.
class StandbyReaders {
 public:
  StandbyReaders(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
                 LeaseTable& leases)
      : context_(context), progress_(progress), fleet_(fleet), leases_(leases) {}

  // A worker that held a hint for an earlier session goes on to do so.
  void adopt_standby_hints(const WorkerState& worker, const pb::HeldUnits& input);

  void update_standby_readers();

  // Returns a worker that has decoded the split of units in advance, and can retry them, or null.
  WorkerState* find_standby_decoder(UnitRange units, const RetryState& retry);

  SeekHints& get_seek_hints() { return seek_hints_; }

 private:
  using HintIndexes = std::map<WorkerId, UnitIndex>;

  const pb::HeldUnits::SeekHint* find_standby_hint(UnitIndex split_end) const;
  void send_standby_hint(UnitIndex split_end, const pb::HeldUnits::SeekHint& hint,
                         HintIndexes& readers);
  const WorkerState* choose_standby_reader(WorkerId holder_id) const;

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  SeekHints seek_hints_;
  std::map<UnitIndex, HintIndexes> standby_readers_;  // By the end of the split.
};

}  // namespace spotps::coordinator
