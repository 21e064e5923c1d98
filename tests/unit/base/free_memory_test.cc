#include "base/free_memory.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

namespace spotps::base {
namespace {

class FreeMemoryTest : public testing::Test {
 protected:
  FreeMemoryTest() { write_file("proc/meminfo", "MemFree: 5 kB\nMemAvailable:   100 kB\n"); }
  ~FreeMemoryTest() override { std::filesystem::remove_all(root); }

  void write_file(const std::string& path, const std::string& text) const {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  }

  const std::filesystem::path root =
      testing::TempDir() + "/spotps-memory-" + std::to_string(getpid());
};

TEST_F(FreeMemoryTest, WithoutLimitsReturnsTheMachinesAvailableMemory) {
  EXPECT_EQ(measure_free_memory(root), 102400);
}

TEST_F(FreeMemoryTest, AParentGroupsLimitAppliesAndItsPageCacheIsFree) {
  write_file("proc/self/cgroup", "0::/parent/child\n");
  write_file("sys/fs/cgroup/parent/child/memory.max", "max\n");
  write_file("sys/fs/cgroup/parent/memory.max", "9000\n");
  write_file("sys/fs/cgroup/parent/memory.current", "8000\n");
  write_file("sys/fs/cgroup/parent/memory.stat", "anon 1\ninactive_file 200\nactive_file 30\n");
  EXPECT_EQ(measure_free_memory(root), 1230);
}

TEST_F(FreeMemoryTest, TheLowerOfMemoryHighAndMemoryMaxApplies) {
  write_file("proc/self/cgroup", "0::/group\n");
  write_file("sys/fs/cgroup/group/memory.max", "9000\n");
  write_file("sys/fs/cgroup/group/memory.current", "1000\n");
  write_file("sys/fs/cgroup/group/memory.high", "max\n");
  EXPECT_EQ(measure_free_memory(root), 8000);
  write_file("sys/fs/cgroup/group/memory.high", "5000\n");
  EXPECT_EQ(measure_free_memory(root), 4000);
}

TEST_F(FreeMemoryTest, AVersion1ContainerHasItsGroupAtTheMountPoint) {
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/1234\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9000\n");
  write_file("sys/fs/cgroup/memory/memory.usage_in_bytes", "9100\n");
  write_file("sys/fs/cgroup/memory/memory.stat", "inactive_file 1\ntotal_inactive_file 600\n");
  EXPECT_EQ(measure_free_memory(root), 500);
}

}  // namespace
}  // namespace spotps::base
