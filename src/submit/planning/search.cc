#include "submit/planning/search.h"

#include <algorithm>
#include <cmath>
#include <future>
#include <map>
#include <numeric>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "base/step_timer.h"
#include "models/model.h"
#include "models/training/local_pass.h"
#include "submit/planning/rare_keys.h"

namespace spotps::submit {
namespace {

constexpr size_t kHeldOutDivisor = 10;
constexpr uint32_t kMaxEpochCount = 20;
// The cost of n steps from a default is this times n^2, in units of the held-out loss sum.
constexpr double kPriorStrength = 2;
// The share of the loss by which the other order must be better.
constexpr double kOrderMargin = 0.005;
constexpr size_t kMaxTrainedFeatureCount = 100'000'000;  // Bounds the search's duration.
// Bounds the duration of a trial with several folds by that of a large input's trial.
constexpr size_t kMaxCrossValidatedFeatureCount = 1 << 22;

using Value = float Hyperparameters::*;

// One step multiplies value by step, and the optional rate by rate_step.
struct Axis {
  Value value;
  float step = 2;
  Value rate = nullptr;
  float rate_step = 1;

  Hyperparameters apply_steps(Hyperparameters parameters, double step_count) const {
    parameters.*value *= std::pow(step, step_count);
    if (rate != nullptr) parameters.*rate *= std::pow(rate_step, step_count);
    return parameters;
  }
};

struct Trial {
  Hyperparameters parameters;
  double loss = HUGE_VAL;        // The sum over all held-out rows.
  double final_loss = HUGE_VAL;  // The part of those at the end of the input.
  double other_fold_loss = 0;    // The held-out loss of the other folds' models.
  // Sums over the training rows of the first epoch.
  double progressive_loss = 0;  // Each row before its step.
  double forecast_loss = 0;     // Each block of the second half before its first step.
};

// Returns the table of --init-model if the trials start from its rows and its rates hold for this
// job. They do not if they are for the update rule of release 0.1.0, or if the job's input
// outweighs the model's.
const pb::TableSpec* find_continued_rates(const JobOptions& options, const pb::Workload& workload) {
  constexpr uint64_t kMaxSizeRatio = 2;
  const std::optional<InitialModel>& model = options.initial_model;
  const bool is_continued =
      model && models::get_model(workload.model().kind()).has_real_labels() &&
      model->table.blends_updates() && model->table.column_groups_size() == 2 &&
      workload.manifest().estimated_row_count() <= kMaxSizeRatio * model->example_count;
  return is_continued ? &model->table : nullptr;
}

// Replaces each rate that options leaves unset, and its initial accumulator, with those of table.
Hyperparameters keep_rates(const pb::TableSpec& table, const JobOptions& options,
                           const pb::Workload& workload, Hyperparameters parameters) {
  const auto keep_group = [&](int index, float& rate, float& initial_accumulator) {
    const pb::ColumnGroup& group = table.column_groups(index);
    rate = group.learning_rate() / models::get_label_scale(workload.training(), index);
    initial_accumulator = group.initial_accumulator();
  };
  if (!options.learning_rate) {
    keep_group(0, parameters.learning_rate, parameters.initial_accumulator);
  }
  if (!options.factor_learning_rate) {
    keep_group(1, parameters.factor_learning_rate, parameters.factor_initial_accumulator);
  }
  return parameters;
}

// Returns where the search starts.
Hyperparameters make_defaults(const JobOptions& options, const pb::Workload& workload,
                              const SampledRows& sample) {
  const float rate = 0.5F / std::sqrt(1 + workload.manifest().mean_feature_count());
  const bool has_ratings = models::get_model(workload.model().kind()).has_real_labels();
  const bool is_shuffled = has_ratings || is_grouped_by_label(sample);
  return {.learning_rate = options.learning_rate.value_or(rate),
          .initial_accumulator = 1,
          .factor_learning_rate = options.factor_learning_rate.value_or(rate / 3),
          .factor_initial_accumulator = 1,
          .max_factor_stddev = rate / 3 / 2,
          .factor_decay = options.factor_decay.value_or(has_ratings ? 0.06F : 0),
          .cooldown_row_count = static_cast<float>(sample.input_row_count) / kHeldOutDivisor,
          .epoch_count = options.epoch_count.value_or(has_ratings ? kMaxEpochCount : 1),
          .order = options.order.value_or(is_shuffled ? RowOrder::kShuffle : RowOrder::kTime)};
}

// The final rows have at most twice as large a share of the row weights as they have without
// weights. Otherwise the trials would train on much lighter rows than the job.
size_t find_first_final_row(const SampledRows& sample) {
  const size_t row_count = sample.input_row_count;
  double weight_sum = 0;
  for (size_t row = 0; row < row_count; ++row) weight_sum += sample.examples.get_weight(row);
  double final_weight_sum = 0;
  size_t first_row = row_count;
  while (first_row > row_count - row_count / kHeldOutDivisor &&
         final_weight_sum <= 2 * weight_sum / kHeldOutDivisor) {
    final_weight_sum += sample.examples.get_weight(--first_row);
  }
  return first_row;
}

// The time that a model is for, which decides what is held out if there are no validation rows:
// random rows, the final rows, or both.
enum class HoldoutStrategy { kWholePeriod, kFuture, kUnknown };

class Search {
 public:
  Search(const JobOptions& options, const pb::Workload& workload, const SampledRows& sample,
         const Hyperparameters& defaults)
      : options_(options),
        workload_(workload),
        model_(models::get_model(workload.model().kind())),
        sample_(sample),
        examples_(sample.examples),
        defaults_(defaults) {
    split_rows(defaults_.order == RowOrder::kTime ? HoldoutStrategy::kUnknown
                                                  : HoldoutStrategy::kWholePeriod);
  }

