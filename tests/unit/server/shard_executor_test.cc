#include "server/replication/shard_executor.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <thread>

#include "base/background_threads.h"
#include "protocol/table_spec.h"

namespace spotps::server {
namespace {

using protocol::Operation;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kSparseTable = 0;
constexpr uint32_t kDenseTable = 1;
constexpr uint32_t kCountTable = 2;
// A step takes one compute task for each row.
constexpr size_t kDimension = 20000;
constexpr std::array<uint64_t, 3> kKeys = {1, 2, 3};

pb::JobSpec make_spec() {
  pb::JobSpec spec;
  spec.set_shard_count(1);
  *spec.add_tables() = *protocol::parse_table_spec("sparse:float32:20000:add");
  *spec.add_tables() = *protocol::parse_table_spec("dense:float32:20000:adam:learning_rate=1");
  *spec.add_tables() = *protocol::parse_table_spec("counts:float32:1:add");
  return spec;
}

protocol::Slice make_slice(uint32_t table, Operation operation,
                           const std::vector<float>& values = {}) {
  return protocol::decode_slices(
             protocol::encode_slice(0, table, operation, kKeys, std::as_bytes(std::span(values))))
      ->front();
}

struct CallbackTask final : SweepTask {
  void add_to_sweep(size_t /*part_index*/, table::Sweep& sweep) override { on_sweep(sweep); }
  void finish_part() override { on_finish(); }
  std::optional<AppliedPrefix> get_end_prefix() const override { return end_prefix; }

  std::function<void(table::Sweep&)> on_sweep;
  std::function<void()> on_finish = [] {};
  std::optional<AppliedPrefix> end_prefix;
};

// An executor whose compute tasks run only on request.
class ManualExecutor {
 public:
  void queue_update(uint32_t table, float value) {
    queue_sweep([slice = make_slice(table, Operation::kUpdate,
                                    std::vector(kKeys.size() * kDimension, value))](
                    table::Sweep& sweep) { sweep.add_update(slice, 0); });
  }
  void queue_step() {
    queue_sweep([](table::Sweep& sweep) { sweep.close_window(0, 1); });
  }
  void queue_read(uint32_t table, const std::string& name) {
    const base::Buffer reply(kKeys.size() * kDimension * sizeof(float));
    queue_sweep([slice = make_slice(table, Operation::kRead),
                 reply](table::Sweep& sweep) { sweep.add_read(slice, reply.data()); },
                [=, this] { record_result(name, base::hash_bytes(reply.span())); });
  }
  void queue_row_task(const std::string& name) {
    executor_->queue_task([=, this](const table::ShardRows& rows) {
      record_result(name,
                    base::hash_bytes(rows.copy_packed_rows(kSparseTable, kKeys),
                                     base::hash_bytes(rows.copy_packed_rows(kDenseTable, kKeys))));
    });
  }

