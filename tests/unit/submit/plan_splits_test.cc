#include "submit/planning/plan_splits.h"

#include <gmock/gmock.h>

#include <set>

#include "data/input_segments.h"
#include "input/unit_layout.h"

namespace spotps::submit {
namespace {

struct Plan {
  pb::Workload workload;
  pb::JobSpec spec;
};

// Plans units of about 4,096 rows for remote Parquet files of one row group.
Plan make_plan(int file_count, uint64_t file_row_count, bool is_shuffled, bool is_grouped = false) {
  Plan plan;
  pb::Manifest& manifest = *plan.workload.mutable_manifest();
  for (int index = 0; index < file_count; ++index) {
    pb::InputFile& file = *manifest.add_files();
    const uint64_t row_count = file_row_count + index % 5 * (file_row_count / 10);
    manifest.set_position_count(manifest.position_count() + row_count);
    file.set_location("s3://bucket/part");
    file.set_format(pb::FORMAT_PARQUET);
    file.set_byte_count(50 * row_count);
    file.set_end_position(manifest.position_count());
  }
  manifest.set_estimated_row_count(manifest.position_count());
  manifest.set_mean_feature_count(39);
  manifest.set_is_grouped_by_label(is_grouped);
  plan.workload.mutable_layout()->set_epoch_count(1);
  plan.workload.mutable_layout()->set_shuffle_block_size(is_shuffled ? 128 : 0);
  plan.spec.set_clock_count(25);
  plan.spec.set_partition_count(manifest.position_count() / 25 / 4096 + 1);
  plan_splits(plan.workload, plan.spec);
  return plan;
}

std::vector<std::vector<data::PositionRange>> list_split_ranges(const Plan& plan) {
  const input::UnitLocator locator(plan.workload.layout(),
                                   plan.workload.manifest().position_count());
  std::vector<std::vector<data::PositionRange>> splits;
  input::UnitRange units;
  for (const uint64_t unit_count : plan.spec.scheduling().split_unit_counts()) {
    units = {units.end, units.end + unit_count};
    splits.push_back(locator.list_ranges(units));
  }
  EXPECT_EQ(units.end, plan.spec.clock_count() * plan.spec.partition_count());
  return splits;
}

// Returns the mean number of splits that read a file.
double count_reads_per_file(const Plan& plan) {
  const pb::Manifest& manifest = plan.workload.manifest();
  double read_count = 0;
  uint64_t position_count = 0;
  for (const auto& ranges : list_split_ranges(plan)) {
    std::set<int> file_indexes;
    for (const auto [begin, end] : ranges) {
      position_count += end - begin;
      for (int index = data::find_file_index(manifest, begin);
           index <= data::find_file_index(manifest, end - 1); ++index) {
        file_indexes.insert(index);
      }
    }
    read_count += file_indexes.size();
  }
  EXPECT_EQ(position_count, manifest.position_count());
  return read_count / manifest.files_size();
}

TEST(PlanSplitsTest, ListsTheHostsOfSplitsIfThereAreSeveral) {
  Plan plan = make_plan(3, 1'000'000, /*is_shuffled=*/false);
  EXPECT_THAT(plan.spec.scheduling().split_host_ids(), testing::IsEmpty());
  plan.workload.mutable_manifest()->mutable_files(1)->set_location("http://files.invalid/part");
  plan.workload.mutable_layout()->clear_section_lengths();
  plan.workload.mutable_layout()->clear_section_unit_counts();
  plan_splits(plan.workload, plan.spec);
  EXPECT_THAT(plan.spec.scheduling().split_host_ids(), testing::ElementsAre(0, 1, 0));
}

TEST(PlanSplitsTest, InTimeOrderOneSplitReadsEachFile) {
  EXPECT_EQ(make_plan(2400, 1'250'000, false).spec.scheduling().split_unit_counts_size(), 2400);
  for (const uint64_t file_row_count : {1, 700, 1'250'000}) {
    for (const int file_count : {1, 7, 2400}) {
      EXPECT_EQ(count_reads_per_file(make_plan(file_count, file_row_count, false)), 1);
    }
  }
}

TEST(PlanSplitsTest, ShuffledSplitsReadEachFileAtMostThreeTimes) {
  for (const uint64_t file_row_count : {5000, 50'000, 350'000, 1'000'000}) {
    for (const uint64_t row_count : {1'000'000, 5'000'000, 20'000'000}) {
      EXPECT_LE(count_reads_per_file(make_plan(row_count / file_row_count, file_row_count, true)),
                3)
          << row_count << " " << file_row_count;
    }
  }
}

TEST(PlanSplitsTest, EachShuffledSplitOfInputSortedByLabelHasItsClickRate) {
  const Plan plan = make_plan(20, 1'250'000, /*is_shuffled=*/true, /*is_grouped=*/true);
  const uint64_t first_click_position = plan.workload.manifest().position_count() * 0.97;
  for (const auto& ranges : list_split_ranges(plan)) {
    const double click_count = std::ranges::count_if(
        ranges, [&](const auto& range) { return range.begin >= first_click_position; });
    EXPECT_NEAR(click_count / ranges.size(), 0.03, 0.005);
  }
}

}  // namespace
}  // namespace spotps::submit
