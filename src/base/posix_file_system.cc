#include "base/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <thread>

#include "base/background_threads.h"
#include "base/file_progress.h"

namespace spotps::base {
namespace {

Status convert_error(std::error_code error, std::string_view action, const std::string& path) {
  if (!error) return {};
  errno = error.value();
  return make_errno_error(action, path);
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  ~PosixFile() override { count_file_call(::close(descriptor_)); }

  Result<uint64_t> get_size() override {
    struct stat attributes {};
    if (count_file_call(::fstat(descriptor_, &attributes)) != 0)
      return make_errno_error("stat", path_);
    return static_cast<uint64_t>(attributes.st_size);
  }

  Status read_at(uint64_t offset, std::span<std::byte> bytes) override {
    while (!bytes.empty()) {
      const ssize_t count =
          count_file_call(::pread(descriptor_, bytes.data(), bytes.size(), offset));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_errno_error("read", path_);
      if (count == 0) {
        return make_error(ErrorCode::kDataLoss, "{} ends at byte {}; expected {} more bytes", path_,
                          offset, bytes.size());
      }
      offset += count;
      bytes = bytes.subspan(count);
    }
    return {};
  }

  Status write_at(uint64_t offset, std::span<const std::byte> bytes) override {
    while (!bytes.empty()) {
      const ssize_t count =
          count_file_call(::pwrite(descriptor_, bytes.data(), bytes.size(), offset));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_errno_error("write", path_);
      offset += count;
      bytes = bytes.subspan(count);
    }
    return {};
  }

  Status truncate(uint64_t size) override {
    return count_file_call(::ftruncate(descriptor_, static_cast<off_t>(size))) == 0
               ? Status()
               : make_errno_error("truncate", path_);
  }

  Status sync() override {
    return count_file_call(::fdatasync(descriptor_)) == 0 ? Status()
                                                          : make_errno_error("fdatasync", path_);
  }

  void start_writeback() override {
    count_file_call(::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE));
  }

  void bypass_page_cache() override { ::fcntl(descriptor_, F_SETFL, O_DIRECT); }

 private:
  int descriptor_;
  std::string path_;
};

int get_open_flags(OpenMode mode) {
  switch (mode) {
    case OpenMode::kRead:
      return O_RDONLY;
    case OpenMode::kCreate:
      return O_RDWR | O_CREAT | O_TRUNC;
    case OpenMode::kUpdate:
      return O_RDWR;
  }
  return O_RDONLY;
}

// Freeing a large file's blocks takes tens of milliseconds, mostly in waits for the disk. Errors
// are left for the removal of the directory to report.
void remove_files_in_parallel(const std::string& directory) {
  constexpr size_t kThreadCount = 16;
  std::error_code error;
  if (!std::filesystem::is_directory(std::filesystem::symlink_status(directory, error))) return;
  std::vector<std::filesystem::path> paths;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  BackgroundThreads().run_in_parallel(paths.size(), kThreadCount, [&paths](size_t index) {
    count_file_call(::unlink(paths[index].c_str()));
  });
}

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(std::chrono::milliseconds descriptor_timeout)
      : descriptor_timeout_(descriptor_timeout) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    ASSIGN_OR_RETURN(const int descriptor, open_descriptor(path, get_open_flags(mode)));
    return std::make_unique<PosixFile>(descriptor, path);
  }

  Status create_directories(const std::string& path) override {
    std::error_code error;
    if (std::filesystem::is_directory(path, error)) {
      // A crash may have come between an earlier call's mkdir and its sync. That call needed these
      // permissions too.
      const std::string existing_parent = path + "/..";
      if (::access(existing_parent.c_str(), R_OK | W_OK) != 0) return {};
      return sync_directory(existing_parent);
    }
    std::string parent = std::filesystem::path(path).parent_path();
    if (parent.empty()) parent = ".";
    RETURN_IF_ERROR(create_directories(parent));
    count_file_call(std::filesystem::create_directory(path, error));
    RETURN_IF_ERROR(convert_error(error, "create directory", path));
    return sync_directory(parent);
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    RETURN_IF_ERROR(call_with_descriptor("list", path, [&](std::error_code& error) {
      names.clear();
      for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
           entry.increment(error)) {
        names.push_back(entry->path().filename());
      }
    }));
    std::sort(names.begin(), names.end());
    return names;
  }

  Status rename_path(const std::string& source, const std::string& target) override {
    if (count_file_call(::rename(source.c_str(), target.c_str())) == 0) return {};
    return make_errno_error("rename", source + " to " + target);
  }

  Status remove_path(const std::string& path) override {
    remove_files_in_parallel(path);
    return call_with_descriptor("remove", path, [&](std::error_code& error) {
      count_file_call(std::filesystem::remove_all(path, error));
    });
  }

  Status sync_directory(const std::string& path) override {
    ASSIGN_OR_RETURN(const int descriptor, open_descriptor(path, O_RDONLY | O_DIRECTORY));
    Status status =
        count_file_call(::fsync(descriptor)) == 0 ? Status() : make_errno_error("fsync", path);
    ::close(descriptor);
    return status;
  }

  Result<DiskSpace> measure_disk_space(const std::string& directory) override {
    std::error_code error;
    const std::filesystem::space_info sizes = std::filesystem::space(directory, error);
    RETURN_IF_ERROR(convert_error(error, "measure the free space of", directory));
    DiskSpace space{.free_bytes = INT64_MAX};
    // An unknown size is 0 in statfs, as on ramfs or an unlimited tmpfs, and -1 in space_info.
    if (sizes.capacity != 0) space.free_bytes = std::min(space.free_bytes, sizes.available);
    ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(directory));
    for (const std::string& name : names) {
      const uint64_t size = file_size(std::filesystem::path(directory) / name, error);
      if (!error) space.used_bytes += size;
    }
    return space;
  }

 private:
  // Repeats call while it fails for lack of a file descriptor, up to descriptor_timeout_.
  template <typename Call>
  Status call_with_descriptor(std::string_view action, const std::string& path, Call call) const {
    constexpr std::chrono::milliseconds kRetryInterval(10);
    for (std::chrono::milliseconds wait_time{};; wait_time += kRetryInterval) {
      std::error_code error;
      call(error);
      const bool lacks_descriptor = error == std::errc::too_many_files_open ||
                                    error == std::errc::too_many_files_open_in_system;
      if (!lacks_descriptor || wait_time >= descriptor_timeout_)
        return convert_error(error, action, path);
      std::this_thread::sleep_for(kRetryInterval);
    }
  }

  Result<int> open_descriptor(const std::string& path, int flags) const {
    int descriptor = -1;
    RETURN_IF_ERROR(call_with_descriptor("open", path, [&](std::error_code& error) {
      descriptor = count_file_call(::open(path.c_str(), flags | O_CLOEXEC, 0666));
      if (descriptor < 0) error.assign(errno, std::generic_category());
    }));
    return descriptor;
  }

  const std::chrono::milliseconds descriptor_timeout_;
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system(/*descriptor_timeout=*/{});
  return file_system;
}

std::unique_ptr<FileSystem> make_posix_file_system(std::chrono::milliseconds descriptor_timeout) {
  return std::make_unique<PosixFileSystem>(descriptor_timeout);
}

}  // namespace spotps::base