  // on_sweep is called while the task runs, as if by another thread.
  void queue_batch(
      protocol::LogIndex index, const std::function<void()>& on_sweep = [] {}) {
    executor_->queue_task(make_task(fmt::format("batch {}", index), on_sweep, {{index}}), 0);
  }
  void run_overtaking_read(
      const std::string& name, const std::function<void()>& on_sweep = [] {}) {
    executor_->run_overtaking_read(make_task(name, on_sweep, std::nullopt), 0);
  }
  // Each commit has enough keys that a read may follow it. With is_locked, on_commit is called
  // while the rows are being changed.
  void queue_commits(protocol::LogIndex index, const std::function<void(int)>& on_commit,
                     bool is_locked = false) {
    std::vector<uint64_t> keys(1000);
    std::iota(keys.begin(), keys.end(), 0);
    const std::vector<float> ones(keys.size(), 1);
    const auto task = std::make_shared<CallbackTask>();
    task->on_sweep = [on_commit, is_locked,
                      assignment = make_slice(kSparseTable, Operation::kAssign,
                                              std::vector(kKeys.size() * kDimension, 0.0F)),
                      slice = protocol::decode_slices(
                                  protocol::encode_slice(0, kCountTable, Operation::kUpdate, keys,
                                                         std::as_bytes(std::span(ones))))
                                  ->front()](table::Sweep& sweep) {
      for (int commit = 0; commit < 3; ++commit) {
        if (is_locked) sweep.add_update(assignment, 0);
        std::thread(on_commit, commit).join();
        sweep.add_update(slice, 0);
      }
    };
    task->end_prefix = {index};
    executor_->queue_task(task, 0);
  }
  // Appends the values of kKeys in kCountTable to counts.
  void read_counts(std::vector<float>& counts) {
    const base::Buffer reply(kKeys.size() * sizeof(float));
    const auto task = std::make_shared<CallbackTask>();
    task->on_sweep = [slice = make_slice(kCountTable, Operation::kRead),
                      reply](table::Sweep& sweep) { sweep.add_read(slice, reply.data()); };
    task->on_finish = [&counts, reply] {
      std::copy_n(reinterpret_cast<const float*>(reply.data()), kKeys.size(),
                  std::back_inserter(counts));
    };
    executor_->run_overtaking_read(task, 0);
  }
  protocol::LogIndex get_swept_index() const {
    return executor_->get_swept_prefix().value_or(AppliedPrefix()).index;
  }
  size_t get_compute_task_count() const { return compute_tasks_.size(); }

  // Returns the number of compute tasks that have run.
  size_t run_tasks(size_t max_compute_task_count) {
    executor_->run_queued_tasks();
    size_t count = 0;
    for (; count < max_compute_task_count && !compute_tasks_.empty(); ++count) {
      compute_tasks_.front()();
      compute_tasks_.pop_front();
    }
    return count;
  }

  std::vector<std::string> take_finished_names() { return std::exchange(finished_names_, {}); }
  const std::map<std::string, uint64_t>& get_results() const { return results_; }
  uint64_t get_row_count() const { return executor_->get_sizes().row_count; }

 private:
  void queue_sweep(
      std::function<void(table::Sweep&)> on_sweep, std::function<void()> on_finish = [] {}) {
    const auto task = std::make_shared<CallbackTask>();
    task->on_sweep = std::move(on_sweep);
    task->on_finish = std::move(on_finish);
    executor_->queue_task(task, 0);
  }
  std::shared_ptr<SweepTask> make_task(const std::string& name,
                                       const std::function<void()>& on_sweep,
                                       std::optional<AppliedPrefix> end_prefix) {
    const auto task = std::make_shared<CallbackTask>();
    task->on_sweep = [on_sweep](table::Sweep&) { on_sweep(); };
    task->on_finish = [name, this] { record_result(name, 0); };
    task->end_prefix = end_prefix;
    return task;
  }
  void record_result(const std::string& name, uint64_t hash) {
    finished_names_.push_back(name);
    results_[name] = hash;
  }

  const table::TableSchema schema_{make_spec()};
  std::vector<std::string> finished_names_;
  std::map<std::string, uint64_t> results_;
  std::deque<base::Task> compute_tasks_;
  std::shared_ptr<ShardExecutor> executor_ = std::make_shared<ShardExecutor>(
      std::make_shared<table::ShardRows>(schema_, std::make_shared<table::MemoryPool>(4096), 7),
      [this](base::Task task) { compute_tasks_.push_back(std::move(task)); });
};

TEST(ShardExecutorTest, OnlyReadsOfWindowedTablesAndRowTasksWaitForAStep) {
  ManualExecutor executor;
  executor.queue_update(kDenseTable, 1);
  executor.queue_read(kDenseTable, "dense before");
  executor.queue_step();
  executor.queue_read(kDenseTable, "dense after");
  executor.queue_read(kSparseTable, "sparse");
  executor.run_tasks(0);
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("dense before", "sparse"));

