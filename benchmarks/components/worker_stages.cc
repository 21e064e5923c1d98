// Measures the CPU time per example of a worker's stages on one core, and its bytes. Each time is
// the median over the runs.
//
// Usage: worker_stages [INPUT [MODEL RUN_ROW_COUNT]]; the default input is synthetic clicks with 39
// features. It needs nine times the rows of a run.

#include <algorithm>
#include <chrono>

#include "base/executor.h"
#include "data/example_reader.h"
#include "models/training/local_pass.h"
#include "reference/map_table.h"
#include "submit/planning/plan_job.h"

namespace spotps {
namespace {

constexpr int kRunCount = 9;
constexpr uint64_t kInFlightRunCount = 16;

class StageTimer {
 public:
  void measure(absl::FunctionRef<void()> run_stage) {
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    run_stage();
    duration_ += std::chrono::steady_clock::now() - start_time;
  }

  void finish_run(size_t row_count) {
    samples_.push_back(base::to_seconds(std::exchange(duration_, {})) * 1e9 / row_count);
  }

  double compute_median() {
    std::ranges::sort(samples_);
    return samples_[samples_.size() / 2];
  }

 private:
  base::Duration duration_{};
  std::vector<double> samples_;
};

size_t sum_sizes(std::span<const base::Buffer> buffers) {
  size_t size = 0;
  for (const base::Buffer& buffer : buffers) size += buffer.size();
  return size;
}

Status measure_stages(const std::string& input, const std::string& model, size_t run_row_count) {
  const submit::JobOptions options = {.model = model, .input = {{input}}};
  ASSIGN_OR_RETURN(const pb::JobSpec spec, submit::plan_job(options, ""));
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  const pb::Manifest& manifest = workload.manifest();
  const uint64_t run_size =
      manifest.position_count() / manifest.estimated_row_count() * run_row_count;
  const auto reader = data::make_example_reader(manifest);
  models::RunCollector collector(spec, workload);
  models::LocalPass local_pass(spec, workload);
  MapTable table;
  table.configure(spec);
  models::EncodedRun run;
  std::vector<base::Buffer> replies;
  models::RunUpdate update;
  std::array<StageTimer, 4> timers;
  for (int index = 0; index < kRunCount; ++index) {
    const auto append_batch = [&](const data::ExampleBatch& batch) {
      timers[1].measure([&] { collector.append_batch(batch, run); });
      return Status();
    };
    Status status;
    collector.start_examples(run);
    timers[0].measure([&] {
      status = reader->read_range(index * run_size, (index + 1) * run_size, append_batch);
    });
    RETURN_IF_ERROR(status);
    timers[2].measure([&] { status = collector.finish_examples(run); });
    RETURN_IF_ERROR(status);
    replies = table.answer_pull(run.key_slices);
    timers[3].measure(
        [&] { update = *local_pass.compute_update(run, replies, kInFlightRunCount); });
    table.apply_push(update.slices, 0);
    for (StageTimer& timer : timers) timer.finish_run(run.get_row_count());
  }
  size_t key_bytes = 0;
  for (const client::ShardRead& read : run.key_slices.get_reads()) key_bytes += read.slice.size();
  const auto row_count = static_cast<double>(run.get_row_count());
  fmt::print("{:5} {:8} {:5.1f} {:7.0f} {:13.0f} {:7.0f} {:7.0f} {:10.1f} {:11.1f} {:10.1f}\n",
             model, run_row_count, run.key_slices.get_key_count() / row_count,
             timers[0].compute_median() - timers[1].compute_median(), timers[1].compute_median(),
             timers[2].compute_median(), timers[3].compute_median(), key_bytes / row_count,
             sum_sizes(replies) / row_count, sum_sizes(update.slices) / row_count);
  return {};
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  const std::string input = argc > 1 ? argv[1] : "synthetic:rows=1e9";
  std::vector<std::pair<std::string, size_t>> cases = {
      {"lr", 4096}, {"lr", 32'768}, {"lr", 131'072}, {"lr", 500'000}, {"fm", 4096}, {"fm", 32'768}};
  if (argc > 3) cases = {{argv[2], std::stoul(argv[3])}};
  fmt::print(
      "model run_rows  keys read_ns dictionary_ns sort_ns pass_ns pull_bytes reply_bytes "
      "push_bytes\n");
  for (const auto& [model, run_row_count] : cases) {
    if (const spotps::Status status = spotps::measure_stages(input, model, run_row_count);
        !status.ok()) {
      fmt::print(stderr, "{}\n", status.message());
      return 1;
    }
  }
  return 0;
}
