#include "models/model.h"

#include <algorithm>
#include <cmath>

#include "models/custom/examples_builder.h"
#include "models/dcn/dense_layout.h"
#include "models/dcn/planner.h"
#include "models/dcn/run.h"
#include "models/dcn/scorer.h"
#include "models/dcn/trainer.h"
#include "models/predictor.h"
#include "models/training/integer_trainer.h"
#include "models/training/weight_trainer.h"
#include "models/unit_reader.h"
#include "protocol/quality.h"

namespace spotps::models {
namespace {

class WeightScorer final : public Scorer {
 public:
  explicit WeightScorer(pb::ModelSettings settings) : settings_(std::move(settings)) {}

  void predict(const data::ExampleBatch& batch, std::span<const uint64_t> row_ids,
               RowLookup look_up_rows, std::vector<float>& predictions) const override {
    data::ExampleBatch indexed_batch = batch;
    indexed_batch.keys = row_ids;
    Predictor(settings_).predict(indexed_batch, look_up_rows, predictions);
  }

 private:
  pb::ModelSettings settings_;
};

class CustomModel final : public Model {
 public:
  bool uses_fields() const override { return true; }
  Status check_tables(const pb::ModelMetadata& metadata) const override {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}. Score it with spotps.torch.Predictor, or train with --validation and "
                      "--slice-by, and read validation_labels and validation_slices in report.json",
                      Model::check_tables(metadata).message());
  }
  std::unique_ptr<input::RunBuilder> make_run_builder(const pb::JobSpec& spec,
                                                      const pb::Workload& workload) const override {
    return std::make_unique<ExamplesBuilder>(
        make_empty_examples(workload.manifest().schema(), workload.model().field_count()),
        find_dropped_features(spec, workload));
  }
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

  Status check_tables(const pb::ModelMetadata& metadata) const override {
    const uint64_t dimension = uint64_t{1} + metadata.model_settings().factor_count();
    if (metadata.tables_size() == 1 && metadata.tables(0).spec().value_type() == pb::FLOAT32 &&
        metadata.tables(0).spec().dimension() == dimension) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "model.json is inconsistent: expected one float32 table of dimension {}",
                      dimension);
  }
  std::unique_ptr<Scorer> make_scorer(const pb::ModelSettings& settings,
                                      std::span<const float> /*dense_rows*/) const override {
    return std::make_unique<WeightScorer>(settings);
  }

 private:
  bool has_factors_;
};

class ClickModel : public PredictiveModel {
 public:
  using PredictiveModel::PredictiveModel;

  float compute_prediction(float score) const override { return 1 / (1 + std::exp(-score)); }
  double compute_score(double prediction) const override {
    return std::log(prediction / (1 - prediction));
  }
  double compute_loss(double prediction, double label) const override {
    return protocol::compute_log_loss(prediction, label);
  }
};

class DcnModel final : public ClickModel {
 public:
  DcnModel() : ClickModel(/*has_factors=*/false) {}

  bool uses_fields() const override { return true; }
  bool needs_input_fields(const pb::ModelSettings& settings) const override {
    return settings.dcn().field_source() == pb::FIELDS_FROM_INPUT;
  }
  bool has_network() const override { return true; }
  std::unique_ptr<input::RunBuilder> make_run_builder(const pb::JobSpec& /*spec*/,
                                                      const pb::Workload& workload) const override {
    return dcn::make_run_builder(workload);
  }
  Result<std::unique_ptr<UnitTrainer>> make_trainer(const pb::JobSpec& spec,
                                                    const pb::Workload& workload) const override {
    return dcn::make_trainer(spec, workload);
  }
  uint32_t get_row_dimension(const pb::ModelSettings& settings) const override {
    return settings.dcn().embedding_dimension();
  }
  size_t count_dense_rows(const pb::ModelSettings& settings) const override {
    return dcn::DenseLayout(settings.dcn()).get_row_count();
  }
  Status check_tables(const pb::ModelMetadata& metadata) const override {
    return dcn::check_stored_model(metadata);
  }
  Status check_input(const pb::ModelSettings& settings,
                     const pb::Manifest& manifest) const override {
    return dcn::check_has_fields(settings.dcn(), manifest);
  }
  std::unique_ptr<Scorer> make_scorer(const pb::ModelSettings& settings,
                                      std::span<const float> dense_rows) const override {
    return dcn::make_scorer(settings.dcn(), dense_rows);
  }
};

class RatingModel final : public PredictiveModel {
 public:
  using PredictiveModel::PredictiveModel;

  bool has_real_labels() const override { return true; }
};

}  // namespace

std::unique_ptr<input::RunBuilder> Model::make_run_builder(const pb::JobSpec& spec,
                                                           const pb::Workload& workload) const {
  return make_builtin_run_builder(spec, workload);
}

Status Model::check_tables(const pb::ModelMetadata& metadata) const {
  return make_error(ErrorCode::kInvalidArgument,
                    "a model of type {} makes no predictions; expected lr, fm, mf or dcn",
                    metadata.model());
}

std::unique_ptr<Scorer> Model::make_scorer(const pb::ModelSettings& /*settings*/,
                                           std::span<const float> /*dense_rows*/) const {
  return nullptr;
}

const Model& get_model(pb::ModelKind kind) {
  static const CustomModel kCustom;
  static const IntegerModel kInteger;
  static const ClickModel kLogisticRegression(/*has_factors=*/false);
  static const ClickModel kFactorizationMachine(/*has_factors=*/true);
  static const RatingModel kMatrixFactorization(/*has_factors=*/true);
  static const DcnModel kDcn;
  switch (kind) {
    case pb::MODEL_INTEGER:
      return kInteger;
    case pb::MODEL_LR:
      return kLogisticRegression;
    case pb::MODEL_FM:
      return kFactorizationMachine;
    case pb::MODEL_MF:
      return kMatrixFactorization;
    case pb::MODEL_DCN:
      return kDcn;
    default:
      return kCustom;
  }
}

}  // namespace spotps::models
