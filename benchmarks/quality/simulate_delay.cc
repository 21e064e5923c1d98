// Trains a job in one process with the product's plan and update rule, but with simulated
// delays, and prints the held-out loss and the costs as JSON. It is a quick way to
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
#include "models/model.h"
#include "models/predictor.h"
#include "models/training/local_pass.h"
#include "models/unit_reader.h"
#include "protocol/in_flight_limit.h"
#include "table/row_kernel.h"

namespace spotps {
namespace {

struct Options {
  submit::JobOptions job;
  std::string initial_data;
  std::string test_data;
  uint32_t units_per_worker = 3;
  uint32_t max_run_length = 1;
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
    values.resize(rows.size() * layout.pull_dimension);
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
    RETURN_IF_ERROR(score_test_data());
    fmt::print("{}\n", result_.dump());
    return {};
  }

 private:
  struct PendingUpdate {
    std::vector<std::byte*> rows;
    std::string wire_values;
    uint64_t unit_count;
    uint64_t example_count;
    uint64_t read_progress;
  };

  Status train(const std::vector<std::string>& locations) {
    submit::JobOptions job = options_.job;
    job.input.locations = locations;
    if (locations[0] == options_.initial_data) {
      job.worker_count = 1;  // Large units are faster.
      job.validation_locations.clear();
    }
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(spec_, submit::plan_job(job, "simulate-delay-input"));
    result_["planning_seconds"] = base::to_seconds(std::chrono::steady_clock::now() - start_time);
    ASSIGN_OR_RETURN(workload_, models::parse_workload(spec_.workload()));
    if (!models::get_model(workload_.model().kind()).is_predictive()) {
      return make_error(ErrorCode::kInvalidArgument, "--model must be lr, fm or mf");
    }
    submit::adapt_to_warm_start(progress_, spec_);
    table_.configure(spec_);
    RETURN_IF_ERROR(run_units());
    const protocol::RowLayout& layout = table_.get_kernel().get_layout();
    const auto& groups = spec_.tables(0).column_groups();
    result_.update(
        {{"learning_rate", groups.begin()->learning_rate()},
         {"factor_learning_rate", groups.rbegin()->learning_rate()},
         {"factor_damping", workload_.training().factor_damping_per_feature()},
         {"factor_decay", workload_.training().factor_decay()},
         {"epochs", workload_.layout().epoch_count()},
         {"is_shuffled", workload_.layout().shuffle_block_size() > 0},
         {"rounds", std::lround(time_ / 1.5)},
         {"value_bytes", key_count_ * (layout.pull_bytes + layout.push_bytes) / progress_},
         {"compute_ns", compute_duration_.count() / progress_}});
    return {};
  }

  Status run_units() {
    models::UnitReader reader(workload_, spec_.partition_count(), spec_.clock_count());
    models::LocalPass rule(spec_, workload_);
    started_unit_count_ = committed_unit_count_ = 0;
    while (started_unit_count_ < spec_.clock_count() * uint64_t{spec_.partition_count()}) {
      const uint32_t partition = started_unit_count_ % spec_.partition_count();
      const auto run_length = static_cast<uint32_t>(
          std::min<uint64_t>({1 + random_() % options_.max_run_length,
                              spec_.partition_count() - partition, get_in_flight_limit()}));
      while (!pending_updates_.empty() &&
             started_unit_count_ + run_length > committed_unit_count_ + get_in_flight_limit()) {
        commit_next_attempt();
      }
      RETURN_IF_ERROR(reader.read_units(
          partition, run_length,
          static_cast<int64_t>(started_unit_count_ / spec_.partition_count()), examples_));
      started_unit_count_ += run_length;
      if (examples_.get_row_count() == 0) {
        committed_unit_count_ += run_length;
      } else {
        RETURN_IF_ERROR(start_attempt(rule, run_length));
      }
    }
    while (!pending_updates_.empty()) commit_next_attempt();
    return {};
  }

