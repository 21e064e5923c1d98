#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace spotps::base {

struct ControlGroup {
  std::filesystem::path directory;
  bool is_version_2 = false;
};

// Returns this process's groups for controller, such as "memory", and their ancestors. A container
// mounts its own group as the root, so the directories below that may not exist. root_directory
// contains proc/ and sys/.
std::vector<ControlGroup> list_control_groups(const std::string& controller,
                                              const std::string& root_directory);

// Returns the lowest CPU quota among those groups, rounded up to whole CPUs, or nullopt if none has
// a quota.
std::optional<uint64_t> read_cpu_quota(const std::string& root_directory = "");

// Returns the number after the word `label`, or the file's first word if label is empty.
std::optional<uint64_t> read_number(const std::filesystem::path& path,
                                    const std::string& label = "");

}  // namespace spotps::base
