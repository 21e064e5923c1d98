#pragma once

#include <map>
#include <vector>

#include "base/executor.h"
#include "protocol/status.pb.h"

namespace spotps::coordinator {

// Orders the submitters that wait for the cluster. It is not logged: each submitter keeps repeating
// how long it has waited, from which a new coordinator restores the order.
class JobQueue {
 public:
  explicit JobQueue(base::TimePoint start_time) : start_time_(start_time) {}

  // Returns the job's position from 1, or 0 while earlier jobs may not have been heard of, or if
  // the queue is full.
  uint32_t renew_job(const pb::QueuedJob& job, base::TimePoint now);

  void remove_job(uint64_t ticket) { entries_.erase(ticket); }

  // Omits the jobs whose submitters have become silent.
  std::vector<pb::QueuedJob> list_jobs(base::TimePoint now) const;

  // Adds the queued jobs. If one is about to start, keeps useful_worker_count from falling below
  // worker_count and 1, since that job's size is unknown until its submission.
  void fill_status(base::TimePoint now, pb::JobStatus& status) const;

 private:
  struct Entry {
    double get_waited_seconds(base::TimePoint now) const {
      return job.waited_seconds() + base::to_seconds(now - last_time);
    }

    pb::QueuedJob job;  // As of last_time.
    base::TimePoint last_time;
  };

  base::TimePoint start_time_;
  std::map<uint64_t, Entry> entries_;  // By ticket.
};

}  // namespace spotps::coordinator
