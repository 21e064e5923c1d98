#pragma once

#include <memory>

#include "input/run_builder.h"
#include "models/scorer.h"
#include "models/store/model.pb.h"
#include "models/training/encoded_run.h"
#include "models/unit_trainer.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// Everything that depends on a job's pb::ModelKind. Immutable.
class Model {
 public:
  virtual ~Model() = default;

  // Whether readers must supply ExampleBatch::fields.
  virtual bool uses_fields() const { return false; }
  // Whether a model with these settings reads them, and does not derive them from the keys.
  virtual bool needs_input_fields(const pb::ModelSettings& /*settings*/) const {
    return uses_fields();
  }
  data::ReaderOptions get_reader_options() const { return {.includes_fields = uses_fields()}; }

  // workload must outlive the results of these two.
  virtual std::unique_ptr<input::RunBuilder> make_run_builder(const pb::JobSpec& spec,
                                                              const pb::Workload& workload) const;
  virtual Result<std::unique_ptr<UnitTrainer>> make_trainer(const pb::JobSpec& spec,
                                                            const pb::Workload& workload) const = 0;

  // Whether kModelTable has a row for each feature, and the model has a Scorer.
  virtual bool is_predictive() const { return false; }
  virtual bool has_factors() const { return false; }
  // Whether the model has dense layers, in kDenseTable.
  virtual bool has_network() const { return false; }

  // Returns the dimension of a built-in model's kModelTable.
  virtual uint32_t get_row_dimension(const pb::ModelSettings& settings) const {
    return 1 + settings.factor_count();
  }
  // kDenseTable has the keys from 0 to this count minus 1.
  virtual size_t count_dense_rows(const pb::ModelSettings& /*settings*/) const { return 0; }

  // Returns kInvalidArgument unless the model is predictive, and its tables fit its settings.
  virtual Status check_tables(const pb::ModelMetadata& metadata) const;
  // Returns kInvalidArgument if the input lacks something that the model needs of each feature.
  virtual Status check_input(const pb::ModelSettings& /*settings*/,
                             const pb::Manifest& /*manifest*/) const {
    return {};
  }
  // dense_rows has the values of kDenseTable, in key order. Null unless is_predictive.
  virtual std::unique_ptr<Scorer> make_scorer(const pb::ModelSettings& settings,
                                              std::span<const float> dense_rows) const;

  // Real labels are fitted with squared loss, in shuffled epochs; binary ones with log-loss.
  virtual bool has_real_labels() const { return false; }
  pb::LabelType get_label_type() const {
    return has_real_labels() ? pb::LABEL_REAL : pb::LABEL_BINARY;
  }

  // These two are inverses.
  virtual float compute_prediction(float score) const { return score; }
  virtual double compute_score(double prediction) const { return prediction; }
  virtual double compute_loss(double prediction, double label) const {
    return (prediction - label) * (prediction - label);
  }
};

const Model& get_model(pb::ModelKind kind);

}  // namespace spotps::models
