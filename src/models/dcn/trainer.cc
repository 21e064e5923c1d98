#include "models/dcn/trainer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "client/runtime/encoded_access.h"
#include "models/dcn/additive_steps.h"
#include "models/dcn/dense_layout.h"
#include "models/dcn/label_balance.h"
#include "models/dcn/onednn_library.h"
#include "models/dcn/precision.h"
#include "models/dcn/preconditioner.h"
#include "models/dcn/weight_extrapolator.h"
#include "protocol/dithered_rows.h"
#include "protocol/in_flight_limit.h"
#include "protocol/table_spec.h"

namespace spotps::models::dcn {
namespace {

Status make_divergence_error(std::string_view cause) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "training has diverged: {}; lower --learning-rate and --dense-learning-rate",
                    cause);
}

// A heavy row that is mispredicted can have a gradient above the wire's limit. That is no
// divergence, so this scales the gradients down, though by no more than the largest row weight.
void scale_to_wire_limit(const Run& run, std::span<float> gradients) {
  constexpr float kMaxMagnitude = protocol::kMaxDitheredMagnitude / 2;  // A margin for rounding.
  const float max_weight = std::ranges::max(run.weights);
  if (max_weight <= 1) return;
  const auto is_excessive = [](float gradient) { return std::abs(gradient) > kMaxMagnitude; };
  if (std::ranges::count_if(gradients, is_excessive) == 0) return;
  const auto [min_gradient, max_gradient] = std::ranges::minmax(gradients);
  const float divisor = std::min(std::max(-min_gradient, max_gradient) / kMaxMagnitude, max_weight);
  for (float& gradient : gradients) gradient /= divisor;
}

// An update of the right size is refused only for values that the wire cannot hold.
Status explain_refused_update(const Status& status) {
  return status.code() == ErrorCode::kInvalidArgument ? make_divergence_error(status.message())
                                                      : status;
}

std::span<float> resize_values(base::ScratchArray<float>& values, size_t count) {
  values.reset(count);
  return {values.data(), count};
}

class Trainer final : public UnitTrainer {
 public:
  Trainer(const pb::JobSpec& spec, const pb::Workload& workload, const Precision& precision)
      : training_(workload.training()),
        scheduling_(spec.scheduling()),
        unit_count_(static_cast<uint64_t>(spec.clock_count()) * spec.partition_count()),
        seed_(spec.seed()),
        has_admission_(spec.tables(kModelTable).admission_count() > 1),
        shape_(make_trained_settings(workload)),
        layout_(workload.model().dcn()),
        gradient_(precision.make_run_gradient(shape_)),
        preconditioner_(shape_),
        additive_steps_(shape_, spec, workload.layout().shuffle_block_size() > 0),
        dense_keys_(layout_.get_row_count()),
        dense_rows_(layout_.get_value_count()),
        parameters_(shape_.parameter_count),
        parameter_gradients_(shape_.parameter_count) {
    std::iota(dense_keys_.begin(), dense_keys_.end(), 0);
  }

  Result<UnitMetrics> update_unit(Unit& unit, const WorkerCores& cores) override {
    const auto& run = *static_cast<const Run*>(unit.get_prepared_run().get());
    if (run.get_row_count() == 0) return run.metrics;
    client::EncodedAccess::set_parallelism(unit, {&threads_, cores.core_count});
    const size_t value_count = run.keys.size() * shape_.embedding_dimension;
    const std::span<float> embeddings = resize_values(embeddings_, value_count);
    const TableKeys requests[] = {{kModelTable, run.keys}, {kDenseTable, dense_keys_}};
    ASSIGN_OR_RETURN(const std::vector<PendingPull> pulls, unit.start_pulls(requests));
    RETURN_IF_ERROR(pulls[kModelTable].wait(embeddings));
    RETURN_IF_ERROR(pulls[kDenseTable].wait(dense_rows_));
    RETURN_IF_ERROR(load_parameters(unit));
    extrapolator_.extrapolate(
        run.first_unit_index,
        protocol::get_in_flight_limit(scheduling_, run.first_unit_index, unit_count_), parameters_);
    // Scorers do the same with the keys that are not admitted.
    if (has_admission_) replace_absent_embeddings(shape_, parameters_, run.key_fields, embeddings);

    const std::span<float> embedding_gradients = resize_values(embedding_gradients_, value_count);
    double loss_sum = 0;
    {
      const std::lock_guard lock(cores.mutex);
      const RunValues<float> gradients = {embedding_gradients, parameter_gradients_};
      const base::Parallelism parallelism = {&threads_, cores.core_count};
      loss_sum = gradient_->compute_gradient(run, {embeddings, parameters_}, gradients, parallelism,
                                             preconditioner_.start_run(run));
      preconditioner_.apply(run, compute_embedding_scale(run), gradients, parallelism);
    }
    if (!std::isfinite(loss_sum))
      return make_divergence_error(fmt::format("the loss is {}", loss_sum));

    scale_to_wire_limit(run, embedding_gradients);
    scale_to_wire_limit(run, parameter_gradients_);
    additive_steps_.set_intercept_steps(run, gradient_->get_logits(), parameter_gradients_);
    additive_steps_.set_default_embedding_steps(run, embeddings, parameters_, parameter_gradients_);
    for (size_t index = 0; index < dense_keys_.size(); ++index) {
      layout_.pack_row(index, parameter_gradients_, get_dense_row(index));
    }
    RETURN_IF_ERROR(explain_refused_update(unit.update_pulled(pulls[kDenseTable], dense_rows_)));
    RETURN_IF_ERROR(explain_refused_update(unit.update_pulled(
        pulls[kModelTable],
        has_admission_ ? append_counts(run, embedding_gradients) : embedding_gradients)));
    return report_run(training_, run, gradient_->get_logits(), loss_sum, unit);
  }

