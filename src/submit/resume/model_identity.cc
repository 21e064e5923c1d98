#include "submit/resume/model_identity.h"

#include <fmt/ranges.h>

#include <array>
#include <map>

#include "base/hash.h"
#include "data/input_files.h"
#include "submit/planning/job_settings.h"
#include "submit/resume/input_check.h"
#include "submit/resume/url_contents.h"

namespace spotps::submit {
namespace {

constexpr const char* kOptionsSetting = "options-fingerprint";
constexpr const char* kInputSetting = "input-fingerprint";
// Models of releases before 0.4.0 lack these three, and those of list_url_settings.
constexpr const char* kWorkerCommandSetting = "details-fingerprint";
constexpr const char* kLocalContentSetting = "local-content-fingerprint";
constexpr const char* kUnversionedUrlsSetting = "unversioned-url-fingerprint";
// The jobs that a restored one continues, each between spaces.
constexpr const char* kPreviousJobsSetting = "previous-job-ids";
// Precedes the names of the input fingerprints of the job's last resume, if they differ.
constexpr std::string_view kResumePrefix = "resume-";

using Fingerprints = std::map<std::string, std::string>;

// Returns the settings whose names start with prefix, without it.
Fingerprints select_fingerprints(const pb::ModelMetadata& metadata, std::string_view prefix) {
  Fingerprints fingerprints;
  for (const auto& [name, value] : metadata.job_settings()) {
    if (name.starts_with(prefix)) fingerprints[name.substr(prefix.size())] = value;
  }
  return fingerprints;
}

std::string format_hash(uint64_t hash) { return fmt::format("{:016x}", hash); }

struct InputListing {
  explicit InputListing(const std::vector<pb::InputFile>& files) {
    for (const pb::InputFile& file : files) {
      hash = base::hash_bytes(fmt::format("{} {} {}", normalize_location(file.location()),
                                          file.byte_count(), file.version()),
                              hash);
      if (data::lacks_version(file)) unversioned_urls.push_back(file.location());
      if (!object_store::is_url(file.location()) && file.byte_count() > 0) {
        local_files.push_back(file);
      }
    }
  }

