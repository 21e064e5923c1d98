#include "base/control_groups.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

namespace spotps::base {
namespace {

TEST(ControlGroupsTest, CpuQuotaIsTheLowestOfAllAncestorsRoundedUp) {
  const struct {
    const char* name;
    std::map<std::string, std::string> files;
    std::optional<uint64_t> expected_cpu_count;
  } test_cases[] = {
      {"no control groups", {}, std::nullopt},
      {"version 2 without a quota",
       {{"proc/self/cgroup", "0::/\n"}, {"sys/fs/cgroup/cpu.max", "max 100000\n"}},
       std::nullopt},
      {"version 2 with a lower quota in the parent",
       {{"proc/self/cgroup", "0::/parent/child\n"},
        {"sys/fs/cgroup/parent/cpu.max", "250000 100000\n"},
        {"sys/fs/cgroup/parent/child/cpu.max", "800000 100000\n"}},
       3},
      {"version 1 without a quota",
       {{"proc/self/cgroup", "5:cpu,cpuacct:/\n"},
        {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n"},
        {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n"}},
       std::nullopt},
      {"version 1 container",
       {{"proc/self/cgroup", "6:cpuset:/other\n5:cpu,cpuacct:/docker/1234\n"},
        {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "200000\n"},
        {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n"}},
       2},
  };
  const std::filesystem::path root = testing::TempDir() + "/spotps-cpu-" + std::to_string(getpid());
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    for (const auto& [path, text] : test_case.files) {
      std::filesystem::create_directories((root / path).parent_path());
      std::ofstream(root / path) << text;
    }
    EXPECT_EQ(read_cpu_quota(root), test_case.expected_cpu_count);
    std::filesystem::remove_all(root);
  }
}

}  // namespace
}  // namespace spotps::base
