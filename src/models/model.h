#pragma once

#include <memory>

#include "models/training/encoded_run.h"
#include "protocol/job.pb.h"
#include "spotps/unit.h"

namespace spotps::models {

// What a built-in worker computes in each attempt. Not thread-safe.
class UnitTrainer {
 public:
  virtual ~UnitTrainer() = default;

  // Pulls the keys of examples, adds the updates to unit and returns its loss sum. examples is
  // empty in a job without input, and a later attempt may use it again. Uses at most
  // thread_count threads.
  virtual Result<double> update_unit(const EncodedRun& examples, Unit& unit,
                                     size_t thread_count) = 0;
};

// Everything that depends on a job's pb::ModelKind. Immutable.
class Model {
 public:
  virtual ~Model() = default;

  virtual Result<std::unique_ptr<UnitTrainer>> make_trainer(const pb::JobSpec& spec,
                                                            const pb::Workload& workload) const = 0;

  // Whether table 0 has a weight for each feature, from which Predictor computes a score.
  virtual bool is_predictive() const { return false; }
  virtual bool has_factors() const { return false; }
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
