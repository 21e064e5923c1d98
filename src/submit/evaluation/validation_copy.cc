#include "submit/evaluation/validation_copy.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <filesystem>
#include <set>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "base/step_timer.h"
#include "data/conversion.h"
#include "data/features/columns.h"
#include "data/input_files.h"
#include "data/input_segments.h"
#include "data/url_segments.h"
#include "models/model.h"
#include "models/store/model_input.h"
#include "models/store/stored_model.h"
#include "object_store/byte_source.h"
#include "object_store/directory.h"
#include "protocol/restored_job.h"
#include "submit/evaluation/validation_manifest.h"
#include "submit/job_errors.h"
#include "submit/output/job_output.h"
#include "submit/planning/job_command.h"
#include "submit/training/init_model.h"

namespace spotps::submit {
namespace {

constexpr const char* kBucketDirectoryName = "converted-input";
constexpr const char* kTemporaryName = "validation.spotps";

uint64_t hash_locations(const SubmitterOptions& options, const pb::JobSpec& spec) {
  uint64_t hash = protocol::get_original_job_id(spec);
  for (const std::string& location : options.validation_paths) {
    hash = base::hash_bytes(identify_location(location), hash);
  }
  return options.slice_column.empty() ? hash : base::hash_bytes(options.slice_column, hash);
}

std::string get_file_name(const pb::JobSpec& spec, uint64_t rows_hash) {
  return fmt::format("validation-{}-{:016x}.spotps", protocol::get_original_job_id(spec),
                     rows_hash);
}

std::string get_source_copy_name(const pb::JobSpec& spec, int file_index) {
  return fmt::format("validation-{}-file-{}", protocol::get_original_job_id(spec), file_index);
}

// Synthetic rows need no file.
std::vector<std::string> list_file_names(const pb::JobSpec& spec, const pb::ValidationCopy& copy) {
  std::vector<std::string> names;
  for (const uint64_t rows_hash : {copy.rows_hash(), copy.init_model_rows_hash()}) {
    if (rows_hash != 0) names.push_back(get_file_name(spec, rows_hash));
  }
  for (int index = 0; std::cmp_less(index, copy.file_count()); ++index) {
    names.push_back(get_source_copy_name(spec, index));
  }
  return names;
}

bool is_in_other_output(const SubmitterOptions& options, const pb::ValidationCopy& copy) {
  return !copy.directory().empty() &&
         !is_same_directory(copy.directory(), get_copy_directory(options));
}

// Prefers this machine's file. Returns kNotFound if the copy is lost.
Result<std::string> locate_file(const SubmitterOptions& options, const pb::JobSpec& spec,
                                const std::string& name) {
  const std::string path = object_store::join_location(options.scratch_directory, name);
  if (std::error_code error;
      !options.scratch_directory.empty() && std::filesystem::exists(path, error))
    return path;
  ASSIGN_OR_RETURN(const auto directory,
                   object_store::open_directory(spec.submission().validation().directory(),
                                                {.stop_token = options.stop_token}));
  RETURN_IF_ERROR(directory->get_file_size(name).status());
  return directory->locate_file(name);
}

Result<bool> has_all_files(const SubmitterOptions& options, const pb::JobSpec& spec) {
  for (const std::string& name : list_file_names(spec, spec.submission().validation())) {
    const Status status = locate_file(options, spec, name).status();
    if (status.code() == ErrorCode::kNotFound) return false;
    RETURN_IF_ERROR(status);
  }
  return true;
}

bool is_seekable(const pb::Manifest& manifest) {
  return std::ranges::none_of(manifest.files(), [](const pb::InputFile& file) {
    return file.is_compressed() || file.is_converted();
  });
}

struct WrittenFile {
  uint64_t rows_hash = 0;
  uint64_t row_count = 0;  // With the malformed ones, which keep their indexes.
};

// A rows_hash of 0 selects the hash of the file.
Result<WrittenFile> write_file(const SubmitterOptions& options, const pb::JobSpec& spec,
                               const pb::Manifest& manifest, uint64_t rows_hash = 0) {
  const base::StepTimer timer("copying --validation");
  base::FileSystem& file_system = base::get_posix_file_system();
  const std::string& directory = options.scratch_directory;
  const std::string path = object_store::join_location(directory, kTemporaryName);
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const data::RowCounts counts,
                   data::convert_input(manifest, path, nullptr, /*keeps_bad_rows=*/true));
  if (rows_hash == 0) {
    ASSIGN_OR_RETURN(const auto files, data::list_input_files(path));
    ASSIGN_OR_RETURN(rows_hash, data::hash_local_files(files, {}, options.stop_token));
  }
  const WrittenFile file = {rows_hash | 1, counts.row_count + counts.bad_row_count};
  RETURN_IF_ERROR(
      file_system.rename_path(path, directory + "/" + get_file_name(spec, file.rows_hash)));
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  return file;
}

std::set<std::string> list_features(const pb::InputSchema& schema) {
  std::set<std::string> names;
  for (const data::Column& column : data::make_feature_columns(schema)) names.insert(column.name);
  for (const pb::ColumnCross& cross : schema.crosses()) names.insert(data::describe_cross(cross));
  return names;
}

// Reads locations as `predict` does for the model with this schema.
Result<pb::Manifest> make_init_model_manifest(const SubmitterOptions& options,
                                              const pb::JobSpec& spec,
                                              const pb::InputSchema& schema,
                                              const std::vector<std::string>& locations) {
  pb::InputSchema given_schema;
  given_schema.set_skips_empty_rows(true);  // The rows must be those of the labeled copy.
  return models::make_model_manifest(schema,
                                     {.locations = locations,
                                      .schema = given_schema,
                                      .label_type = pb::LABEL_IGNORED,
                                      .max_bad_row_count = spec.max_bad_row_count(),
                                      .keeps_location_order = true,
                                      .listing_filter = make_output_filter(options)},
                                     get_validation_scratch_directory(options) + "/init-model");
}

// Returns the schema of the warm-start model if it has features that the job drops.
Result<std::optional<pb::InputSchema>> find_wider_schema(const SubmitterOptions& options,
                                                         const pb::JobSpec& spec,
                                                         const pb::InputSchema& job_schema) {
  if (!has_warm_start(spec)) return std::optional<pb::InputSchema>();
  ASSIGN_OR_RETURN(const std::string location, locate_planned_init_model(options, spec));
  ASSIGN_OR_RETURN(const pb::ModelMetadata metadata, models::read_model_metadata(location));
  const pb::InputSchema& schema = metadata.input_schema();
  const bool is_wider = schema.format() != pb::FORMAT_DETECT &&
                        !std::ranges::includes(list_features(job_schema), list_features(schema));
  return is_wider ? std::optional(schema) : std::nullopt;
}

// Returns the rows_hash of a copy that can be made after the submission, or else 0. Readers verify
// the versions, so these identify the rows.
uint64_t hash_deferred_rows(const SubmitterOptions& options, const pb::JobSpec& spec,
                            const pb::Manifest& manifest) {
  constexpr uint64_t kMinRowCount = 500'000;  // Their copy takes about a second.
  if (spec.model() != "dcn" || manifest.files().empty() || !is_seekable(manifest) ||
      manifest.estimated_row_count() < kMinRowCount) {
    return 0;
  }
  uint64_t hash = hash_locations(options, spec);
  for (const pb::InputFile& file : manifest.files()) {
    if (!object_store::is_url(file.location()) || file.version().empty()) return 0;
    hash = base::hash_bytes(fmt::format("{} {} {}", identify_location(file.location()),
                                        file.byte_count(), file.version()),
                            hash);
  }
  return hash | 1;
}

// Returns the value of init_model_rows_hash. It is also 0 if --validation lacks a dropped feature.
Result<uint64_t> write_init_model_file(const SubmitterOptions& options, const pb::JobSpec& spec,
                                       const pb::InputSchema& job_schema, uint64_t row_count,
                                       bool has_changed_files) {
  ASSIGN_OR_RETURN(const auto schema, find_wider_schema(options, spec, job_schema));
  if (!schema) return uint64_t{0};
  if (has_changed_files) {
    return Status(ErrorCode::kFailedPrecondition,
                  "--validation has changed, and its copy lacks the features that this job drops");
  }
  const auto manifest = make_init_model_manifest(options, spec, *schema, options.validation_paths);
  const auto file = manifest.ok() ? write_file(options, spec, *manifest) : manifest.status();
  if (file.status().code() == ErrorCode::kInvalidArgument) {
    spdlog::warn("--init-model is scored without the features that this job drops: {}",
                 file.status().message());
    return uint64_t{0};
  }
  RETURN_IF_ERROR(file.status());
  if (file->row_count == row_count) return file->rows_hash;
  return make_error(ErrorCode::kFailedPrecondition, "--validation had {} rows, and now has {}",
                    row_count, file->row_count);
}

// Returns whether --validation still has the files of the copy that release 0.4.0 has left at path.
bool has_files_of_earlier_copy(const SubmitterOptions& options, const pb::JobSpec& spec,
                               const std::string& path) {
  const Result<std::string> listing = base::get_posix_file_system().read_file(path + ".listing");
  const Result<pb::Manifest> manifest = make_validation_manifest(options, spec);
  if (!listing.ok() || !manifest.ok()) return false;
  std::set<std::string> lines;
  for (const pb::InputFile& stored_file : manifest->files()) {
    const pb::InputFile& file = data::get_source_file(stored_file);
    lines.insert(fmt::format("{}\t{} {}", base::hash_bytes(identify_location(file.location())),
                             file.byte_count(), file.version()));
  }
  const std::set<std::string> recorded_lines = absl::StrSplit(*listing, '\n');
  return lines == recorded_lines;
}

// Returns an empty message without --validation.
Result<pb::ValidationCopy> write_copy(const SubmitterOptions& options,
                                      const pb::ModelSettings& model, const pb::JobSpec& spec) {
  pb::ValidationCopy copy;
  if (options.validation_paths.empty()) return copy;
  copy.set_locations_hash(hash_locations(options, spec));
  SubmitterOptions source = options;
  // Release 0.4.0 has left this copy of the rows at the submission.
  const std::string earlier_copy =
      fmt::format("{}/validation-{:016x}.spotps", options.scratch_directory, copy.locations_hash());
  ASSIGN_OR_RETURN(const bool has_earlier_copy, check_path_exists(earlier_copy));
  const bool has_changed_files =
      has_earlier_copy && !has_files_of_earlier_copy(options, spec, earlier_copy);
  if (has_changed_files) source.validation_paths = {earlier_copy};
  const Result<pb::Manifest> manifest = make_validation_manifest(source, spec);
  RETURN_IF_ERROR(name_option("--validation", manifest.status()));
  RETURN_IF_ERROR(
      name_option("--validation", models::get_model(model.kind()).check_input(model, *manifest)));
  if (manifest->has_synthetic()) return copy;
  copy.set_directory(get_copy_directory(options));
  copy.set_rows_hash(hash_deferred_rows(options, spec, *manifest));
  if (copy.rows_hash() != 0) {
    const auto schema = find_wider_schema(options, spec, manifest->schema());
    if (schema.ok() && !*schema) return copy;
  }
  const Result<WrittenFile> file = write_file(options, spec, *manifest, copy.rows_hash());
  RETURN_IF_ERROR(name_option("--validation", file.status()));
  copy.set_rows_hash(file->rows_hash);
  if (has_warm_start(spec)) {
    const auto hash = write_init_model_file(options, spec, manifest->schema(), file->row_count,
                                            has_changed_files);
    if (hash.ok()) {
      copy.set_init_model_rows_hash(*hash);
    } else if (compares_with_initial_model(options, spec)) {
      return make_comparison_error(hash.status());
    }
  }
  return copy;
}

Status copy_file(const SubmitterOptions& options, const pb::InputFile& file,
                 const std::string& directory_location, const std::string& name,
                 size_t request_count = 1, pb::InputFile* hashed_file = nullptr) {
  constexpr uint64_t kBufferBytes = 4 << 20;
  ASSIGN_OR_RETURN(const auto source, data::open_input_file(file));
  ASSIGN_OR_RETURN(
      const auto directory,
      object_store::open_directory(directory_location, {.stop_token = options.stop_token}));
  ASSIGN_OR_RETURN(const auto writer, directory->create_file(name));
  writer->set_request_count(request_count);
  source->prefetch_ranges({{0, file.byte_count()}});
  std::string buffer;
  for (uint64_t offset = 0; offset < file.byte_count(); offset += buffer.size()) {
    RETURN_IF_ERROR(options.check_interrupt());
    buffer.resize(std::min(kBufferBytes, file.byte_count() - offset));
    RETURN_IF_ERROR(source->read_at(offset, buffer));
    RETURN_IF_ERROR(writer->append_bytes(buffer));
    if (hashed_file != nullptr)
      data::add_url_block_hashes(offset, data::hash_url_blocks(offset, buffer), *hashed_file);
  }
  return writer->finish_file("");
}

Status upload_copy(const SubmitterOptions& options, const pb::JobSpec& spec,
                   const pb::ValidationCopy& copy) {
  constexpr size_t kRequestCount = 4;
  const base::StepTimer timer("uploading the copy of --validation");
  for (const std::string& name : list_file_names(spec, copy)) {
    const std::string path = options.scratch_directory + "/" + name;
    ASSIGN_OR_RETURN(const bool exists, check_path_exists(path));
    if (!exists) continue;  // It is deferred.
    ASSIGN_OR_RETURN(const auto files, data::list_input_files(path));
    RETURN_IF_ERROR(copy_file(options, files.front(), copy.directory(), name, kRequestCount));
  }
  return {};
}

// Makes the job's copy in the present --output from the files that locate_file finds.
Status move_copy(const SubmitterOptions& options, pb::JobSpec& spec) {
  pb::ValidationCopy copy = spec.submission().validation();
  for (const std::string& name : list_file_names(spec, copy)) {
    ASSIGN_OR_RETURN(const std::string location, locate_file(options, spec, name));
    if (location == object_store::join_location(options.scratch_directory, name)) continue;
    ASSIGN_OR_RETURN(const auto files, data::list_input_files(location));
    RETURN_IF_ERROR(base::get_posix_file_system().create_directories(options.scratch_directory));
    // A partial file must not have the copy's name.
    RETURN_IF_ERROR(copy_file(options, files.front(), options.scratch_directory, kTemporaryName));
    RETURN_IF_ERROR(base::get_posix_file_system().rename_path(
        object_store::join_location(options.scratch_directory, kTemporaryName),
        object_store::join_location(options.scratch_directory, name)));
  }
  copy.set_directory(get_copy_directory(options));
  if (!options.output_url.empty()) RETURN_IF_ERROR(upload_copy(options, spec, copy));
  *spec.mutable_submission()->mutable_validation() = copy;
  return {};
}

// Makes the copy unless it exists. The copy that file records is the source if the original fails.
Status attach_source_copy(const SubmitterOptions& options, const std::string& directory,
                          const std::string& name, pb::InputFile& file) {
  const auto find_copy = [&]() -> Status {
    ASSIGN_OR_RETURN(const auto copies,
                     data::list_input_files(object_store::join_location(directory, name)));
    if (copies.size() != 1 || copies[0].byte_count() != file.byte_count()) {
      return make_error(ErrorCode::kDataLoss, "{} is incomplete", name);
    }
    *file.mutable_copy() = copies[0];
    return {};
  };
  const pb::InputFile recorded_file = file;
  file.clear_copy();
  if (find_copy().ok()) return {};
  // A small object takes one request, of which a late duplicate changes the ETag under SSE-KMS. So
  // its readers verify the bytes instead.
  constexpr uint64_t kSegmentBytes = 1 << 20;
  const bool is_hashed = object_store::is_url(directory) &&
                         file.byte_count() <= object_store::kMaxWriterBufferBytes / 2;
  pb::InputFile hashes;
  hashes.set_byte_count(file.byte_count());
  data::plan_file_segments(kSegmentBytes, hashes);
  Status status = copy_file(options, file, directory, name, 1, is_hashed ? &hashes : nullptr);
  const bool has_hashes = is_hashed && status.ok();
  if (!status.ok() && recorded_file.has_copy() &&
      copy_file(options, recorded_file.copy(), directory, name).ok()) {
    status = {};
  }
  if (status.ok()) status = find_copy();
  if (status.ok() && has_hashes) {
    file.mutable_copy()->clear_version();
    file.mutable_copy()->MergeFrom(hashes);
  }
  if (!status.ok()) file = recorded_file;  // Its copy may only be unreadable at present.
  return status;
}

// The units of a custom job divide the bytes of --validation. A copy of those bytes has the same
// rows at the same positions, so a worker that may not read --output can use the originals.
Status pin_source_files(const SubmitterOptions& options, pb::Workload workload, pb::JobSpec& spec) {
  pb::Manifest& manifest = *workload.mutable_validation_manifest();
  if (manifest.files().empty()) return {};
  const bool was_pinned = spec.submission().has_validation();
  pb::ValidationCopy& copy = *spec.mutable_submission()->mutable_validation();
  if (copy.directory().empty() || is_in_other_output(options, copy)) {
    copy.set_directory(get_copy_directory(options));
  }
  copy.set_file_count(manifest.files_size());
  if (!object_store::is_url(copy.directory())) {
    RETURN_IF_ERROR(base::get_posix_file_system().create_directories(copy.directory()));
  }
  const auto pin_file = [&](uint64_t index) -> Status {
    pb::InputFile& file = *manifest.mutable_files(static_cast<int>(index));
    // A converted file is in --output already, unless that is a bucket or the job has moved.
    if (file.is_converted() && !object_store::is_url(copy.directory()) &&
        is_same_directory(std::filesystem::path(file.location()).parent_path(),
                          get_validation_scratch_directory(options))) {
      return {};
    }
    const Status status = attach_source_copy(
        options, copy.directory(), get_source_copy_name(spec, static_cast<int>(index)), file);
    // The workers may already have scored the file, and otherwise pause the job.
    const bool is_changed =
        status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kFailedPrecondition;
    return was_pinned || is_changed ? options.check_interrupt() : status;
  };
  RETURN_IF_ERROR(
      name_option("--validation",
                  base::run_parallel_tasks(manifest.files_size(), base::kIoThreadCount, pin_file)));
  spec.set_workload(workload.SerializeAsString());
  return {};
}

// Samples this machine's copy if it has one, because the store may be busy with a warm start.
Result<pb::Manifest> open_shared_copy(const SubmitterOptions& options, const pb::JobSpec& spec) {
  RETURN_IF_ERROR(complete_validation_copy(options, spec));
  ASSIGN_OR_RETURN(pb::Manifest manifest, open_validation_copy(options, spec));
  const pb::ValidationCopy& copy = spec.submission().validation();
  if (options.output_url.empty() || copy.rows_hash() == 0) return manifest;
  const std::string location =
      object_store::join_location(copy.directory(), get_file_name(spec, copy.rows_hash()));
  ASSIGN_OR_RETURN(const auto files, data::list_input_files(location));
  pb::InputFile& file = *manifest.mutable_files(0);
  if (files.size() != 1 || files[0].byte_count() != file.byte_count()) {
    return make_error(ErrorCode::kDataLoss, "{} is incomplete", location);
  }
  file.set_location(files[0].location());
  file.set_version(files[0].version());
  return manifest;
}

}  // namespace

