#include "submit/output/snapshot_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "base/file_system.h"
#include "base/ordered_tasks.h"
#include "base/random.h"
#include "base/step_timer.h"
#include "models/store/stored_model.h"
#include "object_store/remote_files.h"
#include "protocol/restored_job.h"
#include "submit/planning/job_command.h"

namespace spotps::submit {
namespace {

constexpr const char* kRestoreMarkerName = "restored";
constexpr const char* kSuccessorMarkerPrefix = "restored-by-job";

std::string format_successor_name(uint64_t job_id) {
  return fmt::format("{}{}", kSuccessorMarkerPrefix, job_id);
}

// The nonce separates the snapshots of two submitters of one job.
std::string format_name(uint64_t sequence_number, uint64_t job_id, uint32_t nonce) {
  return fmt::format("{:08}-job{}-{:08x}", sequence_number, job_id, nonce);
}

std::optional<SnapshotEntry> parse_name(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '-');
  SnapshotEntry entry{.name = name};
  uint32_t nonce = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &entry.sequence_number) ||
      !fields[1].starts_with("job") || !absl::SimpleAtoi(fields[1].substr(3), &entry.job_id) ||
      !absl::SimpleHexAtoi(fields[2], &nonce) ||
      format_name(entry.sequence_number, entry.job_id, nonce) != name) {
    return std::nullopt;
  }
  return entry;
}

// A path that is absent, or is no directory, has none.
Result<std::vector<std::string>> list_local_names(const std::string& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (!std::filesystem::status_known(status)) {
    return make_error(ErrorCode::kIoError, "cannot stat {}: {}", path, error.message());
  }
  if (!std::filesystem::is_directory(status)) return std::vector<std::string>();
  auto names = base::get_posix_file_system().list_directory(path);
  if (names.status().code() == ErrorCode::kNotFound) return std::vector<std::string>();
  return names;
}

}  // namespace

bool is_snapshot_directory(const std::string& location) {
  const std::filesystem::path path(location);
  return path.parent_path().filename() == kSnapshotsName && parse_name(path.filename());
}

bool is_snapshot_of_job(const SnapshotEntry& entry, const pb::JobSpec& spec) {
  return entry.job_id == spec.job_id() || protocol::is_successor_of(spec, entry.job_id);
}

std::string get_restored_name(const pb::JobSpec& spec) {
  return std::filesystem::path(spec.restore().location()).filename();
}

SnapshotStore::SnapshotStore(const SubmitterOptions& options)
    : is_local_(options.output_url.empty()),
      location_(object_store::join_location(resolve_links(options.get_output_location()),
                                            kSnapshotsName)),
      retry_{std::chrono::duration_cast<std::chrono::milliseconds>(options.outage_timeout),
             options.stop_token} {}

std::string SnapshotStore::locate_snapshot(const std::string& name) const {
  return object_store::join_location(location_, name);
}

Result<std::vector<std::string>> SnapshotStore::list_local_paths() const {
  std::vector<std::string> paths;
  ASSIGN_OR_RETURN(const auto names, list_local_names(location_));
  for (const std::string& name : names) {
    if (!parse_name(name)) continue;
    paths.push_back(name);
    ASSIGN_OR_RETURN(const auto file_names, list_local_names(locate_snapshot(name)));
    for (const std::string& file_name : file_names) {
      paths.push_back(object_store::join_location(name, file_name));
    }
  }
  return paths;
}

Result<std::vector<std::string>> SnapshotStore::list_remote_paths() const {
  const std::string prefix = locate_snapshot("");
  ASSIGN_OR_RETURN(const auto files, object_store::list_s3_prefix(prefix, retry_));
  std::vector<std::string> paths;
  for (const object_store::FileInfo& file : files) {
    if (file.location.starts_with(prefix)) paths.push_back(file.location.substr(prefix.size()));
  }
  return paths;
}

