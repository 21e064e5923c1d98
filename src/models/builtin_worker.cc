#include "models/builtin_worker.h"

#include <deque>
#include <numeric>

#include "models/model.h"
#include "object_store/byte_source.h"

namespace spotps::models {
namespace {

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
      : trainer_(trainer), depth_(spec.compute_time_ms() > 0 ? 1 : kBuiltinPipelineDepth) {}

  void run_units(Worker& worker) {
    while (true) {
      std::optional<Unit> unit;
      if (started_units_.empty()) {
        unit = worker.next_unit();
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

}  // namespace

Status run_builtin_worker(Worker& worker) {
  const object_store::ShortRetryScope retry_scope;
  pb::JobSpec spec;
  SPOTPS_CHECK(spec.ParseFromString(worker.get_job().serialized_spec));
  ASSIGN_OR_RETURN(const pb::Workload workload, parse_workload(spec.workload()));
  ASSIGN_OR_RETURN(const std::unique_ptr<UnitTrainer> trainer,
                   get_model(workload.model().kind()).make_trainer(spec, workload));
  UnitPipeline(spec, *trainer).run_units(worker);
  return worker.finish();
}

}  // namespace spotps::models