std::string get_copy_directory(const SubmitterOptions& options) {
  std::error_code error;
  return options.output_url.empty()
             ? std::filesystem::absolute(options.scratch_directory, error).string()
             : object_store::join_location(options.output_url, kBucketDirectoryName);
}

Status pin_validation_rows(const SubmitterOptions& options, const pb::Workload& workload,
                           pb::JobSpec& spec) {
  if (!models::get_model(workload.model().kind()).is_predictive()) {
    // The workers score these rows, in clocks that only the planning can add.
    if (workload.has_validation_manifest()) return pin_source_files(options, workload, spec);
    if (options.validation_paths.empty()) return {};
    return make_error(kOtherJobUnfinished, "the unfinished job {} has no --validation",
                      spec.job_id());
  }
  const pb::ValidationCopy& recorded = spec.submission().validation();
  const bool has_same_locations = recorded.locations_hash() == hash_locations(options, spec);
  const bool has_moved = has_same_locations && is_in_other_output(options, recorded);
  if (has_same_locations && !has_moved) {
    ASSIGN_OR_RETURN(const bool is_intact, has_all_files(options, spec));
    if (is_intact) return {};
  }
  const Result<pb::ValidationCopy> copy = write_copy(options, workload.model(), spec);
  const bool has_same_rows =
      copy.ok() && recorded.rows_hash() != 0 && copy->rows_hash() == recorded.rows_hash();
  if (has_moved && !has_same_rows) {
    const Status status = move_copy(options, spec);
    if (status.ok()) return {};
    spdlog::warn("cannot take the copy of --validation from the job's earlier --output: {}",
                 status.message());
  }
  if (spec.submission().has_validation() && !has_same_rows &&
      (has_same_locations || options.job_id == 0)) {
    return make_error(
        has_same_locations || !copy.ok() ? ErrorCode::kFailedPrecondition : kOtherJobUnfinished,
        "{0}, and {1}. Restore the rows; or add --job-id {2}, and name other files or omit "
        "--validation",
        has_same_locations ? "the job's copy of --validation is lost"
                           : "the unfinished job has another --validation",
        copy.ok() ? "this command does not have its rows"
                  : "its rows cannot be read from " + copy.status().message(),
        spec.job_id());
  }
  RETURN_IF_ERROR(copy.status());
  spec.mutable_submission()->clear_validation();
  if (options.validation_paths.empty()) return {};
  if (!options.output_url.empty()) RETURN_IF_ERROR(upload_copy(options, spec, *copy));
  *spec.mutable_submission()->mutable_validation() = *copy;
  return {};
}

