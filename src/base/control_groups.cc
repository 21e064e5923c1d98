#include "base/control_groups.h"

#include <algorithm>
#include <fstream>

namespace spotps::base {

std::vector<ControlGroup> list_control_groups(const std::string& controller,
                                              const std::string& root_directory) {
  std::vector<ControlGroup> groups;
  const std::string list_entry = "," + controller + ",";
  std::ifstream file(root_directory + "/proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(file, id, ':') &&
                                          std::getline(file, controllers, ':') &&
                                          std::getline(file, path);) {
    ControlGroup group = {root_directory + "/sys/fs/cgroup", controllers.empty()};
    if (!group.is_version_2) {
      if (("," + controllers + ",").find(list_entry) == std::string::npos) continue;
      group.directory /= controller;
    }
    for (const std::filesystem::path& component : std::filesystem::path(path)) {
      group.directory /= component.relative_path();
      groups.push_back(group);
    }
  }
  return groups;
}

std::optional<uint64_t> read_cpu_quota(const std::string& root_directory) {
  std::optional<uint64_t> cpu_count;
  for (const auto& [directory, is_version_2] : list_control_groups("cpu", root_directory)) {
    // Without a limit, the quota is "max" in version 2 and -1 in version 1.
    int64_t quota = 0;
    int64_t period = 0;
    if (is_version_2) {
      std::ifstream(directory / "cpu.max") >> quota >> period;
    } else {
      std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
      std::ifstream(directory / "cpu.cfs_period_us") >> period;
    }
    if (quota <= 0 || period <= 0) continue;
    cpu_count = std::min<uint64_t>(cpu_count.value_or(UINT64_MAX), (quota - 1) / period + 1);
  }
  return cpu_count;
}

std::optional<uint64_t> read_number(const std::filesystem::path& path, const std::string& label) {
  std::ifstream file(path);
  for (std::string word; word != label && file >> word;) {
  }
  uint64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

}  // namespace spotps::base
