#pragma once

#include <vector>

#include "models/store/model.pb.h"
#include "models/workload.pb.h"
#include "protocol/messages.pb.h"

namespace spotps::submit {

// Describes the rows of job after the training that totals sums. It does not identify the command.
pb::ModelMetadata make_model_metadata(const pb::JobReply& job, const pb::Workload& workload,
                                      const pb::UnitMetrics& totals,
                                      const std::vector<pb::ModelTable>& tables);

}  // namespace spotps::submit
