// Trains a job in one process with the product's plan and update rule, but with simulated
// delays, and prints the held-out loss and the costs as JSON. It is a quick way to
// tune the update rule; published figures come from real clusters.

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "base/executor.h"
#include "cli/command.h"
#include "cli/job_options.h"
#include "data/parallel_scan.h"
#include "models/model.h"
#include "models/predictor.h"
#include "models/training/local_pass.h"
#include "models/unit_reader.h"
#include "protocol/in_flight_limit.h"
#include "reference/map_table.h"

namespace spotps {
namespace {

struct Options {
  submit::JobOptions job;
  std::string initial_data;
  std::string test_data;
  uint32_t runs_per_split = 1;
};

// Workers take splits in order, and each trains one run at a time. The oldest ready run is granted
// first. An attempt is in flight for 1 to 2 time steps, and 1% of them for up to 8. Another 1% are
// revoked, and their splits are ready again after 8 steps.
class Simulation {
 public:
  explicit Simulation(const Options& options) : options_(options), random_(options.job.seed) {}

  Status run() {
    if (!options_.initial_data.empty()) RETURN_IF_ERROR(train({options_.initial_data}));
    RETURN_IF_ERROR(train(options_.job.input.locations));
    RETURN_IF_ERROR(score_test_data());
    fmt::print("{}\n", result_.dump());
    return {};
  }

 private:
  // The uncommitted units of a split.
  struct Split {
    uint64_t end_index;
    bool is_ready = true;
  };

  // The commit of an attempt or, if unit_count is 0, the recovery of a revoked split.
  struct Event {
    uint64_t first_index;
    uint64_t unit_count = 0;
    std::vector<base::Buffer> slices;
    uint64_t example_count = 0;
    uint64_t read_progress = 0;
  };

  Status train(const std::vector<std::string>& locations) {
    submit::JobOptions job = options_.job;
    job.input.locations = locations;
    if (locations[0] == options_.initial_data) {
      job.worker_count = 1;  // Large units are faster.
      job.validation_locations.clear();
    }
    if (progress_ > 0) job.initial_model = {spec_.tables(0), progress_, spec_.shard_count()};
    worker_count_ = std::max(job.worker_count, 1U);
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
    const auto& groups = spec_.tables(0).column_groups();
    result_.update(
        {{"learning_rate", groups.begin()->learning_rate()},
         {"factor_learning_rate", groups.rbegin()->learning_rate()},
         {"factor_damping", workload_.training().factor_damping_per_feature()},
         {"factor_decay", workload_.training().factor_decay()},
         {"epochs", workload_.layout().epoch_count()},
         {"is_shuffled", workload_.layout().shuffle_block_size() > 0},
         {"damping", workload_.training().damping_per_feature()},
         {"initial_accumulator", groups.begin()->initial_accumulator()},
         {"cooldown_rows", workload_.training().cooldown_row_count()},
         {"in_flight_fraction", 1.0 * spec_.scheduling().max_units_in_flight() / get_unit_count()},
         {"rounds", std::lround(round_count_)},
         {"time_steps", std::lround(time_)},
         {"push_bytes", push_byte_count_ / progress_},
         {"compute_ns", compute_duration_.count() / progress_}});
    return {};
  }

  Status run_units() {
    models::UnitReader reader(spec_, workload_);
    models::LocalPass rule(spec_, workload_);
    assigned_unit_count_ = committed_unit_count_ = 0;
    time_ = round_count_ = 0;
    while (committed_unit_count_ < get_unit_count()) {
      assign_splits();
      std::vector<std::pair<uint64_t, uint32_t>> runs;
      for (auto& [first_index, split] : splits_) {
        if (!split.is_ready) continue;
        const uint32_t run_length = std::min(get_run_length(), split.end_index - first_index);
        if (!is_grant_allowed(first_index, run_length)) break;
        split.is_ready = false;
        if (std::bernoulli_distribution(0.01)(random_)) {
          events_.emplace(time_ + 8, Event{first_index});
          continue;
        }
        in_flight_unit_count_ += run_length;
        runs.emplace_back(first_index, run_length);
      }
      for (const auto& [first_index, run_length] : runs) {
        RETURN_IF_ERROR(reader.read_units(first_index % spec_.partition_count(), run_length,
                                          get_clock(first_index), examples_));
        RETURN_IF_ERROR(start_attempt(rule, {first_index, run_length}));
      }
      process_next_event();
    }
    return {};
  }

