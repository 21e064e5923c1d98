// Trains one sequential model for each --setting and prints the held-out losses as JSON. This is
// the reference for the quality tests: only the input readers are the product's.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "data/manifest.h"
#include "data/parallel_scan.h"
#include "reference/sequential_learner.h"

namespace spotps::reference {
namespace {

struct Options {
  std::vector<std::string> data;
  std::string validation;
  std::string model = "lr";
  std::vector<std::string> settings = {"0.07,1", "0.1,4"};
  int epoch_count = 1;
  size_t max_key_count = 40'000'000;
  int reader_count = 4;
  std::string scratch_directory = "sequential-reference-input";
};

Result<Hyperparameters> parse_setting(const std::string& text, size_t expected_count) {
  const std::vector<std::string> fields = absl::StrSplit(text, ',');
  float numbers[6] = {};
  bool is_valid = fields.size() == expected_count;
  for (size_t index = 0; is_valid && index < fields.size(); ++index) {
    is_valid = absl::SimpleAtof(fields[index], &numbers[index]);
  }
  if (!is_valid) {
    return make_error(ErrorCode::kInvalidArgument, "--setting is \"{}\"; expected {} numbers", text,
                      expected_count);
  }
  return Hyperparameters{numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], numbers[5]};
}

class Experiment {
 public:
  explicit Experiment(const Options& options)
      : options_(options), has_squared_loss_(options.model == "mf"), keys_(options.max_key_count) {}

  Status run() {
    ASSIGN_OR_RETURN(const pb::Manifest validation, open_input(options_.validation));
    std::vector<double> losses(options_.settings.size(), HUGE_VAL);
    for (const std::string& location : options_.data) {
      ASSIGN_OR_RETURN(const pb::Manifest manifest, open_input(location));
      if (learners_.empty()) RETURN_IF_ERROR(create_learners(manifest.mean_label()));
      for (int epoch = 0; epoch < options_.epoch_count; ++epoch) {
        RETURN_IF_ERROR(scan(manifest, [&](size_t learner, const Examples& examples) {
          learners_[learner].train(examples);
        }));
        if (&location == &options_.data.back()) RETURN_IF_ERROR(validate(validation, losses));
      }
    }
    const size_t best = std::ranges::min_element(losses) - losses.begin();
    const nlohmann::json result = {{"loss", losses[best]},
                                   {"base_loss", base_loss_},
                                   {"mean_prediction", mean_predictions_[best]},
                                   {"setting", options_.settings[best]},
                                   {"losses", losses}};
    fmt::print("{}\n", result.dump());
    return {};
  }

 private:
  Result<pb::Manifest> open_input(const std::string& location) const {
    return data::make_manifest(
        {.locations = {location},
         .label_type = has_squared_loss_ ? pb::LABEL_REAL : pb::LABEL_BINARY},
        options_.scratch_directory);
  }

  Status create_learners(double mean_label) {
    const bool has_factors = options_.model != "lr";
    for (const std::string& text : options_.settings) {
      ASSIGN_OR_RETURN(const Hyperparameters settings, parse_setting(text, has_factors ? 6 : 2));
      learners_.emplace_back(settings, has_factors, has_squared_loss_, mean_label,
                             options_.max_key_count);
    }
    return {};
  }

  void append_batch(const data::ExampleBatch& batch, Examples& examples) {
    const size_t first_feature = examples.keys.size();
    examples.labels.insert(examples.labels.end(), batch.labels.begin(), batch.labels.end());
    examples.weights.insert(examples.weights.end(), batch.weights.begin(), batch.weights.end());
    examples.weights.resize(examples.labels.size(), 1);
    for (size_t row = 1; row <= batch.get_row_count(); ++row) {
      examples.offsets.push_back(first_feature + batch.row_offsets[row]);
    }
    examples.keys.insert(examples.keys.end(), batch.keys.begin(), batch.keys.end());
    examples.values.insert(examples.values.end(), batch.values.begin(), batch.values.end());
    examples.values.resize(examples.keys.size(), 1);
    examples.row_numbers.resize(examples.keys.size());
    keys_.find_or_insert_keys(batch.keys, examples.row_numbers.data() + first_feature);
  }

