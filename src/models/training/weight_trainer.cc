#include "models/training/weight_trainer.h"

#include "client/runtime/encoded_access.h"
#include "models/model.h"
#include "models/training/local_pass.h"

namespace spotps::models {
namespace {

class WeightTrainer final : public UnitTrainer {
 public:
  WeightTrainer(const pb::JobSpec& spec, const pb::Workload& workload)
      : model_(get_model(workload.model().kind())), pass_(spec, workload) {}

  Result<UnitMetrics> update_unit(Unit& unit, const WorkerCores& cores) override {
    const auto& run = *static_cast<const EncodedRun*>(unit.get_prepared_run().get());
    if (run.get_row_count() == 0) return run.make_metrics(0);
    ASSIGN_OR_RETURN(const client::PulledValues pulled,
                     client::EncodedAccess::pull(unit, run.key_slices));
    const bool is_sampled =
        !model_.has_real_labels() && client::EncodedAccess::is_quality_sampled(unit);
    std::vector<float> scores(is_sampled ? run.get_row_count() : 0);
    ASSIGN_OR_RETURN(RunUpdate update,
                     pass_.compute_update(run, pulled.values, unit.get_in_flight_unit_count(),
                                          cores.get_share(), scores));
    if (is_sampled) report_logits(unit, scores, run.labels, run.weights);
    RETURN_IF_ERROR(client::EncodedAccess::update(unit, kModelTable, std::move(update.slices)));
    return run.make_metrics(update.loss_sum);
  }

 private:
  const Model& model_;
  LocalPass pass_;
};

}  // namespace

Result<std::unique_ptr<UnitTrainer>> make_weight_trainer(const pb::JobSpec& spec,
                                                         const pb::Workload& workload) {
  if (!spec.tables(kModelTable).blends_updates()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "table {} has blends_updates = false; expected true",
                      spec.tables(kModelTable).name());
  }
  return std::unique_ptr<UnitTrainer>(std::make_unique<WeightTrainer>(spec, workload));
}

}  // namespace spotps::models
