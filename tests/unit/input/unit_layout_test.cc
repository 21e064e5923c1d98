#include "input/unit_layout.h"

#include <gmock/gmock.h>

#include <random>

namespace spotps::input {
namespace {

void add_section(uint64_t unit_count, uint64_t length, pb::UnitLayout& layout) {
  layout.add_section_unit_counts(unit_count);
  layout.add_section_lengths(length);
}

TEST(UnitLayoutTest, UnitsCoverEachPositionOncePerEpoch) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    SCOPED_TRACE(trial);
    const uint64_t position_count = 1 + random() % 500;
    pb::UnitLayout layout;
    layout.set_epoch_count(1 + random() % 3);
    if (trial % 2 == 0) layout.set_shuffle_block_size(1 + random() % 40);
    if (trial % 4 == 0) {
      layout.set_shuffled_split_count(1 + random() % 7);
      layout.set_stripe_count(1 + random() % 5);
    }
    uint64_t remaining_length = get_epoch_length(layout, position_count) * layout.epoch_count();
    while (remaining_length > 0) {
      const uint64_t length = random() % (remaining_length + 1);
      add_section(1 + random() % 40, length, layout);
      remaining_length -= length;
    }
    const UnitLocator locator(layout, position_count);
    std::vector<uint32_t> visit_counts(position_count);
    for (UnitRange run; run.end < locator.get_unit_count();) {
      run = {run.end, std::min<uint64_t>(run.end + 1 + random() % 3, locator.get_unit_count())};
      for (const auto [begin, end] : locator.list_ranges(run)) {
        for (uint64_t position = begin; position < end; ++position) ++visit_counts.at(position);
      }
    }
    ASSERT_THAT(visit_counts, testing::Each(layout.epoch_count()));
  }
}

TEST(UnitLayoutTest, OrderedLayoutIsClockMajorOnLargeInput) {
  constexpr uint64_t kUnitLength = uint64_t{1} << 40;
  pb::UnitLayout layout;
  layout.set_epoch_count(1);
  add_section(2'000'000, 2'000'000 * kUnitLength, layout);
  EXPECT_THAT(
      UnitLocator(layout, 2'000'000 * kUnitLength).list_ranges({1'800'003, 1'800'004}),
      testing::ElementsAre(PositionRange{1'800'003 * kUnitLength, 1'800'004 * kUnitLength}));
}

pb::UnitLayout make_shuffled_layout(uint32_t split_count, uint32_t stripe_count) {
  pb::UnitLayout layout;
  layout.set_epoch_count(1);
  layout.set_shuffle_block_size(10);
  layout.set_shuffled_split_count(split_count);
  layout.set_stripe_count(stripe_count);
  add_section(500, 1'000'000, layout);  // 200 blocks in each unit.
  return layout;
}

TEST(UnitLayoutTest, ShuffledUnitsSampleTheEndOfTheInputEvenly) {
  for (const pb::UnitLayout& layout : {make_shuffled_layout(1, 1), make_shuffled_layout(5, 100)}) {
    const UnitLocator locator(layout, 1'000'000);
    for (uint64_t unit = 3; unit < 500; unit += 10) {
      const auto block_count =
          std::ranges::count_if(locator.list_ranges({unit, unit + 1}),
                                [](PositionRange range) { return range.begin >= 950'000; });
      EXPECT_NEAR(block_count, 10, 2);
    }
  }
}

TEST(UnitLayoutTest, AShuffledSplitConsistsOfFewLongRanges) {
  std::vector<PositionRange> ranges =
      UnitLocator(make_shuffled_layout(5, 100), 1'000'000).list_ranges({200, 300});
  std::ranges::sort(ranges, {}, &PositionRange::begin);
  int gap_count = 0;
  for (size_t index = 1; index < ranges.size(); ++index) {
    gap_count += ranges[index].begin != ranges[index - 1].end;
  }
  EXPECT_EQ(ranges.size(), 20'000);
  EXPECT_LT(gap_count, 100);
}

}  // namespace
}  // namespace spotps::input
