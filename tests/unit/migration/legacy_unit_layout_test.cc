#include "migration/legacy_unit_layout.h"

#include <gmock/gmock.h>

#include <random>

namespace spotps::migration {
namespace {

TEST(LegacyUnitLayoutTest, UnitsCoverEachPositionOncePerEpochAndKeepTheirRanges) {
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
    const auto is_needed = [](uint64_t unit) { return unit % 7 != 3; };
    const models::UnitLocator converted_locator(
        convert_unit_layout(layout, position_count, partition_count, clock_count, is_needed),
        position_count);
    std::vector<uint32_t> visit_counts(position_count);
    for (int64_t clock = 0; clock < clock_count; ++clock) {
      for (uint32_t partition = 0; partition < partition_count; ++partition) {
        if (const uint64_t unit = clock * partition_count + partition; is_needed(unit)) {
          ASSERT_EQ(converted_locator.list_ranges({unit, unit + 1}),
                    locator.list_ranges(partition, clock));
        }
        for (const auto [begin, end] : locator.list_ranges(partition, clock)) {
          for (uint64_t position = begin; position < end; ++position) ++visit_counts.at(position);
        }
      }
    }
    ASSERT_THAT(visit_counts, testing::Each(layout.epoch_count()));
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