  Hyperparameters run() {
    Hyperparameters best = defaults_;
    if (held_out_rows_.empty() || training_rows_.empty()) return best;
    // Factors at a poor rate would mislead the search for the weights' rate, so it starts without.
    if (!model_.has_real_labels()) {
      best.factor_learning_rate = 0;
      search_weights(best);
      search_order(best);
      best.factor_learning_rate = defaults_.factor_learning_rate;
    }
    if (model_.has_factors()) {
      search_factors(best);
      search_order(best);
    }
    if (has_similar_neighbors_ && best.order == RowOrder::kTime) target_future(best);
    if (model_.has_factors() || is_order_decided_ || scores_forecasts()) search_weights(best);
    return trained_feature_count_ == 0 ? run_trials({best})[0].parameters : best;
  }

  // Returns whether the held-out loss with parameters is clearly below that with the defaults.
  bool is_better_than_defaults(const Hyperparameters& parameters) {
    constexpr double kMargin = 0.02;
    if (held_out_rows_.empty() || training_rows_.empty()) return false;
    const std::vector<Trial> trials = run_trials({defaults_, parameters});
    return trials[0].loss > (1 + kMargin) * trials[1].loss + kPriorStrength;
  }

  double measure_default_loss() {
    if (held_out_rows_.empty() || training_rows_.empty()) return HUGE_VAL;
    const Trial trial = run_trials({defaults_})[0];
    return trial.loss + trial.other_fold_loss;
  }

 private:
  bool has_validation() const { return examples_.get_row_count() > sample_.input_row_count; }
  // The final rows alone show only one moment of a changing input.
  bool scores_forecasts() const {
    return holdout_strategy_ == HoldoutStrategy::kFuture && !has_validation();
  }
  bool is_budget_spent() const {
    // An fm search needs this many batches of trials, however large its sample is.
    constexpr size_t kMinFactorBatchCount = 11;
    const size_t min_feature_count =
        model_.has_factors() && !model_.has_real_labels()
            ? kMinFactorBatchCount * examples_.row_offsets[sample_.input_row_count]
            : 0;
    return trained_feature_count_ > std::max(kMaxTrainedFeatureCount, min_feature_count);
  }
  double get_size_ratio() const {
    return static_cast<double>(workload_.manifest().estimated_row_count()) /
           static_cast<double>(sample_.input_row_count);
  }

  // Nearby copies of a row have the same hash, so that none is held out while another is trained
  // on.
  uint64_t hash_row(uint32_t row) const {
    constexpr uint32_t kBlockRowCount = 256;
    const uint32_t* const key_indexes = examples_.key_indexes.data();
    return base::mix64(std::accumulate(key_indexes + examples_.row_offsets[row],
                                       key_indexes + examples_.row_offsets[row + 1],
                                       base::mix64(row / kBlockRowCount)));
  }

