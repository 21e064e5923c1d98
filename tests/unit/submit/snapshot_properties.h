#pragma once

#include <string>
#include <string_view>

#include "submit/snapshots/snapshot_files.h"

namespace spotps::submit {

// A snapshot with admitted and unadmitted rows, and with units beyond its first open clock.
class ExampleSnapshot {
 public:
  explicit ExampleSnapshot(std::string directory);

  // Reads and verifies it.
  Result<pb::JobSpec> read_job() const;

  // Interprets bytes as a change of a file, or of the job or the history with matching checksums.
  // Aborts if a changed file gives another job, or if a job that is read cannot be created.
  void check_mutation(std::string_view bytes);

 private:
  void check_changed_contents(const SnapshotContents& contents);

  const std::string directory_path_;
  const std::unique_ptr<object_store::Directory> directory_;
  SnapshotContents contents_;
};

}  // namespace spotps::submit
