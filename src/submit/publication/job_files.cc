#include "submit/publication/job_files.h"

#include <filesystem>

#include "models/workload.h"
#include "models/workload_packing.h"
#include "submit/evaluation/validation_copy.h"
#include "submit/preparation/input_copies.h"
#include "submit/resume/workload_recovery.h"

namespace spotps::submit {

Result<pb::Workload> write_job_files(const SubmitterOptions& options, bool is_sealed,
                                     pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  if (!is_sealed) {
    ASSIGN_OR_RETURN(const bool has_new_copies, add_input_copies(options, workload));
    if (has_new_copies) spec.set_workload(workload.SerializeAsString());
  }
  RETURN_IF_ERROR(pin_validation_rows(options, workload, spec));
  std::error_code ignored_error;
  const std::string output =
      options.output_url.empty()
          ? std::filesystem::absolute(options.output_directory, ignored_error).string()
          : options.output_url;
  ASSIGN_OR_RETURN(*spec.mutable_workload(), models::pack_workload(spec.workload(), output));
  return workload;
}

void remove_input_files(const SubmitterOptions& options, const pb::JobSpec& spec) {
  if (has_file_list_in_other_output(options, spec)) return;
  static_cast<void>(remove_input_copies(options, spec));  // Needs the file list.
  static_cast<void>(models::remove_workload_file(spec.workload()));
}

void remove_job_files(const SubmitterOptions& options, const pb::JobSpec& spec) {
  remove_input_files(options, spec);
  static_cast<void>(remove_validation_copy(options, spec));
}

}  // namespace spotps::submit
