#include "models/workload.h"

#include "models/workload_packing.h"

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
  if (!workload.has_packed()) return workload;
  ASSIGN_OR_RETURN(const std::string unpacked_workload, unpack_workload(workload.packed()));
  return parse_workload(unpacked_workload);
}

}  // namespace spotps::models
