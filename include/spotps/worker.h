#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "spotps/job.h"
#include "spotps/status.h"
#include "spotps/unit.h"

namespace spotps {

namespace client {
class WorkerRuntime;
}

struct WorkerOptions {
  // "host:port,...". Empty selects $SPOTPS_COORDINATORS.
  std::string coordinators;
  // The worker's TLS credentials. Empty selects $SPOTPS_CREDENTIALS, or else plaintext on loopback.
  std::string credentials_directory;
  // Shown in status. Empty selects $SPOTPS_WORKER_NAME, or else "<host name>:<pid>".
  std::string name;
  // The number of units that the caller works on at once.
  uint32_t pipeline_depth = 1;
  // The largest Unit::get_run_length that the caller handles. See docs/custom-jobs.md.
  uint32_t max_run_length = 1;
  // For the submitter: the session only loads a warm start, and takes no default from the
  // environment.
  bool is_loader = false;
  // Handles SIGTERM by draining, for as long as the worker exists.
  bool drain_on_sigterm = true;
  // "aws", "gcp" or "azure": drains on that cloud's revocation notice. Empty selects
  // $SPOTPS_SPOT_NOTICE, or else none.
  std::string spot_notice;
  // The base URL of the metadata service. Empty selects $SPOTPS_SPOT_NOTICE_ADDRESS, or else the
  // provider's own.
  std::string spot_notice_address;
  // The worker ends with kUnavailable after this long without an active coordinator.
  std::chrono::milliseconds coordinator_timeout = std::chrono::minutes(5);
  // Idle time that each unit takes before its push, one unit at a time, to emulate a heavy model.
  // Unset selects the job's setting.
  std::optional<std::chrono::milliseconds> compute_time;
  // Called about every 100 ms by a blocked call, on its thread. An error ends the wait and is
  // returned by that call.
  std::function<Status()> check_interrupt;
  // Called on another thread when the spot notice arrives, before the worker drains.
  std::function<void()> on_spot_notice;
  // The threads that send to and receive from servers. One limits a worker that computes on 8 or
  // more; see journal/worker-threads.md.
  uint32_t network_thread_count = 1;
  // The cores that the process can keep busy: the threads that prepare input, and the worker's
  // weight in the status's useful_worker_count.
  uint32_t core_count = 1;
  // The budget for fetched and prepared input. 0 selects half of the memory that the process may
  // use.
  uint64_t input_memory_bytes = 0;
  // The worker prefers to pull from servers of this zone. Empty selects $SPOTPS_ZONE, or else none.
  std::string zone;
};

// A process's membership in a job. A background thread does all network I/O and sends heartbeats.
// Thread-safe. A forked child needs its own: there the parent's worker has no units, and calls on
// it and on its units and handles return kAborted.
//
//   auto worker = Worker::connect({});
//   while (std::optional<Unit> unit = worker->next_unit()) {
//     unit->pull(table, keys, weights);
//     unit->update(table, keys, gradients);
//     unit->start_push();
//   }
//   return worker->finish();
class Worker {
 public:
  // Blocks until a job is running. Returns kAborted if the job ends or the worker is drained before
  // it joins, which is not a failure; kUnavailable after coordinator_timeout; and
  // kPermissionDenied if the coordinators refuse the credentials.
  static Result<Worker> connect(WorkerOptions options);

  Worker(Worker&& other) noexcept;
  Worker& operator=(Worker&& other) noexcept;

  // Disconnects at once; pushes in progress end as kUnknown or kRejected. Units and handles that
  // outlive the worker stay safe to use, and return kAborted.
  ~Worker();

  const JobInfo& get_job() const;

  // Returns kNotFound, with the names of the job's tables, if none is called name.
  Result<TableId> find_table(std::string_view name) const;

  // Blocks until a unit is granted. Returns nullopt once the job has ended, the worker is draining
  // or has failed, or the wait is interrupted; finish tells which. A caller that holds an unpushed
  // unit must use try_next_unit instead, because the staleness bound may be waiting for that unit.
  std::optional<Unit> next_unit();

  // Returns a unit only if one is already granted.
  std::optional<Unit> try_next_unit();

  // Releases the queued units and takes no more. Units already returned can still be pushed, but
  // the worker ends once a pull or push has waited for 20 s since the drain.
  void drain();

  // Drains, releases the units that have not ended, waits for the pushes in progress, and
  // disconnects. Returns an error if the job or the worker failed, or a wait was interrupted.
  Status finish();

  // For the library's own readers; not part of the stable API.
  const std::shared_ptr<client::WorkerRuntime>& get_runtime() const { return runtime_; }

 private:
  explicit Worker(std::shared_ptr<client::WorkerRuntime> runtime);

  std::optional<Unit> take_unit(bool is_blocking);

  std::shared_ptr<client::WorkerRuntime> runtime_;
  std::shared_ptr<void> input_;   // Reads the input of a job with --data.
  std::shared_ptr<void> loader_;  // Loads its share of a warm start.
};

}  // namespace spotps
