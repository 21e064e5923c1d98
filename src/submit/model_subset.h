#pragma once

#include "submit/quality_gate.h"

namespace spotps::submit {

// Fetches from the servers the exported rows of a sealed predictive job that the rows of scan need,
// so that a model in object storage is scored without a download.
Result<models::TableIndex> fetch_model_subset(const RunOptions& options, const pb::JobReply& job,
                                              RowScan scan);

}  // namespace spotps::submit
