#include "models/model.h"

#include <algorithm>
#include <cmath>

#include "models/training/integer_trainer.h"
#include "models/training/weight_trainer.h"

namespace spotps::models {
namespace {

class CustomModel final : public Model {
 public:
  Result<std::unique_ptr<UnitTrainer>> make_trainer(
      const pb::JobSpec& spec, const pb::Workload& /*workload*/) const override {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the job's model is {}; run the job's own worker program instead",
                      spec.model());
  }
};

class IntegerModel final : public Model {
 public:
  Result<std::unique_ptr<UnitTrainer>> make_trainer(const pb::JobSpec& /*spec*/,
                                                    const pb::Workload& workload) const override {
    return make_integer_trainer(workload);
  }
};

class PredictiveModel : public Model {
 public:
  explicit PredictiveModel(bool has_factors) : has_factors_(has_factors) {}

  Result<std::unique_ptr<UnitTrainer>> make_trainer(const pb::JobSpec& spec,
                                                    const pb::Workload& workload) const override {
    return make_weight_trainer(spec, workload);
  }
  bool is_predictive() const override { return true; }
  bool has_factors() const override { return has_factors_; }

 private:
  bool has_factors_;
};

class ClickModel final : public PredictiveModel {
 public:
  using PredictiveModel::PredictiveModel;

  float compute_prediction(float score) const override { return 1 / (1 + std::exp(-score)); }
  double compute_score(double prediction) const override {
    return std::log(prediction / (1 - prediction));
  }
  double compute_loss(double prediction, double label) const override {
    constexpr double kMinProbability = 1e-7;  // About the resolution of a float32 near 1.
    const double probability = std::clamp(prediction, kMinProbability, 1 - kMinProbability);
    return -label * std::log(probability) - (1 - label) * std::log1p(-probability);
  }
};

class RatingModel final : public PredictiveModel {
 public:
  using PredictiveModel::PredictiveModel;

  bool has_real_labels() const override { return true; }
};

}  // namespace

const Model& get_model(pb::ModelKind kind) {
  static const CustomModel kCustom;
  static const IntegerModel kInteger;
  static const ClickModel kLogisticRegression(/*has_factors=*/false);
  static const ClickModel kFactorizationMachine(/*has_factors=*/true);
  static const RatingModel kMatrixFactorization(/*has_factors=*/true);
  switch (kind) {
    case pb::MODEL_INTEGER:
      return kInteger;
    case pb::MODEL_LR:
      return kLogisticRegression;
    case pb::MODEL_FM:
      return kFactorizationMachine;
    case pb::MODEL_MF:
      return kMatrixFactorization;
    default:
      return kCustom;
  }
}

}  // namespace spotps::models
