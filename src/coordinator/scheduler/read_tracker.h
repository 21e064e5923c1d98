#pragma once

#include "coordinator/scheduler/concurrency_limit.h"
#include "coordinator/scheduler/host_queues.h"
#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/scheduler_context.h"

namespace spotps::coordinator {

// Times the workers' reads, and limits the load that they put on the store.
class ReadTracker {
 public:
  ReadTracker(SchedulerContext& context, const JobProgress& progress);

  void add_read(WorkerState& worker, const ReadState& read);
  void record_assignment();
  void update_reads(WorkerState& worker, const pb::HeldUnits& input);
  void remove_reads(WorkerState& worker);

  // A repeated read adds to the load of the store, or of the part of it that causes the delay. So
  // the late fetches of one worker are repeated first, as a probe, and the others once that has
  // won. Before its deadline, a read moves only for a token, and only if its decoding is slow.
  bool allows_repeated_read(const WorkerState& worker, UnitRange units,
                            const Prediction& prediction);

  size_t get_read_count() const { return read_count_; }
  size_t get_fetch_count() const { return fetch_count_; }
  const ConcurrencyLimit& get_read_limit() const { return read_limit_; }
  const HostQueues& get_host_queues() const { return host_queues_; }

 private:
  // A late read that is repeated to find out whether its worker or the store is slow.
  struct StoreProbe {
    UnitRange units;
    WorkerId late_worker_id = kNoWorker;
    base::TimePoint started_at = base::TimePoint::min();
  };

  void finish_fetch(const WorkerState& worker, ReadState& read);

  SchedulerContext& context_;
  const JobProgress& progress_;
  size_t read_count_ = 0;
  size_t fetch_count_ = 0;  // The reads that still load the store.
  ConcurrencyLimit read_limit_;
  HostQueues host_queues_;
  double reassignment_token_count_;
  StoreProbe store_probe_;  // The last one.
  // The store was responsive at this time: a probe that started then has won.
  base::TimePoint store_verified_at_ = base::TimePoint::min();
};

}  // namespace spotps::coordinator
