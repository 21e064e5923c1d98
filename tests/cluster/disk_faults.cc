// A library for LD_PRELOAD that gives one process a failing disk. While the directory
// $DISK_FAULT_DIRECTORY has a file named "hang", fdatasync blocks; with one named "hang-mount",
// fstatvfs does too; with one named "slow-mount", fstatvfs blocks and fdatasync in a directory
// "out" takes 2 s, or 8 s for a part of a model; while it has one named "full", pwrite fails with
// ENOSPC. With $JOB_DISK_BYTES, each job directory of a server behaves like a file system of that
// size, which is shared by the data directories in one parent directory if $JOB_DISK_IS_SHARED is
// set. With $JOB_DISK_IS_DEVICE, stat reports another device to each process.
// While a file DATA_DIRECTORY.speed exists, it holds the megabytes per second that the server
// with that data directory can write. Each fsync of a directory "out" writes the names that it
// has made durable to "out.synced". With $DISK_IS_BUFFERED, O_DIRECT and sync_file_range do
// nothing, so that a write stays in the page cache until it is synced. With $DISK_FAILS_ONE_READ,
// the first read of a whole page of a checkpoint fails with EIO. While the fault directory has a
// file named "hang-replay", reads of a whole page of the WAL block. With one named
// "hang-part-write" or "hang-part-unlink", that call blocks for a part of a model, and creates the
// file NAME.blocked.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <string>

namespace {

bool is_fault_active(const char* name) {
  const char* directory = std::getenv("DISK_FAULT_DIRECTORY");
  return directory != nullptr && access((std::string(directory) + "/" + name).c_str(), F_OK) == 0;
}

bool is_disk_buffered() { return std::getenv("DISK_IS_BUFFERED") != nullptr; }

void block_during_fault(const char* name) {
  constexpr useconds_t kPollIntervalMicroseconds = 10'000;
  while (is_fault_active(name)) usleep(kPollIntervalMicroseconds);
}

void block_call_for_part(const std::string& name, const std::filesystem::path& path) {
  if (path.extension() != ".npy" || !is_fault_active(name.c_str())) return;
  const std::ofstream marker(std::getenv("DISK_FAULT_DIRECTORY") + ("/" + name + ".blocked"));
  block_during_fault(name.c_str());
}

std::filesystem::path read_descriptor_path(int descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
}

uint64_t measure_files(const std::filesystem::path& directory) {
  uint64_t total_bytes = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const uint64_t size = entry.file_size(error);
    if (!error) total_bytes += size;
  }
  return total_bytes;
}

uint64_t get_free_bytes(const std::filesystem::path& directory) {
  const char* disk_bytes = std::getenv("JOB_DISK_BYTES");
  if (disk_bytes == nullptr || !directory.filename().string().starts_with("job-")) {
    return uint64_t{1} << 40;
  }
  uint64_t free_bytes = std::stoull(disk_bytes);
  if (std::getenv("JOB_DISK_IS_SHARED") == nullptr) {
    return free_bytes - std::min(free_bytes, measure_files(directory));
  }
  for (const auto& entry : std::filesystem::directory_iterator(directory / "../..")) {
    free_bytes -= std::min(free_bytes, measure_files(entry.path() / directory.filename()));
  }
  return free_bytes;
}

void delay_write(const std::filesystem::path& path, size_t size) {
  static std::mutex disk_mutex;
  double megabytes_per_second = 0;
  if (std::ifstream(path.parent_path().parent_path().concat(".speed")) >> megabytes_per_second) {
    const std::scoped_lock lock(disk_mutex);
    usleep(static_cast<useconds_t>(size / megabytes_per_second));
  }
}

bool exceeds_free_space(const std::filesystem::path& path, uint64_t end_offset) {
  std::error_code error;
  const uint64_t size = file_size(path, error);
  return !error && end_offset > size + get_free_bytes(path.parent_path());
}

}  // namespace

extern "C" int statvfs(const char* path, struct statvfs* result) noexcept {
  const uint64_t free_bytes = get_free_bytes(path);
  *result = {.f_frsize = 1, .f_blocks = INT64_MAX, .f_bfree = free_bytes, .f_bavail = free_bytes};
  return 0;
}

extern "C" int stat(const char* path, struct stat* result) noexcept {
  const int status = fstatat(AT_FDCWD, path, result, 0);
  if (status == 0 && std::getenv("JOB_DISK_IS_DEVICE") != nullptr) result->st_dev = getpid();
  return status;
}

extern "C" int fstatvfs(int /*descriptor*/, struct statvfs* result) noexcept {
  block_during_fault("hang-mount");
  block_during_fault("slow-mount");
  return statvfs("/", result);
}

extern "C" int fdatasync(int descriptor) {
  if (is_fault_active("slow-mount")) {
    const std::string path = read_descriptor_path(descriptor);
    if (path.find("/out/") != std::string::npos) {
      sleep(path.find("/model.partial/") == std::string::npos ? 2 : 8);
    }
  }
  block_during_fault("hang");
  block_during_fault("hang-mount");
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

extern "C" int fsync(int descriptor) {
  if (const auto path = read_descriptor_path(descriptor); path.filename() == "out") {
    std::ofstream names(path.string() + ".synced");
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
      names << entry.path().filename().string() << '\n';
    }
  }
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

extern "C" int fcntl(int descriptor, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  auto argument = va_arg(arguments, intptr_t);
  va_end(arguments);
  if (command == F_SETFL && is_disk_buffered()) argument &= ~intptr_t{O_DIRECT};
  return static_cast<int>(syscall(SYS_fcntl, descriptor, command, argument));
}

extern "C" int sync_file_range(int descriptor, off64_t offset, off64_t size, unsigned int flags) {
  if (is_disk_buffered()) return 0;
  return static_cast<int>(syscall(SYS_sync_file_range, descriptor, offset, size, flags));
}

extern "C" ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  const auto path = read_descriptor_path(descriptor);
  delay_write(path, size);
  block_call_for_part("hang-part-write", path);
  if (!is_fault_active("full") && !exceeds_free_space(path, offset + size)) {
    return syscall(SYS_pwrite64, descriptor, data, size, offset);
  }
  errno = ENOSPC;
  return -1;
}

extern "C" int unlink(const char* path) noexcept {
  block_call_for_part("hang-part-unlink", path);
  return unlinkat(AT_FDCWD, path, 0);
}

extern "C" ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  static std::atomic<bool> is_failure_pending = std::getenv("DISK_FAILS_ONE_READ") != nullptr;
  if (size >= 4096 && is_fault_active("hang-replay") &&
      read_descriptor_path(descriptor).extension() == ".wal") {
    block_during_fault("hang-replay");
  }
  if (is_failure_pending && size >= 4096 &&
      read_descriptor_path(descriptor).extension() == ".checkpoint" &&
      is_failure_pending.exchange(false)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, data, size, offset);
}
