#include "data/features/columns.h"
#include "models/workload.h"
#include "spotps/examples.h"

namespace spotps {

Result<std::vector<std::string>> list_field_names(const JobInfo& job) {
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(job.workload));
  std::vector<std::string> names = data::list_field_names(workload.manifest().schema());
  names.resize(workload.model().field_count());
  return names;
}

}  // namespace spotps
