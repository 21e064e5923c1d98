// Trains a job in one process with the product's plan, gradients and optimizer, but with simulated
// delays, and prints the held-out loss and the time of each stage as JSON. It is a quick way to
// tune the update rule; published figures come from real clusters.

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "base/bfloat16.h"
#include "base/executor.h"
#include "cli/command.h"
#include "cli/job_options.h"
#include "data/parallel_scan.h"
#include "models/predictor.h"
#include "models/training/gradient.h"
#include "table/row_kernel.h"

namespace spotps {
namespace {

struct Options {
  submit::JobOptions job;
  std::string initial_data;
  std::string validation;
  double units_per_worker = 3;
};

class Table {
 public:
  // Keeps the rows.
  void configure(const pb::JobSpec& spec) {
    kernel_ = table::make_row_kernel(spec.tables(0), spec.seed(), 0);
  }

  std::vector<std::byte*> find_or_create_rows(std::span<const uint64_t> keys) {
    std::vector<std::byte*> rows(keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
      rows_.prefetch(keys[std::min(index + 16, keys.size() - 1)]);
      std::byte*& row = rows_[keys[index]];
      if (row == nullptr) row = create_row(keys[index]);
      __builtin_prefetch(row);
      rows[index] = row;
    }
    return rows;
  }

  void pull(std::span<const uint64_t> keys, std::span<std::byte* const> rows,
            std::vector<float>& values) const {
    const protocol::RowLayout& layout = kernel_->get_layout();
    values.resize(rows.size() * layout.dimension);
    if (layout.wire_value_bytes == sizeof(float)) {
      return kernel_->read_rows(keys, rows, reinterpret_cast<std::byte*>(values.data()));
    }
    std::vector<uint16_t> wire_values(values.size());
    kernel_->read_rows(keys, rows, reinterpret_cast<std::byte*>(wire_values.data()));
    std::ranges::transform(wire_values, values.begin(), base::decode_bfloat16);
  }

  std::string encode_updates(std::span<const float> updates) const {
    std::string bytes(updates.size() * kernel_->get_layout().wire_value_bytes, 0);
    if (kernel_->get_layout().wire_value_bytes == sizeof(float)) {
      std::ranges::copy(updates, reinterpret_cast<float*>(bytes.data()));
    } else {
      std::ranges::transform(updates, reinterpret_cast<uint16_t*>(bytes.data()),
                             base::encode_bfloat16);
    }
    return bytes;
  }

  void look_up_rows(std::span<const uint64_t> keys, std::span<float> values) const {
    const size_t dimension = kernel_->get_layout().dimension;
    std::ranges::fill(values, 0);
    for (size_t index = 0; index < keys.size(); ++index) {
      if (const auto entry = rows_.find(keys[index]); entry != rows_.end()) {
        std::memcpy(&values[index * dimension], entry->second, dimension * sizeof(float));
      }
    }
  }

  const table::RowKernel& get_kernel() const { return *kernel_; }

 private:
  std::byte* create_row(uint64_t key) {
    constexpr size_t kRowsPerBlock = 65536;
    const size_t row_bytes = kernel_->get_layout().row_bytes;
    const size_t block_row = (rows_.size() - 1) % kRowsPerBlock;
    if (block_row == 0) blocks_.emplace_back(kRowsPerBlock * row_bytes);
    std::byte* const row = blocks_.back().data() + block_row * row_bytes;
    kernel_->initialize_row(key, row);
    return row;
  }

  std::unique_ptr<table::RowKernel> kernel_;
  absl::flat_hash_map<uint64_t, std::byte*> rows_;
  std::vector<std::vector<std::byte>> blocks_;
};

// A unit is in flight for 1 to 2 time steps, and 1% of the units for up to 8.
class Simulation {
 public:
  explicit Simulation(const Options& options) : options_(options) {}

  Status run() {
    if (!options_.initial_data.empty()) RETURN_IF_ERROR(train({options_.initial_data}));
    RETURN_IF_ERROR(train(options_.job.input.locations));
    ASSIGN_OR_RETURN(result_["loss"], validate());
    fmt::print("{}\n", result_.dump());
    return {};
  }

 private:
  struct PendingUpdate {
    std::vector<std::byte*> rows;
    std::string wire_values;
    uint64_t example_count;
    uint64_t read_progress;
  };

