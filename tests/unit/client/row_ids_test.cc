// The client's encoding against a shard's rows, without a network.

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "client/update_batch.h"
#include "table/shard_rows.h"
#include "unit/server/test_helpers.h"

namespace spotps::client {
namespace {

using Keys = std::vector<uint64_t>;

pb::JobSpec make_spec() {
  pb::JobSpec spec = make_integer_spec(/*dimension=*/1, /*shard_count=*/3);
  spec.set_has_row_ids(true);
  return spec;
}

class RowIdsTest : public testing::Test {
 protected:
  RowIdsTest() {
    const auto pool = std::make_shared<table::MemoryPool>(1024);
    while (shards_.size() < layout_.shard_count) shards_.emplace_back(schema_, pool, 7);
  }

  // Pulls pulled_keys and checks their values. Then updates keys, and returns how many were sent as
  // row IDs.
  size_t pull_and_update(const Keys& pulled_keys, const Keys& keys, bool is_pulled_update = false) {
    const PullPlan plan = *PullPlan::create(layout_, 0, pulled_keys);
    PulledValues pulled;
    for (const ShardRead& read : plan.encode_reads()) {
      const protocol::Slice slice = protocol::decode_slices(read.slice)->front();
      EXPECT_EQ(*schema_.validate_read(slice), read.value_bytes);
      shards_[read.shard].read_slice(slice, pulled.values.emplace_back(read.value_bytes).data(),
                                     reports_row_ids_);
    }
    std::vector<int64_t> values(pulled_keys.size());
    EXPECT_TRUE(plan.decode_values(pulled, std::span(values)).ok());
    for (size_t index = 0; index < values.size(); ++index) {
      EXPECT_EQ(values[index], expected_sums_[pulled_keys[index]]);
    }

    values.resize(keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
      expected_sums_[keys[index]] += values[index] = generator_() % 1000;
    }
    UpdateBatch batch(layout_);
    const Status status = is_pulled_update
                              ? batch.add_pulled_updates<int64_t>(plan, values, {plan, pulled})
                              : batch.add_updates<int64_t>(0, keys, values);
    EXPECT_EQ(status.message(), "");
    return apply_slices(*std::move(batch).encode_slices({{0, PulledRowIds(plan, pulled)}}));
  }

  size_t apply_slices(const std::vector<base::Buffer>& slices) {
    size_t row_id_count = 0;
    for (const base::Buffer& bytes : slices) {
      const protocol::Slice slice = protocol::decode_slices(bytes)->front();
      EXPECT_EQ(schema_.validate_update(slice).message(), "");
      shards_[slice.shard].apply_slice(slice, 0);
      for (const protocol::Block& block : slice.blocks) {
        if (block.operation == protocol::Operation::kUpdateByRowId) row_id_count += block.key_count;
      }
    }
    return row_id_count;
  }

  const JobLayout layout_{make_spec()};
  const table::TableSchema schema_{make_spec()};
  std::deque<table::ShardRows> shards_;
  std::map<uint64_t, int64_t> expected_sums_;
  std::mt19937_64 generator_{1};
  bool reports_row_ids_ = true;
};

TEST_F(RowIdsTest, SendsAKeyOnlyForANewRow) {
  Keys keys;
  for (int round = 0; round < 14; ++round) {
    const size_t existing_row_count = keys.size();
    while (keys.size() <= 2 * existing_row_count) keys.push_back(keys.size() << (3 * round));
    std::ranges::shuffle(keys, generator_);
    EXPECT_EQ(pull_and_update(keys, keys, /*is_pulled_update=*/round % 2 == 0), existing_row_count);
  }
  EXPECT_EQ(pull_and_update(keys, keys), keys.size());
}

TEST_F(RowIdsTest, UpdatesTheRightRowsWhateverWasPulled) {
  Keys keys(100);
  std::iota(keys.begin(), keys.end(), 0);
  pull_and_update({}, keys);
  EXPECT_EQ(pull_and_update({5, 9, 5, 2, 9, 7}, {5, 9, 5, 2, 9, 7}), 4);
  EXPECT_EQ(pull_and_update(keys, {3, 50, 99, 1000}), 3);
  EXPECT_EQ(pull_and_update({1}, {2, 3, 4, 5}), 0);
  pull_and_update(keys, Keys(keys.rbegin(), keys.rend()));
  reports_row_ids_ = false;
  EXPECT_EQ(pull_and_update(keys, keys), 0);
  pull_and_update(keys, {});
}

}  // namespace
}  // namespace spotps::client
