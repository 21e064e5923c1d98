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

pb::JobSpec make_spec() { return make_integer_spec(/*dimension=*/1, /*shard_count=*/3); }

class ShardRoundTripTest : public testing::Test {
 protected:
  ShardRoundTripTest() {
    const auto pool = std::make_shared<table::MemoryPool>(1024);
    while (shards_.size() < layout_.shard_count) shards_.emplace_back(schema_, pool, 7);
  }

  // Pulls pulled_keys and checks their values. Then updates keys.
  void pull_and_update(const Keys& pulled_keys, const Keys& keys, bool is_pulled_update = false) {
    const PullPlan plan = *PullPlan::create(layout_, 0, pulled_keys);
    PulledValues pulled;
    for (const ShardRead& read : plan.encode_reads()) {
      const protocol::Slice slice = protocol::decode_slices(read.slice)->front();
      EXPECT_EQ(*schema_.validate_read(slice), read.value_bytes);
      shards_[read.shard].read_slice(slice, pulled.values.emplace_back(read.value_bytes).data());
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
    batch.set_last_pull(std::make_shared<PullPlan>(plan));
    const Status status = is_pulled_update ? batch.add_pulled_updates<int64_t>(plan, values)
                                           : batch.add_updates<int64_t>(0, keys, values);
    EXPECT_EQ(status.message(), "");
    apply_slices(*std::move(batch).encode_slices());
  }

  void apply_slices(const std::vector<base::Buffer>& slices) {
    for (const base::Buffer& bytes : slices) {
      const protocol::Slice slice = protocol::decode_slices(bytes)->front();
      EXPECT_EQ(schema_.validate_update(slice).message(), "");
      shards_[slice.shard].apply_slice(slice, 0);
    }
  }

  const JobLayout layout_{make_spec()};
  const table::TableSchema schema_{make_spec()};
  std::deque<table::ShardRows> shards_;
  std::map<uint64_t, int64_t> expected_sums_;
  std::mt19937_64 generator_{1};
};

TEST_F(ShardRoundTripTest, UpdatesNewAndExistingRowsOfEveryKeyWidth) {
  Keys keys;
  for (int round = 0; round < 16; ++round) {
    const size_t existing_row_count = keys.size();
    while (keys.size() <= 2 * existing_row_count) keys.push_back(keys.size() << (3 * round));
    std::ranges::shuffle(keys, generator_);
    pull_and_update(keys, keys, /*is_pulled_update=*/round % 2 == 0);
  }
  pull_and_update(keys, {});
}

TEST_F(ShardRoundTripTest, UpdatesTheRightRowsWhateverWasPulled) {
  Keys keys(100);
  std::iota(keys.begin(), keys.end(), 0);
  pull_and_update({}, keys);
  pull_and_update({5, 9, 5, 2, 9, 7}, {5, 9, 5, 2, 9, 7});
  pull_and_update({5, 9, 5, 2, 9, 7}, {5, 9, 5, 2, 9, 7}, /*is_pulled_update=*/true);
  pull_and_update(keys, {3, 50, 99, 1000});
  pull_and_update({1}, {2, 3, 4, 5});
  pull_and_update(keys, Keys(keys.rbegin(), keys.rend()));
  pull_and_update(keys, keys);
  pull_and_update(keys, {});
}

}  // namespace
}  // namespace spotps::client