  executor.run_tasks(1);
  executor.queue_read(kSparseTable, "sparse during");
  executor.queue_row_task("row task");
  executor.run_tasks(1);
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("sparse during"));
  EXPECT_EQ(executor.get_row_count(), kKeys.size());

  EXPECT_EQ(executor.run_tasks(SIZE_MAX), 1);
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("dense after", "row task"));
  EXPECT_NE(executor.get_results().at("dense after"), executor.get_results().at("dense before"));
}

TEST(ShardExecutorTest, AnOvertakingReadWaitsForNoTaskThatChangesNoRows) {
  ManualExecutor executor;
  executor.queue_batch(1, [&] {
    executor.queue_batch(2);
    executor.run_overtaking_read("during");
    EXPECT_EQ(executor.get_swept_index(), 0);
  });
  executor.run_overtaking_read("before");
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("before"));
  EXPECT_EQ(executor.get_swept_index(), 0);
  EXPECT_EQ(executor.get_compute_task_count(), 0);
  executor.run_tasks(0);
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("during", "batch 1", "batch 2"));
  EXPECT_EQ(executor.get_swept_index(), 2);
}

// No read runs concurrently while a step is deferred.
TEST(ShardExecutorTest, AnOvertakingReadWaitsOnlyForTheRunningTasks) {
  ManualExecutor executor;
  executor.queue_update(kDenseTable, 1);
  executor.queue_step();
  executor.run_tasks(0);
  executor.queue_batch(1, [&] {
    executor.queue_batch(2);
    executor.run_overtaking_read("during");
    EXPECT_THAT(executor.take_finished_names(), IsEmpty());
  });
  executor.run_tasks(0);
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("batch 1", "during", "batch 2"));
}

TEST(ShardExecutorTest, AnOvertakingReadRunsBetweenTwoCommitsOfABatch) {
  ManualExecutor executor;
  std::vector<float> counts;
  executor.queue_commits(
      1,
      [&](int commit) {
        EXPECT_EQ(counts.size(), commit * kKeys.size());
        EXPECT_EQ(executor.get_swept_index(), 0);
        executor.read_counts(counts);
      },
      /*is_locked=*/true);
  executor.run_tasks(0);
  EXPECT_THAT(counts, ElementsAre(1, 1, 1, 2, 2, 2, 3, 3, 3));
  EXPECT_EQ(executor.get_swept_index(), 1);
}

TEST(ShardExecutorTest, AnOvertakingReadRunsBesideABatchThatIsBetweenTwoCommits) {
  ManualExecutor executor;
  std::vector<float> counts;
  executor.queue_commits(1, [&](int commit) {
    executor.read_counts(counts);
    EXPECT_EQ(counts.size(), (commit + 1) * kKeys.size());
  });
  executor.run_tasks(0);
  EXPECT_THAT(counts, ElementsAre(0, 0, 0, 1, 1, 1, 2, 2, 2));
}

TEST(ShardExecutorTest, NoReadInterruptsABatchWhileTablesAreDetached) {
  ManualExecutor executor;
  executor.queue_update(kDenseTable, 1);
  executor.queue_step();
  executor.run_tasks(0);
  std::vector<float> counts;
  executor.queue_commits(1, [&](int commit) {
    if (commit == 0) executor.read_counts(counts);
  });
  executor.run_tasks(0);
  EXPECT_THAT(counts, ElementsAre(3, 3, 3));
}

TEST(ShardExecutorTest, AnOvertakingReadReschedulesTheRunThatItHasDisplaced) {
  ManualExecutor executor;
  executor.queue_update(kDenseTable, 1);
  executor.queue_step();
  executor.run_tasks(0);
  const size_t step_task_count = executor.get_compute_task_count();
  executor.queue_batch(1);
  executor.run_overtaking_read("read", [&] { executor.run_tasks(0); });
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("read"));
  EXPECT_EQ(executor.get_compute_task_count(), step_task_count + 1);
}