  uint64_t hash = 0;
  std::vector<std::string> unversioned_urls;
  std::vector<pb::InputFile> local_files;
};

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
  return format_hash(hash);
}

// Returns {setting name, locations}. One option's URLs may expire while the other's are renewed.
auto list_url_settings(const SubmitterOptions& run) {
  return std::array{std::pair("data-url-fingerprints", &run.command_identity.input_locations),
                    std::pair("validation-url-fingerprints", &run.validation_paths)};
}

// Other queries that answer with the same contents are signatures of an unknown scheme.
bool has_recorded_urls(const SubmitterOptions& run, const Fingerprints& fingerprints) {
  return std::ranges::all_of(list_url_settings(run), [&](const auto& url_setting) {
    const auto& [name, locations] = url_setting;
    const std::vector<std::string> urls = select_urls_with_queries(*locations);
    const auto entry = fingerprints.find(name);
    if (entry == fingerprints.end()) return urls.empty();
    return entry->second.starts_with(compute_url_fingerprint(*locations, {})) ||
           entry->second.ends_with(
               compute_url_fingerprint(*locations, hash_readable_urls(urls, run.stop_token)));
  });
}

// A local file's time, unlike an ETag, can stay the same when its bytes change.
Result<bool> has_recorded_input(const SubmitterOptions& run, const Fingerprints& settings) {
  if (!settings.contains(kInputSetting)) return false;
  ASSIGN_OR_RETURN(const auto files,
                   list_input({.locations = run.command_identity.input_locations}, run));
  const InputListing listing(files);
  if (settings.at(kInputSetting) != format_hash(listing.hash)) return false;
  if (settings.contains(kLocalContentSetting)) {
    ASSIGN_OR_RETURN(const uint64_t hash,
                     data::hash_local_files(listing.local_files, {}, run.stop_token));
    if (settings.at(kLocalContentSetting) != format_hash(hash)) return false;
  }
  const std::vector<std::string>& urls = listing.unversioned_urls;
  return !settings.contains(kUnversionedUrlsSetting) ||
         settings.at(kUnversionedUrlsSetting) ==
             compute_url_fingerprint(urls, hash_readable_urls(urls, run.stop_token));
}

Fingerprints compute_input_fingerprints(const SubmitterOptions& run,
                                        const std::vector<pb::InputFile>& listed_files,
                                        const pb::Workload& workload) {
  UrlHashes recorded_hashes;
  for (const pb::InputFile* file : list_recorded_files(workload)) {
    if (file->url_content_hash() != 0) recorded_hashes[file->location()] = file->url_content_hash();
  }
  const auto hash_urls = [&](std::vector<std::string> urls) {
    std::erase_if(urls, [&](const std::string& url) { return recorded_hashes.contains(url); });
    UrlHashes hashes = hash_readable_urls(urls, run.stop_token);
    hashes.insert(recorded_hashes.begin(), recorded_hashes.end());
    return hashes;
  };
  const InputListing listing(listed_files);
  Fingerprints fingerprints;
  fingerprints[kInputSetting] = format_hash(listing.hash);
  for (const auto& [name, locations] : list_url_settings(run)) {
    const std::vector<std::string> urls = select_urls_with_queries(*locations);
    if (urls.empty()) continue;
    fingerprints[name] = fmt::format("{} {}", compute_url_fingerprint(*locations, {}),
                                     compute_url_fingerprint(*locations, hash_urls(urls)));
  }
  if (const std::vector<std::string>& urls = listing.unversioned_urls; !urls.empty()) {
    fingerprints[kUnversionedUrlsSetting] = compute_url_fingerprint(urls, hash_urls(urls));
  }
  if (listing.local_files.empty()) return fingerprints;
  const Result<uint64_t> hash =
      data::hash_local_files(listing.local_files, workload.manifest(), run.stop_token);
  // A file that has just been deleted must not block the job.
  fingerprints[kLocalContentSetting] = hash.ok() ? format_hash(*hash) : "unknown";
  return fingerprints;
}

uint64_t compute_options_fingerprint(const JobOptions& job, const SubmitterOptions& run) {
  uint64_t hash = compute_command_fingerprint(job, run);
  for (const auto& [name, value] : describe_job_settings(job, {})) {
    hash = base::hash_bytes(value, base::hash_bytes(name, hash));
  }
  for (const std::string& location : run.validation_paths) {
    hash = base::hash_bytes(normalize_location(location), hash);
  }
  const QualityLimits& limits = run.quality_limits;
  hash += limits.publishes_inconclusive;
  return base::hash_bytes(fmt::format("{} {} {} {}", limits.max_validation_loss.value_or(-1),
                                      limits.max_calibration_error.value_or(-1),
                                      limits.max_loss_growth, limits.max_regression),
                          hash);
}

// Returns why the model may be of another input than run's, or "".
Result<std::string> describe_other_input(const SubmitterOptions& run,
                                         const pb::ModelMetadata& metadata) {
  const CommandIdentity& identity = run.command_identity;
  const auto& settings = metadata.job_settings();
  if (!settings.contains(kWorkerCommandSetting)) {
    if (!identity.worker_command.empty() ||
        std::ranges::any_of(identity.input_locations, is_http_url)) {
      return std::string("its release has recorded neither --worker-command nor a URL's query");
    }
  } else if (!has_worker_command(identity, metadata)) {
    return std::string("its command had another --worker-command");
  }
  std::string reason = "its command had a URL with another query";
  for (const std::string_view prefix : {std::string_view(), kResumePrefix}) {
    const Fingerprints fingerprints = select_fingerprints(metadata, prefix);
    if (fingerprints.empty()) continue;
    if (settings.contains(kWorkerCommandSetting) && !has_recorded_urls(run, fingerprints)) continue;
    ASSIGN_OR_RETURN(const bool has_same_input, has_recorded_input(run, fingerprints));
    if (has_same_input) return std::string();
    reason = "files of --data have been added, changed or removed since its job was submitted";
  }
  return reason;
}

}  // namespace