  uint64_t get_unit_count() const { return spec_.clock_count() * spec_.partition_count(); }
  int64_t get_clock(uint64_t unit_index) const {
    return static_cast<int64_t>(unit_index / spec_.partition_count());
  }
  uint64_t get_in_flight_limit() const {
    return protocol::get_in_flight_limit(spec_.scheduling(), committed_unit_count_,
                                         get_unit_count());
  }
  uint64_t get_run_length() const {
    return std::clamp<uint64_t>(1 + (get_in_flight_limit() - 1) / worker_count_, 1,
                                std::max(spec_.scheduling().max_run_length(), 1U));
  }

  void assign_splits() {
    while (splits_.size() < worker_count_ && assigned_unit_count_ < get_unit_count()) {
      const uint64_t end_index =
          std::min<uint64_t>(assigned_unit_count_ + options_.runs_per_split * get_run_length(),
                             (get_clock(assigned_unit_count_) + 1) * spec_.partition_count());
      splits_.emplace(std::exchange(assigned_unit_count_, end_index), Split{end_index});
    }
  }

  bool is_grant_allowed(uint64_t first_index, uint32_t run_length) const {
    const uint64_t oldest_index = splits_.begin()->first;
    return in_flight_unit_count_ + run_length <= get_in_flight_limit() &&
           get_clock(first_index) <= get_clock(oldest_index) + spec_.staleness_bound() &&
           !protocol::would_end_stale(spec_.scheduling(), oldest_index, first_index,
                                      get_unit_count());
  }

  Status start_attempt(models::LocalPass& rule, Event commit) {
    if (examples_.get_row_count() > 0) {
      const std::vector<base::Buffer> replies = table_.answer_pull(examples_.key_slices);
      const base::TimePoint start_time = std::chrono::steady_clock::now();
      ASSIGN_OR_RETURN(models::RunUpdate update,
                       rule.compute_update(examples_, replies, in_flight_unit_count_));
      compute_duration_ += std::chrono::steady_clock::now() - start_time;
      commit.slices = std::move(update.slices);
    }
    commit.example_count = examples_.get_row_count();
    commit.read_progress = progress_;
    for (const base::Buffer& slice : commit.slices) push_byte_count_ += slice.size();
    round_count_ += 1.0 * commit.unit_count / get_in_flight_limit();
    const double max_delay = std::bernoulli_distribution(0.01)(random_) ? 8 : 2;
    events_.emplace(time_ + std::uniform_real_distribution(1.0, max_delay)(random_),
                    std::move(commit));
    return {};
  }

  void process_next_event() {
    const auto entry = events_.extract(events_.begin());
    const Event& event = entry.mapped();
    time_ = entry.key();
    const uint64_t next_index = event.first_index + event.unit_count;
    const uint64_t end_index = splits_.extract(event.first_index).mapped().end_index;
    if (next_index < end_index) splits_.emplace(next_index, Split{end_index});
    in_flight_unit_count_ -= event.unit_count;
    committed_unit_count_ += event.unit_count;
    if (event.example_count == 0) return;
    const uint64_t missed_count = progress_ - event.read_progress;
    progress_ += event.example_count;
    table_.apply_push(event.slices, static_cast<float>(missed_count) / progress_);
  }

  void look_up_rows(std::span<const uint64_t> keys, std::span<float> values) const {
    const size_t dimension = table_.get_layout().dimension;
    std::ranges::fill(values, 0);
    for (size_t index = 0; index < keys.size(); ++index) {
      const float* const row = table_.find_row(keys[index]);
      if (row != nullptr) std::copy_n(row, dimension, &values[index * dimension]);
    }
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
          batch, [&](auto keys, auto values) { look_up_rows(keys, values); }, predictions);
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
  MapTable table_;
  models::EncodedRun examples_;
  std::mt19937_64 random_;
  uint32_t worker_count_ = 1;
  std::map<uint64_t, Split> splits_;     // By the index of the first uncommitted unit.
  std::multimap<double, Event> events_;  // By time.
  double time_ = 0;
  double round_count_ = 0;  // The job's length in push latencies, if only the limit restricts it.
  uint64_t assigned_unit_count_ = 0;
  uint64_t in_flight_unit_count_ = 0;
  uint64_t committed_unit_count_ = 0;
  uint64_t progress_ = 0;
  uint64_t push_byte_count_ = 0;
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
  app.add_option("--runs-per-split", options.runs_per_split, "Consecutive runs of one worker [1]")
      ->check(CLI::PositiveNumber);
  spotps::cli::set_command_action(app, [&] { return spotps::Simulation(options).run(); });
  CLI11_PARSE(app, argc, argv);
  return 0;
}