  void split_rows(HoldoutStrategy holdout_strategy) {
    holdout_strategy_ = holdout_strategy;
    for (auto* rows : {&training_rows_, &held_out_rows_, &final_rows_}) rows->clear();
    row_folds_.clear();
    const size_t input_row_count = sample_.input_row_count;
    const size_t first_final_row = find_first_final_row(sample_);
    const size_t divisor =
        holdout_strategy == HoldoutStrategy::kUnknown ? kHeldOutDivisor : kHeldOutDivisor / 2;
    for (uint32_t row = 0; row < examples_.get_row_count(); ++row) {
      if (has_validation()) {
        (row < input_row_count ? training_rows_ : held_out_rows_).push_back(row);
      } else if (holdout_strategy != HoldoutStrategy::kWholePeriod && row >= first_final_row) {
        final_rows_.push_back(row);
      } else if (holdout_strategy == HoldoutStrategy::kFuture) {
        training_rows_.push_back(row);
      } else {
        row_folds_.push_back(hash_row(row) % divisor);
        (row_folds_.back() == 0 ? held_out_rows_ : training_rows_).push_back(row);
      }
    }
    const bool has_folds = !row_folds_.empty() && defaults_.epoch_count == 1;
    fold_count_ = std::min(has_folds ? divisor : 1,
                           kMaxCrossValidatedFeatureCount / (examples_.get_feature_count() + 1));
  }

  // A cooldown would discount the newest rows, which set the predicted click rate.
  void target_future(Hyperparameters& best) {
    best.cooldown_row_count = 0;
    split_rows(HoldoutStrategy::kFuture);
  }

  void search_weights(Hyperparameters& best) {
    if (options_.learning_rate) return;
    const Hyperparameters start = best;
    search_group(&Hyperparameters::learning_rate, &Hyperparameters::initial_accumulator, best);
    // Drift needs a higher rate. Final rows that ask for a lower one are only unlike the others.
    if (scores_forecasts() && best.learning_rate < start.learning_rate) best = start;
  }

  void search_factors(Hyperparameters& best) {
    if (best.factor_decay > 0 && !options_.factor_decay) {
      best = search_axis({&Hyperparameters::factor_decay}, best);
    }
    if (options_.factor_learning_rate) return;
    search_group(&Hyperparameters::factor_learning_rate,
                 &Hyperparameters::factor_initial_accumulator, best);
    if (best.factor_learning_rate > 2 * defaults_.factor_learning_rate) {
      best = search_axis({&Hyperparameters::max_factor_stddev}, best);
    }
  }

  // The second axis shortens a key's first steps by as much as it lengthens its late ones.
  void search_group(Value rate, Value initial_accumulator, Hyperparameters& best) {
    best = search_axis({rate}, best);
    best = search_axis({initial_accumulator, 4, rate, std::sqrt(2.0F)}, best);
  }

  // Evaluates steps around the best one until it is a minimum, and interpolates a parabola.
  Hyperparameters search_axis(Axis axis, const Hyperparameters& start) {
    constexpr int kRadius = 2;
    if (is_budget_spent()) return start;
    const double start_offset =
        std::log(start.*axis.value / defaults_.*axis.value) / std::log(axis.step);
    std::map<int, Trial> trials;
    int best_offset = 0;
    while (!trials.contains(best_offset - 1) || !trials.contains(best_offset + 1)) {
      std::vector<int> offsets;
      std::vector<Hyperparameters> candidates;
      for (int offset = best_offset - kRadius; offset <= best_offset + kRadius; ++offset) {
        if (trials.contains(offset)) continue;
        offsets.push_back(offset);
        candidates.push_back(axis.apply_steps(start, offset));
      }
      const std::vector<Trial> results = run_trials(candidates);
      for (size_t index = 0; index < offsets.size(); ++index) {
        Trial& trial = trials[offsets[index]] = results[index];
        trial.loss += trial.other_fold_loss + trial.forecast_loss +
                      kPriorStrength * std::pow(start_offset + offsets[index], 2);
      }
      for (const auto& [offset, trial] : trials) {
        if (trial.loss < trials[best_offset].loss) best_offset = offset;
      }
    }
    const Trial best = trials[best_offset];
    const double lower_excess = trials[best_offset - 1].loss - best.loss;
    const double upper_excess = trials[best_offset + 1].loss - best.loss;
    if (!std::isnormal(lower_excess + upper_excess)) return best.parameters;
    return axis.apply_steps(best.parameters,
                            (lower_excess - upper_excess) / (lower_excess + upper_excess) / 2);
  }

