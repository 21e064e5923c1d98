#include "base/cpu_load_meter.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/background_threads.h"
#include "base/executor.h"

namespace spotps::base {
namespace {

// /proc/stat counts in ticks of 10 ms.
constexpr std::chrono::milliseconds kMinInterval(50);
// Reading that file ten times a second takes a tenth of an idle server's CPU time.
constexpr std::chrono::milliseconds kMaxIdleInterval(1000);

double read_used_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double read_idle_seconds() {
  cpu_set_t cpus;
  if (::sched_getaffinity(0, sizeof cpus, &cpus) != 0) return 0;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The total of all CPUs.
  uint64_t idle_tick_count = 0;
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    int cpu = 0;
    std::array<uint64_t, 5> tick_counts{};  // user, nice, system, idle, iowait
    fields >> cpu;
    for (uint64_t& tick_count : tick_counts) fields >> tick_count;
    if (CPU_ISSET(cpu, &cpus)) idle_tick_count += tick_counts[3] + tick_counts[4];
  }
  return static_cast<double>(idle_tick_count) / static_cast<double>(::sysconf(_SC_CLK_TCK));
}

}  // namespace

double compute_cpu_utilization(double used_core_count, double idle_core_count,
                               double thread_count) {
  return used_core_count /
         std::clamp(used_core_count + idle_core_count, thread_count / 2, thread_count);
}

CpuLoadMeter::CpuLoadMeter(int thread_count)
    : thread_count_(thread_count),
      used_sample_{std::chrono::steady_clock::now(), read_used_seconds()},
      idle_sample_{used_sample_.time, read_idle_seconds()},
      idle_interval_(kMinInterval) {}

double CpuLoadMeter::measure_busy_seconds() {
  const auto now = std::chrono::steady_clock::now();
  if (now - used_sample_.time < kMinInterval) return busy_seconds_;
  update_idle_core_count(now);
  const Sample previous = std::exchange(used_sample_, {now, read_used_seconds()});
  const double seconds = to_seconds(now - previous.time);
  busy_seconds_ +=
      seconds * compute_cpu_utilization((used_sample_.cpu_seconds - previous.cpu_seconds) / seconds,
                                        idle_core_count_, std::min(thread_count_, get_cpu_count()));
  return busy_seconds_;
}

// The interval grows slowly, so that a short job has enough samples.
void CpuLoadMeter::update_idle_core_count(std::chrono::steady_clock::time_point now) {
  if (now - idle_sample_.time < idle_interval_) return;
  idle_interval_ = std::min(idle_interval_ * 5 / 4, kMaxIdleInterval);
  const Sample previous = std::exchange(idle_sample_, {now, read_idle_seconds()});
  idle_core_count_ =
      (idle_sample_.cpu_seconds - previous.cpu_seconds) / to_seconds(now - previous.time);
}

}  // namespace spotps::base
