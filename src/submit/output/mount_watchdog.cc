#include "submit/output/mount_watchdog.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <future>
#include <mutex>

#include "base/file_progress.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kProbeInterval = 1s;
constexpr base::Duration kWarningDelay = 3 * kProbeInterval;

enum class Probe {
  kRead,   // A network file system asks its server.
  kWrite,  // It also blocks on a hung disk or a frozen file system.
};

// Separate from base::file_progress_count, since answered reads say nothing about a blocked write.
std::atomic<uint64_t> probe_lookup_count = 0;

// A call with the whole path would send several requests, and hide the answers to all but the last.
void read_statistics(const std::filesystem::path& directory) {
  int descriptor = ::open(directory.is_absolute() ? "/" : ".", O_PATH | O_CLOEXEC);
  for (const std::filesystem::path& name : directory.relative_path()) {
    const int child = ::openat(descriptor, name.c_str(), O_PATH | O_CLOEXEC);
    ++probe_lookup_count;
    if (child < 0) break;
    ::close(descriptor);
    descriptor = child;
  }
  struct statvfs statistics {};
  ::fstatvfs(descriptor, &statistics);
  ::close(descriptor);
}

void run_probe(Probe probe, const std::string& directory) {
  if (probe == Probe::kRead) {
    read_statistics(directory);
  } else {
    const std::array<timespec, 2> times = {{{0, UTIME_NOW}, {0, UTIME_OMIT}}};
    ::utimensat(AT_FDCWD, directory.c_str(), times.data(), 0);
    const int descriptor = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) return;
    ::fdatasync(descriptor);
    ::close(descriptor);
  }
}

// The thread is detached because its system call cannot be cancelled.
std::future<void> start_probe(Probe probe, const std::string& directory) {
  std::packaged_task<void()> task([probe, directory] { run_probe(probe, directory); });
  std::future<void> completion = task.get_future();
  std::thread(std::move(task)).detach();
  return completion;
}

void watch_mount(const std::stop_token& stop_token, Probe probe, const SubmitterOptions& options) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  std::future<void> completion;
  base::Duration wait_time = 0s;  // Counted in intervals, so it excludes a pause of this process.
  uint64_t progress_count = 0;
  // If both probes block, the error names the read.
  const base::Duration timeout = std::max(options.outage_timeout, kWarningDelay) +
                                 (probe == Probe::kWrite ? kProbeInterval : 0s);
  while (!stop_condition.wait_for(lock, stop_token, kProbeInterval,
                                  [&] { return stop_token.stop_requested(); })) {
    const uint64_t previous_progress_count = progress_count;
    progress_count = base::file_progress_count;
    if (probe == Probe::kRead) progress_count += probe_lookup_count;
    const bool has_progress = progress_count != previous_progress_count;
    if (!completion.valid() || completion.wait_for(0s) == std::future_status::ready) {
      // A sync would delay the export's own writes.
      if (probe == Probe::kRead || !has_progress) {
        completion = start_probe(probe, options.output_directory);
      }
      wait_time = 0s;
      continue;
    }
    // A slow file system queues the probe behind the export's own calls.
    if (has_progress) {
      wait_time = 0s;
      continue;
    }
    wait_time += kProbeInterval;
    const std::string message = fmt::format(
        "the file system of {} has not answered a {} for {} s", options.output_directory,
        probe == Probe::kRead ? "read" : "write", wait_time / 1s);
    if (wait_time == kWarningDelay) spdlog::warn("{}", message);
    if (wait_time >= timeout) {
      options.on_hung_output(make_error(
          ErrorCode::kUnavailable,
          "{}; repeat the command once it does, or with --job-id and another --output", message));
    }
  }
}

}  // namespace

MountWatchdog::MountWatchdog(const SubmitterOptions& options)
    : read_thread_(watch_mount, Probe::kRead, std::cref(options)),
      write_thread_(watch_mount, Probe::kWrite, std::cref(options)) {}

}  // namespace spotps::submit
