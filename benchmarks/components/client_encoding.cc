// Times the client's encoding of one unit on one core, without a network: the best of several
// rounds.

#include <algorithm>
#include <chrono>
#include <limits>
#include <random>

#include "base/executor.h"
#include "client/heap_thresholds.h"
#include "client/pull_plan.h"
#include "client/update_batch.h"
#include "protocol/table_spec.h"

namespace spotps {
namespace {

constexpr int kRoundCount = 200;
// Enough sets of keys that the branch predictor cannot learn them.
constexpr size_t kKeySetCount = 16;

template <typename Function>
double measure_microseconds(Function function) {
  double best_seconds = std::numeric_limits<double>::infinity();
  for (int round = 0; round < kRoundCount; ++round) {
    const auto start_time = std::chrono::steady_clock::now();
    for (size_t set = 0; set < kKeySetCount; ++set) function(set);
    best_seconds =
        std::min(best_seconds, base::to_seconds(std::chrono::steady_clock::now() - start_time));
  }
  return best_seconds / kKeySetCount * 1e6;
}

void measure_unit(size_t key_count, uint32_t dimension, uint32_t shard_count) {
  pb::JobSpec spec;
  spec.set_shard_count(shard_count);
  *spec.add_tables() = *protocol::parse_table_spec(fmt::format("t:float32:{}:add", dimension));
  const client::JobLayout layout(spec);
  std::mt19937_64 generator(1);
  std::vector<std::vector<uint64_t>> keys(kKeySetCount, std::vector<uint64_t>(key_count));
  std::vector<std::shared_ptr<client::PullPlan>> plans;
  std::vector<client::PulledValues> replies(kKeySetCount);
  for (size_t set = 0; set < kKeySetCount; ++set) {
    std::ranges::generate(keys[set], std::ref(generator));
    plans.push_back(
        std::make_shared<client::PullPlan>(*client::PullPlan::create(layout, 0, keys[set])));
    for (const client::ShardRead& read : plans[set]->encode_reads()) {
      std::ranges::fill(replies[set].values.emplace_back(read.value_bytes).span(), std::byte{0});
    }
  }
  std::vector<float> values(key_count * dimension);
  const auto encode_pull = [&](size_t set) {
    SPOTPS_CHECK(!client::PullPlan::create(layout, 0, keys[set])->encode_reads().empty());
  };
  const auto decode_pull = [&](size_t set) {
    SPOTPS_CHECK(plans[set]->decode_values(replies[set], std::span(values)).ok());
  };
  const auto encode_pulled_update = [&](size_t set) {
    client::UpdateBatch batch(layout);
    SPOTPS_CHECK(batch.add_pulled_updates<float>(*plans[set], values).ok());
    SPOTPS_CHECK(std::move(batch).encode_slices().ok());
  };
  const auto encode_update = [&](size_t set) {
    client::UpdateBatch batch(layout);
    SPOTPS_CHECK(batch.add_updates<float>(0, keys[set], values).ok());
    batch.set_last_pull(plans[set]);
    SPOTPS_CHECK(std::move(batch).encode_slices().ok());
  };
  fmt::print("{:6} {:9} {:6} {:11.1f} {:11.1f} {:13.1f} {:7.1f}\n", key_count, dimension,
             shard_count, measure_microseconds(encode_pull), measure_microseconds(decode_pull),
             measure_microseconds(encode_pulled_update), measure_microseconds(encode_update));
}

}  // namespace
}  // namespace spotps

int main() {
  spotps::client::raise_heap_thresholds();  // As Worker::connect does.
  fmt::print(
      "  keys dimension shards encode_pull decode_pull update_pulled  update (us per unit)\n");
  spotps::measure_unit(1000, 4, 288);
  spotps::measure_unit(25'000, 1, 96);
  spotps::measure_unit(25'000, 16, 96);
}