  Status train(const std::vector<std::string>& locations) {
    submit::JobOptions job = options_.job;
    job.input.locations = locations;
    if (locations[0] == options_.initial_data) job.worker_count = 1;  // Large units are faster.
    ASSIGN_OR_RETURN(spec_, submit::plan_job(job, "simulate-delay-input"));
    ASSIGN_OR_RETURN(workload_, models::parse_workload(spec_.workload()));
    if (!models::is_predictive(workload_.model().kind())) {
      return make_error(ErrorCode::kInvalidArgument, "--model must be lr, fm or mf");
    }
    submit::adapt_to_warm_start(progress_, spec_);
    table_.configure(spec_);
    committed_unit_count_ = 0;
    models::UnitReader reader(workload_, spec_.partition_count(), spec_.clock_count());
    models::GradientComputer gradient(spec_, workload_);
    for (int64_t clock = 0; clock < spec_.clock_count(); ++clock) {
      for (uint32_t partition = 0; partition < spec_.partition_count(); ++partition) {
        while (pending_updates_.size() >= get_in_flight_limit()) commit_next_unit();
        const base::TimePoint start_time = std::chrono::steady_clock::now();
        RETURN_IF_ERROR(reader.read_unit(partition, clock, examples_));
        read_duration_ += std::chrono::steady_clock::now() - start_time;
        if (examples_.get_row_count() > 0) RETURN_IF_ERROR(start_unit(gradient));
      }
    }
    while (!pending_updates_.empty()) commit_next_unit();
    result_ = {{"partitions", spec_.partition_count()},
               {"clocks", spec_.clock_count()},
               {"rounds", std::lround(time_ / 1.5)},
               {"keys_per_example", std::round(10.0 * key_count_ / progress_) / 10},
               {"read_ns", read_duration_.count() / progress_},
               {"gradient_ns", gradient_duration_.count() / progress_}};
    return {};
  }

  size_t get_in_flight_limit() const {
    const pb::SchedulingSpec& scheduling = spec_.scheduling();
    return std::min({std::max<double>(scheduling.min_units_in_flight(),
                                      committed_unit_count_ * scheduling.ramp_fraction()),
                     options_.units_per_worker * options_.job.worker_count,
                     (spec_.staleness_bound() + 1.0) * spec_.partition_count()});
  }

  Status start_unit(models::GradientComputer& gradient) {
    std::vector<std::byte*> rows = table_.find_or_create_rows(examples_.keys);
    table_.pull(examples_.keys, rows, values_);
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    RETURN_IF_ERROR(gradient.compute_updates(examples_, values_, updates_).status());
    gradient_duration_ += std::chrono::steady_clock::now() - start_time;
    key_count_ += rows.size();
    const double max_delay = std::bernoulli_distribution(0.01)(random_) ? 8 : 2;
    pending_updates_.emplace(time_ + std::uniform_real_distribution(1.0, max_delay)(random_),
                             PendingUpdate{std::move(rows), table_.encode_updates(updates_),
                                           examples_.get_row_count(), progress_});
    return {};
  }

  void commit_next_unit() {
    const auto entry = pending_updates_.extract(pending_updates_.begin());
    const PendingUpdate& update = entry.mapped();
    time_ = entry.key();
    ++committed_unit_count_;
    progress_ += update.example_count;
    table_.get_kernel().apply_updates(
        update.rows, reinterpret_cast<const std::byte*>(update.wire_values.data()),
        static_cast<float>(progress_ - update.read_progress) / progress_);
  }

  // Returns the held-out log-loss or RMSE.
  Result<double> validate() const {
    const pb::ModelKind kind = workload_.model().kind();
    ASSIGN_OR_RETURN(
        const pb::Manifest manifest,
        data::make_manifest(
            {{options_.validation}, workload_.manifest().schema(), models::get_label_type(kind)},
            "simulate-delay-input"));
    const auto score_batch = [&](const data::ExampleBatch& batch, double& loss_sum) {
      std::vector<float> predictions;
      models::Predictor(workload_.model())
          .predict(
              batch, [&](auto keys, auto values) { table_.look_up_rows(keys, values); },
              predictions);
      for (size_t row = 0; row < predictions.size(); ++row) {
        loss_sum += models::compute_loss(kind, predictions[row], batch.labels[row]);
      }
    };
    double total_loss = 0;
    const auto add_loss = [&](double loss_sum) {
      total_loss += loss_sum;
      return Status();
    };
    ASSIGN_OR_RETURN(const data::RowCounts counts,
                     data::scan_rows<double>(manifest, score_batch, add_loss, 1));
    const double mean_loss = total_loss / counts.row_count;
    return kind == pb::MODEL_MF ? std::sqrt(mean_loss) : mean_loss;
  }

  const Options& options_;
  pb::JobSpec spec_;
  pb::Workload workload_;
  Table table_;
  models::UnitExamples examples_;
  std::vector<float> values_;
  std::vector<float> updates_;
  std::mt19937_64 random_;
  std::multimap<double, PendingUpdate> pending_updates_;  // By commit time.
  double time_ = 0;
  uint64_t committed_unit_count_ = 0;
  uint64_t progress_ = 0;
  uint64_t key_count_ = 0;
  base::Duration read_duration_{};
  base::Duration gradient_duration_{};
  nlohmann::json result_;
};

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  spotps::Options options;
  CLI::App app("Trains in one process with simulated delays.", "simulate_delay");
  spotps::cli::add_job_options(app, options.job);
  app.add_option("--initial-data", options.initial_data, "Input of an earlier run, by one worker");
  app.add_option("--validation", options.validation, "Held-out input")->required();
  app.add_option("--units-per-worker", options.units_per_worker, "Between pull and commit [3]");
  spotps::cli::set_command_action(app, [&] { return spotps::Simulation(options).run(); });
  CLI11_PARSE(app, argc, argv);
  return 0;
}