Status complete_validation_copy(const SubmitterOptions& options, const pb::JobSpec& spec) {
  const pb::ValidationCopy& copy = spec.submission().validation();
  ASSIGN_OR_RETURN(const bool is_complete, has_all_files(options, spec));
  if (is_complete || spec.model() != "dcn") return {};
  ASSIGN_OR_RETURN(const pb::Manifest manifest, make_validation_manifest(options, spec));
  if (hash_deferred_rows(options, spec, manifest) != copy.rows_hash()) {
    return make_error(ErrorCode::kNotFound, "it is missing, and --validation cannot replace it");
  }
  RETURN_IF_ERROR(write_file(options, spec, manifest, copy.rows_hash()).status());
  return options.output_url.empty() ? Status() : upload_copy(options, spec, copy);
}

Result<pb::Manifest> open_validation_copy(const SubmitterOptions& options,
                                          const pb::JobSpec& spec) {
  SubmitterOptions source = options;
  if (const uint64_t rows_hash = spec.submission().validation().rows_hash(); rows_hash != 0) {
    ASSIGN_OR_RETURN(const std::string location,
                     locate_file(options, spec, get_file_name(spec, rows_hash)));
    source.validation_paths = {location};
  }
  return make_validation_manifest(source, spec);
}

Result<pb::Manifest> open_shared_validation_rows(const SubmitterOptions& options,
                                                 const pb::JobSpec& spec, double chunk_row_count) {
  std::optional<pb::Manifest> originals;
  if (std::ranges::all_of(options.validation_paths, object_store::is_url)) {
    Result<pb::Manifest> manifest = make_validation_manifest(options, spec);
    if (manifest.ok() && is_seekable(*manifest)) originals = *std::move(manifest);
  }
  // Without a page index, the reader of a chunk fetches all earlier rows of its Parquet row group.
  if (originals && (options.output_url.empty() ||
                    data::get_mean_segment_length(*originals) <=
                        data::estimate_position_count(*originals, 2 * chunk_row_count))) {
    return *originals;
  }
  Result<pb::Manifest> copy = open_shared_copy(options, spec);
  if (copy.ok() || !originals) return copy;
  return *originals;
}

