#include <gmock/gmock.h>

#include <limits>
#include <random>

#include "base/bfloat16.h"
#include "client/pull_plan.h"
#include "client/update_batch.h"
#include "protocol/table_spec.h"

namespace spotps::client {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

using Keys = std::vector<uint64_t>;

JobLayout make_layout(const std::string& table, uint32_t shard_count = 7) {
  pb::JobSpec spec;
  spec.set_shard_count(shard_count);
  *spec.add_tables() = *protocol::parse_table_spec(table);
  return JobLayout(spec);
}

// Skewed, with duplicates and the extreme keys.
Keys generate_keys(std::mt19937_64& generator, size_t key_count) {
  Keys keys = {0, uint64_t{1} << 63, ~uint64_t{0}, 0};
  while (keys.size() < key_count) keys.push_back(generator() >> (generator() % 64));
  return keys;
}

// Checks that each key occurs once, in its own shard.
template <typename Wire>
std::map<uint64_t, std::vector<Wire>> decode_rows(UpdateBatch batch) {
  const std::vector<base::Buffer> slices = *std::move(batch).encode_slices();
  std::map<uint64_t, std::vector<Wire>> rows;
  for (protocol::ShardId shard = 0; shard < slices.size(); ++shard) {
    const protocol::Slice slice = protocol::decode_slices(slices[shard])->at(0);
    EXPECT_TRUE(protocol::verify_checksum(slice).ok());
    EXPECT_EQ(slice.shard, shard);
    for (const protocol::Block& block : slice.blocks) {
      const std::vector<uint64_t> keys = protocol::decode_keys(block);
      const size_t dimension = block.row_bytes / sizeof(Wire);
      for (size_t index = 0; index < block.key_count; ++index) {
        const Wire* row = reinterpret_cast<const Wire*>(block.values) + index * dimension;
        EXPECT_EQ(protocol::get_shard(keys[index], slices.size()), shard);
        EXPECT_TRUE(rows.try_emplace(keys[index], row, row + dimension).second);
      }
    }
  }
  return rows;
}

// Answers with make_value(key, column) in each column.
template <typename MakeValue>
PulledValues answer_reads(const PullPlan& plan, size_t dimension, MakeValue make_value) {
  PulledValues pulled;
  for (const ShardRead& read : plan.encode_reads()) {
    const protocol::Block block = protocol::decode_slices(read.slice)->at(0).blocks.at(0);
    const std::vector<uint64_t> keys = protocol::decode_keys(block);
    std::vector<decltype(make_value(0, 0))> values;
    for (size_t index = 0; index < block.key_count * dimension; ++index) {
      values.push_back(make_value(keys[index / dimension], index % dimension));
    }
    pulled.values.push_back(base::Buffer::copy_from(as_bytes(std::span(values))));
    EXPECT_EQ(pulled.values.back().size(), read.value_bytes);
  }
  return pulled;
}

TEST(PullPlanTest, ReturnsRowsInTheOrderOfTheKeys) {
  std::mt19937_64 generator(1);
  const auto make_value = [](uint64_t key, size_t column) {
    return static_cast<int64_t>(base::mix64(key + column));
  };
  for (const size_t dimension : {1, 2, 3, 4, 8}) {
    for (const uint32_t shard_count : {1, 7, 4096}) {
      const JobLayout layout = make_layout(fmt::format("t:int64:{}:add", dimension), shard_count);
      const Keys keys = generate_keys(generator, 500);
      const PullPlan plan = *PullPlan::create(layout, 0, keys);
      std::vector<int64_t> values(keys.size() * dimension);
      ASSERT_TRUE(
          plan.decode_values(answer_reads(plan, dimension, make_value), std::span(values)).ok());
      for (size_t index = 0; index < values.size(); ++index) {
        ASSERT_EQ(values[index], make_value(keys[index / dimension], index % dimension));
      }
    }
  }
}

TEST(PullPlanTest, WidensBfloat16AndRefusesAWrongOutput) {
  const JobLayout layout = make_layout("t:float32:1:add:wire=bfloat16");
  const PullPlan plan = *PullPlan::create(layout, 0, Keys{9, 2, 9});
  const PulledValues pulled = answer_reads(plan, 1, [](uint64_t key, size_t) {
    return base::encode_bfloat16(static_cast<float>(key) / 2);
  });
  std::vector<float> values(3);
  ASSERT_TRUE(plan.decode_values(pulled, std::span(values)).ok());
  EXPECT_THAT(values, ElementsAre(4.5, 1, 4.5));
  EXPECT_THAT(plan.decode_values(pulled, std::span(values).first(2)).message(),
              HasSubstr("got 2 values for table \"t\"; expected 3 keys"));
  std::vector<int64_t> integers(3);
  EXPECT_THAT(plan.decode_values(pulled, std::span(integers)).message(),
              HasSubstr("are int64; expected float32"));
  EXPECT_THAT(PullPlan::create(layout, 1, {}).status().message(), HasSubstr("table is 1"));
}

TEST(PullPlanTest, LargeKeyWidensOnlyTheSliceOfItsShard) {
  const JobLayout layout = make_layout("t:float32:1:add");
  Keys keys = {~uint64_t{0}};
  while (keys.size() < 100) keys.push_back((uint64_t{1} << 39) + keys.size());
  for (const ShardRead& read : PullPlan::create(layout, 0, keys)->encode_reads()) {
    EXPECT_EQ(protocol::decode_slices(read.slice)->at(0).blocks.at(0).extra_bit_count,
              read.shard == protocol::get_shard(keys[0], layout.shard_count) ? 32 : 8);
  }
}

TEST(PullPlanTest, RefusesAnOversizedPull) {
  const JobLayout layout = make_layout("t:int64:65536:add");
  EXPECT_THAT(PullPlan::create(layout, 0, Keys(1000)).status().message(),
              HasSubstr("has 1000 keys; expected at most 479"));
}

TEST(UpdateBatchTest, SumsDuplicatesAcrossCallsModulo2To64) {
  std::mt19937_64 generator(2);
  const JobLayout layout = make_layout("t:int64:2:add");
  // The larger size makes the batch sum its buffer before the push.
  for (const size_t key_count : {4, 300, 600'000}) {
    UpdateBatch batch(layout);
    std::map<uint64_t, std::vector<uint64_t>> expected_rows;
    for (int call = 0; call < 3; ++call) {
      Keys keys = generate_keys(generator, key_count);
      for (uint64_t& key : keys) key &= 0xf0000000000000ff;
      std::vector<int64_t> values(2 * keys.size());
      for (size_t index = 0; index < values.size(); ++index) {
        values[index] = static_cast<int64_t>(generator());
        expected_rows.try_emplace(keys[index / 2], 2).first->second[index % 2] += values[index];
      }
      ASSERT_TRUE(batch.add_updates<int64_t>(0, keys, values).ok());
    }
    EXPECT_EQ(decode_rows<uint64_t>(std::move(batch)), expected_rows);
  }
}

TEST(UpdateBatchTest, SumsBeforeRoundingToBfloat16) {
  const JobLayout layout = make_layout("t:float32:1:add:wire=bfloat16");
  UpdateBatch batch(layout);
  ASSERT_TRUE(batch.add_updates<float>(0, Keys(512, 5), std::vector<float>(512, 1)).ok());
  EXPECT_THAT(decode_rows<uint16_t>(std::move(batch)),
              ElementsAre(Pair(5, ElementsAre(base::encode_bfloat16(512)))));
}

TEST(UpdateBatchTest, PulledUpdateIsTheOnlyUpdateOfItsTable) {
  const JobLayout layout = make_layout("t:float32:1:add");
  const Keys keys = {8, 3};
  const std::vector<float> values = {0.5, 2};
  const PullPlan plan = *PullPlan::create(layout, 0, keys);
  UpdateBatch batch(layout);
  ASSERT_TRUE(batch.add_pulled_updates<float>(plan, values).ok());
  EXPECT_EQ(batch.add_pulled_updates<float>(plan, values).code(), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(batch.add_updates<float>(0, keys, values).code(), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(decode_rows<float>(std::move(batch)),
              ElementsAre(Pair(3, ElementsAre(2)), Pair(8, ElementsAre(0.5))));
}

TEST(UpdateBatchTest, RefusesValuesThatAreNotFiniteOnTheWire) {
  constexpr float kMax = std::numeric_limits<float>::max();
  const struct {
    const char* table;
    float value;
  } test_cases[] = {{"t:float32:1:add", std::numeric_limits<float>::quiet_NaN()},
                    {"t:float32:1:add", -std::numeric_limits<float>::infinity()},
                    {"t:float32:1:add:wire=bfloat16", kMax}};
  for (const auto& test_case : test_cases) {
    const JobLayout layout = make_layout(test_case.table);
    UpdateBatch batch(layout);
    EXPECT_THAT(
        batch.add_updates<float>(0, Keys{1, 2}, std::vector{1.0F, test_case.value}).message(),
        HasSubstr("at row 1, column 0; expected a finite value"));
    EXPECT_TRUE(decode_rows<uint16_t>(std::move(batch)).empty());
  }
  const JobLayout layout = make_layout("t:float32:1:add");
  UpdateBatch batch(layout);
  ASSERT_TRUE(batch.add_updates<float>(0, Keys{1, 1}, std::vector{kMax, kMax}).ok());
  EXPECT_THAT(std::move(batch).encode_slices().status().message(), HasSubstr("is inf"));
}

TEST(UpdateBatchTest, PushesPulledRowsBackAtEveryKeyWidthAndRowSize) {
  std::mt19937_64 generator(3);
  // Finite bfloat16 values.
  const auto make_value = [](uint64_t key, size_t column) {
    return static_cast<uint16_t>(base::mix64(base::mix64(key) + column) & 0xbfff);
  };
  for (const size_t dimension : {1, 3, 4, 16, 17, 40}) {
    const JobLayout layout = make_layout(fmt::format("t:float32:{}:add:wire=bfloat16", dimension));
    for (int key_width = 1; key_width <= 8; ++key_width) {
      Keys keys;
      std::map<uint64_t, std::vector<uint16_t>> expected_rows;
      while (keys.size() < 230) {
        const uint64_t key = generator() >> (64 - 8 * key_width);
        if (expected_rows.contains(key)) continue;
        keys.push_back(key);
        for (size_t column = 0; column < dimension; ++column) {
          expected_rows[key].push_back(make_value(key, column));
        }
      }
      const PullPlan plan = *PullPlan::create(layout, 0, keys);
      std::vector<float> values(keys.size() * dimension);
      ASSERT_TRUE(
          plan.decode_values(answer_reads(plan, dimension, make_value), std::span(values)).ok());
      UpdateBatch batch(layout);
      ASSERT_TRUE(batch.add_pulled_updates<float>(plan, values).ok());
      std::ranges::fill(values, 0);  // The batch must not retain the caller's array.
      ASSERT_EQ(decode_rows<uint16_t>(std::move(batch)), expected_rows)
          << "dimension " << dimension << ", key_width " << key_width;
    }
  }
}

TEST(UpdateBatchTest, MergesAssignmentsBeforeUpdatesIntoOneSlice) {
  const JobLayout layout = make_layout("t:float32:1:add", /*shard_count=*/1);
  const std::vector<float> rows = {1, 2};
  UpdateBatch batch(layout);
  ASSERT_TRUE(batch.add_pulled_updates<float>(*PullPlan::create(layout, 0, Keys{9, 4}), rows).ok());
  ASSERT_TRUE(batch.add_assignments(0, Keys{70'000, 4}, as_bytes(std::span(rows))).ok());
  const protocol::Slice slice =
      protocol::decode_slices(std::move(batch).encode_slices()->at(0))->at(0);
  EXPECT_TRUE(protocol::verify_checksum(slice).ok());
  ASSERT_EQ(slice.blocks.size(), 2);
  EXPECT_EQ(slice.blocks[0].operation, protocol::Operation::kAssign);
  const auto list_rows = [](const protocol::Block& block) {
    const Keys keys = protocol::decode_keys(block);
    const auto* const values = reinterpret_cast<const float*>(block.values);
    std::map<uint64_t, float> values_by_key;
    for (size_t index = 0; index < keys.size(); ++index) values_by_key[keys[index]] = values[index];
    return values_by_key;
  };
  EXPECT_THAT(list_rows(slice.blocks[0]), ElementsAre(Pair(4, 2), Pair(70'000, 1)));
  EXPECT_THAT(list_rows(slice.blocks[1]), ElementsAre(Pair(4, 2), Pair(9, 1)));
}

TEST(UpdateBatchTest, SendsTheAssignmentThatWinsAmongDuplicates) {
  const JobLayout layout = make_layout("t:float32:1:add");
  const std::vector<float> rows = {1, 2, 3, 4};
  for (const auto& [operation, expected_value] :
       {std::pair(protocol::Operation::kAssign, 4.0F),
        std::pair(protocol::Operation::kAssignIfAbsent, 1.0F)}) {
    UpdateBatch batch(layout);
    ASSERT_TRUE(
        batch.add_assignments(0, Keys{6, 5, 6, 6}, as_bytes(std::span(rows)), operation).ok());
    EXPECT_THAT(decode_rows<float>(std::move(batch)),
                ElementsAre(Pair(5, ElementsAre(2)), Pair(6, ElementsAre(expected_value))));
  }
}

TEST(UpdateBatchTest, SmallAssignmentsShareTheirBlocks) {
  constexpr uint64_t kKeyCount = 20'000;
  const JobLayout layout = make_layout("t:float32:1:add");
  const std::vector<float> row = {1};
  UpdateBatch batch(layout);
  for (uint64_t key = 0; key < kKeyCount; ++key) {
    ASSERT_TRUE(batch.add_assignments(0, Keys{key}, as_bytes(std::span(row))).ok());
  }
  const std::vector<base::Buffer> slices = *UpdateBatch(batch).encode_slices();
  size_t byte_count = 0;
  for (const base::Buffer& slice : slices) byte_count += slice.size();
  EXPECT_LT(byte_count, kKeyCount * (sizeof(uint64_t) + sizeof(float)) * 101 / 100);
  EXPECT_EQ(decode_rows<float>(std::move(batch)).size(), kKeyCount);
}

TEST(UpdateBatchTest, AssignsWholeStoredRows) {
  const JobLayout layout = make_layout("t:float32:1:adagrad");
  const std::vector<float> rows = {1, 2, 3, 4};
  UpdateBatch batch(layout);
  EXPECT_FALSE(batch.add_assignments(0, Keys{6}, as_bytes(std::span(rows))).ok());
  ASSERT_TRUE(batch.add_assignments(0, Keys{6, 5}, as_bytes(std::span(rows))).ok());
  EXPECT_THAT(decode_rows<float>(std::move(batch)),
              ElementsAre(Pair(5, ElementsAre(3, 4)), Pair(6, ElementsAre(1, 2))));
}

}  // namespace
}  // namespace spotps::client
