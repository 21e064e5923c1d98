#include "spotps/unit.h"

#include <cmath>
#include <utility>

#include "client/runtime/encoded_access.h"
#include "client/runtime/unit_state.h"
#include "client/runtime/validation_moments.h"
#include "protocol/quality.h"

namespace spotps {
namespace {

Status check_open(const client::UnitState& state) {
  if (!state.has_ended) return state.runtime->check_process();
  const protocol::UnitId unit = state.attempt->grant.unit;
  return make_error(ErrorCode::kFailedPrecondition,
                    "the unit of partition {} and clock {} is already pushed, failed or released",
                    unit.partition, unit.clock);
}

// If this succeeds, so has the pull.
Status wait_for_pull(client::WorkerRuntime& runtime, protocol::AttemptId attempt_id,
                     client::PullCompletion& completion) {
  RETURN_IF_ERROR(runtime.check_process());
  client::ActivityMeter& meter = runtime.get_activity_meter();
  meter.set_activity(client::Activity::kPull, attempt_id);
  const Status status = completion.wait(runtime.get_interrupt_check());
  meter.set_activity(client::Activity::kCompute, attempt_id);
  RETURN_IF_ERROR(status);
  return completion.get_value().status();
}

template <typename Value>
Status wait_for_values(const client::PullState& state, std::span<Value> values) {
  RETURN_IF_ERROR(wait_for_pull(*state.runtime, state.attempt_id, *state.completion));
  if (state.local_values) {
    if (state.local_values->size() != values.size_bytes()) {
      return make_error(ErrorCode::kInvalidArgument, "values has {} bytes; expected {}",
                        values.size_bytes(), state.local_values->size());
    }
    std::ranges::copy(*state.local_values, std::as_writable_bytes(values).begin());
    return {};
  }
  return state.plan.decode_values(*state.completion->get_value(), values, state.first_read_index,
                                  state.parallelism);
}

template <typename Value>
Status pull_values(Unit& unit, TableId table, std::span<const uint64_t> keys,
                   std::span<Value> values) {
  ASSIGN_OR_RETURN(const PendingPull pull, unit.start_pull(table, keys));
  return pull.wait(values);
}

// Returns whether table has admission, and value_count values are rows without occurrence counts.
bool lacks_counts(const client::UnitState& state, TableId table, size_t key_count,
                  size_t value_count) {
  const protocol::RowLayout& row = state.runtime->get_layout().rows[table];
  return row.push_dimension != row.dimension && value_count == key_count * row.dimension;
}

Status append_counts(client::UnitState& state, TableId table, std::span<const uint64_t> keys,
                     std::span<const float> values,
                     absl::FunctionRef<Status(std::span<const float>)> add_rows) {
  client::OccurrenceCounter& counter =
      state.occurrence_counters.try_emplace(table, state.examples.get()).first->second;
  return counter.append_counts(keys, values, keys.empty() ? 0 : values.size() / keys.size(),
                               add_rows);
}

Status add_float_updates(client::UnitState& state, TableId table, std::span<const uint64_t> keys,
                         std::span<const float> values, uint32_t bit_count) {
  RETURN_IF_ERROR(check_open(state));
  RETURN_IF_ERROR(state.runtime->get_layout().check_table(table));
  const auto add_rows = [&](std::span<const float> rows) {
    return state.updates.add_updates(table, keys, rows, bit_count);
  };
  if (!lacks_counts(state, table, keys.size(), values.size())) return add_rows(values);
  return append_counts(state, table, keys, values, add_rows);
}

// Returns the indexes in the run of the units whose predictions are measured.
std::vector<size_t> list_measured_units(const Unit& unit, const JobInfo& job) {
  const uint64_t first_unit = unit.get_clock() * job.partition_count + unit.get_partition();
  std::vector<size_t> indexes;
  for (size_t index = 0; index < unit.get_run_length(); ++index) {
    if (unit.is_validation() ||
        protocol::is_quality_sampled(first_unit + index, job.clock_count * job.partition_count)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

// Completes the metrics of a unit that is being pushed. Its calls may have come in any order.
Status finish_metrics(Unit& unit, client::UnitState& state) {
  const uint64_t bad_row_count = state.metrics.bad_row_count + state.skipped_row_count;
  if (state.prediction_loss_sum && !state.metrics.has_loss.value_or(state.metrics.loss_sum != 0)) {
    RETURN_IF_ERROR(unit.set_loss(*state.prediction_loss_sum));
  }
  state.metrics.bad_row_count = bad_row_count;
  state.metrics.encoded_quality = std::move(state.encoded_quality);
  // If the model is unreadable, the servers have answered the pulls, with the new model.
  if (unit.reads_init_model() &&
      (state.has_undefined_score || !state.runtime->get_init_model()->is_readable())) {
    state.metrics = {.has_loss = false};
  }
  if (unit.is_validation() && state.examples && state.metrics.has_loss != false) {
    // Concatenated messages are parsed as one.
    state.metrics.encoded_quality +=
        client::measure_validation_moments(*state.examples, state.validation_predictions,
                                           state.metrics)
            .SerializeAsString();
  }
  return {};
}

}  // namespace

Result<client::PulledValues> client::EncodedAccess::pull(Unit& unit, const KeySlices& keys) {
  RETURN_IF_ERROR(check_open(*unit.state_));
  WorkerRuntime& runtime = *unit.state_->runtime;
  const auto completion = runtime.start_pull(unit.get_attempt_id(), keys.get_reads());
  RETURN_IF_ERROR(wait_for_pull(runtime, unit.get_attempt_id(), *completion));
  return completion->get_value();
}

Status client::EncodedAccess::update(Unit& unit, TableId table, std::vector<base::Buffer> slices) {
  RETURN_IF_ERROR(check_open(*unit.state_));
  return unit.state_->updates.add_encoded_updates(table, std::move(slices));
}

Status client::EncodedAccess::check_update(const Unit& unit, TableId table, size_t key_count,
                                           std::span<const float> values, uint32_t bit_count) {
  RETURN_IF_ERROR(check_open(*unit.state_));
  return unit.state_->updates.check_updates(table, key_count, values, bit_count);
}

void client::EncodedAccess::set_parallelism(Unit& unit, base::Parallelism parallelism) {
  unit.state_->updates.set_parallelism(parallelism);
}

Status client::EncodedAccess::assign_values(Unit& unit, TableId table,
                                            std::span<const uint64_t> keys,
                                            std::span<const float> values) {
  RETURN_IF_ERROR(check_open(*unit.state_));
  return unit.state_->updates.add_value_assignments(table, keys, values);
}

Status client::EncodedAccess::initialize_rows(Unit& unit, TableId table,
                                              std::span<const uint64_t> keys,
                                              std::span<const float> prefixes) {
  RETURN_IF_ERROR(check_open(*unit.state_));
  return unit.state_->updates.add_initial_rows(table, keys, prefixes);
}

Status client::EncodedAccess::renew_rows(Unit& unit, TableId table, std::span<const uint64_t> keys,
                                         std::span<const float> counts) {
  RETURN_IF_ERROR(check_open(*unit.state_));
  const auto add_counts = [&](std::span<const float> key_counts) {
    return unit.state_->updates.add_renewals(table, keys, key_counts);
  };
  return counts.empty() ? append_counts(*unit.state_, table, keys, {}, add_counts)
                        : add_counts(counts);
}

bool client::EncodedAccess::is_quality_sampled(const Unit& unit) {
  return !list_measured_units(unit, unit.state_->runtime->get_layout().info).empty();
}

void client::EncodedAccess::set_predictions(Unit& unit,
                                            absl::FunctionRef<float(size_t)> get_probability,
                                            std::span<const float> labels,
                                            std::span<const float> weights, size_t label_count) {
  const size_t row_count = labels.size() / label_count;
  std::vector<protocol::ScoredLabel> scored_labels(label_count);
  protocol::QualityAccumulator quality(protocol::kLoggedResolution);
  const std::span<const std::string> slices = unit.state_->slice_values;
  for (const size_t index : list_measured_units(unit, unit.state_->runtime->get_layout().info)) {
    const size_t end_row = row_count * (index + 1) / unit.get_run_length();
    for (size_t row = row_count * index / unit.get_run_length(); row < end_row; ++row) {
      for (size_t label = 0; label < label_count; ++label) {
        const size_t offset = row * label_count + label;
        scored_labels[label] = protocol::score_binary_label(get_probability(offset), labels[offset],
                                                            weights.empty() ? 1 : weights[row]);
      }
      quality.add_row(scored_labels, slices.empty() ? nullptr : &slices[row]);
    }
  }
  unit.state_->encoded_quality = quality.make_message().SerializeAsString();
}

void client::EncodedAccess::require_observed_commits(const Unit& unit) {
  unit.state_->runtime->require_observed_commits();
}

bool PendingPull::is_ready() const { return state_->completion->is_ready(); }

Status PendingPull::wait(std::span<float> values) const { return wait_for_values(*state_, values); }

Status PendingPull::wait(std::span<int64_t> values) const {
  return wait_for_values(*state_, values);
}

std::optional<PushOutcome> PendingPush::poll() const {
  if (!state_->completion->is_ready()) return std::nullopt;
  const Result<PushOutcome>& outcome = state_->completion->get_value();
  return outcome.ok() ? *outcome : PushOutcome::kRejected;
}

Result<PushOutcome> PendingPush::wait() const {
  RETURN_IF_ERROR(state_->runtime->check_process());
  client::ActivityMeter& meter = state_->runtime->get_activity_meter();
  meter.set_activity(client::Activity::kWaiting);
  const Status status = state_->completion->wait(state_->runtime->get_interrupt_check());
  meter.remove_thread();
  RETURN_IF_ERROR(status);
  return state_->completion->get_value();
}

Unit::Unit(std::unique_ptr<client::UnitState> state) : state_(std::move(state)) {}
Unit::Unit(Unit&& other) noexcept = default;
Unit& Unit::operator=(Unit&& other) noexcept = default;
Unit::~Unit() = default;

uint32_t Unit::get_partition() const { return state_->attempt->grant.unit.partition; }
uint32_t Unit::get_run_length() const { return state_->attempt->grant.unit_count; }
int64_t Unit::get_clock() const { return state_->attempt->grant.unit.clock; }
uint64_t Unit::get_attempt_id() const { return state_->attempt->grant.attempt_id; }
uint64_t Unit::get_in_flight_unit_count() const {
  return state_->attempt->grant.in_flight_unit_count;
}
uint64_t Unit::get_committed_unit_count() const {
  return state_->attempt->grant.committed_unit_count;
}
const std::shared_ptr<void>& Unit::get_prepared_run() const { return state_->attempt->prepared; }
bool Unit::is_validation() const {
  const JobInfo& job = state_->runtime->get_layout().info;
  return get_clock() >= job.clock_count - job.validation_clock_count;
}
bool Unit::reads_init_model() const {
  const JobInfo& job = state_->runtime->get_layout().info;
  return state_->runtime->get_init_model() != nullptr &&
         get_clock() >= job.clock_count - job.validation_clock_count / 2;
}
bool Unit::is_revoked() const { return state_->attempt->is_revoked; }
bool Unit::has_ended() const { return state_->has_ended; }

Status Unit::pull(TableId table, std::span<const uint64_t> keys, std::span<float> values) {
  return pull_values(*this, table, keys, values);
}

Status Unit::pull(TableId table, std::span<const uint64_t> keys, std::span<int64_t> values) {
  return pull_values(*this, table, keys, values);
}

Result<PendingPull> Unit::start_pull(TableId table, std::span<const uint64_t> keys) {
  const TableKeys request = {table, keys};
  ASSIGN_OR_RETURN(std::vector<PendingPull> pulls, start_pulls({&request, 1}));
  return std::move(pulls[0]);
}

Result<std::vector<PendingPull>> Unit::start_pulls(std::span<const TableKeys> requests) {
  RETURN_IF_ERROR(check_open(*state_));
  const client::JobLayout& layout = state_->runtime->get_layout();
  std::vector<PendingPull> pulls;
  std::vector<client::ShardRead> reads;
  size_t request_bytes = 0;
  const bool has_local_values =
      reads_init_model() && state_->runtime->get_init_model()->is_readable();
  for (const auto& [table, keys, bit_count] : requests) {
    const auto operation = is_validation()  ? protocol::Operation::kReadExported
                           : bit_count != 0 ? protocol::Operation::kReadQuantized
                                            : protocol::Operation::kRead;
    ASSIGN_OR_RETURN(client::PullPlan plan,
                     client::PullPlan::create(layout, table, keys, operation, bit_count,
                                              state_->draw_pull_seed()));
    request_bytes += keys.size() * (sizeof(uint64_t) + layout.rows[table].pull_bytes);
    const size_t first_read_index = reads.size();
    if (!has_local_values) std::ranges::move(plan.encode_reads(), std::back_inserter(reads));
    pulls.push_back(PendingPull(std::make_shared<client::PullState>(client::PullState{
        state_->runtime, std::move(plan), nullptr, first_read_index, get_attempt_id()})));
    if (has_local_values) {
      pulls.back().state_->local_values =
          state_->runtime->get_init_model()->read_values(table, keys);
    }
  }
  if (request_bytes > kMaxRequestBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the keys and rows of the pulls take {} bytes; expected at most {}",
                      request_bytes, kMaxRequestBytes);
  }
  const auto completion = state_->runtime->start_pull(get_attempt_id(), std::move(reads));
  for (const PendingPull& pull : pulls) {
    pull.state_->completion = completion;
    pull.state_->parallelism = state_->updates.get_parallelism();
    state_->updates.set_last_pull({pull.state_, &pull.state_->plan});
  }
  return pulls;
}

Status Unit::update(TableId table, std::span<const uint64_t> keys, std::span<const float> values) {
  return add_float_updates(*state_, table, keys, values, /*bit_count=*/0);
}

Status Unit::update(TableId table, std::span<const uint64_t> keys,
                    std::span<const int64_t> values) {
  RETURN_IF_ERROR(check_open(*state_));
  return state_->updates.add_updates(table, keys, values);
}

Status Unit::update_pulled(const PendingPull& pull, std::span<const float> values) {
  RETURN_IF_ERROR(check_open(*state_));
  const auto add_rows = [&](std::span<const float> rows) {
    return state_->updates.add_pulled_updates(pull.state_->plan, rows);
  };
  const client::KeyPartition& keys = pull.state_->plan.get_partition();
  if (!lacks_counts(*state_, keys.get_table(), keys.get_key_count(), values.size())) {
    return add_rows(values);
  }
  return append_counts(*state_, keys.get_table(), keys.decode_keys(), values, add_rows);
}

Status Unit::update_pulled(const PendingPull& pull, std::span<const int64_t> values) {
  RETURN_IF_ERROR(check_open(*state_));
  return state_->updates.add_pulled_updates(pull.state_->plan, values);
}

Status Unit::update_quantized(TableId table, std::span<const uint64_t> keys,
                              std::span<const float> values, uint32_t bit_count) {
  RETURN_IF_ERROR(state_->runtime->get_layout().check_quantization(table, bit_count));
  return add_float_updates(*state_, table, keys, values, bit_count);
}

Status Unit::assign(TableId table, std::span<const uint64_t> keys,
                    std::span<const std::byte> rows) {
  RETURN_IF_ERROR(check_open(*state_));
  return state_->updates.add_assignments(table, keys, rows);
}

Status Unit::assign_if_absent(TableId table, std::span<const uint64_t> keys,
                              std::span<const std::byte> rows) {
  RETURN_IF_ERROR(check_open(*state_));
  return state_->updates.add_assignments(table, keys, rows, protocol::Operation::kAssignIfAbsent);
}

Status Unit::set_metrics(const UnitMetrics& metrics) {
  RETURN_IF_ERROR(check_open(*state_));
  if (reads_init_model() && !std::isfinite(metrics.loss_sum)) {
    state_->has_undefined_score = true;
    return {};
  }
  if (!std::isfinite(metrics.loss_sum) || !std::isfinite(metrics.label_sum)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "loss_sum is {} and label_sum is {}; expected finite values",
                      metrics.loss_sum, metrics.label_sum);
  }
  if (!std::isfinite(metrics.mean_weight) || metrics.mean_weight < 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "mean_weight is {}; expected a finite value of at least 0",
                      metrics.mean_weight);
  }
  state_->metrics = metrics;
  return {};
}

Status Unit::set_loss(double loss_sum) {
  if (!state_->examples) {
    return {ErrorCode::kFailedPrecondition,
            "set_loss requires the unit's examples; without --data, use set_metrics"};
  }
  const Examples& examples = *state_->examples;
  double weight_sum = 0;
  double label_sum = 0;
  for (size_t row = 0; row < examples.get_row_count(); ++row) {
    weight_sum += examples.weights[row];
    const float label = examples.labels[row * examples.label_count];
    if (!std::isnan(label)) label_sum += examples.weights[row] * label;
  }
  // The job's means divide by the row count, so the weights are scaled to a mean of 1.
  const double scale = weight_sum > 0 ? examples.get_row_count() / weight_sum : 0;
  return set_metrics({.example_count = examples.get_row_count(),
                      .loss_sum = scale * loss_sum,
                      .label_sum = scale * label_sum,
                      .mean_weight = weight_sum > 0 ? 1 / scale : 0,
                      .has_loss = true});
}

Status Unit::set_predictions(std::span<const float> probabilities) {
  RETURN_IF_ERROR(check_open(*state_));
  if (!state_->examples) {
    return {ErrorCode::kFailedPrecondition, "set_predictions requires the unit's examples"};
  }
  const Examples& examples = *state_->examples;
  if (probabilities.size() != examples.labels.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "there are {} probabilities; expected {}, one for each label of each row",
                      probabilities.size(), examples.labels.size());
  }
  if (reads_init_model() &&
      std::ranges::any_of(probabilities, [](float value) { return std::isnan(value); })) {
    state_->has_undefined_score = true;
    return {};
  }
  double loss_sum = 0;
  for (size_t index = 0; index < probabilities.size(); ++index) {
    const size_t row = index / examples.label_count;
    const float probability = probabilities[index];
    const float label = examples.labels[index];
    if (!(probability >= 0 && probability <= 1) || label < 0 || label > 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "row {} has the probability {} and the label {}; expected values in [0, 1]",
                        row, probability, label);
    }
    if (std::isnan(label)) continue;
    loss_sum += examples.weights[row] * protocol::compute_log_loss(probability, label);
  }
  client::EncodedAccess::set_predictions(
      *this, [&](size_t index) { return probabilities[index]; }, examples.labels, examples.weights,
      examples.label_count);
  state_->prediction_loss_sum = loss_sum;
  if (is_validation())
    state_->validation_predictions.assign(probabilities.begin(), probabilities.end());
  return {};
}

