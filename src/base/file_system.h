#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"

namespace spotps::base {

// An open file. Calls block. Error messages name the path.
class File {
 public:
  virtual ~File() = default;

  virtual Result<uint64_t> get_size() = 0;

  // Fills bytes from offset. Returns kDataLoss if the file ends first.
  virtual Status read_at(uint64_t offset, std::span<std::byte> bytes) = 0;

  // The data can be lost in a crash, wholly or partly, until sync returns.
  virtual Status write_at(uint64_t offset, std::span<const std::byte> bytes) = 0;

  // Discards the bytes from size on. A crash can undo that until sync returns.
  virtual Status truncate(uint64_t size) = 0;

  // fdatasync.
  virtual Status sync() = 0;

  // Starts to write the cached data to the disk, so that sync takes less time.
  virtual void start_writeback() {}

  // Switches to O_DIRECT where the file system has it. From then on, every offset, size and address
  // must be a multiple of 4096.
  virtual void bypass_page_cache() {}
};

enum class OpenMode {
  kRead,
  kCreate,  // Read and write; truncates an existing file.
  kUpdate,  // Read and write; the file must exist.
};

struct DiskSpace {
  uint64_t used_bytes = 0;  // By the files directly in a directory.
  // In its file system, for an unprivileged user. INT64_MAX if the file system reports no size.
  uint64_t free_bytes = 0;
};

// Blocking, thread-safe file operations. A creation, rename or removal can be undone by a crash
// until sync_directory returns for the parent directory.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;

  // Creates path and its missing parents durably, also if an interrupted call has created some.
  virtual Status create_directories(const std::string& path) = 0;

  // Returns the entries' names, sorted.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;

  virtual Status rename_path(const std::string& source, const std::string& target) = 0;

  // Removes a file or a directory tree. Succeeds if path does not exist.
  virtual Status remove_path(const std::string& path) = 0;

  virtual Status sync_directory(const std::string& path) = 0;

  // Files that are renamed or removed during the call may be omitted or counted twice.
  virtual Result<DiskSpace> measure_disk_space(const std::string& directory) = 0;

  Result<std::string> read_file(const std::string& path);

  // Replaces path durably; a crash leaves the old or the new contents.
  Status write_file_atomically(const std::string& path, std::string_view contents);
};

FileSystem& get_posix_file_system();

// As write_file_atomically of the POSIX file system, for contents that only the owner may read.
Status write_private_file(const std::string& path, std::string_view contents);

}  // namespace spotps::base
