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
    : thread_count_(thread_count), sample_(read_sample()) {}

double CpuLoadMeter::measure_busy_seconds() {
  // /proc/stat counts in ticks of 10 ms.
  if (std::chrono::steady_clock::now() - sample_.time < std::chrono::milliseconds(50))
    return busy_seconds_;
  const Sample previous = std::exchange(sample_, read_sample());
  const double seconds = to_seconds(sample_.time - previous.time);
  busy_seconds_ +=
      seconds * compute_cpu_utilization((sample_.cpu_seconds - previous.cpu_seconds) / seconds,
                                        (sample_.idle_seconds - previous.idle_seconds) / seconds,
                                        std::min(thread_count_, get_cpu_count()));
  return busy_seconds_;
}

CpuLoadMeter::Sample CpuLoadMeter::read_sample() {
  return {std::chrono::steady_clock::now(), static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
          read_idle_seconds()};
}

}  // namespace spotps::base
