// Measures the CPU time per example of a worker's stages. Reading includes parsing and
// deduplication. Each figure is the median over the units. The optional argument is an input of at
// least 600,000 rows; the default is synthetic clicks with 39 features.

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ctime>

#include "models/training/local_pass.h"
#include "models/unit_reader.h"
#include "submit/planning/plan_job.h"

namespace spotps {
namespace {

constexpr int kUnitCount = 31;

double get_thread_nanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

class StageTimer {
 public:
  void measure(size_t row_count, absl::FunctionRef<void()> run_stage) {
    const double start_time = get_thread_nanoseconds();
    run_stage();
    samples_.push_back((get_thread_nanoseconds() - start_time) / row_count);
  }

  double compute_median() {
    std::ranges::sort(samples_);
    return samples_[samples_.size() / 2];
  }

 private:
  std::vector<double> samples_;
};

Status measure_stages(const std::string& input, const std::string& model, uint32_t unit_size) {
  const submit::JobOptions options = {
      .model = model, .input = {{input}}, .partition_count = 1, .unit_size = unit_size};
  ASSIGN_OR_RETURN(const pb::JobSpec spec, submit::plan_job(options, ""));
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  models::UnitReader reader(workload, 1, spec.clock_count());
  models::LocalPass local_pass(spec, workload);
  models::KeyIndexer indexer;
  absl::flat_hash_map<uint64_t, uint32_t> baseline_indexes;
  models::UnitExamples examples;
  std::vector<float> updates;
  StageTimer read_timer;
  StageTimer baseline_timer;
  StageTimer indexer_timer;
  StageTimer training_timer;
  for (int clock = 0; clock < kUnitCount; ++clock) {
    Status status;
    read_timer.measure(unit_size, [&] { status = reader.read_unit(0, clock, examples); });
    RETURN_IF_ERROR(status);
    std::vector<uint64_t> keys(examples.get_feature_count());
    for (size_t offset = 0; offset < keys.size(); ++offset) {
      keys[offset] = examples.keys[examples.key_indexes[offset]];
    }
    uint32_t* const indexes = examples.key_indexes.data();
    baseline_timer.measure(unit_size, [&] {
      baseline_indexes.erase(baseline_indexes.begin(), baseline_indexes.end());
      for (size_t offset = 0; offset < keys.size(); ++offset) {
        indexes[offset] =
            baseline_indexes.try_emplace(keys[offset], baseline_indexes.size()).first->second;
      }
    });
    indexer_timer.measure(unit_size, [&] {
      indexer.clear();
      indexer.insert_keys(keys, indexes);
    });
    std::vector<float> rows(examples.keys.size() *
                            protocol::make_row_layout(spec.tables(0)).pull_dimension);
    for (size_t index = 0; index < rows.size(); ++index) rows[index] = 0.001F * (index % 61);
    training_timer.measure(
        unit_size, [&] { SPOTPS_CHECK(local_pass.compute_updates(examples, rows, updates).ok()); });
  }
  fmt::print("{:5} {:9} {:12.1f} {:7.0f} {:16.0f} {:10.0f} {:8.0f}\n", model, unit_size,
             static_cast<double>(examples.keys.size()) / unit_size, read_timer.compute_median(),
             baseline_timer.compute_median(), indexer_timer.compute_median(),
             training_timer.compute_median());
  return {};
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  const std::string input = argc > 1 ? argv[1] : "synthetic:rows=1e9";
  fmt::print("model unit_size keys/example read_ns flat_hash_map_ns indexer_ns training_ns\n");
  for (const auto& [model, unit_size] :
       {std::pair("lr", 512), {"lr", 4096}, {"lr", 16384}, {"fm", 512}, {"fm", 6000}}) {
    if (const spotps::Status status = spotps::measure_stages(input, model, unit_size);
        !status.ok()) {
      fmt::print(stderr, "{}\n", status.message());
      return 1;
    }
  }
  return 0;
}
