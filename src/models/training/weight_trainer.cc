#include "models/training/weight_trainer.h"

#include "models/training/local_pass.h"
#include "models/training/summed_gradients.h"

namespace spotps::models {
namespace {

template <typename UpdateRule>
class WeightTrainer final : public UnitTrainer {
 public:
  WeightTrainer(const pb::JobSpec& spec, const pb::Workload& workload)
      : rule_(spec, workload),
        pull_dimension_(protocol::make_row_layout(spec.tables(kModelTable)).pull_dimension) {}

  Result<double> update_unit(const UnitExamples& examples, Unit& unit) override {
    if (examples.keys.empty()) return 0.0;
    ASSIGN_OR_RETURN(const PendingPull pull, unit.start_pull(kModelTable, examples.keys));
    normalized_examples_ = examples;
    rows_.resize(examples.keys.size() * pull_dimension_);
    RETURN_IF_ERROR(pull.wait(rows_));
    ASSIGN_OR_RETURN(const double loss_sum,
                     rule_.compute_updates(normalized_examples_, rows_, updates_,
                                           unit.get_in_flight_unit_count()));
    RETURN_IF_ERROR(unit.update_pulled(pull, updates_));
    return loss_sum;
  }

 private:
  UnitExamples normalized_examples_;
  UpdateRule rule_;
  size_t pull_dimension_;
  std::vector<float> rows_;
  std::vector<float> updates_;
};

}  // namespace

Result<std::unique_ptr<UnitTrainer>> make_weight_trainer(const pb::JobSpec& spec,
                                                         const pb::Workload& workload) {
  using Trainer = std::unique_ptr<UnitTrainer>;
  if (spec.tables(kModelTable).blends_updates()) {
    return Trainer(std::make_unique<WeightTrainer<LocalPass>>(spec, workload));
  }
  return Trainer(std::make_unique<WeightTrainer<SummedGradients>>(spec, workload));
}

}  // namespace spotps::models
