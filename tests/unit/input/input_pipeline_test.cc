#include "input/input_pipeline.h"

#include <gmock/gmock.h>

#include <atomic>
#include <condition_variable>
#include <latch>
#include <map>
#include <numeric>
#include <random>
#include <thread>

#include "data/manifest.h"

namespace spotps::input {
namespace {

constexpr uint32_t kPartitionCount = 25;
constexpr uint64_t kUnitCount = 200;
constexpr uint64_t kUnitRowCount = 20;

struct RunSummary {
  uint64_t row_count = 0;
  uint64_t key_sum = 0;

  void add_batch(const data::ExampleBatch& batch) {
    row_count += batch.get_row_count();
    key_sum += std::reduce(batch.keys.begin(), batch.keys.end());
  }
  bool operator==(const RunSummary&) const = default;
};

class SummaryBuilder final : public RunBuilder {
 public:
  explicit SummaryBuilder(uint64_t max_row_count) : max_row_count_(max_row_count) {}

  void start_run(uint64_t /*expected_entry_count*/) override { summary_ = {}; }
  void append_batch(const data::ExampleBatch& batch) override { summary_.add_batch(batch); }
  Result<PreparedRun> finish_run(UnitRange /*units*/) override {
    return PreparedRun{std::make_shared<RunSummary>(summary_), 320 * summary_.row_count,
                       summary_.row_count > max_row_count_};
  }

 private:
  uint64_t max_row_count_;
  RunSummary summary_;
};

// The parameter is the layout's shuffle_block_size.
class InputPipelineTest : public testing::TestWithParam<uint64_t> {
 protected:
  InputPipelineTest()
      : manifest_(*data::make_manifest(
            {{fmt::format("synthetic:rows={}", kUnitCount * kUnitRowCount)}}, "")) {
    layout_.set_epoch_count(1);
    layout_.set_shuffle_block_size(GetParam());
    layout_.add_section_unit_counts(kUnitCount);
    layout_.add_section_lengths(manifest_.position_count());
  }

  void start_pipeline(uint32_t thread_count, uint64_t memory_byte_count,
                      uint64_t max_row_count = UINT64_MAX) {
    pipeline_.emplace(PipelineOptions{
        .inputs = {UnitInput(manifest_, layout_)},
        .partition_count = kPartitionCount,
        .thread_count = thread_count,
        .memory_byte_count = memory_byte_count,
        .make_builder = [=] { return std::make_unique<SummaryBuilder>(max_row_count); },
        .on_ready =
            [this](UnitRange units, std::shared_ptr<void> summary) {
              const std::lock_guard lock(mutex_);
              ready_runs_.emplace(units.begin, std::pair(units, std::move(summary)));
              run_added_.notify_one();
            },
        .on_failure = [](uint64_t, const Status& error) { ADD_FAILURE() << error.message(); },
        .on_activity =
            [this](bool is_active) {
              if (is_active && blocks_next_task_.exchange(false)) task_released_.wait();
            }});
  }

  // Waits for the run that starts at first_unit, checks its rows, and drops it.
  UnitRange consume_run(uint64_t first_unit) {
    std::unique_lock lock(mutex_);
    run_added_.wait(lock, [&] { return ready_runs_.contains(first_unit); });
    const auto [units, summary] = std::move(ready_runs_.extract(first_unit).mapped());
    lock.unlock();
    RunSummary expected;
    const auto reader = data::make_example_reader(manifest_);
    for (const auto [begin, end] : UnitInput(manifest_, layout_).list_ranges(units)) {
      EXPECT_TRUE(reader
                      ->read_range(begin, end,
                                   [&](const data::ExampleBatch& batch) {
                                     expected.add_batch(batch);
                                     return Status();
                                   })
                      .ok());
    }
    EXPECT_EQ(*static_cast<RunSummary*>(summary.get()), expected);
    EXPECT_EQ(units.begin / kPartitionCount, (units.end - 1) / kPartitionCount);
    return units;
  }

  // Returns the length of the longest run.
  uint64_t consume_units(UnitRange units) {
    uint64_t max_length = 0;
    while (units.begin < units.end) {
      const UnitRange run = consume_run(units.begin);
      max_length = std::max(max_length, run.get_length());
      units.begin = run.end;
    }
    return max_length;
  }

