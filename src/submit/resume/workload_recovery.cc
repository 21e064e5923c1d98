#include "submit/resume/workload_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/ordered_tasks.h"
#include "data/binary/binary_reader.h"
#include "data/conversion.h"
#include "data/file_header.h"
#include "data/input_files.h"
#include "migration/legacy_workload.h"
#include "models/workload.h"
#include "models/workload_packing.h"
#include "submit/evaluation/validation_manifest.h"
#include "submit/job_errors.h"
#include "submit/planning/job_settings.h"
#include "submit/resume/job_resume.h"
#include "submit/training/init_model.h"

namespace spotps::submit {
namespace {

Result<bool> is_input_deleted(const JobCommand& command) {
  for (const std::string& location : command.job.input.locations) {
    // The command's fingerprint omits the query, and the list that has it is lost.
    if (!get_selecting_query(location).empty()) return false;
    const auto files = list_remaining_files(location);
    if (is_expired_url(location, files.status())) continue;
    RETURN_IF_ERROR(files.status());
    if (!files->empty()) return false;
  }
  return true;
}

// A file of the same name may be a later conversion, whose version the manifest does not have.
bool is_lost_conversion(const pb::InputFile& file) {
  if (!file.has_source()) return false;
  const auto source = data::open_input_file(file);
  return !source.ok() || !data::read_binary_footer(file, **source).ok() ||
         !data::check_local_file(file).ok();
}

// Converts with the job's own schema, so the rows get the keys of the release that planned it.
Result<pb::InputFile> convert_file_again(const pb::Manifest& manifest, int file_index,
                                         const std::string& scratch_directory, int thread_count) {
  const pb::InputFile& lost_file = manifest.files(file_index);
  data::InputOptions options = {.schema = manifest.schema(),
                                .label_type = manifest.label_type(),
                                .max_bad_row_count = manifest.max_bad_row_count()};
  options.schema.clear_filled_fractions();  // They were measured after the first conversion.
  pb::InputFile text_file = lost_file.source();
  ASSIGN_OR_RETURN(const auto text_source, data::open_input_file(text_file));
  const uint64_t quote_sample_size =
      std::max(data::kTotalQuoteSampleSize / manifest.files_size(), data::kMinQuoteSampleSize);
  ASSIGN_OR_RETURN(data::FileHeader header,
                   data::read_file_header(
                       text_file, *text_source,
                       {.label_type = options.label_type, .quote_sample_size = quote_sample_size},
                       options.schema));
  header.text.has_multiline_rows |=
      !header.text.is_compressed;  // The only other reason to convert.
  text_file.set_format(header.format);
  text_file.set_data_offset(header.text.data_offset);
  ASSIGN_OR_RETURN(pb::InputFile file,
                   data::convert_unsplittable_file(text_file, header.text, options,
                                                   scratch_directory, thread_count));
  ASSIGN_OR_RETURN(const auto source, data::open_input_file(file));
  ASSIGN_OR_RETURN(const pb::BinaryFooter footer, data::read_binary_footer(file, *source));
  const uint64_t first_position =
      file_index == 0 ? 0 : manifest.files(file_index - 1).end_position();
  const uint64_t expected_row_count = (lost_file.end_position() - first_position) /
                                      std::max(manifest.positions_per_binary_row(), 1U);
  if (data::get_end_row(footer.pages()) != expected_row_count) {
    return make_error(ErrorCode::kDataLoss, "{} now converts to {} rows; the job has {} of it",
                      object_store::redact_location(text_file.location()),
                      data::get_end_row(footer.pages()), expected_row_count);
  }
  file.clear_source();
  file.set_format(lost_file.format());
  file.set_end_position(lost_file.end_position());
  file.set_layout_index(lost_file.layout_index());
  return file;
}

Result<pb::Workload> plan_workload_again(const JobCommand& command, const pb::JobSpec& spec) {
  spdlog::info("the submitter's files of job {} are lost; making them again", spec.job_id());
  SubmitterOptions run = command.run;
  if (!run.init_model_pattern.empty() && has_warm_start(spec)) {
    ASSIGN_OR_RETURN(run.init_model_directory, locate_planned_init_model(run, spec));
  }
  ASSIGN_OR_RETURN(const pb::JobSpec new_spec,
                   plan_command({command.job, run, command.scratch_directory}));
  return models::parse_workload(new_spec.workload());
}

// Release 0.2.0 kept the whole workload in the lost file, and only its checksum in the log.
Result<pb::Workload> recover_legacy_workload(const JobCommand& command, const pb::JobSpec& spec,
                                             const Status& read_error) {
  JobOptions job = command.job;
  RETURN_IF_ERROR(list_input(job.input, command.run).status());
  migration::restore_legacy_file_order(job.input);
  Result<pb::Workload> new_plan =
      plan_workload_again({job, command.run, command.scratch_directory}, spec);
  if (!new_plan.ok()) {
    return make_error(new_plan.status().code(), "{}; it cannot be made again: {}",
                      read_error.message(), new_plan.status().message());
  }
  auto workload = migration::rebuild_legacy_workload(spec, *std::move(new_plan));
  if (!workload) return read_error;
  return *std::move(workload);
}

Status restore_file_list(const pb::JobSpec& spec, const std::string& option_name,
                         bool has_same_hash, const pb::Manifest& new_manifest,
                         pb::Manifest& manifest) {
  const std::string& expected_files = spec.settings().at(option_name);
  const std::string files = describe_input(new_manifest);
  if ((!has_same_hash && files != expected_files) ||
      new_manifest.position_hash() != manifest.position_hash()) {
    return make_error(kOtherJobUnfinished,
                      "the job's file list is lost, so --{} must name exactly its {}; it has {}",
                      option_name, expected_files, files);
  }
  *manifest.mutable_files() = new_manifest.files();
  *manifest.mutable_layouts() = new_manifest.layouts();
  return {};
}

Result<pb::Workload> recover_file_lists(const JobCommand& command, const pb::JobSpec& spec,
                                        bool is_sealed, pb::Workload workload) {
  ASSIGN_OR_RETURN(pb::Workload new_workload, plan_workload_again(command, spec));
  // Unlike the job's settings, this hash does not depend on the signatures of URLs.
  const auto has_same_hash = [&] {
    return workload.file_list_hash() != 0 &&
           new_workload.file_list_hash() == workload.file_list_hash();
  };
  const bool is_same_list =
      (has_same_hash() || describe_input(new_workload.manifest()) == spec.settings().at("data")) &&
      new_workload.manifest().position_hash() == workload.manifest().position_hash();
  JobOptions job = command.job;
  if (!is_same_list && command.job.input.locations.size() > 1) {
    // Release 0.3.0 kept the order of an expanded pattern.
    job.input.keeps_location_order = true;
    const JobCommand unsorted_command = {job, command.run, command.scratch_directory};
    ASSIGN_OR_RETURN(new_workload, plan_workload_again(unsorted_command, spec));
  }
  if (new_workload.validation_manifest().position_hash() !=
          workload.validation_manifest().position_hash() ||
      (workload.has_validation_manifest() && workload.file_list_hash() != 0 && !has_same_hash())) {
    SubmitterOptions run = command.run;
    run.converts_remote_validation = true;
    ASSIGN_OR_RETURN(new_workload,
                     plan_workload_again({job, run, command.scratch_directory}, spec));
  }
  RETURN_IF_ERROR(restore_file_list(spec, "data", has_same_hash(), new_workload.manifest(),
                                    *workload.mutable_manifest()));
  *workload.mutable_empty_files() = new_workload.empty_files();
  if (workload.has_validation_manifest()) {
    RETURN_IF_ERROR(restore_file_list(spec, "validation", has_same_hash(),
                                      new_workload.validation_manifest(),
                                      *workload.mutable_validation_manifest()));
  }
  if (workload.file_list_hash() != 0 && !has_same_hash()) {
    return make_error(kOtherJobUnfinished,
                      "the job's file list is lost, and a file of --data or --validation has other "
                      "bytes than when job {} was planned",
                      spec.job_id());
  }
  // The new plan has converted the files with its own schema.
  for (const auto& [manifest, new_manifest, scratch_directory] :
       {std::tuple(workload.mutable_manifest(), &new_workload.manifest(),
                   command.scratch_directory),
        std::tuple(
            workload.has_validation_manifest() ? workload.mutable_validation_manifest() : nullptr,
            &new_workload.validation_manifest(), get_validation_scratch_directory(command.run))}) {
    if (manifest == nullptr ||
        manifest->schema().SerializeAsString() == new_manifest->schema().SerializeAsString())
      continue;
    RETURN_IF_ERROR(
        recover_conversions(scratch_directory, is_sealed, *manifest, /*converts_all=*/true));
  }
  return workload;
}

}  // namespace

bool has_file_list_in_other_output(const SubmitterOptions& run, const pb::JobSpec& spec) {
  pb::Workload workload;
  return workload.ParseFromString(spec.workload()) && !workload.packed().directory().empty() &&
         !is_same_directory(workload.packed().directory(), run.get_output_location());
}

Result<pb::Workload> recover_workload(const JobCommand& command, const pb::JobSpec& stored_spec,
                                      bool is_sealed) {
  Result<pb::Workload> workload = models::parse_workload(stored_spec.workload());
  if (workload.ok()) return workload;
  std::optional<pb::Workload> summary = models::parse_workload_summary(stored_spec.workload());
  const bool has_left_output =
      command.run.job_id != 0 && has_file_list_in_other_output(command.run, stored_spec);
  if (workload.status().code() != ErrorCode::kNotFound && !has_left_output) return workload;
  if (!summary) return recover_legacy_workload(command, stored_spec, workload.status());
  if (is_sealed) {
    ASSIGN_OR_RETURN(const bool is_deleted, is_input_deleted(command));
    if (is_deleted) return *std::move(summary);
  }
  return recover_file_lists(command, stored_spec, is_sealed, *std::move(summary));
}

Status recover_conversions(const std::string& scratch_directory, bool is_sealed,
                           pb::Manifest& manifest, bool converts_all) {
  std::vector<int> lost_indexes;
  for (int index = 0; index < manifest.files_size(); ++index) {
    const pb::InputFile& file = manifest.files(index);
    if (converts_all ? file.has_source() : is_lost_conversion(file)) lost_indexes.push_back(index);
  }
  if (lost_indexes.empty()) return {};
  const int cpu_count = base::get_cpu_count();
  const int thread_count = data::count_conversion_threads(lost_indexes.size());
  pb::Manifest conversions;
  std::vector<int> converted_indexes;
  const auto convert_file = [&](uint64_t task_index, int) -> Result<base::Completion> {
    const int index = lost_indexes[task_index];
    Result<pb::InputFile> file =
        convert_file_again(manifest, index, scratch_directory, thread_count);
    const Status error = file.status();
    // check_recorded_files reports a changed source.
    if (!is_sealed && error.code() != ErrorCode::kNotFound &&
        error.code() != ErrorCode::kFailedPrecondition &&
        !is_expired_url(manifest.files(index).source().location(), error)) {
      RETURN_IF_ERROR(error);
    }
    return base::Completion([&, index, file = std::move(file)] {
      if (file.ok()) {
        *conversions.add_files() = *file;
        converted_indexes.push_back(index);
      } else {
        spdlog::warn("cannot convert the input again: {}", file.status().message());
      }
      return Status();
    });
  };
  RETURN_IF_ERROR(base::run_ordered_tasks(lost_indexes.size(), cpu_count, convert_file));
  RETURN_IF_ERROR(data::add_fingerprints(conversions));
  for (int index = 0; index < conversions.files_size(); ++index) {
    pb::InputFile& file = *manifest.mutable_files(converted_indexes[index]);
    *conversions.mutable_files(index)->mutable_source() = file.source();
    file = conversions.files(index);
  }
  return {};
}

}  // namespace spotps::submit
