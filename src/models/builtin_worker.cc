#include "models/builtin_worker.h"

#include <absl/functional/function_ref.h>
#include <pthread.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <numeric>
#include <utility>

#include "base/background_threads.h"
#include "models/model.h"
#include "object_store/byte_source.h"

namespace spotps::models {
namespace {

constexpr size_t kMaxUnitsPerThread = 2;

// A unit whose input is read and whose pull is in progress.
struct StartedUnit {
  Unit unit;
  UnitExamples examples;
  std::optional<PendingPull> pull;  // Absent if the unit has no keys.
};

// Reads and deduplicates the next unit while the pull of the previous one and the pushes before it
// are in progress.
class UnitPipeline {
 public:
  UnitPipeline(const pb::JobSpec& spec, UnitTrainer& trainer)
      : trainer_(trainer), depth_(spec.compute_time_ms() > 0 ? 1 : kMaxUnitsPerThread) {}

  void run_units(Worker& worker, absl::FunctionRef<std::optional<Unit>()> wait_for_unit) {
    while (true) {
      std::optional<Unit> unit;
      if (started_units_.empty()) {
        unit = wait_for_unit();
        if (!unit) return;
      } else if (started_units_.size() < depth_) {
        unit = worker.try_next_unit();
      }
      if (unit) {
        start_unit(*std::move(unit));
      } else {
        finish_oldest_unit();
      }
    }
  }

 private:
  void start_unit(Unit unit) {
    StartedUnit& started = started_units_.emplace_back(StartedUnit{std::move(unit)});
    if (!spare_examples_.empty()) {
      started.examples = std::move(spare_examples_.back());
      spare_examples_.pop_back();
    }
    if (const Status status = read_and_pull(started); !status.ok()) {
      retire_unit(started, status);
      started_units_.pop_back();
    }
  }

  void finish_oldest_unit() {
    StartedUnit& started = started_units_.front();
    const Status status = compute_and_push(started);
    // The model has diverged, which no retry changes.
    if (status.code() == ErrorCode::kFailedPrecondition) {
      started.unit.fail(status.message(), /*is_permanent=*/true);
    }
    retire_unit(started, status);
    started_units_.pop_front();
  }

  void retire_unit(StartedUnit& started, const Status& status) {
    if (status.code() == ErrorCode::kAborted) {
      started.unit.release();
    } else if (!status.ok()) {
      started.unit.fail(status);
    }
    spare_examples_.push_back(std::move(started.examples));
  }

  Status read_and_pull(StartedUnit& started) {
    Unit& unit = started.unit;
    RETURN_IF_ERROR(trainer_.read_unit(unit, started.examples));
    if (started.examples.keys.empty()) return {};
    ASSIGN_OR_RETURN(started.pull, unit.start_pull(kModelTable, started.examples.keys));
    return {};
  }

  Status compute_and_push(StartedUnit& started) {
    const std::vector<float>& labels = started.examples.labels;
    UnitMetrics metrics = {.example_count = labels.size(),
                           .label_sum = std::reduce(labels.begin(), labels.end(), 0.0),
                           .bad_row_count = started.examples.bad_row_count};
    if (started.pull) {
      ASSIGN_OR_RETURN(metrics.loss_sum,
                       trainer_.update_unit(started.examples, *started.pull, started.unit));
    }
    RETURN_IF_ERROR(started.unit.set_metrics(metrics));
    return started.unit.start_push().status();
  }

  UnitTrainer& trainer_;
  size_t depth_;
  std::deque<StartedUnit> started_units_;
  std::vector<UnitExamples> spare_examples_;
};

// Runs a UnitPipeline on each thread. A thread is added only when all others hold a unit, so
// threads and their memory follow the attempts that the worker is granted.
class PipelineThreads {
 public:
  PipelineThreads(Worker& worker, const pb::JobSpec& spec, const pb::Workload& workload,
                  uint32_t max_thread_count)
      : worker_(worker), spec_(spec), workload_(workload), max_thread_count_(max_thread_count) {}

  // Runs one pipeline on the calling thread. The destructor waits for the others.
  Status run_pipeline() {
    const object_store::ShortRetryScope retry_scope;
    ASSIGN_OR_RETURN(const std::unique_ptr<UnitTrainer> trainer,
                     get_model(workload_.model().kind()).make_trainer(spec_, workload_));
    bool is_first_wait = true;
    UnitPipeline(spec_, *trainer).run_units(worker_, [&] {
      return wait_for_unit(std::exchange(is_first_wait, false));
    });
    return {};
  }

 private:
  // A thread counts as idle from its creation.
  std::optional<Unit> wait_for_unit(bool is_first_wait) {
    if (!is_first_wait) ++idle_thread_count_;
    std::optional<Unit> unit = worker_.next_unit();
    const std::lock_guard lock(mutex_);
    if (unit && --idle_thread_count_ == 0 && thread_count_ < max_thread_count_) {
      ++thread_count_;
      ++idle_thread_count_;
      threads_.submit([this] {
        pthread_setname_np(pthread_self(), "spotps-compute");
        // make_trainer has succeeded on the first thread, with the same arguments.
        SPOTPS_CHECK(run_pipeline().ok());
      });
    }
    return unit;
  }

  Worker& worker_;
  const pb::JobSpec& spec_;
  const pb::Workload& workload_;
  const uint32_t max_thread_count_;
  std::mutex mutex_;
  uint32_t thread_count_ = 1;
  std::atomic<uint32_t> idle_thread_count_ = 1;
  base::BackgroundThreads threads_;
};

}  // namespace

Status run_builtin_worker(Worker& worker, uint32_t max_thread_count) {
  pb::JobSpec spec;
  SPOTPS_CHECK(spec.ParseFromString(worker.get_job().serialized_spec));
  const object_store::ShortRetryScope retry_scope;
  ASSIGN_OR_RETURN(const pb::Workload workload, parse_workload(spec.workload()));
  if (spec.compute_time_ms() > 0) max_thread_count = 1;
  RETURN_IF_ERROR(PipelineThreads(worker, spec, workload, max_thread_count).run_pipeline());
  return worker.finish();
}

}  // namespace spotps::models