Result<std::optional<pb::Manifest>> open_init_model_copy(const SubmitterOptions& options,
                                                         const pb::JobSpec& spec,
                                                         const std::string& model_location) {
  const uint64_t rows_hash = spec.submission().validation().init_model_rows_hash();
  if (rows_hash == 0) return std::optional<pb::Manifest>();
  ASSIGN_OR_RETURN(const std::string location,
                   locate_file(options, spec, get_file_name(spec, rows_hash)));
  ASSIGN_OR_RETURN(const pb::ModelMetadata metadata, models::read_model_metadata(model_location));
  ASSIGN_OR_RETURN(pb::Manifest manifest,
                   make_init_model_manifest(options, spec, metadata.input_schema(), {location}));
  return std::optional(std::move(manifest));
}

Status remove_validation_copy(const SubmitterOptions& options, const pb::JobSpec& spec) {
  const pb::ValidationCopy& copy = spec.submission().validation();
  if (is_in_other_output(options, copy)) return {};
  for (const std::string& name : list_file_names(spec, copy)) {
    ASSIGN_OR_RETURN(
        const auto directory,
        object_store::open_directory(copy.directory(), {.stop_token = options.stop_token}));
    RETURN_IF_ERROR(directory->remove_file(name));
  }
  return {};
}

bool compares_with_initial_model(const SubmitterOptions& options, const pb::JobSpec& spec) {
  return has_warm_start(spec) && !std::isinf(options.quality_limits.max_regression);
}

Status make_comparison_error(const Status& error) {
  return make_error(error.code(),
                    "cannot compare the model with --init-model: {}; repeat the command once it is "
                    "readable, or with --max-regression inf",
                    error.message());
}

}  // namespace spotps::submit
