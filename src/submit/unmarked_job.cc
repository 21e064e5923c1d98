#include "submit/unmarked_job.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <fnmatch.h>
#include <spdlog/spdlog.h>

#include <array>
#include <bit>
#include <filesystem>
#include <map>
#include <set>

#include "base/file_system.h"
#include "base/hash.h"
#include "data/binary/binary_reader.h"
#include "data/features/schema_compatibility.h"
#include "data/file_header.h"
#include "data/input_files.h"
#include "data/parallel_scan.h"
#include "models/store/load_units.h"
#include "models/store/model_input.h"
#include "models/workload.h"
#include "object_store/file_patterns.h"
#include "submit/init_model.h"
#include "submit/input_comparison.h"
#include "submit/job_errors.h"

namespace spotps::submit {
namespace {

using Files = std::vector<pb::InputFile>;

bool lacks_source(const pb::InputFile& file) { return file.is_converted() && !file.has_source(); }

// Returns the names that 0.1.0 may have given to the conversion of this version of file.
std::vector<std::string> list_converted_names(pb::InputFile file, const pb::Manifest& manifest) {
  const auto source = data::open_input_file(file);
  if (!source.ok()) return {};
  pb::InputSchema schema = manifest.schema();
  const Result<data::FileHeader> header =
      data::read_file_header(file, **source, {.label_type = manifest.label_type()}, schema);
  if (!header.ok()) return {};
  file.set_format(manifest.schema().format());
  file.set_data_offset(header->text.data_offset);
  std::vector<std::string> names;
  // A resume may have raised --max-bad-rows from its default.
  for (const uint64_t max_bad_row_count : {manifest.max_bad_row_count(), uint64_t{0}}) {
    const std::string identity =
        fmt::format("1 {} {} {} {}", static_cast<int>(manifest.label_type()), max_bad_row_count,
                    file.SerializeAsString(), manifest.schema().SerializeAsString());
    names.push_back(fmt::format("{:016x}.spotps", base::hash_bytes(identity)));
  }
  return names;
}

void add_sources(const Files& listed_files, pb::Manifest& manifest) {
  std::map<std::string, pb::InputFile*> conversions_by_name;
  for (pb::InputFile& file : *manifest.mutable_files()) {
    if (!lacks_source(file)) continue;
    conversions_by_name[std::filesystem::path(file.location()).filename()] = &file;
  }
  if (conversions_by_name.empty()) return;
  for (const pb::InputFile& file : listed_files) {
    for (const std::string& name : list_converted_names(file, manifest)) {
      if (conversions_by_name.contains(name)) *conversions_by_name[name]->mutable_source() = file;
    }
  }
}

// Returns the location that --data named, or "" if only a lost conversion has recorded it.
std::string find_source_location(const pb::InputFile& file) {
  if (!lacks_source(file)) return data::get_source_file(file).location();
  const auto source = data::open_input_file(file);
  if (!source.ok()) return "";
  const Result<pb::BinaryFooter> footer = data::read_binary_footer(file, **source);
  return footer.ok() ? footer->source_location() : "";
}

// Returns a hash of the rows at location, with the keys that the job gives them.
Result<uint64_t> hash_rows(const std::string& location, const pb::Workload& workload,
                           const std::string& scratch_directory) {
  const absl::Cleanup remove_conversion = [&] {
    static_cast<void>(base::get_posix_file_system().remove_path(scratch_directory));
  };
  ASSIGN_OR_RETURN(
      const pb::Manifest manifest,
      models::make_model_manifest(models::get_model_schema(workload),
                                  {.locations = {location},
                                   .label_type = workload.manifest().label_type(),
                                   .max_bad_row_count = workload.manifest().max_bad_row_count()},
                                  scratch_directory));
  const auto add_batch = [](const data::ExampleBatch& batch, uint64_t& chunk_sum) {
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      uint64_t hash = std::bit_cast<uint64_t>(std::array{batch.labels[row], batch.get_weight(row)});
      for (uint32_t index = batch.row_offsets[row]; index < batch.row_offsets[row + 1]; ++index) {
        const float value = batch.values.empty() ? 1 : batch.values[index];
        hash = base::mix64(base::mix64(hash) ^ batch.keys[index]) ^ std::bit_cast<uint32_t>(value);
      }
      chunk_sum += base::mix64(hash);
    }
  };
  uint64_t sum = 0;
  const auto add_chunk = [&](uint64_t& chunk_sum) {
    sum += chunk_sum;
    return Status();
  };
  RETURN_IF_ERROR(data::scan_rows<uint64_t>(manifest, add_batch, add_chunk).status());
  return sum;
}

// A conversion's name cannot be derived from a URL with a new signature, or from a file with a new
// time. Its footer has the source's path, so the rows are compared with those of the file there.
Status add_sources_with_same_rows(const Files& listed_files, const std::string& scratch_directory,
                                  pb::Workload& workload) {
  std::map<std::string, std::vector<pb::InputFile*>> conversions_by_path;
  std::set<std::string> known_sources;
  for (pb::InputFile& file : *workload.mutable_manifest()->mutable_files()) {
    if (lacks_source(file)) {
      conversions_by_path[object_store::redact_location(find_source_location(file))].push_back(
          &file);
    } else {
      known_sources.insert(data::get_source_file(file).location());
    }
  }
  for (const pb::InputFile& file : listed_files) {
    const auto entry = conversions_by_path.find(object_store::redact_location(file.location()));
    if (entry == conversions_by_path.end() || known_sources.contains(file.location())) continue;
    spdlog::info("comparing {} with the job's conversion of it", entry->first);
    const Result<uint64_t> hash = hash_rows(file.location(), workload, scratch_directory);
    if (hash.status().code() == ErrorCode::kInvalidArgument) continue;  // It has other rows.
    RETURN_IF_ERROR(hash.status());
    for (pb::InputFile* conversion : entry->second) {
      if (conversion->has_source()) continue;
      ASSIGN_OR_RETURN(const uint64_t expected_hash,
                       hash_rows(conversion->location(), workload, scratch_directory));
      if (*hash != expected_hash) continue;
      *conversion->mutable_source() = file;
      break;
    }
  }
  return {};
}

// Needs no listing: the file may be deleted, or have a name that later releases hide.
bool selects_file(const std::string& location, const std::string& file_location) {
  if (identify_location(location) == identify_location(file_location)) return true;
  if (file_location.starts_with("http")) return false;
  const auto remove_last_slash = [](const std::string& text) {
    const std::string path = normalize_location(text);
    return path.substr(0, path.find_last_not_of('/') + 1);
  };
  const std::string pattern = remove_last_slash(location);
  const std::string path = remove_last_slash(file_location);
  return ::fnmatch(pattern.c_str(), path.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) == 0 ||
         !object_store::select_objects(pattern, {{path}}).empty();
}

bool has_own_output(const JobCommand& command, const pb::Manifest& manifest) {
  return command.is_job_in_output ||
         std::ranges::any_of(manifest.files(), [&](const pb::InputFile& file) {
           return file.is_converted() &&
                  resolve_links(std::filesystem::path(file.location()).parent_path()) ==
                      resolve_links(command.scratch_directory);
         });
}

Result<bool> has_same_init_model(const RunOptions& run, const pb::JobSpec& spec) {
  if (!run.init_model_pattern.empty()) return false;
  if (run.init_model_directory.empty() || !has_warm_start(spec)) {
    return run.init_model_directory.empty() && !has_warm_start(spec);
  }
  const Result<pb::ModelMetadata> metadata = models::read_model_metadata(run.init_model_directory);
  // The job no longer needs a model that it has loaded.
  if (metadata.status().code() == ErrorCode::kNotFound) {
    spdlog::warn("--init-model: {}; the job continues {}", metadata.status().message(),
                 spec.settings().at(models::kInitModelSetting));
    return true;
  }
  RETURN_IF_ERROR(name_option("--init-model", metadata.status()));
  return models::identify_model(*metadata) == spec.settings().at(models::kInitModelSetting);
}

bool has_default_label_column(const pb::InputSchema& schema) {
  for (const char* candidate : {"label", "click", "clicked", "target", "rating"}) {
    const auto is_candidate = [&](const auto& name) {
      return absl::EqualsIgnoreCase(name, candidate);
    };
    if (is_candidate(schema.label_column())) return true;
    if (std::ranges::any_of(schema.feature_columns(), is_candidate) ||
        std::ranges::any_of(schema.ignored_columns(), is_candidate))
      break;
  }
  return schema.label_column().empty();
}

// Release 0.1.0 inferred only the label column, and took column options only from binary input.
bool omits_column_option(const pb::InputSchema& given_schema, const pb::Manifest& manifest) {
  const auto is_binary_input = [](const pb::InputFile& file) {
    return file.format() == pb::FORMAT_BINARY && !file.is_converted();
  };
  if (std::ranges::any_of(manifest.files(), is_binary_input)) return false;
  const pb::InputSchema& schema = manifest.schema();
  pb::InputSchema required_schema;
  if (!has_default_label_column(schema)) required_schema.set_label_column(schema.label_column());
  *required_schema.mutable_ignored_columns() = schema.ignored_columns();
  *required_schema.mutable_numeric_columns() = schema.numeric_columns();
  *required_schema.mutable_real_columns() = schema.real_columns();
  return !data::check_same_options(required_schema, given_schema).ok();
}

// New files are ignored only in a location that the job's command may have had.
Status check_no_location_is_added(const std::vector<std::string>& locations,
                                  const std::set<std::string>& stored_identities,
                                  const std::vector<std::string>& source_locations,
                                  const pb::Manifest& manifest) {
  for (const std::string& location : locations) {
    const auto is_selected = [&](const std::string& source) {
      return selects_file(location, source);
    };
    if (stored_identities.contains(identify_location(location)) ||
        std::ranges::any_of(source_locations, is_selected)) {
      continue;
    }
    ASSIGN_OR_RETURN(const Files files, list_remaining_files(location));
    const auto is_stored = [&](const pb::InputFile& file) {
      return stored_identities.contains(identify_location(file.location()));
    };
    const auto has_rows = [&](const pb::InputFile& file) { return may_have_rows(file, manifest); };
    if (std::ranges::none_of(files, is_stored) && std::ranges::any_of(files, has_rows)) {
      return make_error(kOtherJobUnfinished, "--data {} selects none of the job's files",
                        object_store::redact_location(location));
    }
  }
  return {};
}

}  // namespace

