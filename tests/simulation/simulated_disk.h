#pragma once

#include <cmath>
#include <map>
#include <optional>

#include "base/file_system.h"
#include "simulation/simulator.h"

namespace spotps::simulation {

// A file system in memory that tells synced from unsynced data and directory entries.
class SimulatedDisk final : public base::FileSystem {
 public:
  struct Inode {
    std::string contents;
    std::string synced_contents;
  };
  // Maps a path to its inode, or to null for a directory.
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  SimulatedDisk(Simulator& simulator, uint64_t capacity_bytes)
      : simulator_(simulator), capacity_bytes_(capacity_bytes) {}

  void add_capacity(uint64_t byte_count) { capacity_bytes_ += byte_count; }
  uint64_t get_capacity_bytes() const { return capacity_bytes_; }

  // Reports a violation if the files exceed the capacity.
  void check_capacity();

  Result<std::unique_ptr<base::File>> open_file(const std::string& path,
                                                base::OpenMode mode) override;
  Status create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename_path(const std::string& source, const std::string& target) override;
  Status remove_path(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<base::DiskSpace> measure_disk_space(const std::string& directory) override;

  // Keeps a random part of the unsynced sectors, and a prefix of each directory's unsynced changes.
  void lose_power();

  // Returns a deep copy, for replace_entries to restore later.
  Entries copy_entries() const;
  void replace_entries(Entries entries);

  // Calls crash in place of the operation_count-th next modification. That one and all later ones
  // fail until cancel_crash.
  void schedule_crash(uint64_t operation_count, base::Task crash);
  void cancel_crash();

  // Fails if a scheduled crash is due.
  Status begin_modification();

  // Makes the calling background task wait for this write, and for those before it.
  void account_write(uint64_t byte_count);

  // Makes the calling background task wait for read_latency.
  void account_read() { simulator_.blocked_duration += read_latency; }

  // Writes to this file system and to other then wait in one queue.
  void share_device(const SimulatedDisk& other) { idle_time_ = other.idle_time_; }

  double write_bytes_per_second = INFINITY;
  base::Duration read_latency{};
  uint64_t written_bytes = 0;

 private:
  // One atomic change; an entry without a value is removed.
  struct DirectoryChange {
    std::string directory;
    std::map<std::string, std::optional<std::shared_ptr<Inode>>> entries;
  };

  static void apply_change(const DirectoryChange& change, Entries& entries);
  void record_change(DirectoryChange change);
  std::vector<std::string> list_tree(const std::string& path) const;
  void tear_unsynced_writes(Inode& inode);

  Simulator& simulator_;
  uint64_t capacity_bytes_;
  Entries entries_;
  Entries synced_entries_;
  std::vector<DirectoryChange> unsynced_changes_;
  std::optional<uint64_t> operations_until_crash_;
  base::Task crash_;
  std::shared_ptr<base::TimePoint> idle_time_ = std::make_shared<base::TimePoint>();
};

}  // namespace spotps::simulation
