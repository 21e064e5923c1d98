#pragma once

// Only a custom job's workers can evaluate its model, so they score --validation in the last
// clocks.

#include "base/errors.h"
#include "models/store/model.pb.h"
#include "protocol/message_json.h"
#include "protocol/status.pb.h"
#include "submit/evaluation/label_check.h"
#include "submit/evaluation/loss_comparison.h"

namespace spotps::submit {

// Fails as data::check_rows does, or if the slices would not fit into the commit log.
Status check_validation_rows(const pb::Manifest& manifest);

// Appends the clocks for the rows of manifest, in units of the training units' size.
Status add_validation_clocks(pb::Manifest manifest, pb::JobSpec& spec);

// Doubles them, so that the workers score the same rows with the model of metadata too. That needs
// is_requested if the model is large, since each worker copies it, or if its job did not call
// set_predictions: an older program expects every validation unit to read the final model.
void add_init_model_clocks(const pb::ModelMetadata& metadata, bool is_requested, pb::JobSpec& spec);

// Gives the validation rows the features of the model of metadata that the job drops. Only the
// units that score that model see them, which a resume may still add.
Status add_dropped_features(const SubmitterOptions& options, const pb::ModelMetadata& metadata,
                            pb::JobSpec& spec);

// Records in a custom model whether its job has called set_predictions.
void store_prediction_use(const pb::JobStatus& status, pb::ModelMetadata& metadata);

// Returns the fields of describe_quality and `loss`; none if the workers have reported no loss.
// Unless every unit has reported predictions, a loss of binary labels is taken to be the log-loss.
protocol::Json describe_custom_quality(const pb::Workload& workload, const pb::UnitMetrics& totals);

// Returns whether some unit of totals has reported a loss for rows with a weight.
bool has_loss(const pb::UnitMetrics& totals);

// Returns whether every unit of totals has reported predictions.
bool has_predictions(const pb::UnitMetrics& totals);

// Compares the losses of totals with the constant's, for each label. Without predictions, the
// result has one element for the sum over the labels, or none for real labels. Requires a loss.
std::vector<LossComparison> compare_custom_losses(const pb::Workload& workload,
                                                  const pb::UnitMetrics& totals);

// Returns the agreement of each label with the predictions of totals; none if they are incomplete.
// That of a label with uneven weights, which cannot be capped, has no rows.
std::vector<LabelAgreement> list_custom_agreements(const pb::Workload& workload,
                                                   const pb::UnitMetrics& totals);

}  // namespace spotps::submit