  uint64_t get_in_flight_limit() const {
    return std::min<uint64_t>(
        {protocol::get_in_flight_limit(spec_.scheduling(), committed_unit_count_,
                                       spec_.clock_count() * spec_.partition_count()),
         uint64_t{options_.units_per_worker} * options_.job.worker_count,
         (spec_.staleness_bound() + uint64_t{1}) * spec_.partition_count()});
  }

  Status start_attempt(models::LocalPass& rule, uint32_t unit_count) {
    std::vector<std::byte*> rows = table_.find_or_create_rows(examples_.keys);
    table_.pull(examples_.keys, rows, values_);
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    RETURN_IF_ERROR(rule.compute_updates(examples_, values_, updates_).status());
    compute_duration_ += std::chrono::steady_clock::now() - start_time;
    key_count_ += rows.size();
    const double max_delay = std::bernoulli_distribution(0.01)(random_) ? 8 : 2;
    pending_updates_.emplace(time_ + std::uniform_real_distribution(1.0, max_delay)(random_),
                             PendingUpdate{std::move(rows), table_.encode_updates(updates_),
                                           unit_count, examples_.get_row_count(), progress_});
    return {};
  }

  void commit_next_attempt() {
    const auto entry = pending_updates_.extract(pending_updates_.begin());
    const PendingUpdate& update = entry.mapped();
    time_ = entry.key();
    committed_unit_count_ += update.unit_count;
    progress_ += update.example_count;
    table_.get_kernel().apply_updates(
        update.rows, reinterpret_cast<const std::byte*>(update.wire_values.data()),
        static_cast<float>(progress_ - update.read_progress) / progress_);
  }

  // Records the log-loss or RMSE, and the mean prediction.
  Status score_test_data() {
    const models::Model& model = models::get_model(workload_.model().kind());
    ASSIGN_OR_RETURN(
        const pb::Manifest manifest,
        data::make_manifest(
            {{options_.test_data}, workload_.manifest().schema(), model.get_label_type()},
            "simulate-delay-input"));
    models::Predictor predictor(workload_.model());
    double loss_sum = 0;
    double prediction_sum = 0;
    double row_count = 0;
    const auto score_batch = [&](const data::ExampleBatch& batch) {
      std::vector<float> predictions;
      predictor.predict(
          batch, [&](auto keys, auto values) { table_.look_up_rows(keys, values); }, predictions);
      for (size_t row = 0; row < predictions.size(); ++row, ++row_count) {
        loss_sum += model.compute_loss(predictions[row], batch.labels[row]);
        prediction_sum += predictions[row];
      }
      return Status();
    };
    RETURN_IF_ERROR(
        data::make_example_reader(manifest)->read_range(0, manifest.position_count(), score_batch));
    result_["loss"] =
        model.has_real_labels() ? std::sqrt(loss_sum / row_count) : loss_sum / row_count;
    result_["mean_prediction"] = prediction_sum / row_count;
    return {};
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
  uint64_t started_unit_count_ = 0;
  uint64_t committed_unit_count_ = 0;
  uint64_t progress_ = 0;
  uint64_t key_count_ = 0;
  base::Duration compute_duration_{};
  nlohmann::json result_;
};

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  spotps::Options options;
  CLI::App app("Trains in one process with simulated delays.", "simulate_delay");
  spotps::cli::add_job_options(app, options.job);
  app.add_option("--initial-data", options.initial_data, "Input of an earlier run, by one worker");
  app.add_option("--test-data", options.test_data, "Held-out input")->required();
  app.add_option("--validation", options.job.validation_locations, "Input for the search");
  app.add_option("--max-run-length", options.max_run_length, "A push merges 1 to N units [1]");
  app.add_option("--units-per-worker", options.units_per_worker, "Between pull and commit [3]");
  spotps::cli::set_command_action(app, [&] { return spotps::Simulation(options).run(); });
  CLI11_PARSE(app, argc, argv);
  return 0;
}