Result<CommandIdentity> identify_command(const JobOptions& job, const SubmitterOptions& run,
                                         const std::string& worker_command) {
  RETURN_IF_ERROR(validate_job_options(job).status());
  return CommandIdentity{.options_fingerprint = format_hash(compute_options_fingerprint(job, run)),
                         .worker_command = worker_command,
                         .command_fingerprint = compute_command_fingerprint(job, run),
                         .input_locations = job.input.locations};
}

void record_input_fingerprints(const SubmitterOptions& run,
                               const std::vector<pb::InputFile>& listed_files,
                               const pb::Workload& workload, pb::JobSpec& spec) {
  const Fingerprints fingerprints = compute_input_fingerprints(run, listed_files, workload);
  spec.mutable_submission()->mutable_input_fingerprints()->insert(fingerprints.begin(),
                                                                  fingerprints.end());
}

void record_resume_fingerprints(const SubmitterOptions& run,
                                const std::vector<pb::InputFile>& listed_files,
                                const pb::Workload& workload, pb::JobSpec& spec) {
  auto& recorded = *spec.mutable_submission()->mutable_input_fingerprints();
  Fingerprints submitted(recorded.begin(), recorded.end());
  std::erase_if(submitted,
                [](const auto& entry) { return entry.first.starts_with(kResumePrefix); });
  recorded = {submitted.begin(), submitted.end()};
  const Fingerprints fingerprints = compute_input_fingerprints(run, listed_files, workload);
  if (fingerprints == submitted) return;
  for (const auto& [name, value] : fingerprints)
    recorded[std::string(kResumePrefix) + name] = value;
}

void store_worker_command(const CommandIdentity& identity, pb::ModelMetadata& metadata) {
  (*metadata.mutable_job_settings())[kWorkerCommandSetting] =
      format_hash(base::hash_bytes(identity.worker_command));
}

bool has_worker_command(const CommandIdentity& identity, const pb::ModelMetadata& metadata) {
  const auto entry = metadata.job_settings().find(kWorkerCommandSetting);
  return entry != metadata.job_settings().end() &&
         entry->second == format_hash(base::hash_bytes(identity.worker_command));
}

void store_model_identity(const CommandIdentity& identity, const pb::JobSpec& spec,
                          pb::ModelMetadata& metadata) {
  auto& settings = *metadata.mutable_job_settings();
  for (const auto& [name, value] : spec.submission().input_fingerprints()) settings[name] = value;
  settings[kOptionsSetting] = identity.options_fingerprint;
  store_worker_command(identity, metadata);
  if (spec.has_restore()) {
    settings[kPreviousJobsSetting] =
        fmt::format(" {} ", fmt::join(spec.restore().previous_job_ids(), " "));
  }
}

Status check_model_identity(const SubmitterOptions& run, const pb::ModelMetadata& metadata,
                            const std::string& model_location) {
  const auto& settings = metadata.job_settings();
  const auto make_refusal = [&](std::string_view reason, std::string_view alternative = "") {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} already exists, and {}; choose another --output{}", model_location,
                      reason, alternative);
  };
  if (!settings.contains(kOptionsSetting)) return make_refusal("does not record its command");
  if (settings.at(kOptionsSetting) != run.command_identity.options_fingerprint) {
    return make_refusal("its command had other options");
  }
  if (run.job_id == metadata.job_id()) return {};
  if (run.job_id != 0) {
    if (settings.contains(kPreviousJobsSetting) &&
        settings.at(kPreviousJobsSetting).find(fmt::format(" {} ", run.job_id)) !=
            std::string::npos) {
      return {};
    }
    return make_refusal(fmt::format("is of job {}, not {}", metadata.job_id(), run.job_id));
  }
  ASSIGN_OR_RETURN(const std::string reason, describe_other_input(run, metadata));
  if (reason.empty()) return {};
  return make_refusal(reason,
                      fmt::format(", or add --job-id {} to accept that model", metadata.job_id()));
}

}  // namespace spotps::submit
