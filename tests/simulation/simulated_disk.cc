#include "simulation/simulated_disk.h"

#include <cstring>
#include <set>
#include <utility>

namespace spotps::simulation {
namespace {

constexpr size_t kSectorBytes = 512;

std::string get_parent(const std::string& path) { return path.substr(0, path.rfind('/')); }

Status make_not_found_error(const std::string& path) {
  return make_error(ErrorCode::kNotFound, "{} does not exist", path);
}

class SimulatedFile final : public base::File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<SimulatedDisk::Inode> inode)
      : disk_(disk), inode_(std::move(inode)) {}

  Result<uint64_t> get_size() override { return inode_->contents.size(); }

  Status read_at(uint64_t offset, std::span<std::byte> bytes) override {
    if (bytes.empty()) return {};
    if (offset + bytes.size() > inode_->contents.size()) {
      return make_error(ErrorCode::kDataLoss, "the file ends before byte {}",
                        offset + bytes.size());
    }
    disk_.account_read();
    std::memcpy(bytes.data(), inode_->contents.data() + offset, bytes.size());
    return {};
  }

  Status write_at(uint64_t offset, std::span<const std::byte> bytes) override {
    RETURN_IF_ERROR(disk_.begin_modification());
    if (bytes.empty()) return {};
    disk_.account_write(bytes.size());
    if (offset + bytes.size() > inode_->contents.size()) {
      inode_->contents.resize(offset + bytes.size());
      disk_.check_capacity();
    }
    std::memcpy(inode_->contents.data() + offset, bytes.data(), bytes.size());
    return {};
  }

  Status truncate(uint64_t size) override {
    RETURN_IF_ERROR(disk_.begin_modification());
    inode_->contents.resize(size);
    return {};
  }

  Status sync() override {
    RETURN_IF_ERROR(disk_.begin_modification());
    inode_->synced_contents = inode_->contents;
    return {};
  }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<SimulatedDisk::Inode> inode_;
};

}  // namespace

Result<std::unique_ptr<base::File>> SimulatedDisk::open_file(const std::string& path,
                                                             base::OpenMode mode) {
  if (mode == base::OpenMode::kCreate) {
    RETURN_IF_ERROR(begin_modification());
    if (!entries_.contains(get_parent(path))) return make_not_found_error(get_parent(path));
    if (!entries_.contains(path)) {
      record_change({get_parent(path), {{path, std::make_shared<Inode>()}}});
    }
    entries_.at(path)->contents.clear();
  }
  if (!entries_.contains(path)) return make_not_found_error(path);
  return std::make_unique<SimulatedFile>(*this, entries_.at(path));
}

// The same steps as in the POSIX file system.
Status SimulatedDisk::create_directories(const std::string& path) {
  if (path.empty()) return {};
  if (!entries_.contains(path)) {
    RETURN_IF_ERROR(create_directories(get_parent(path)));
    RETURN_IF_ERROR(begin_modification());
    record_change({get_parent(path), {{path, std::shared_ptr<Inode>()}}});
  }
  return sync_directory(get_parent(path));
}

Result<std::vector<std::string>> SimulatedDisk::list_directory(const std::string& path) {
  if (!entries_.contains(path)) return make_not_found_error(path);
  if (entries_.at(path)) return make_error(ErrorCode::kIoError, "{} is not a directory", path);
  std::vector<std::string> names;
  for (const std::string& entry : list_tree(path)) {
    if (get_parent(entry) == path) names.push_back(entry.substr(path.size() + 1));
  }
  return names;
}

Status SimulatedDisk::rename_path(const std::string& source, const std::string& target) {
  RETURN_IF_ERROR(begin_modification());
  if (!entries_.contains(source)) return make_not_found_error(source);
  DirectoryChange change{get_parent(target)};
  for (const std::string& entry : list_tree(source)) {
    change.entries[entry] = std::nullopt;
    change.entries[target + entry.substr(source.size())] = entries_.at(entry);
  }
  record_change(std::move(change));
  return {};
}

Status SimulatedDisk::remove_path(const std::string& path) {
  const std::vector<std::string> tree = list_tree(path);
  for (auto entry = tree.rbegin(); entry != tree.rend(); ++entry) {
    RETURN_IF_ERROR(begin_modification());
    record_change({get_parent(path), {{*entry, std::nullopt}}});
  }
  return {};
}