  pb::Manifest manifest_;
  pb::UnitLayout layout_;
  std::mutex mutex_;
  std::condition_variable run_added_;
  std::multimap<uint64_t, std::pair<UnitRange, std::shared_ptr<void>>> ready_runs_;
  std::atomic<bool> blocks_next_task_ = false;
  std::latch task_released_{1};
  std::optional<InputPipeline> pipeline_;
};

TEST_P(InputPipelineTest, ThreadsShareASplitAndPrepareEachUnitOnce) {
  start_pipeline(4, 1 << 30);
  pipeline_->add_split({3, kUnitCount}, 7);
  EXPECT_EQ(consume_units({3, kUnitCount}), 7);
  pipeline_.reset();
  EXPECT_TRUE(ready_runs_.empty());
}

TEST_P(InputPipelineTest, AnOlderSplitIsPreparedWhileLaterRunsFillTheMemory) {
  constexpr uint64_t kBudget = 400 << 10;
  start_pipeline(3, kBudget);
  pipeline_->add_split({50, kUnitCount}, 2);
  while (!pipeline_->is_waiting_for_memory()) std::this_thread::yield();
  EXPECT_LE(ready_runs_.size() * 2 * kUnitRowCount * 320, kBudget);
  pipeline_->add_split({0, 50}, 2);
  EXPECT_EQ(consume_units({0, kUnitCount}), 2);
}

TEST_P(InputPipelineTest, UrgentUnitsArePreparedWhileOlderRunsFillTheMemory) {
  start_pipeline(1, 400 << 10);
  pipeline_->add_split({0, 100}, 2);
  while (!pipeline_->is_waiting_for_memory()) std::this_thread::yield();
  pipeline_->prioritize_units({150, 154});
  pipeline_->add_split({150, kUnitCount}, 2);
  while (!pipeline_->is_waiting_for_memory()) std::this_thread::yield();
  ASSERT_TRUE(ready_runs_.contains(150) && ready_runs_.contains(152));
  EXPECT_FALSE(ready_runs_.contains(154));
  consume_units({0, 100});
  consume_units({150, kUnitCount});
}

TEST_P(InputPipelineTest, AnUrgentRunStaysUrgentAfterTheLastOneIsPrepared) {
  start_pipeline(1, 1);
  pipeline_->add_split({0, 100}, 1);
  while (!pipeline_->is_waiting_for_memory()) std::this_thread::yield();
  pipeline_->prioritize_units({150, 153});
  blocks_next_task_ = true;
  pipeline_->add_split({150, 151}, 1);
  while (blocks_next_task_) std::this_thread::yield();
  pipeline_->add_split({152, 153}, 1);
  consume_run(152);
  task_released_.count_down();
  while (!pipeline_->is_waiting_for_memory()) std::this_thread::yield();
  const std::lock_guard lock(mutex_);
  EXPECT_TRUE(ready_runs_.contains(150));
}

TEST_P(InputPipelineTest, TheUnitsAroundARemovedRangeAreStillPrepared) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 10; ++trial) {
    start_pipeline(1 + trial % 4, 1 << 30);
    const uint64_t begin = random() % 20;
    const uint64_t end = begin + 1 + random() % 20;
    pipeline_->add_split({0, 50}, 1);
    pipeline_->remove_units({begin, end});
    consume_units({0, begin});
    consume_units({end, 50});
    pipeline_.reset();
    for (const auto& [unit, run] : std::exchange(ready_runs_, {}))
      EXPECT_TRUE(begin <= unit && unit < end);
  }
}

TEST_P(InputPipelineTest, RunsWithTooManyKeysAreDivided) {
  start_pipeline(2, 1 << 30, 3 * kUnitRowCount);
  pipeline_->add_split({0, 50}, 25);
  EXPECT_LE(consume_units({0, 50}), 3);
}

TEST_P(InputPipelineTest, RunsEndEarlyIfRowsAreLongerThanPredicted) {
  manifest_.set_mean_feature_count(1);
  start_pipeline(2, 400 << 10);
  pipeline_->add_split({0, 50}, 25);
  EXPECT_LE(consume_units({0, 50}), 6);
}

INSTANTIATE_TEST_SUITE_P(Orders, InputPipelineTest, testing::Values(0, 4));

}  // namespace
}  // namespace spotps::input
