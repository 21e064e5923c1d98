#include "base/free_memory.h"

#include <sys/resource.h>

#include <algorithm>

#include "base/control_groups.h"
#include "base/saturating.h"

namespace spotps::base {
namespace {

constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 62;

struct CgroupFiles {
  const char* limit;
  const char* usage;
  const char* statistic_prefix;  // Of the values in memory.stat that include descendants.
};
constexpr CgroupFiles kVersion1Files{"memory.limit_in_bytes", "memory.usage_in_bytes", "total_"};
constexpr CgroupFiles kVersion2Files{"memory.max", "memory.current", ""};

uint64_t measure_cgroups(const std::string& root_directory) {
  uint64_t free_bytes = kUnlimitedBytes;
  for (const auto& [directory, is_version_2] : list_control_groups("memory", root_directory)) {
    const CgroupFiles& files = is_version_2 ? kVersion2Files : kVersion1Files;
    // Above memory.high, which only version 2 has, the kernel throttles the group almost to a halt.
    const uint64_t limit =
        std::min(read_number(directory / files.limit).value_or(kUnlimitedBytes),
                 read_number(directory / "memory.high").value_or(kUnlimitedBytes));
    if (limit >= kUnlimitedBytes) continue;
    uint64_t used_bytes = read_number(directory / files.usage).value_or(0);
    for (const std::string name : {"active_file", "inactive_file"}) {
      const auto cache_bytes =
          read_number(directory / "memory.stat", files.statistic_prefix + name);
      used_bytes = subtract_saturating(used_bytes, cache_bytes.value_or(0));
    }
    free_bytes = std::min(free_bytes, subtract_saturating(limit, used_bytes));
  }
  return free_bytes;
}

uint64_t measure_rlimit(const std::string& root_directory, int resource, const char* usage_label) {
  rlimit limit{};
  if (::getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return kUnlimitedBytes;
  const auto used_kibibytes = read_number(root_directory + "/proc/self/status", usage_label);
  return subtract_saturating(limit.rlim_cur, used_kibibytes.value_or(0) << 10);
}

}  // namespace

uint64_t measure_shared_free_memory(const std::string& root_directory) {
  const auto available_kibibytes = read_number(root_directory + "/proc/meminfo", "MemAvailable:");
  return std::min({available_kibibytes ? *available_kibibytes << 10 : kUnlimitedBytes,
                   measure_cgroups(root_directory)});
}

uint64_t measure_free_memory(const std::string& root_directory) {
  return std::min({measure_shared_free_memory(root_directory),
                   measure_rlimit(root_directory, RLIMIT_AS, "VmSize:"),
                   measure_rlimit(root_directory, RLIMIT_DATA, "VmData:")});
}

bool has_address_space_limit() {
  for (const int resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY) return true;
  }
  return false;
}

}  // namespace spotps::base
