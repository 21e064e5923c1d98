#pragma once

#include <string>

#include "data/manifest.pb.h"
#include "protocol/message_json.h"
#include "protocol/quality.h"

namespace spotps::submit {

// Returns the log-loss of predicting rate for labels whose mean it is.
double compute_entropy(double rate);

// Returns example_count, log_loss, auc and calibration; null for an absent figure.
protocol::Json describe_figures(const pb::QualityFigures& figures);

// Returns the output of `evaluate --json`: the figures of the first label, `labels` and `slices`.
// Requires a row. schema names the labels.
protocol::Json describe_quality(const protocol::QualityAccumulator& quality,
                                const pb::InputSchema& schema, bool has_real_labels);

// If the model has a weight column, sets is_weighted in fields: false if the rows lack that column,
// or have only the weight 1 in it. moments are the first label's, and schema is that of the rows.
void describe_weighting(const protocol::LabelMoments& moments, const pb::InputSchema& schema,
                        protocol::Json& fields);

// Returns fields with prefix before each name.
protocol::Json add_name_prefix(const std::string& prefix, const protocol::Json& fields);

}  // namespace spotps::submit
