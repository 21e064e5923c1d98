#include "models/unit_description.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <random>

#include "models/workload_packing.h"

namespace spotps::models {
namespace {

TEST(DescribeUnitInputTest, DoesNotReadAFileListFromTheOutputDirectory) {
  const std::string directory =
      fmt::format("{}unit-description-{}", testing::TempDir(), std::random_device()());
  std::filesystem::create_directories(directory);
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto describe_first_unit = [&](uint64_t file_count) {
    pb::Workload workload;
    for (uint64_t index = 0; index < file_count; ++index) {
      pb::InputFile& file = *workload.mutable_manifest()->add_files();
      file.set_location(fmt::format("/data/{:x}{:x}", random(), random()));
      file.set_end_position(index + 1);
    }
    workload.mutable_manifest()->set_position_count(file_count);
    workload.mutable_layout()->set_epoch_count(1);
    workload.mutable_layout()->add_section_unit_counts(1);
    workload.mutable_layout()->add_section_lengths(file_count);
    pb::JobSpec spec;
    spec.set_partition_count(1);
    spec.set_workload(*pack_workload(workload.SerializeAsString(), directory));
    return describe_unit_input(spec, {});
  };
  EXPECT_NE(describe_first_unit(2), "");
  EXPECT_EQ(describe_first_unit(50'000), "");
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace spotps::models