  // The other order's gain counts less for an input that is larger than the sample, whose last
  // steps are shorter. If time order is the better one for the final rows, the input drifts.
  void search_order(Hyperparameters& best) {
    const bool is_open = options_.order != RowOrder::kShuffle &&
                         (has_validation() || holdout_strategy_ == HoldoutStrategy::kUnknown);
    if (!is_open || is_order_decided_ || is_budget_spent()) return;
    // The cooldown hides the order's effect, so it must span only the job's share of the input.
    const float cooldown_row_count = best.cooldown_row_count;
    best.cooldown_row_count /= static_cast<float>(get_size_ratio());
    Hyperparameters other = best;
    other.order = best.order == RowOrder::kTime ? RowOrder::kShuffle : RowOrder::kTime;
    // Grouped rows force a low rate on the factors, which the other order does not need.
    if (best.factor_learning_rate > 0) {
      other.factor_learning_rate =
          std::max(best.factor_learning_rate, defaults_.factor_learning_rate);
    }
    std::vector<Trial> trials = run_trials({best, other});
    for (Trial& trial : trials) trial.parameters.cooldown_row_count = cooldown_row_count;
    const double gain = trials[0].loss - trials[1].loss;
    const double final_gain = trials[0].final_loss - trials[1].final_loss;
    best = trials[0].parameters;
    const auto is_significant = [](double difference, double loss) {
      return difference > kPriorStrength + kOrderMargin * loss;
    };
    // All training rows count here, so this finds a drift that the final rows hide by chance. The
    // held-out losses vary too much with the order to show a drift by themselves.
    const bool is_linear = best.factor_learning_rate == 0;
    has_similar_neighbors_ |=
        is_linear && best.order == RowOrder::kTime &&
        is_significant(trials[1].progressive_loss - trials[0].progressive_loss, trials[0].loss);
    const bool is_drifting = best.order == RowOrder::kTime &&
                             (has_similar_neighbors_ || model_.has_real_labels()) &&
                             (is_significant(-gain, trials[0].loss) ||
                              is_significant(-final_gain, trials[0].final_loss));
    if (!options_.order && final_gain >= 0 &&
        is_significant(gain / std::sqrt(get_size_ratio()), trials[1].loss)) {
      best = trials[1].parameters;
      is_order_decided_ = true;
      split_rows(HoldoutStrategy::kWholePeriod);
    } else if (is_drifting) {
      is_order_decided_ = true;
      target_future(best);
    }
  }

  std::vector<Trial> run_trials(const std::vector<Hyperparameters>& candidates) {
    std::vector<Trial> trials(candidates.size());
    while (models_.size() < trials.size()) models_.emplace_back(models::LearnerSettings());
    const Status status = base::run_parallel_tasks(
        trials.size(), static_cast<int>(trials.size()), [&](uint64_t index) {
          trials[index] = run_trial(candidates[index], models_[index]);
          return Status();
        });
    SPOTPS_CHECK(status.ok());
    trained_feature_count_ +=
        size_t{examples_.row_offsets[sample_.input_row_count]} * defaults_.epoch_count;
    return trials;
  }