 private:
  std::span<float> get_dense_row(size_t index) {
    return std::span(dense_rows_).subspan(index * layout_.get_row_size(), layout_.get_row_size());
  }

  // An absent row reads as zeros. Every attempt that finds one uses the same initial values, and
  // the first commit stores them.
  Status load_parameters(Unit& unit) {
    std::vector<uint64_t> absent_keys;
    std::vector<float> initial_rows;
    for (const uint64_t key : dense_keys_) {
      const std::span<float> row = get_dense_row(key);
      if (std::ranges::all_of(row, [](float value) { return value == 0; })) {
        const std::vector<float> initial_row = layout_.make_initial_row(key, seed_);
        std::copy_n(initial_row.begin(), row.size(), row.begin());
        absent_keys.push_back(key);
        initial_rows.insert(initial_rows.end(), initial_row.begin(), initial_row.end());
      }
      layout_.unpack_row(key, row, parameters_);
    }
    if (absent_keys.empty()) return {};
    return client::EncodedAccess::initialize_rows(unit, kDenseTable, absent_keys, initial_rows);
  }

  // Lowers the embeddings' rate over the job, which averages out the noise of frequent keys.
  float compute_embedding_scale(const Run& run) const {
    constexpr float kFinalScale = 0.05F;
    return 1 - (1 - kFinalScale) * static_cast<float>(run.first_unit_index) /
                   static_cast<float>(unit_count_);
  }

  // Returns the rows of gradients, each followed by its key's occurrences. Overwrites embeddings_.
  std::span<float> append_counts(const Run& run, std::span<const float> gradients) {
    const bool is_counted = training_.admission_unit_count() == 0 ||
                            run.first_unit_index < training_.admission_unit_count();
    const size_t dimension = shape_.embedding_dimension;
    const std::span<float> rows = resize_values(embeddings_, gradients.size() + run.keys.size());
    float* output = rows.data();
    for (size_t index = 0; index < run.keys.size(); ++index) {
      output = std::copy_n(&gradients[index * dimension], dimension, output);
      *output++ =
          is_counted ? std::min(run.occurrence_counts[index], protocol::kMaxAdmissionCount) : 0;
    }
    return rows;
  }

  const pb::TrainingSettings& training_;
  const pb::SchedulingSpec scheduling_;
  const uint64_t unit_count_;
  const uint64_t seed_;
  const bool has_admission_;
  const Shape shape_;
  const DenseLayout layout_;
  const std::unique_ptr<RunGradient> gradient_;
  Preconditioner preconditioner_;
  AdditiveSteps additive_steps_;
  WeightExtrapolator extrapolator_;
  base::BackgroundThreads threads_;
  std::vector<uint64_t> dense_keys_;
  std::vector<float> dense_rows_;  // The pulled values, and then their gradients.
  std::vector<float> parameters_;
  std::vector<float> parameter_gradients_;
  base::ScratchArray<float> embeddings_;
  base::ScratchArray<float> embedding_gradients_;
};

}  // namespace

Result<std::unique_ptr<UnitTrainer>> make_trainer(const pb::JobSpec& spec,
                                                  const pb::Workload& workload) {
  RETURN_IF_ERROR(load_onednn());
  ASSIGN_OR_RETURN(const Precision precision, choose_precision(Shape(workload.model().dcn())));
  spdlog::info("the matrix products use {}", precision.name);
  return std::unique_ptr<UnitTrainer>(std::make_unique<Trainer>(spec, workload, precision));
}

}  // namespace spotps::models::dcn
