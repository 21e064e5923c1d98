#include "models/scoring/prediction_parts.h"

#include "models/dcn/onednn_library.h"
#include "models/model.h"
#include "models/scoring/run_scorer.h"
#include "models/store/model_scorer.h"
#include "object_store/directory.h"

namespace spotps::models {
namespace {

// After this long, the unit fails and another worker tries it.
constexpr std::chrono::seconds kWriteTimeout(20);

class PredictionWriter final : public UnitTrainer {
 public:
  PredictionWriter(const JobInfo& job, const pb::Workload& workload,
                   std::unique_ptr<object_store::Directory> directory)
      : job_(job),
        workload_(workload),
        scorer_(workload.model()),
        directory_(std::move(directory)) {}

  Result<UnitMetrics> update_unit(Unit& unit, const WorkerCores& /*cores*/) override {
    UnitMetrics metrics = {.has_loss = false};
    text_.clear();
    RETURN_IF_ERROR(scorer_.score_run(
        unit, job_, [&](const data::ExampleBatch& batch, std::span<const float> predictions) {
          append_prediction_lines(workload_.manifest().schema(), workload_.scoring().label_count(),
                                  batch, predictions, text_);
          metrics.example_count += batch.get_row_count();
          metrics.bad_row_count += batch.bad_row_count;
        }));
    if (unit.is_revoked()) return Status(ErrorCode::kAborted, "the attempt is revoked");
    const uint64_t first_unit = unit.get_clock() * job_.partition_count + unit.get_partition();
    const Status status = directory_->write_file(
        get_prediction_part_name(job_.job_id, first_unit, unit.get_attempt_id()), text_);
    if (status.ok()) return metrics;
    return make_error(ErrorCode::kIoError, "every worker must be able to write to --output: {}",
                      status.message());
  }

 private:
  const JobInfo& job_;
  const pb::Workload& workload_;
  RunScorer scorer_;
  std::unique_ptr<object_store::Directory> directory_;
  std::string text_;
};

}  // namespace

std::string get_prediction_part_prefix(uint64_t job_id) { return fmt::format("job{}-", job_id); }

std::string get_prediction_part_name(uint64_t job_id, uint64_t first_unit, uint64_t attempt_id) {
  return fmt::format("{}unit{}-attempt{}", get_prediction_part_prefix(job_id), first_unit,
                     attempt_id);
}

Result<std::unique_ptr<UnitTrainer>> make_prediction_writer(const JobInfo& job,
                                                            const pb::Workload& workload) {
  if (get_model(workload.model().kind()).has_network()) RETURN_IF_ERROR(dcn::load_onednn());
  ASSIGN_OR_RETURN(auto directory, object_store::open_directory(workload.scoring().part_directory(),
                                                                {kWriteTimeout}));
  return std::make_unique<PredictionWriter>(job, workload, std::move(directory));
}

}  // namespace spotps::models