  // Unless options has the epoch count, the result has the best one up to the default.
  Trial run_trial(const Hyperparameters& parameters, models::LocalModel& model) const {
    model = make_initial_model(parameters, std::move(model));
    std::vector<uint32_t> rows = training_rows_;
    const auto evaluate_model = [&] {
      return model.evaluate(examples_, final_rows_) + model.evaluate(examples_, held_out_rows_);
    };
    Trial best = {parameters};
    std::vector<double> losses;  // In the middle of the first epoch, and after each epoch.
    for (uint32_t epoch = 1; epoch <= defaults_.epoch_count; ++epoch) {
      if (parameters.order == RowOrder::kShuffle) models::shuffle_rows(epoch, rows);
      const size_t block_count = epoch == 1 ? kHeldOutDivisor : 1;
      for (size_t index = 0; index < block_count; ++index) {
        const size_t end = (index + 1) * rows.size() / block_count;
        const auto block = std::span(rows).first(end).subspan(index * rows.size() / block_count);
        if (2 * index == block_count) losses.push_back(evaluate_model());
        if (scores_forecasts() && 2 * index >= block_count) {
          best.forecast_loss += model.evaluate(examples_, block);
        }
        const size_t later_row_count = (defaults_.epoch_count - epoch + 1) * rows.size() - end;
        const double loss = model.train(examples_, block,
                                        {.later_row_count = static_cast<double>(later_row_count)});
        if (epoch == 1) best.progressive_loss += loss;
      }
      const double final_loss = model.evaluate(examples_, final_rows_);
      const double loss =
          losses.emplace_back(final_loss + model.evaluate(examples_, held_out_rows_));
      if (!std::isfinite(loss)) break;
      if (epoch < options_.epoch_count.value_or(0)) continue;
      if (loss < best.loss) {
        best.loss = loss;
        best.final_loss = final_loss;
        best.parameters.epoch_count = epoch;
        best.parameters.second_half_gain =
            (losses[epoch / 2] / loss - 1) / std::sqrt(get_size_ratio());
      }
      if (epoch > 2 * best.parameters.epoch_count + 1) break;
    }
    for (size_t fold = 1; fold < fold_count_; ++fold) {
      best.other_fold_loss += evaluate_fold(parameters, fold, model);
    }
    return std::isfinite(best.loss + best.other_fold_loss) ? best : Trial{parameters};
  }

  // Returns the loss of the fold's rows after training on the other folds. One fold of a small
  // sample has too few rows to rank the candidates.
  double evaluate_fold(const Hyperparameters& parameters, size_t fold,
                       models::LocalModel& model) const {
    std::vector<uint32_t> fold_rows;
    std::vector<uint32_t> other_rows;
    for (uint32_t row = 0; row < row_folds_.size(); ++row) {
      (row_folds_[row] == fold ? fold_rows : other_rows).push_back(row);
    }
    if (parameters.order == RowOrder::kShuffle) models::shuffle_rows(fold, other_rows);
    model = make_initial_model(parameters, std::move(model));
    model.train(examples_, other_rows, {});
    return model.evaluate(examples_, fold_rows);
  }

  models::LocalModel make_initial_model(const Hyperparameters& parameters,
                                        models::LocalModel previous_model) const {
    const uint32_t factor_count =
        parameters.factor_learning_rate > 0 ? workload_.model().factor_count() : 0;
    models::LocalModel model(
        {.has_squared_loss = model_.has_real_labels(),
         .has_accumulators = options_.optimizer != "sgd",
         .factor_count = factor_count,
         .learning_rate = parameters.learning_rate,
         .factor_learning_rate = parameters.factor_learning_rate,
         .factor_decay = parameters.factor_decay,
         .cooldown_row_count = parameters.cooldown_row_count,
         .mean_row_length = static_cast<float>(workload_.manifest().mean_feature_count())},
        std::move(previous_model));
    const size_t key_count = examples_.keys.size();
    model.resize(key_count);
    // A uniform int8_t has a standard deviation of 256 / sqrt(12).
    const float factor_scale = parameters.get_factor_stddev() * std::sqrt(12.0F) / 256;
    for (size_t key = 0; key < key_count; ++key) {
      const float extra_accumulator = key < sample_.merged_key_count ? 1e30F : 0;
      model.get_states(key)[0] = {.accumulator =
                                      extra_accumulator + parameters.initial_accumulator};
      if (factor_count == 0) continue;
      model.get_states(key)[1] = {.accumulator =
                                      extra_accumulator + parameters.factor_initial_accumulator};
      uint64_t bits = 0;
      for (size_t index = 0; index < model.get_factor_stride(); ++index, bits >>= 8) {
        if (index % sizeof(bits) == 0) bits = base::mix64(key * models::kMaxFactorCount + index);
        model.get_factors(key)[index] =
            index < factor_count ? (static_cast<int8_t>(bits) + 0.5F) * factor_scale : 0;
      }
    }
    const pb::TrainingSettings& training = workload_.training();
    model.get_states(key_count - 1)->initial_weight =
        model_.compute_score(training.label_mean()) / training.label_stddev();
    load_initial_rows(factor_count, model);
    return model;
  }

