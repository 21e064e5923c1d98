#include "models/builtin_worker.h"

#include <pthread.h>

#include <atomic>
#include <mutex>
#include <utility>

#include "base/background_threads.h"
#include "models/model.h"
#include "models/scoring/prediction_parts.h"

namespace spotps::models {
namespace {

Status compute_and_push(UnitTrainer& trainer, Unit& unit, const WorkerCores& cores) {
  const Result<UnitMetrics> metrics = trainer.update_unit(unit, cores);
  // The model has diverged, which no retry changes.
  if (metrics.status().code() == ErrorCode::kFailedPrecondition) {
    unit.fail(metrics.status().message(), /*is_permanent=*/true);
  }
  RETURN_IF_ERROR(metrics.status());
  RETURN_IF_ERROR(unit.set_metrics(*metrics));
  return unit.start_push().status();
}

void end_failed_attempt(const Status& status, Unit& unit) {
  if (status.code() == ErrorCode::kAborted) {
    unit.release();
  } else if (!status.ok()) {
    unit.fail(status);
  }
}

// Runs attempts on each thread. A thread is added only when all others hold a unit, so
// threads and their memory follow the attempts that the worker is granted.
class AttemptThreads {
 public:
  AttemptThreads(Worker& worker, const pb::JobSpec& spec, const pb::Workload& workload,
                 uint32_t max_thread_count)
      : worker_(worker), spec_(spec), workload_(workload), max_thread_count_(max_thread_count) {}

  // Runs attempts on the calling thread. The destructor waits for the others.
  Status run_attempts() {
    ASSIGN_OR_RETURN(const std::unique_ptr<UnitTrainer> trainer,
                     workload_.has_scoring()
                         ? make_prediction_writer(worker_.get_job(), workload_)
                         : get_model(workload_.model().kind()).make_trainer(spec_, workload_));
    bool is_first_wait = true;
    while (std::optional<Unit> unit = wait_for_unit(std::exchange(is_first_wait, false))) {
      // The rows in flight are limited, so idle cores can only shorten an attempt.
      const WorkerCores cores = {max_thread_count_, ++attempt_count_, core_mutex_};
      end_failed_attempt(compute_and_push(*trainer, *unit, cores), *unit);
      --attempt_count_;
    }
    return {};
  }

 private:
  // One more attempt than the job's limit can wait for its pull while the others compute.
  uint32_t get_max_attempt_count() const {
    const uint32_t depth = spec_.scheduling().max_pipeline_depth();
    return depth > 0 ? depth + 1 : max_thread_count_;
  }

  // A thread counts as idle from its creation.
  std::optional<Unit> wait_for_unit(bool is_first_wait) {
    if (!is_first_wait) ++idle_thread_count_;
    std::optional<Unit> unit = worker_.next_unit();
    const std::lock_guard lock(mutex_);
    if (unit && --idle_thread_count_ == 0 && thread_count_ < get_max_attempt_count()) {
      ++thread_count_;
      ++idle_thread_count_;
      threads_.submit([this] {
        pthread_setname_np(pthread_self(), "spotps-compute");
        // make_trainer has succeeded on the first thread, with the same arguments.
        SPOTPS_CHECK(run_attempts().ok());
      });
    }
    return unit;
  }

  Worker& worker_;
  const pb::JobSpec& spec_;
  const pb::Workload& workload_;
  const uint32_t max_thread_count_;
  std::mutex core_mutex_;
  std::mutex mutex_;
  uint32_t thread_count_ = 1;
  std::atomic<uint32_t> idle_thread_count_ = 1;
  std::atomic<uint32_t> attempt_count_ = 0;
  base::BackgroundThreads threads_;
};

}  // namespace

Status run_builtin_worker(Worker& worker, uint32_t max_thread_count) {
  pb::JobSpec spec;
  SPOTPS_CHECK(spec.ParseFromString(worker.get_job().serialized_spec));
  ASSIGN_OR_RETURN(const pb::Workload workload, parse_workload(spec.workload()));
  RETURN_IF_ERROR(AttemptThreads(worker, spec, workload, max_thread_count).run_attempts());
  return worker.finish();
}

}  // namespace spotps::models