Result<base::DiskSpace> SimulatedDisk::measure_disk_space(const std::string& directory) {
  base::DiskSpace space{.free_bytes = capacity_bytes_};
  for (const auto& [path, inode] : entries_) {
    if (!inode) continue;
    space.free_bytes -= std::min<uint64_t>(space.free_bytes, inode->contents.size());
    if (get_parent(path) == directory) space.used_bytes += inode->contents.size();
  }
  return space;
}

void SimulatedDisk::check_capacity() {
  uint64_t used_bytes = 0;
  for (const auto& [path, inode] : entries_) used_bytes += inode ? inode->contents.size() : 0;
  if (used_bytes <= capacity_bytes_) return;
  simulator_.report_violation(
      fmt::format("a server has written {} bytes to a disk of {}", used_bytes, capacity_bytes_));
}

Status SimulatedDisk::sync_directory(const std::string& path) {
  RETURN_IF_ERROR(begin_modification());
  for (DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (change.directory == path) {
      apply_change(change, synced_entries_);
    } else {
      unsynced_changes_.push_back(std::move(change));
    }
  }
  return {};
}

void SimulatedDisk::lose_power() {
  std::set<std::string> stopped_directories;
  for (const DirectoryChange& change : unsynced_changes_) {
    if (simulator_.draw_boolean(0.4)) stopped_directories.insert(change.directory);
    if (!stopped_directories.contains(change.directory)) apply_change(change, synced_entries_);
  }
  Entries surviving;
  for (const auto& [path, inode] : synced_entries_) {
    if (!get_parent(path).empty() && !surviving.contains(get_parent(path))) continue;
    if (inode) tear_unsynced_writes(*inode);
    surviving[path] = inode;
  }
  replace_entries(std::move(surviving));
}

SimulatedDisk::Entries SimulatedDisk::copy_entries() const {
  Entries copy;
  for (const auto& [path, inode] : entries_) {
    copy[path] = inode ? std::make_shared<Inode>(Inode{inode->contents, inode->contents}) : nullptr;
  }
  return copy;
}

void SimulatedDisk::replace_entries(Entries entries) {
  entries_ = synced_entries_ = std::move(entries);
  unsynced_changes_.clear();
}

void SimulatedDisk::schedule_crash(uint64_t operation_count, base::Task crash) {
  operations_until_crash_ = operation_count;
  crash_ = std::move(crash);
}

void SimulatedDisk::cancel_crash() { operations_until_crash_.reset(); }

void SimulatedDisk::account_write(uint64_t byte_count) {
  written_bytes += byte_count;
  if (std::isinf(write_bytes_per_second)) return;
  *idle_time_ = std::max(*idle_time_, simulator_.now()) +
                base::from_seconds(byte_count / write_bytes_per_second);
  simulator_.blocked_duration = *idle_time_ - simulator_.now();
}

Status SimulatedDisk::begin_modification() {
  if (!operations_until_crash_) return {};
  if (*operations_until_crash_ > 0) {
    if (--*operations_until_crash_ > 0) return {};
    crash_();
  }
  return {ErrorCode::kIoError, "the machine has crashed"};
}

void SimulatedDisk::apply_change(const DirectoryChange& change, Entries& entries) {
  for (const auto& [path, inode] : change.entries) {
    if (inode) {
      entries[path] = *inode;
    } else {
      entries.erase(path);
    }
  }
}

void SimulatedDisk::record_change(DirectoryChange change) {
  apply_change(change, entries_);
  unsynced_changes_.push_back(std::move(change));
}

std::vector<std::string> SimulatedDisk::list_tree(const std::string& path) const {
  std::vector<std::string> tree;
  if (entries_.contains(path)) tree.push_back(path);
  const std::string prefix = path + "/";
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    tree.push_back(entry->first);
  }
  return tree;
}

void SimulatedDisk::tear_unsynced_writes(Inode& inode) {
  std::string& result = inode.synced_contents;
  if (result != inode.contents && simulator_.draw_boolean(0.5)) {
    const auto [low, high] = std::minmax({result.size(), inode.contents.size()});
    result.resize(simulator_.draw_boolean(0.5) ? inode.contents.size()
                                               : simulator_.draw_integer(low, high));
    const size_t common_size = std::min(result.size(), inode.contents.size());
    for (size_t offset = 0; offset < common_size; offset += kSectorBytes) {
      const size_t size = std::min(kSectorBytes, common_size - offset);
      if (simulator_.draw_boolean(0.6)) result.replace(offset, size, inode.contents, offset, size);
    }
  }
  inode.contents = result;
}

}  // namespace spotps::simulation