  void load_initial_rows(uint32_t factor_count, models::LocalModel& model) const {
    const InitialRows& rows = sample_.initial_rows;
    for (size_t index = 0; index < rows.key_indexes.size(); ++index) {
      const size_t key = rows.key_indexes[index];
      const float* const values = &rows.values[index * (1 + workload_.model().factor_count())];
      model.get_states(key)[0].initial_weight = values[0];
      model.get_states(key)[0].accumulator += rows.accumulators[2 * index];
      if (factor_count == 0) continue;
      model.get_states(key)[1].accumulator += rows.accumulators[2 * index + 1];
      std::copy_n(values + 1, factor_count, model.get_factors(key));
    }
  }

  const JobOptions& options_;
  const pb::Workload& workload_;
  const models::Model& model_;
  const SampledRows& sample_;
  const models::UnitExamples& examples_;
  const Hyperparameters defaults_;
  bool is_order_decided_ = false;
  bool has_similar_neighbors_ = false;
  HoldoutStrategy holdout_strategy_ = HoldoutStrategy::kUnknown;
  std::vector<uint32_t> training_rows_;
  std::vector<uint32_t> held_out_rows_;
  std::vector<uint32_t> final_rows_;  // Also held out.
  std::vector<uint8_t>
      row_folds_;          // Of the rows that are held out at random; 0 for held_out_rows_.
  size_t fold_count_ = 0;  // Each trial evaluates the folds below this, and always fold 0.
  std::vector<models::LocalModel>
      models_;  // Of the parallel trials. Page faults cost as much as training.
  // Features that the longest trial of each parallel batch has trained on.
  size_t trained_feature_count_ = 0;
};

// A sample of ratings has whole users, and the extrapolation assumes AdaGrad. The plan of dcn does
// not use the rate.
bool extrapolates_rate(const JobOptions& options, const pb::Workload& workload,
                       const SampledRows& sample) {
  constexpr double kMinSizeRatio = 1.5;
  return !options.learning_rate && options.optimizer != "sgd" && options.model != "dcn" &&
         sample.input_row_count > 0 &&
         !models::get_model(workload.model().kind()).has_real_labels() &&
         workload.manifest().estimated_row_count() > kMinSizeRatio * sample.input_row_count;
}

Hyperparameters search_rates(const JobOptions& options, const pb::Workload& workload,
                             const SampledRows& sample) {
  const Hyperparameters defaults = make_defaults(options, workload, sample);
  Search search(options, workload, sample, defaults);
  if (!extrapolates_rate(options, workload, sample)) return search.run();
  std::future<KeyClasses> key_classes = std::async(
      std::launch::async, [&] { return measure_key_classes(sample, workload, defaults); });
  const Hyperparameters parameters = search.run();
  return raise_rate_for_rare_keys(key_classes.get(), parameters);
}

}  // namespace

// With real labels, a warm start keeps its model's rates unless the default ones are clearly
// better, as after a change of the labels' scale.
Hyperparameters search_hyperparameters(const JobOptions& options, const pb::Workload& workload,
                                       const SampledRows& sample) {
  const base::StepTimer timer("the hyperparameter search");
  const pb::TableSpec* const table = find_continued_rates(options, workload);
  if (table == nullptr) return search_rates(options, workload, sample);
  const Hyperparameters cold_defaults = make_defaults(options, workload, sample);
  const Hyperparameters defaults = keep_rates(*table, options, workload, cold_defaults);
  if (Search(options, workload, sample, defaults).is_better_than_defaults(cold_defaults)) {
    return search_rates(options, workload, sample);
  }
  JobOptions fixed_options = options;
  fixed_options.learning_rate = defaults.learning_rate;
  fixed_options.factor_learning_rate = defaults.factor_learning_rate;
  return Search(fixed_options, workload, sample, defaults).run();
}

double measure_default_loss(const JobOptions& options, const pb::Workload& workload,
                            const SampledRows& sample) {
  return Search(options, workload, sample, make_defaults(options, workload, sample))
      .measure_default_loss();
}

}  // namespace spotps::submit