TEST(ShardExecutorTest, AWindowWithoutGradientsDelaysNothing) {
  ManualExecutor executor;
  executor.queue_update(kSparseTable, 1);
  executor.queue_step();
  executor.queue_read(kDenseTable, "read");
  executor.run_tasks(0);
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("read"));
}

TEST(ShardExecutorTest, AllTasksWaitWhenStepsFallBehind) {
  ManualExecutor executor;
  for (int index = 0; index < 10; ++index) {
    executor.queue_update(kDenseTable, 1);
    executor.queue_step();
    executor.run_tasks(0);
  }
  executor.queue_read(kSparseTable, "sparse");
  executor.run_tasks(0);
  EXPECT_THAT(executor.take_finished_names(), IsEmpty());
  executor.run_tasks(SIZE_MAX);
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("sparse"));
}

TEST(ShardExecutorTest, ResultsDoNotDependOnWhenStepsRun) {
  const auto run_operations = [](uint64_t seed, bool finishes_each) {
    std::mt19937_64 generator(seed);
    ManualExecutor executor;
    for (int index = 0; index < 60; ++index) {
      const uint64_t choice = generator() % 12;
      if (choice < 4) {
        executor.queue_update(choice == 0 ? kSparseTable : kDenseTable, index % 7 - 3.0F);
      } else if (choice < 7) {
        executor.queue_step();
      } else if (choice < 11) {
        executor.queue_read(choice % 2, std::to_string(index));
      } else {
        executor.queue_row_task(std::to_string(index));
      }
      const size_t task_count = generator() % 4;
      if (finishes_each || task_count < 3)
        executor.run_tasks(finishes_each ? SIZE_MAX : task_count);
    }
    executor.run_tasks(SIZE_MAX);
    return std::pair(executor.get_results(), executor.get_row_count());
  };
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_EQ(run_operations(seed, /*finishes_each=*/false),
              run_operations(seed, /*finishes_each=*/true))
        << seed;
  }
}

// Commit i adds 1 to the first i * kAddedKeyCount keys of a table with wide rows, assigns i to a
// key of another, and adds 1 to a windowed row. A window closes after every eighth commit.
class ConcurrentReadTest : public testing::Test {
 protected:
  static constexpr int kCommitCount = 200;
  static constexpr size_t kAddedKeyCount = 10;
  static constexpr size_t kWideDimension = 8;
  static constexpr uint32_t kWideTable = 0;

  static pb::JobSpec make_small_spec() {
    pb::JobSpec spec;
    spec.set_shard_count(1);
    for (const char* table : {"wide:float32:8:add", "dense:float32:8:adam", "counts:float32:1:add"})
      *spec.add_tables() = *protocol::parse_table_spec(table);
    return spec;
  }

  // The slice has the first key_count keys, and value in each column of an update.
  static base::Buffer encode_block(uint32_t table, Operation operation, size_t key_count,
                                   float value = 0) {
    std::vector<uint64_t> keys(key_count);
    std::iota(keys.begin(), keys.end(), 0);
    const size_t dimension = table == kCountTable ? 1 : kWideDimension;
    const std::vector values(protocol::is_read(operation) ? 0 : key_count * dimension, value);
    return protocol::encode_slice(0, table, operation, keys, std::as_bytes(std::span(values)));
  }

  static protocol::Slice merge_blocks(const std::vector<base::Buffer>& blocks) {
    return protocol::decode_slices(protocol::merge_slices(0, blocks))->front();
  }

