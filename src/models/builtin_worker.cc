#include "models/builtin_worker.h"

#include <deque>
#include <numeric>

#include "models/training/gradient.h"
#include "models/training/integer_updates.h"
#include "protocol/job.pb.h"

namespace spotps::models {
namespace {

constexpr TableId kTable = 0;

// A unit whose input is read and whose pull is in progress.
struct StartedUnit {
  Unit unit;
  UnitExamples examples;
  std::vector<int64_t> integer_updates;
  std::optional<PendingPull> pull;  // Absent if the unit has no keys.
};

// Reads and deduplicates the next unit while the pull of the previous one and the pushes before it
// are in progress.
class UnitPipeline {
 public:
  UnitPipeline(const pb::JobSpec& spec, const pb::Workload& workload)
      : workload_(workload),
        depth_(spec.compute_time_ms() > 0 ? 1 : kBuiltinPipelineDepth),
        dimension_(spec.tables(kTable).dimension()) {
    if (workload.has_manifest()) {
      reader_.emplace(workload, spec.partition_count(), spec.clock_count());
    }
    if (is_predictive(workload.model().kind())) gradient_.emplace(spec, workload);
  }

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
    if (reader_) {
      RETURN_IF_ERROR(reader_->read_unit(unit.get_partition(), unit.get_clock(), started.examples));
    } else {
      generate_integer_updates(workload_.integer_formula(), unit.get_partition(), unit.get_clock(),
                               unit.get_attempt_id(), started.examples.keys,
                               started.integer_updates);
    }
    if (started.examples.keys.empty()) return {};
    ASSIGN_OR_RETURN(started.pull, unit.start_pull(kTable, started.examples.keys));
    return {};
  }

  Status compute_and_push(StartedUnit& started) {
    const std::vector<float>& labels = started.examples.labels;
    UnitMetrics metrics = {.example_count = labels.size(),
                           .label_sum = std::reduce(labels.begin(), labels.end(), 0.0),
                           .bad_row_count = started.examples.bad_row_count};
    if (started.pull && gradient_) {
      ASSIGN_OR_RETURN(metrics.loss_sum, update_weights(started, *started.pull));
    } else if (started.pull) {
      RETURN_IF_ERROR(update_integers(started, *started.pull));
    }
    RETURN_IF_ERROR(started.unit.set_metrics(metrics));
    return started.unit.start_push().status();
  }

  Result<double> update_weights(StartedUnit& started, const PendingPull& pull) {
    rows_.resize(started.examples.keys.size() * dimension_);
    RETURN_IF_ERROR(pull.wait(rows_));
    ASSIGN_OR_RETURN(const double loss_sum,
                     gradient_->compute_updates(started.examples, rows_, updates_));
    RETURN_IF_ERROR(started.unit.update_pulled(pull, updates_));
    return loss_sum;
  }

  Status update_integers(StartedUnit& started, const PendingPull& pull) {
    integer_rows_.resize(started.examples.keys.size() * dimension_);
    RETURN_IF_ERROR(pull.wait(integer_rows_));
    if (!reader_)
      return started.unit.update(kTable, started.examples.keys, started.integer_updates);
    count_feature_occurrences(started.examples, integer_rows_);
    return started.unit.update_pulled(pull, integer_rows_);
  }

  const pb::Workload& workload_;
  size_t depth_;
  size_t dimension_;
  std::optional<UnitReader> reader_;
  std::optional<GradientComputer> gradient_;
  std::deque<StartedUnit> started_units_;
  std::vector<UnitExamples> spare_examples_;
  std::vector<float> rows_;
  std::vector<float> updates_;
  std::vector<int64_t> integer_rows_;
};

}  // namespace

Status run_builtin_worker(Worker& worker) {
  pb::JobSpec spec;
  SPOTPS_CHECK(spec.ParseFromString(worker.get_job().serialized_spec));
  ASSIGN_OR_RETURN(const pb::Workload workload, parse_workload(spec.workload()));
  if (workload.model().kind() == pb::MODEL_CUSTOM) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the job's model is {}; run the job's own worker program instead",
                      spec.model());
  }
  UnitPipeline(spec, workload).run_units(worker);
  return worker.finish();
}

}  // namespace spotps::models
