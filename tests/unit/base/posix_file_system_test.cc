#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_system.h"

namespace {

std::vector<std::filesystem::path> synced_paths;

}  // namespace

// Replaces the C library's function in this test program.
extern "C" int fsync(int descriptor) {
  synced_paths.push_back(
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace spotps::base {
namespace {

using testing::ElementsAre;

TEST(PosixFileSystemTest, SyncsTheEntryOfADirectoryThatAnInterruptedCallCreated) {
  const std::filesystem::path root =
      std::filesystem::canonical(testing::TempDir()) / fmt::format("spotps-mkdir-{}", getpid());
  // The state after a crash between the mkdir of "first" and the sync of root.
  std::filesystem::create_directories(root / "first");

  synced_paths.clear();
  EXPECT_TRUE(get_posix_file_system().create_directories(root / "first").ok());
  EXPECT_THAT(synced_paths, ElementsAre(root));

  synced_paths.clear();
  EXPECT_TRUE(get_posix_file_system().create_directories(root / "first/second/third").ok());
  EXPECT_THAT(synced_paths, ElementsAre(root, root / "first", root / "first/second"));
  std::filesystem::remove_all(root);
}

TEST(PosixFileSystemTest, TreatsOnlyAFileSystemWithoutASizeAsUnlimited) {
  ASSERT_EQ(std::filesystem::space("/proc/sys").capacity, 0);
  const Result<DiskSpace> unsized_space = get_posix_file_system().measure_disk_space("/proc/sys");
  ASSERT_TRUE(unsized_space.ok());
  EXPECT_EQ(unsized_space->free_bytes, INT64_MAX);

  const Result<DiskSpace> sized_space = get_posix_file_system().measure_disk_space(".");
  ASSERT_TRUE(sized_space.ok());
  EXPECT_LE(sized_space->free_bytes, std::filesystem::space(".").capacity);
}

}  // namespace
}  // namespace spotps::base
