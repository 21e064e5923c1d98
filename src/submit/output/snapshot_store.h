#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "object_store/directory.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// The directory of the snapshots in --output.
inline constexpr const char* kSnapshotsName = "snapshots";

// Judges only by the path.
bool is_snapshot_directory(const std::string& location);

// A directory OUTPUT/snapshots/NAME.
struct SnapshotEntry {
  std::string name;
  uint64_t sequence_number = 0;  // Above those of all entries that existed at its creation.
  uint64_t job_id = 0;
  bool is_complete = false;                 // It has model.json.
  bool is_restored = false;                 // See mark_restored.
  std::vector<uint64_t> successor_job_ids;  // See add_successor.
};

// Returns whether the job of spec has written entry, or has replaced the job that did.
bool is_snapshot_of_job(const SnapshotEntry& entry, const pb::JobSpec& spec);

// Returns the name of the snapshot that the job of spec restores.
std::string get_restored_name(const pb::JobSpec& spec);

// The snapshots in --output. Other files in their parent directory are the user's.
class SnapshotStore {
 public:
  // Performs no I/O.
  explicit SnapshotStore(const SubmitterOptions& options);

  const object_store::RetryPolicy& get_retry_policy() const { return retry_; }
  std::string locate_snapshot(const std::string& name) const;

  // Returns the newest first.
  Result<std::vector<SnapshotEntry>> list_snapshots() const;

  // Returns the name of a new, empty directory.
  Result<std::string> create_snapshot(uint64_t sequence_number, uint64_t job_id) const;

  // Tells the snapshot's own job, which may still run on another cluster, not to replace it.
  // Returns kNotFound if that job has already removed it.
  Status mark_restored(const std::string& name) const;

  // Records that the job job_id continues the snapshot, in a log that its own job may never see.
  Status add_successor(const std::string& name, uint64_t job_id) const;
  Status remove_successor(const std::string& name, uint64_t job_id) const;

  // Removes model.json first, so that an interruption leaves an incomplete snapshot.
  Status remove_snapshot(const std::string& name) const;

  // For the end of a job. Logs a warning after an error.
  void remove_snapshots(absl::FunctionRef<bool(const SnapshotEntry&)> is_selected) const;

 private:
  Result<std::unique_ptr<object_store::Directory>> open_snapshot(const std::string& name) const;

  // Both return paths relative to location_.
  Result<std::vector<std::string>> list_local_paths() const;
  Result<std::vector<std::string>> list_remote_paths() const;

  const bool is_local_;
  const std::string location_;
  const object_store::RetryPolicy retry_;
};

// For an output with a model, to which no other job can publish.
void remove_all_snapshots(const SubmitterOptions& options);

}  // namespace spotps::submit
