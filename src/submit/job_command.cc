#include "submit/job_command.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <array>
#include <cstring>
#include <filesystem>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "data/input_files.h"
#include "data/synthetic/synthetic_spec.h"
#include "object_store/directory.h"
#include "object_store/file_patterns.h"
#include "submit/planning/job_settings.h"
#include "submit/url_contents.h"

namespace spotps::submit {
namespace {

constexpr const char* kOptionsSetting = "options-fingerprint";
constexpr const char* kInputSetting = "input-fingerprint";
constexpr const char* kDetailsSetting = "details-fingerprint";
constexpr const char* kLocalContentSetting = "local-content-fingerprint";
constexpr const char* kUnversionedUrlsSetting = "unversioned-url-fingerprint";

// In lowercase: those of S3, Cloud Storage, their CDNs, Alibaba OSS and OAuth.
constexpr std::string_view kSigningPrefixes[] = {"x-amz-", "x-goog-", "x-oss-"};
constexpr std::string_view kSigningParameters[] = {
    "access_token", "awsaccesskeyid", "expires", "googleaccessid", "key-pair-id",
    "keyname",      "ossaccesskeyid", "policy",  "security-token", "sig",
    "signature"};
// Those of an Azure shared access signature. Without "sig" such short names may mean anything.
constexpr std::string_view kAzureSigningParameters[] = {
    "saoid", "scid", "sdd", "se",  "ses", "si",  "sip", "ske", "skoid", "sks", "skt",
    "sktid", "skv",  "sp",  "spr", "sr",  "srt", "ss",  "st",  "suoid", "sv"};
// The SDKs of S3 and Cloud Storage add these, which name the operation or set response headers.
constexpr std::string_view kPresignerParameters[] = {
    "response-cache-control",    "response-content-disposition",
    "response-content-language", "response-content-type",
    "response-expires",          "x-id"};

std::string get_parameter_name(const std::string& parameter) {
  return absl::AsciiStrToLower(parameter.substr(0, parameter.find('=')));
}

bool is_absent(const std::string& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

// The files that commands write in --output, as patterns of fnmatch for mask_job_id's result.
constexpr const char* kOutputFilePatterns[] = {"/converted-input/*",
                                               "/converted-validation/*",
                                               "/cluster/input/*.spotps*",
                                               "/cluster/job.pb*",
                                               "/cluster/layout.json*",
                                               "/cluster/credentials/*",
                                               "/cluster/coordinator-[0-9]*/*",
                                               "/cluster/etcd-[0-9]*/*",
                                               "/cluster/server-[0-9]*/*",
                                               "/cluster.json",
                                               "/logs/coordinator-[0-9]*.log",
                                               "/logs/server-[0-9]*.log",
                                               "/logs/worker-[0-9]*.log",
                                               "/model/*.npy",
                                               "/model/model.json",
                                               "/model/rejected-<ID>.json",
                                               "/model.partial/*",
                                               "/rejected-model/*",
                                               "/commits.tsv",
                                               "/commits-<ID>.tsv",
                                               "/report.json",
                                               "/report-<ID>.json"};

// Replaces a job ID that precedes the extension. It has 64 random bits, so a user's part number,
// date or time in seconds has fewer digits.
std::string mask_job_id(std::string location) {
  constexpr size_t kMinJobIdDigitCount = 15;
  const size_t end = location.rfind('.');
  if (end == std::string::npos || end <= location.rfind('/')) return location;
  const size_t begin = location.find_last_not_of("0123456789", end - 1) + 1;
  if (end - begin >= kMinJobIdDigitCount) location.replace(begin, end - begin, "<ID>");
  return location;
}

bool is_output_file(const std::string& file_location, const RunOptions& run) {
  const std::string location = mask_job_id(file_location);
  return std::ranges::any_of(kOutputFilePatterns, [&](const char* pattern) {
    const std::string_view prefix(pattern, std::strcspn(pattern, "*["));
    const size_t index = location.rfind(prefix);
    if (index == std::string::npos || ::fnmatch(pattern, location.c_str() + index, 0) != 0) {
      return false;
    }
    const std::string directory = file_location.substr(0, index + 1);
    // These may be the user's, unless `train` has run in the directory.
    if ((prefix.starts_with("/logs/") || prefix.starts_with("/cluster/server-")) &&
        is_absent(directory + "logs/coordinator-0.log")) {
      return false;
    }
    std::error_code error;
    return object_store::is_url(directory)
               ? directory == object_store::join_location(run.output_url, "")
               : std::filesystem::equivalent(directory, run.output_directory, error);
  });
}

// --output may be below location, which has files. A location that names such files selects them.
void remove_output_files(const std::string& location, const RunOptions& run,
                         std::vector<pb::InputFile>& files) {
  if (is_output_file(location, run) || is_output_file(normalize_location(location), run)) return;
  std::erase_if(files, [&](const pb::InputFile& file) {
    return is_output_file(file.location(), run) &&
           normalize_location(file.location()) != normalize_location(location);
  });
}

std::vector<std::string> select_urls_with_queries(std::vector<std::string> locations) {
  std::erase_if(locations,
                [](const std::string& location) { return get_selecting_query(location).empty(); });
  return locations;
}

// Hashes each location's entry in content_hashes if it has one, and otherwise its query.
std::string compute_url_fingerprint(const std::vector<std::string>& locations,
                                    const UrlHashes& content_hashes) {
  uint64_t hash = 0;
  for (const std::string& location : locations) {
    const auto entry = content_hashes.find(location);
    hash = base::hash_bytes(entry == content_hashes.end() ? "?" + get_selecting_query(location)
                                                          : fmt::to_string(entry->second),
                            hash);
  }
  return fmt::format("{:016x}", hash);
}

// Returns {setting name, locations}. One option's URLs may expire while the other's are renewed.
auto list_url_settings(const CommandIdentity& identity) {
  return std::array{std::pair("data-url-fingerprints", &identity.input_locations),
                    std::pair("validation-url-fingerprints", &identity.validation_locations)};
}

// Other queries that answer with the same contents are signatures of an unknown scheme.
bool has_recorded_urls(const RunOptions& run, const pb::ModelMetadata& metadata) {
  return std::ranges::all_of(list_url_settings(run.command_identity), [&](const auto& url_setting) {
    const auto& [name, locations] = url_setting;
    const std::vector<std::string> urls = select_urls_with_queries(*locations);
    const auto entry = metadata.job_settings().find(name);
    if (entry == metadata.job_settings().end()) return urls.empty();
    return entry->second.starts_with(compute_url_fingerprint(*locations, {})) ||
           entry->second.ends_with(
               compute_url_fingerprint(*locations, hash_readable_urls(urls, run.stop_token)));
  });
}

// A local file's time, unlike an ETag, can stay the same when its bytes change.
Result<bool> has_recorded_input(const RunOptions& run, const pb::ModelMetadata& metadata) {
  const CommandIdentity& identity = run.command_identity;
  const auto& settings = metadata.job_settings();
  if (settings.at(kInputSetting) != identity.input_fingerprint) return false;
  if (settings.contains(kLocalContentSetting)) {
    ASSIGN_OR_RETURN(const uint64_t hash,
                     data::hash_local_files(*identity.local_files, {}, run.stop_token));
    if (settings.at(kLocalContentSetting) != fmt::format("{:016x}", hash)) return false;
  }
  const std::vector<std::string>& urls = identity.unversioned_urls;
  return !settings.contains(kUnversionedUrlsSetting) ||
         settings.at(kUnversionedUrlsSetting) ==
             compute_url_fingerprint(urls, hash_readable_urls(urls, run.stop_token));
}

uint64_t compute_options_fingerprint(const JobOptions& job, const RunOptions& run) {
  uint64_t hash = compute_command_fingerprint(job, run);
  for (const auto& [name, value] : describe_job_settings(job, {})) {
    hash = base::hash_bytes(value, base::hash_bytes(name, hash));
  }
  for (const std::string& location : run.validation_paths) {
    hash = base::hash_bytes(normalize_location(location), hash);
  }
  const QualityLimits& limits = run.quality_limits;
  return base::hash_bytes(fmt::format("{} {} {} {}", limits.max_validation_loss.value_or(-1),
                                      limits.max_calibration_error.value_or(-1),
                                      limits.max_loss_growth, limits.max_regression),
                          hash);
}

// Also collects identity.unversioned_urls and identity.local_files.
Result<uint64_t> compute_input_fingerprint(const data::InputOptions& input, const RunOptions& run,
                                           CommandIdentity& identity) {
  uint64_t hash = 0;
  const auto list_location = [&](uint64_t index, int) -> Result<base::Completion> {
    const std::string& location = input.locations[index];
    auto files = list_remaining_files(location);
    if (is_expired_url(location, files.status())) files = std::vector<pb::InputFile>();
    RETURN_IF_ERROR(files.status());
    const bool has_files = !files->empty();
    remove_output_files(location, run, *files);
    return base::Completion([&, has_files, files = *std::move(files)]() mutable {
      for (const pb::InputFile& file : files) {
        hash = base::hash_bytes(fmt::format("{} {} {}", normalize_location(file.location()),
                                            file.byte_count(), file.version()),
                                hash);
        if (data::lacks_version(file)) identity.unversioned_urls.push_back(file.location());
        if (!object_store::is_url(file.location()) && file.byte_count() > 0) {
          identity.local_files->push_back(file);
        }
      }
      if (input.listings && has_files) (*input.listings)[location] = std::move(files);
      return Status();
    });
  };
  RETURN_IF_ERROR(base::run_ordered_tasks(
      input.locations.size(), data::count_listing_threads(input.locations), list_location));
  return hash;
}

}  // namespace

std::string normalize_location(const std::string& location) {
  if (location.starts_with("s3://")) return location;
  if (object_store::is_url(location)) return location.substr(0, location.find('?'));
  if (location.empty() || location.starts_with(data::kSyntheticPrefix)) return location;
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(location, error);
  return error ? location : (path / "").lexically_normal().string();
}

std::string get_selecting_query(const std::string& location) {
  const size_t query_index = location.find('?');
  if (!object_store::is_url(location) || location.starts_with("s3://") ||
      query_index == std::string::npos) {
    return "";
  }
  std::vector<std::string> parameters =
      absl::StrSplit(location.substr(query_index + 1), '&', absl::SkipEmpty());
  const auto has_parameter = [&](const char* name) {
    return std::ranges::count(parameters, name, get_parameter_name) > 0;
  };
  const bool has_azure_signature = has_parameter("sig");
  const bool is_presigned = has_parameter("x-amz-signature") || has_parameter("x-goog-signature");
  std::erase_if(parameters, [&](const std::string& parameter) {
    const std::string name = get_parameter_name(parameter);
    return absl::c_linear_search(kSigningParameters, name) ||
           (has_azure_signature && absl::c_linear_search(kAzureSigningParameters, name)) ||
           (is_presigned && absl::c_linear_search(kPresignerParameters, name)) ||
           absl::c_any_of(kSigningPrefixes,
                          [&](std::string_view prefix) { return name.starts_with(prefix); });
  });
  // Signers order the parameters differently.
  std::ranges::stable_sort(parameters, {}, get_parameter_name);
  return absl::StrJoin(parameters, "&");
}

std::string identify_location(const std::string& location) {
  return normalize_location(object_store::redact_location(location)) + "?" +
         get_selecting_query(location);
}

bool is_expired_url(const std::string& location, const Status& error) {
  return error.code() == ErrorCode::kPermissionDenied && location.starts_with("http") &&
         object_store::is_url(location) && location.find('?') != std::string::npos;
}

Result<std::vector<pb::InputFile>> list_remaining_files(const std::string& location) {
  if (location.starts_with(data::kSyntheticPrefix)) return std::vector<pb::InputFile>();
  Result<std::vector<pb::InputFile>> files = data::list_input_files(location);
  if (files.status().code() != ErrorCode::kNotFound) return files;
  if (object_store::is_url(location)) return std::vector<pb::InputFile>();
  // A broken link in a directory also gives kNotFound, and hides the directory's other files.
  ASSIGN_OR_RETURN(const auto paths, object_store::expand_local_pattern(location));
  if (std::ranges::all_of(paths, is_absent)) return std::vector<pb::InputFile>();
  return files;
}

data::ListingFilter make_output_filter(const RunOptions& run) {
  return [run](const std::string& location, std::vector<pb::InputFile>& files) {
    remove_output_files(location, run, files);
  };
}

uint64_t compute_command_fingerprint(const JobOptions& job, const RunOptions& run) {
  std::vector<std::string> locations = job.input.locations;
  locations.push_back(run.get_output_location());
  locations.push_back(run.init_model_pattern.empty() ? run.init_model_directory
                                                     : run.init_model_pattern);
  // Only a custom job stores its validation input.
  if (job.model == "custom") std::ranges::copy(run.validation_paths, std::back_inserter(locations));
  uint64_t hash = base::hash_bytes(job.input.schema.SerializeAsString());
  for (const std::string& location : locations) {
    hash = base::hash_bytes(normalize_location(location), hash);
  }
  return hash;
}

Result<CommandIdentity> identify_command(const JobOptions& job, const RunOptions& run,
                                         const std::string& worker_command) {
  RETURN_IF_ERROR(validate_job_options(job).status());
  CommandIdentity identity;
  ASSIGN_OR_RETURN(const uint64_t input_hash, compute_input_fingerprint(job.input, run, identity));
  identity.options_fingerprint = fmt::format("{:016x}", compute_options_fingerprint(job, run));
  identity.input_fingerprint = fmt::format("{:016x}", input_hash);
  identity.details_fingerprint = fmt::format("{:016x}", base::hash_bytes(worker_command));
  identity.command_fingerprint = compute_command_fingerprint(job, run);
  identity.input_locations = job.input.locations;
  identity.validation_locations = run.validation_paths;
  return identity;
}

CommandIdentity add_content_hashes(const RunOptions& run, const pb::Workload& workload) {
  UrlHashes stored_hashes;
  for (const auto* files : {&workload.manifest().files(), &workload.validation_manifest().files(),
                            &workload.rowless_files()}) {
    for (const pb::InputFile& stored_file : *files) {
      const pb::InputFile& file = data::get_source_file(stored_file);
      if (file.url_content_hash() == 0) continue;
      stored_hashes[identify_location(file.location())] = file.url_content_hash();
    }
  }
  CommandIdentity identity = run.command_identity;
  UrlHashes& hashes = identity.url_content_hashes;
  for (std::vector<std::string> urls :
       {identity.unversioned_urls, select_urls_with_queries(identity.input_locations),
        select_urls_with_queries(identity.validation_locations)}) {
    for (const std::string& url : urls) {
      const auto entry = stored_hashes.find(identify_location(url));
      if (entry != stored_hashes.end()) hashes[url] = entry->second;
    }
    std::erase_if(urls, [&](const std::string& url) { return hashes.contains(url); });
    hashes.merge(hash_readable_urls(urls, run.stop_token));
  }
  // A deleted file must not block the publication.
  const Result<uint64_t> local_hash =
      data::hash_local_files(*identity.local_files, workload.manifest(), run.stop_token);
  if (local_hash.ok() && !identity.local_files->empty()) identity.local_content_hash = *local_hash;
  return identity;
}

void store_command_identity(const CommandIdentity& identity, pb::ModelMetadata& metadata) {
  (*metadata.mutable_job_settings())[kOptionsSetting] = identity.options_fingerprint;
  (*metadata.mutable_job_settings())[kInputSetting] = identity.input_fingerprint;
  (*metadata.mutable_job_settings())[kDetailsSetting] = identity.details_fingerprint;
  for (const auto& [name, locations] : list_url_settings(identity)) {
    if (select_urls_with_queries(*locations).empty()) continue;
    (*metadata.mutable_job_settings())[name] =
        fmt::format("{} {}", compute_url_fingerprint(*locations, {}),
                    compute_url_fingerprint(*locations, identity.url_content_hashes));
  }
  if (identity.local_content_hash) {
    (*metadata.mutable_job_settings())[kLocalContentSetting] =
        fmt::format("{:016x}", *identity.local_content_hash);
  }
  if (identity.unversioned_urls.empty()) return;
  (*metadata.mutable_job_settings())[kUnversionedUrlsSetting] =
      compute_url_fingerprint(identity.unversioned_urls, identity.url_content_hashes);
}

Status check_command_identity(const RunOptions& run, const pb::ModelMetadata& metadata,
                              const std::string& model_location) {
  const CommandIdentity& identity = run.command_identity;
  const auto& settings = metadata.job_settings();
  const auto make_refusal = [&](std::string_view reason) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} already exists, and {}; choose another --output", model_location, reason);
  };
  if (!settings.contains(kOptionsSetting) || !settings.contains(kInputSetting)) {
    return make_refusal("does not record its command");
  }
  if (settings.at(kOptionsSetting) != identity.options_fingerprint) {
    return make_refusal("its command had other options");
  }
  if (settings.contains(kDetailsSetting) &&
      (settings.at(kDetailsSetting) != identity.details_fingerprint ||
       !has_recorded_urls(run, metadata))) {
    return make_refusal("its command had another --worker-command or a URL with another query");
  }
  ASSIGN_OR_RETURN(const bool has_same_input, has_recorded_input(run, metadata));
  if (!has_same_input) {
    return make_refusal("files of --data have been added, changed or removed since");
  }
  return {};
}

}  // namespace spotps::submit
