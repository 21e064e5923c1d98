#pragma once

#include <vector>

#include "protocol/message_json.h"
#include "submit/evaluation/loss_comparison.h"
#include "submit/evaluation/validation_input.h"

namespace spotps::submit {

// Returns the log-loss of predicting rate for labels whose mean it is.
double compute_entropy(double rate);

// Accumulates the quality of predictions in constant memory.
class QualityMetrics {
 public:
  explicit QualityMetrics(pb::ModelKind kind);

  void add_example(float prediction, float label, float weight = 1,
                   std::optional<float> initial_prediction = std::nullopt);

  bool has_weight() const { return total_.weight > 0; }
  const LossAccumulator& get_losses() const { return losses_; }

  // Returns the validation_* fields of report.json. Requires has_weight().
  protocol::Json convert_to_json() const;

 private:
  // The examples in a narrow interval of predictions.
  struct Bin {
    uint64_t row_count = 0;
    double weight = 0;
    double label_sum = 0;
    double prediction_sum = 0;

    void add_bin(const Bin& other);
  };

  protocol::Json compute_auc() const;
  protocol::Json make_calibration_table() const;

  pb::ModelKind kind_;
  Bin total_;
  LossAccumulator losses_;
  std::vector<Bin> bins_;  // Ascending; empty for mf.
};

// Scores every row of input. model has the values of input.keys.
Result<QualityMetrics> validate_model(const RunOptions& options, const pb::ModelSettings& settings,
                                      const ModelSubset& model, const ValidationInput& input);

}  // namespace spotps::submit
