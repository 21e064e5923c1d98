#pragma once

#include <vector>

#include "models/store/model_scorer.h"
#include "submit/evaluation/loss_comparison.h"
#include "submit/evaluation/quality_report.h"
#include "submit/evaluation/validation_input.h"

// Scores held-out rows with a built-in model, on all cores.
namespace spotps::submit {

// The quality of a built-in model's predictions, and what the gate needs to compare it.
class QualityMetrics {
 public:
  explicit QualityMetrics(pb::ModelKind kind, size_t label_count = 1, float max_copy_weight = 0);

  // Thread-safe.
  protocol::ScoredLabel score_label(float prediction, float label, float weight = 1) const;

  // labels has all labels of one row. slice is null unless the rows are sliced.
  // initial_predictions is parallel to labels, or empty.
  void add_row(std::span<const protocol::ScoredLabel> labels, const std::string* slice = nullptr,
               std::span<const float> initial_predictions = {});
  void add_example(const protocol::ScoredLabel& only_label) { add_row({&only_label, 1}); }

  bool has_weight() const;
  // By label.
  const std::vector<LossAccumulator>& get_losses() const { return losses_; }

  // As describe_quality and describe_weighting. Requires has_weight().
  protocol::Json convert_to_json(const pb::InputSchema& schema = {}) const;

 private:
  bool has_real_labels_;
  protocol::QualityAccumulator quality_{protocol::kLocalResolution};
  std::vector<LossAccumulator> losses_;
};

// Scores every row of input. model has the values of input.keys.
Result<QualityMetrics> validate_model(const SubmitterOptions& options,
                                      const pb::ModelSettings& settings, const ModelSubset& model,
                                      const ValidationInput& input);

// The same with the predictions of workers. Requires that input has no initial_model.
//
// Both return kFailedPrecondition if workers have predicted other rows than those of input.
Result<QualityMetrics> validate_predictions(const SubmitterOptions& options, pb::ModelKind kind,
                                            const RowPredictions& rows,
                                            const ValidationInput& input);

// Scores every row of manifest, whose kept text is its slice.
Result<QualityMetrics> evaluate_stored_model(const pb::ModelSettings& settings,
                                             const models::ModelScorer& scorer,
                                             const pb::Manifest& manifest);

}  // namespace spotps::submit