Result<std::vector<SnapshotEntry>> SnapshotStore::list_snapshots() const {
  ASSIGN_OR_RETURN(const auto paths, is_local_ ? list_local_paths() : list_remote_paths());
  std::map<std::string, SnapshotEntry, std::greater<>> entries_by_name;
  for (const std::string& path : paths) {
    const std::string name = path.substr(0, path.find('/'));
    const std::optional<SnapshotEntry> new_entry = parse_name(name);
    if (!new_entry) continue;
    SnapshotEntry& entry = entries_by_name.try_emplace(name, *new_entry).first->second;
    entry.is_complete |= path == object_store::join_location(name, models::kManifestName);
    entry.is_restored |= path == object_store::join_location(name, kRestoreMarkerName);
    const std::string prefix = object_store::join_location(name, kSuccessorMarkerPrefix);
    if (uint64_t job_id = 0;
        path.starts_with(prefix) && absl::SimpleAtoi(path.substr(prefix.size()), &job_id)) {
      entry.successor_job_ids.push_back(job_id);
    }
  }
  std::vector<SnapshotEntry> entries;
  entries.reserve(entries_by_name.size());
  for (auto& [name, entry] : entries_by_name) entries.push_back(std::move(entry));
  return entries;
}

Result<std::unique_ptr<object_store::Directory>> SnapshotStore::open_snapshot(
    const std::string& name) const {
  return object_store::open_directory(locate_snapshot(name), retry_);
}

Status SnapshotStore::mark_restored(const std::string& name) const {
  ASSIGN_OR_RETURN(const auto directory, open_snapshot(name));
  RETURN_IF_ERROR(directory->write_file(kRestoreMarkerName, ""));
  return directory->get_file_size(models::kManifestName).status();
}

Status SnapshotStore::add_successor(const std::string& name, uint64_t job_id) const {
  ASSIGN_OR_RETURN(const auto directory, open_snapshot(name));
  return directory->write_file(format_successor_name(job_id), "");
}

Status SnapshotStore::remove_successor(const std::string& name, uint64_t job_id) const {
  ASSIGN_OR_RETURN(const auto directory, open_snapshot(name));
  return directory->remove_file(format_successor_name(job_id));
}

Result<std::string> SnapshotStore::create_snapshot(uint64_t sequence_number,
                                                   uint64_t job_id) const {
  std::string name =
      format_name(sequence_number, job_id, static_cast<uint32_t>(base::generate_system_random()));
  if (is_local_) {
    RETURN_IF_ERROR(base::get_posix_file_system().create_directories(locate_snapshot(name)));
  }
  return name;
}

Status SnapshotStore::remove_snapshot(const std::string& name) const {
  ASSIGN_OR_RETURN(const auto directory, open_snapshot(name));
  RETURN_IF_ERROR(directory->remove_file(models::kManifestName));
  if (is_local_) return base::get_posix_file_system().remove_path(locate_snapshot(name));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory->list_names());
  return base::run_parallel_tasks(names.size(), base::kIoThreadCount, [&](uint64_t index) {
    return directory->remove_file(names[index]);
  });
}

void SnapshotStore::remove_snapshots(
    absl::FunctionRef<bool(const SnapshotEntry&)> is_selected) const {
  const auto remove_selected = [&]() -> Status {
    ASSIGN_OR_RETURN(std::vector<SnapshotEntry> entries, list_snapshots());
    std::erase_if(entries, std::not_fn(is_selected));
    return base::run_parallel_tasks(entries.size(), base::kIoThreadCount, [&](uint64_t index) {
      return remove_snapshot(entries[index].name);
    });
  };
  if (const Status status = remove_selected(); !status.ok()) {
    spdlog::warn("snapshots may remain in {}: {}", location_, status.message());
  }
  if (is_local_) ::rmdir(location_.c_str());  // It removes only an empty directory.
}

void remove_all_snapshots(const SubmitterOptions& options) {
  const base::StepTimer timer("removing snapshots");
  SnapshotStore(options).remove_snapshots([](const SnapshotEntry&) { return true; });
}

}  // namespace spotps::submit