Result<PushOutcome> Unit::push() {
  ASSIGN_OR_RETURN(const PendingPush push, start_push());
  return push.wait();
}

Result<PendingPush> Unit::start_push() {
  RETURN_IF_ERROR(check_open(*state_));
  RETURN_IF_ERROR(finish_metrics(*this, *state_));
  client::UpdateBatch updates =
      std::exchange(state_->updates, client::UpdateBatch(state_->runtime->get_layout()));
  if (is_validation()) updates = client::UpdateBatch(state_->runtime->get_layout());
  Result<std::vector<base::Buffer>> slices = std::move(updates).encode_slices();
  if (!slices.ok()) {
    fail(slices.status());
    return slices.status();
  }
  state_->has_ended = true;
  return PendingPush(std::make_shared<client::PushState>(client::PushState{
      state_->runtime,
      state_->runtime->start_push(get_attempt_id(), *std::move(slices), state_->metrics)}));
}

void Unit::fail(std::string reason, bool is_permanent) {
  if (std::exchange(state_->has_ended, true)) return;
  state_->runtime->fail_attempt(get_attempt_id(), std::move(reason),
                                is_permanent ? pb::FAILURE_PERMANENT : pb::FAILURE_RETRYABLE);
}

void Unit::fail(const Status& error) {
  if (std::exchange(state_->has_ended, true)) return;
  state_->runtime->fail_attempt(get_attempt_id(), error.message(), client::classify_failure(error));
}

void Unit::release() {
  if (!std::exchange(state_->has_ended, true)) state_->runtime->release_attempt(get_attempt_id());
}

}  // namespace spotps