  void queue_commit(int number) {
    std::vector blocks = {encode_block(kWideTable, Operation::kUpdate, number * kAddedKeyCount, 1),
                          encode_block(kDenseTable, Operation::kUpdate, 1, 1)};
    blocks.insert(blocks.begin() + number % 3,
                  number % 2 == 0 ? encode_block(kCountTable, Operation::kAssign, 1, number)
                                  : encode_block(kCountTable, Operation::kUpdate, 1, 1));
    const auto task = std::make_shared<CallbackTask>();
    task->on_sweep = [number, slice = merge_blocks(blocks)](table::Sweep& sweep) {
      sweep.add_update(slice, 0);
      if (number % 8 == 0) sweep.close_window(number / 8 - 1, number / 8);
    };
    executor_->queue_task(task, 0);
  }

  // Returns the number of commits that the read has seen.
  int read_and_check_rows() {
    constexpr size_t kKeyCount = kCommitCount * kAddedKeyCount;
    const protocol::Slice slice =
        merge_blocks({encode_block(kCountTable, Operation::kRead, 1),
                      encode_block(kWideTable, Operation::kRead, kKeyCount)});
    std::vector<float> reply(1 + kKeyCount * kWideDimension);
    const auto is_finished = std::make_shared<std::atomic<bool>>(false);
    const auto task = std::make_shared<CallbackTask>();
    task->on_sweep = [&](table::Sweep& sweep) {
      sweep.add_read(slice, reinterpret_cast<std::byte*>(reply.data()));
    };
    task->on_finish = [is_finished] {
      *is_finished = true;
      is_finished->notify_one();
    };
    executor_->run_overtaking_read(task, 0);
    is_finished->wait(false);
    const auto commit_count = static_cast<int>(reply[0]);
    std::vector<float> expected = {reply[0]};
    for (const uint64_t key : protocol::decode_keys(slice.blocks[1])) {
      expected.insert(expected.end(), kWideDimension,
                      std::max(commit_count - static_cast<int>(key / kAddedKeyCount), 0));
    }
    EXPECT_TRUE(reply == expected) << "after " << commit_count << " commits";
    return commit_count;
  }

  const table::TableSchema schema_{make_small_spec()};
  base::BackgroundThreads compute_threads_{2};
  const std::shared_ptr<ShardExecutor> executor_ = std::make_shared<ShardExecutor>(
      std::make_shared<table::ShardRows>(schema_, std::make_shared<table::MemoryPool>(4096), 7),
      [this](base::Task task) { compute_threads_.submit(std::move(task)); });
};

// One read holds the rows throughout, as a series of overlapping ones would.
TEST_F(ConcurrentReadTest, OnlyFewReadsBypassAWaitingUpdate) {
  const auto is_finished = std::make_shared<std::atomic<bool>>(false);
  const auto short_read = std::make_shared<CallbackTask>();
  short_read->on_sweep = [](table::Sweep&) {};
  short_read->on_finish = [is_finished] { *is_finished = true; };
  const auto long_read = std::make_shared<CallbackTask>();
  long_read->on_sweep = [&](table::Sweep&) {
    queue_commit(1);
    executor_->schedule_queued_tasks();
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    do {
      *is_finished = false;
      std::thread([&] { executor_->run_overtaking_read(short_read, 0); }).join();
    } while (*is_finished && std::chrono::steady_clock::now() < deadline);
    EXPECT_FALSE(*is_finished) << "every read has bypassed the update";
  };
  executor_->run_overtaking_read(long_read, 0);
  while (!*is_finished || read_and_check_rows() == 0) std::this_thread::yield();
}

TEST_F(ConcurrentReadTest, SeesOnlyWholeCommits) {
  std::atomic<int> seen_count = 0;
  std::vector<std::jthread> readers(2);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      for (int count = 0; count < kCommitCount && !HasFailure(); seen_count = count) {
        const int previous_count = std::exchange(count, read_and_check_rows());
        EXPECT_GE(count, previous_count);
      }
    });
  }
  for (int number = 1; number <= kCommitCount; ++number) {
    queue_commit(number);
    executor_->schedule_queued_tasks();
    while (seen_count < number - 4 && !HasFailure()) std::this_thread::yield();
  }
}

}  // namespace
}  // namespace spotps::server
