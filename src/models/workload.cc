#include "models/workload.h"

namespace spotps::models {

Result<pb::Workload> parse_workload(std::string_view serialized_workload) {
  pb::Workload workload;
  if (!workload.ParseFromArray(serialized_workload.data(),
                               static_cast<int>(serialized_workload.size())) ||
      !pb::ModelKind_IsValid(workload.model().kind())) {
    return make_error(ErrorCode::kDataLoss,
                      "cannot parse the job's workload of {} bytes; it may be from a newer version",
                      serialized_workload.size());
  }
  return workload;
}

bool is_predictive(pb::ModelKind kind) {
  return kind == pb::MODEL_LR || kind == pb::MODEL_FM || kind == pb::MODEL_MF;
}

}  // namespace spotps::models
