#include "server/replication/shard_executor.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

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
    executor_->queue_task([=, this](table::ShardRows& rows) {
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
  // Each commit has enough keys that a read may follow it.
  void queue_commits(protocol::LogIndex index, const std::function<void(int)>& on_commit) {
    std::vector<uint64_t> keys(1000);
    std::iota(keys.begin(), keys.end(), 0);
    const std::vector<float> ones(keys.size(), 1);
    const auto task = std::make_shared<CallbackTask>();
    task->on_sweep = [on_commit,
                      slice = protocol::decode_slices(
                                  protocol::encode_slice(0, kCountTable, Operation::kUpdate, keys,
                                                         std::as_bytes(std::span(ones))))
                                  ->front()](table::Sweep& sweep) {
      for (int commit = 0; commit < 3; ++commit) {
        on_commit(commit);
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

TEST(ShardExecutorTest, AnOvertakingReadWaitsOnlyForTheRunningTasks) {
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
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("batch 1", "during", "batch 2"));
  EXPECT_EQ(executor.get_swept_index(), 2);
}

TEST(ShardExecutorTest, AnOvertakingReadRunsBetweenTwoCommitsOfABatch) {
  ManualExecutor executor;
  std::vector<float> counts;
  executor.queue_commits(1, [&](int commit) {
    EXPECT_EQ(counts.size(), commit * kKeys.size());
    EXPECT_EQ(executor.get_swept_index(), 0);
    executor.read_counts(counts);
  });
  executor.run_tasks(0);
  EXPECT_THAT(counts, ElementsAre(1, 1, 1, 2, 2, 2, 3, 3, 3));
  EXPECT_EQ(executor.get_swept_index(), 1);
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
  executor.queue_batch(1);
  executor.run_overtaking_read("read", [&] { executor.run_tasks(0); });
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("read"));
  EXPECT_EQ(executor.get_compute_task_count(), 1);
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

}  // namespace
}  // namespace spotps::server
