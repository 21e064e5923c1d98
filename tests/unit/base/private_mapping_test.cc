#include "base/private_mapping.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/environment.h"

namespace spotps::base {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr uint64_t kByteCount = 100'000;

std::string read_memory_map() {
  return (std::ostringstream() << std::ifstream("/proc/self/maps").rdbuf()).str();
}

TEST(PrivateMappingTest, UsesAnUnnamedFileOnlyAboveTheMemoryLimit) {
  std::string directory = testing::TempDir() + "private-mapping-XXXXXX";
  ASSERT_NE(::mkdtemp(directory.data()), nullptr);
  const absl::Cleanup restore_variable = [previous = get_environment_value({"TMPDIR"}, "/tmp")] {
    ::setenv("TMPDIR", previous.c_str(), /*replace=*/1);
  };
  ::setenv("TMPDIR", directory.c_str(), /*replace=*/1);

  const auto in_memory = make_private_mapping(kByteCount, kByteCount);
  ASSERT_TRUE(in_memory.ok());
  EXPECT_THAT(read_memory_map(), Not(HasSubstr(directory)));

  std::shared_ptr<std::byte> in_file = *make_private_mapping(kByteCount, kByteCount - 1);
  EXPECT_THAT(read_memory_map(), HasSubstr(directory));
  EXPECT_TRUE(std::filesystem::remove(directory));  // It is empty.
  in_file.get()[kByteCount - 1] = std::byte{7};
  EXPECT_EQ(in_file.get()[kByteCount - 1], std::byte{7});
  in_file.reset();
  EXPECT_THAT(read_memory_map(), Not(HasSubstr(directory)));

  EXPECT_THAT(make_private_mapping(kByteCount, 0).status().message(),
              HasSubstr("100000 bytes in " + directory));
}

}  // namespace
}  // namespace spotps::base
