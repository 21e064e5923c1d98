#include "submit/planning/job_command.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <cstring>
#include <filesystem>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "data/input_files.h"
#include "data/synthetic/synthetic_spec.h"
#include "object_store/directory.h"
#include "object_store/file_patterns.h"

namespace spotps::submit {
namespace {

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
                                               "/snapshots/[0-9]*-job[0-9]*-*/*",
                                               "/predictions.tsv",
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

bool is_output_file(const std::string& file_location, const SubmitterOptions& run) {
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
    if (prefix == "/predictions.tsv" && !run.writes_predictions) return false;
    std::error_code error;
    return object_store::is_url(directory)
               ? directory == object_store::join_location(run.output_url, "")
               : std::filesystem::equivalent(directory, run.output_directory, error);
  });
}

// --output may be below location, which has files. A location that names such files selects them.
void remove_output_files(const std::string& location, const SubmitterOptions& run,
                         std::vector<pb::InputFile>& files) {
  if (is_output_file(location, run) || is_output_file(normalize_location(location), run)) return;
  std::erase_if(files, [&](const pb::InputFile& file) {
    return is_output_file(file.location(), run) &&
           normalize_location(file.location()) != normalize_location(location);
  });
}

}  // namespace

std::string resolve_links(const std::string& location) {
  if (object_store::is_url(location)) return location;
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(location, error), error);
  return error ? location : path.string();
}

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
  if (!is_http_url(location) || query_index == std::string::npos) {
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
  return error.code() == ErrorCode::kPermissionDenied && is_http_url(location) &&
         location.find('?') != std::string::npos;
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

data::ListingFilter make_output_filter(const SubmitterOptions& run) {
  return [run](const std::string& location, std::vector<pb::InputFile>& files) {
    remove_output_files(location, run, files);
  };
}

Result<std::vector<pb::InputFile>> list_input(const data::InputOptions& input,
                                              const SubmitterOptions& run,
                                              bool accepts_missing_location) {
  std::vector<pb::InputFile> all_files;
  const data::Listings cache = input.listings ? *input.listings : data::Listings();
  const auto list_location = [&](uint64_t index, int) -> Result<base::Completion> {
    const std::string& location = input.locations[index];
    const bool must_exist =
        !accepts_missing_location && !location.starts_with(data::kSyntheticPrefix);
    auto files = cache.contains(location) ? cache.at(location)
                 : must_exist             ? data::list_input_files(location)
                                          : list_remaining_files(location);
    if (!must_exist && is_expired_url(location, files.status())) {
      files = std::vector<pb::InputFile>();
    }
    RETURN_IF_ERROR(files.status());
    remove_output_files(location, run, *files);
    return base::Completion([&, files = *std::move(files)]() mutable {
      std::ranges::copy(files, std::back_inserter(all_files));
      if (input.listings && !files.empty()) (*input.listings)[location] = std::move(files);
      return Status();
    });
  };
  RETURN_IF_ERROR(base::run_ordered_tasks(
      input.locations.size(), data::count_listing_threads(input.locations), list_location));
  return all_files;
}

bool is_same_directory(const std::string& location, const std::string& other_location) {
  return normalize_location(object_store::join_location(location, "")) ==
         normalize_location(object_store::join_location(other_location, ""));
}

uint64_t hash_output_location(const SubmitterOptions& run) {
  return base::hash_bytes(normalize_location(run.get_output_location()));
}

uint64_t compute_command_fingerprint(const JobOptions& job, const SubmitterOptions& run,
                                     bool includes_output) {
  std::vector<std::string> locations = job.input.locations;
  if (includes_output) locations.push_back(run.get_output_location());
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

}  // namespace spotps::submit