  // Passes the input in order to each learner, on a thread of its own.
  Status scan(const pb::Manifest& manifest,
              absl::FunctionRef<void(size_t, const Examples&)> process) {
    constexpr size_t kChunksPerStep = 16;
    std::vector<Examples> next_chunks;
    std::vector<Examples> chunks;
    std::vector<std::future<void>> tasks;
    const auto start_step = [&] {
      tasks.clear();  // Waits for the previous step.
      chunks = std::exchange(next_chunks, {});
      for (size_t learner = 0; learner < learners_.size(); ++learner) {
        tasks.push_back(std::async(std::launch::async, [&, learner] {
          for (const Examples& chunk : chunks) process(learner, chunk);
        }));
      }
    };
    const Result<data::RowCounts> counts = data::scan_rows<Examples>(
        manifest,
        [&](const data::ExampleBatch& batch, Examples& chunk) { append_batch(batch, chunk); },
        [&](Examples& chunk) {
          next_chunks.push_back(std::move(chunk));
          if (next_chunks.size() == kChunksPerStep) start_step();
          return Status();
        },
        options_.reader_count);
    start_step();
    tasks.clear();
    return counts.status();
  }

  double compute_loss(double prediction, double label) const {
    if (has_squared_loss_) return std::pow(prediction - label, 2);
    const double probability = std::clamp(prediction, 1e-7, 1 - 1e-7);
    return -label * std::log(probability) - (1 - label) * std::log(1 - probability);
  }

  // Lowers each of best_losses to its learner's held-out log-loss or RMSE.
  Status validate(const pb::Manifest& manifest, std::vector<double>& best_losses) {
    std::vector<double> loss_sums(learners_.size());
    std::vector<float> labels;
    mean_predictions_.assign(learners_.size(), 0);
    RETURN_IF_ERROR(scan(manifest, [&](size_t learner, const Examples& examples) {
      for (size_t row = 0; row < examples.labels.size(); ++row) {
        const double prediction = learners_[learner].predict(examples, row);
        loss_sums[learner] += compute_loss(prediction, examples.labels[row]);
        mean_predictions_[learner] += prediction;
      }
      if (learner == 0) labels.insert(labels.end(), examples.labels.begin(), examples.labels.end());
    }));
    const auto normalize = [&](double sum) {
      return has_squared_loss_ ? std::sqrt(sum / labels.size()) : sum / labels.size();
    };
    for (size_t learner = 0; learner < learners_.size(); ++learner) {
      best_losses[learner] = std::fmin(best_losses[learner], normalize(loss_sums[learner]));
      mean_predictions_[learner] /= labels.size();
    }
    double mean_label = 0;
    for (const double label : labels) mean_label += label / labels.size();
    double base_loss_sum = 0;
    for (const double label : labels) base_loss_sum += compute_loss(mean_label, label);
    base_loss_ = normalize(base_loss_sum);
    return {};
  }

  const Options& options_;
  bool has_squared_loss_;
  KeyDictionary keys_;
  std::deque<SequentialLearner> learners_;
  std::vector<double> mean_predictions_;  // Of each learner's last validation.
  double base_loss_ = 0;                  // Of the best constant prediction.
};

}  // namespace
}  // namespace spotps::reference

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("sequential_reference"));
  spotps::reference::Options options;
  CLI::App app("Sequential AdaGrad, the reference for model quality.", "sequential_reference");
  app.option_defaults()->always_capture_default();
  app.add_option("--data", options.data, "Inputs to train on, one after another")->required();
  app.add_option("--validation", options.validation, "Held-out input")->required();
  app.add_option("--model", options.model)->check(CLI::IsMember({"lr", "fm", "mf"}));
  app.add_option("--setting", options.settings,
                 "RATE,ACCUMULATOR and for fm and mf ,FACTOR_RATE,ACCUMULATOR,STDDEV,DECAY");
  app.add_option("--epochs", options.epoch_count, "The best epoch of each setting counts");
  app.add_option("--max-keys", options.max_key_count, "Upper bound on the distinct keys");
  app.add_option("--readers", options.reader_count, "Threads that read the input");
  app.add_option("--scratch-directory", options.scratch_directory, "For compressed input");
  spotps::cli::set_command_action(app,
                                  [&] { return spotps::reference::Experiment(options).run(); });
  CLI11_PARSE(app, argc, argv);
  return 0;
}
