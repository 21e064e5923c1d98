#include "migration/legacy_unit_layout.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

#include "migration/unit_conversion.h"

namespace spotps::migration {
namespace {

struct ConvertedJob {
  pb::Workload workload;
  pb::JobSpec spec;
};

ConvertedJob convert_parquet_job(const pb::UnitLayout& layout, uint64_t row_count,
                                 uint64_t file_count, uint32_t partition_count, int64_t clock_count,
                                 const protocol::IntervalSet& committed_units) {
  ConvertedJob job;
  *job.workload.mutable_layout() = layout;
  pb::Manifest& manifest = *job.workload.mutable_manifest();
  manifest.set_position_count(row_count);
  manifest.set_estimated_row_count(row_count);
  manifest.set_mean_feature_count(39);
  for (uint64_t index = 1; index <= file_count; ++index) {
    pb::InputFile& file = *manifest.add_files();
    file.set_format(pb::FORMAT_PARQUET);
    file.set_end_position(data::get_part_offset(row_count, index, file_count));
  }
  job.spec.set_partition_count(partition_count);
  job.spec.set_clock_count(clock_count);
  convert_units(committed_units, job.workload, job.spec);
  return job;
}

TEST(LegacyUnitLayoutTest, CommittedAndConvertedUnitsCoverEachPositionOncePerEpoch) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    SCOPED_TRACE(trial);
    const uint64_t position_count = 1 + random() % 500;
    pb::UnitLayout layout;
    layout.set_epoch_count(1 + random() % 3);
    if (trial % 2 == 0) layout.set_shuffle_block_size(1 + random() % 40);
    if (trial % 3 == 0) layout.set_window_clock_count(random() % 16);
    if (trial % 5 == 0) {
      layout.set_shuffle_block_size(1);
      layout.set_stratum_count(1 + random() % 40);
    }
    for (uint64_t offset = 1 + random() % 50; offset < position_count / 2; offset *= 2) {
      layout.add_ramp_end_offsets(offset);
    }
    const uint32_t partition_count = 1 + random() % 12;
    const int64_t clock_count = layout.ramp_end_offsets_size() + 1 + random() % 12;
    const LegacyUnitLocator locator(layout, position_count, partition_count, clock_count);
    const uint64_t unit_count = partition_count * clock_count;
    protocol::IntervalSet committed_units;
    const uint32_t committed_quarter_count = random() % 5;
    for (uint64_t unit = 0; unit < unit_count; ++unit) {
      if (random() % 4 < committed_quarter_count) committed_units.insert(unit, unit + 1);
    }
    const ConvertedJob job = convert_parquet_job(layout, position_count, 1 + random() % 8,
                                                 partition_count, clock_count, committed_units);
    const auto& split_sizes = job.spec.scheduling().split_unit_counts();
    ASSERT_EQ(std::reduce(split_sizes.begin(), split_sizes.end()), unit_count);
    const input::UnitLocator converted_locator(job.workload.layout(), position_count);
    ASSERT_EQ(converted_locator.get_unit_count(), unit_count);
    std::vector<uint32_t> visit_counts(position_count);
    for (uint64_t unit = 0; unit < unit_count; ++unit) {
      const auto legacy_ranges =
          locator.list_ranges(unit % partition_count, unit / partition_count);
      const auto ranges = converted_locator.list_ranges({unit, unit + 1});
      if (layout.window_clock_count() <= 1 && layout.stratum_count() == 0) {
        ASSERT_EQ(ranges, legacy_ranges);
      }
      for (const auto [begin, end] : committed_units.contains(unit) ? legacy_ranges : ranges) {
        for (uint64_t position = begin; position < end; ++position) ++visit_counts.at(position);
      }
    }
    ASSERT_THAT(visit_counts, testing::Each(layout.epoch_count()));
  }
}

TEST(LegacyUnitLayoutTest, ThreeBillionRowsGetASmallLayoutWhoseSplitsReadFewFiles) {
  constexpr uint64_t kRowCount = 3'000'000'000;
  constexpr uint64_t kFileCount = 2400;
  constexpr uint64_t kPartitionCount = 2400;
  for (const bool is_shuffled : {false, true}) {
    SCOPED_TRACE(is_shuffled);
    pb::UnitLayout layout;
    layout.set_epoch_count(1);
    layout.set_window_clock_count(is_shuffled ? 300 : 45);
    layout.set_shuffle_block_size(is_shuffled ? 1 : 0);
    layout.set_stratum_count(is_shuffled ? 16 : 0);
    protocol::IntervalSet committed_units;
    committed_units.insert(0, 100 * kPartitionCount);
    for (uint64_t unit = 100 * kPartitionCount + 1; unit < 104 * kPartitionCount; unit += 3) {
      committed_units.insert(unit, unit + 1);
    }
    const ConvertedJob job =
        convert_parquet_job(layout, kRowCount, kFileCount, kPartitionCount, 300, committed_units);
    EXPECT_LT(job.workload.layout().ByteSizeLong(), 512 << 10);

    const input::UnitLocator locator(job.workload.layout(), kRowCount);
    const auto& split_sizes = job.spec.scheduling().split_unit_counts();
    ASSERT_GT(split_sizes.size(), 1000);
    for (int split = 0; split < split_sizes.size(); split += 100) {
      const uint64_t begin = std::reduce(split_sizes.begin(), split_sizes.begin() + split);
      std::set<uint64_t> file_indexes;
      for (const auto range : locator.list_ranges({begin, begin + split_sizes[split]})) {
        file_indexes.insert(range.begin / (kRowCount / kFileCount));
      }
      EXPECT_GE(file_indexes.size(), is_shuffled ? 16 : 1);
      EXPECT_LE(file_indexes.size(), is_shuffled ? 32 : 4);
    }
  }
}

TEST(LegacyUnitLayoutTest, WindowsKeepPartitionsContiguousAndRecentRowsLast) {
  constexpr int64_t kClockCount = 100;
  constexpr uint64_t kClockLength = 800;
  pb::UnitLayout layout;
  layout.set_epoch_count(1);
  layout.set_window_clock_count(24);
  const LegacyUnitLocator locator(layout, kClockCount * kClockLength, 8, kClockCount);
  for (uint32_t partition = 0; partition < 8; ++partition) {
    int seek_count = 0;
    uint64_t previous_end = 0;
    for (int64_t clock = 0; clock < kClockCount; ++clock) {
      const data::PositionRange range = locator.list_ranges(partition, clock).at(0);
      seek_count += range.begin != std::exchange(previous_end, range.end);
      const int64_t input_distance = kClockCount - range.begin / kClockLength;
      EXPECT_LT(input_distance, 2 * (kClockCount - clock));
      EXPECT_LT(kClockCount - clock, 2 * input_distance);
    }
    EXPECT_LE(seek_count, 9);
  }
}

}  // namespace
}  // namespace spotps::migration
