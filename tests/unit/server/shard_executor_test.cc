#include "server/replication/shard_executor.h"

#include <gmock/gmock.h>

#include "protocol/table_spec.h"

namespace spotps::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CallbackTask final : public SweepTask {
 public:
  CallbackTask(bool closes_window, std::function<void()> callback)
      : closes_window_(closes_window), callback_(std::move(callback)) {}

  bool closes_window() const override { return closes_window_; }
  void add_to_sweep(size_t /*part_index*/, table::Sweep& /*sweep*/) override { callback_(); }

 private:
  bool closes_window_;
  std::function<void()> callback_;
};

// An executor whose compute tasks run only on request.
class ManualExecutor {
 public:
  explicit ManualExecutor(const std::string& optimizer) : schema_(make_spec(optimizer)) {}

  void queue_task(
      const std::string& name, bool closes_window, const std::function<void()>& callback = [] {}) {
    executor_->queue_task(std::make_shared<CallbackTask>(closes_window,
                                                         [this, name, callback] {
                                                           finished_names_.push_back(name);
                                                           callback();
                                                         }),
                          0);
  }
  void run_short_tasks() { executor_->run_short_tasks(); }
  void run_compute_tasks() {
    for (base::Task& task : std::exchange(compute_tasks_, {})) task();
  }
  std::vector<std::string> take_finished_names() { return std::exchange(finished_names_, {}); }

 private:
  static pb::JobSpec make_spec(const std::string& optimizer) {
    pb::JobSpec spec;
    spec.set_shard_count(1);
    *spec.add_tables() = *protocol::parse_table_spec("w:float32:2:" + optimizer);
    return spec;
  }

  table::TableSchema schema_;
  std::vector<std::string> finished_names_;
  std::vector<base::Task> compute_tasks_;
  std::shared_ptr<ShardExecutor> executor_ = std::make_shared<ShardExecutor>(
      std::make_shared<table::ShardRows>(schema_, std::make_shared<table::MemoryPool>(4096), 7),
      [this](base::Task task) { compute_tasks_.push_back(std::move(task)); });
};

TEST(ShardExecutorTest, LeavesAStepAndTheReadBehindItToAComputeThread) {
  ManualExecutor executor("muon");
  executor.queue_task("step", /*closes_window=*/true);
  executor.queue_task("read", /*closes_window=*/false);
  executor.run_short_tasks();
  EXPECT_THAT(executor.take_finished_names(), IsEmpty());
  executor.run_compute_tasks();
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("step", "read"));

  executor.queue_task("later read", /*closes_window=*/false);
  executor.run_short_tasks();
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("later read"));
}

TEST(ShardExecutorTest, LeavesAStepThatArrivesDuringAReadToAComputeThread) {
  ManualExecutor executor("adam");
  executor.queue_task("read", /*closes_window=*/false,
                      [&] { executor.queue_task("step", /*closes_window=*/true); });
  executor.run_short_tasks();
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("read"));
  executor.run_compute_tasks();
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("step"));
}

TEST(ShardExecutorTest, ClosingAWindowIsShortWithoutAWindowedTable) {
  ManualExecutor executor("sgd");
  executor.queue_task("round", /*closes_window=*/true);
  executor.run_short_tasks();
  EXPECT_THAT(executor.take_finished_names(), ElementsAre("round"));
}

}  // namespace
}  // namespace spotps::server