Result<bool> match_unmarked_job(const JobCommand& command, const pb::JobSpec& spec,
                                pb::Workload& workload) {
  const pb::Manifest& manifest = workload.manifest();
  if (manifest.files().empty()) return false;
  ASSIGN_OR_RETURN(const Files listed_files, list_command_files(command, spec, workload));
  add_sources(listed_files, *workload.mutable_manifest());
  const Status status =
      add_sources_with_same_rows(listed_files, command.scratch_directory + "/comparison", workload);
  if (!status.ok()) return make_unverified_input_error(spec, status);
  const bool is_own_output = has_own_output(command, manifest);
  ASSIGN_OR_RETURN(const bool is_same_model, has_same_init_model(command.run, spec));
  if (!is_same_model ||
      !data::check_same_options(command.job.input.schema, manifest.schema()).ok() ||
      omits_column_option(command.job.input.schema, manifest) ||
      !follows_location_order(command.job.input, manifest)) {
    return false;
  }

  std::set<std::string> listed_locations;
  for (const pb::InputFile& file : listed_files) {
    listed_locations.insert(identify_location(file.location()));
  }
  std::set<std::string> stored_locations;
  std::vector<std::string> source_locations;
  for (const pb::InputFile& file : manifest.files()) {
    const std::string source_location = find_source_location(file);
    if (source_location.empty()) {
      if (is_own_output) continue;
      return false;
    }
    stored_locations.insert(identify_location(source_location));
    source_locations.push_back(source_location);
    const bool is_listed = listed_locations.contains(identify_location(source_location));
    if (is_listed && lacks_source(file)) {
      return make_error(kOtherJobUnfinished, "{} changed during the job",
                        object_store::redact_location(source_location));
    }
    const auto selects_source = [&](const std::string& location) {
      return selects_file(location, source_location);
    };
    if (!is_listed && std::ranges::none_of(command.job.input.locations, selects_source)) {
      return false;
    }
  }

  if (is_own_output && std::ssize(source_locations) == manifest.files_size()) {
    RETURN_IF_ERROR(check_no_location_is_added(command.job.input.locations, stored_locations,
                                               source_locations, manifest));
  }
  if (is_own_output) return true;
  const auto new_file = std::ranges::find_if(listed_files, [&](const pb::InputFile& file) {
    return !stored_locations.contains(identify_location(file.location())) &&
           may_have_rows(file, manifest);
  });
  if (new_file == listed_files.end()) return true;
  return make_error(kOtherJobUnfinished,
                    "--data has new files such as {}, and release 0.1.0 has not recorded the "
                    "job's --output, so this command may be a later night's. Move the new files "
                    "away to resume the job",
                    object_store::redact_location(new_file->location()));
}

}  // namespace spotps::submit
