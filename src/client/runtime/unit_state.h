#pragma once

#include <map>
#include <memory>

#include "base/hash.h"
#include "client/occurrence_counter.h"
#include "client/pull_plan.h"
#include "client/runtime/worker_runtime.h"
#include "client/update_batch.h"

namespace spotps::client {

struct PullState {
  std::shared_ptr<WorkerRuntime> runtime;
  PullPlan plan;
  std::shared_ptr<PullCompletion> completion;
  size_t first_read_index = 0;  // Several pulls may share a completion.
  protocol::AttemptId attempt_id = 0;
  base::Parallelism parallelism = {};
  std::optional<std::vector<std::byte>> local_values = {};  // If set, no server is asked.
};

struct PushState {
  std::shared_ptr<WorkerRuntime> runtime;
  std::shared_ptr<PushCompletion> completion;
};

struct UnitState {
  UnitState(std::shared_ptr<WorkerRuntime> runtime, std::shared_ptr<OpenAttempt> attempt)
      : runtime(std::move(runtime)),
        attempt(std::move(attempt)),
        updates(this->runtime->get_layout(), compute_rounding_seed()) {}

  // Every attempt at a unit rounds alike, so a sequential job is reproducible.
  uint64_t compute_rounding_seed() const {
    const protocol::UnitId unit = attempt->grant.unit;
    const uint64_t job_seed = base::mix64(runtime->get_layout().info.seed);
    return base::mix64(base::mix64(job_seed + unit.clock) + unit.partition);
  }

  uint64_t draw_pull_seed() { return base::mix64(~compute_rounding_seed() + pull_count++); }

  ~UnitState() {
    if (runtime->is_inherited()) {
      leak_object(attempt);
    } else if (!has_ended) {
      runtime->abandon_attempt(attempt->grant.attempt_id);
    }
  }

  const std::shared_ptr<WorkerRuntime> runtime;
  const std::shared_ptr<OpenAttempt> attempt;
  UpdateBatch updates;
  UnitMetrics metrics = {.has_loss = false};
  bool has_ended = false;
  uint64_t pull_count = 0;
  std::shared_ptr<const Examples> examples;   // Set by Unit::read_examples.
  uint64_t skipped_row_count = 0;             // The malformed rows among the unit's input.
  std::span<const std::string> slice_values;  // For each of examples, or empty.
  std::string encoded_quality;
  std::optional<double> prediction_loss_sum;  // These two are set by Unit::set_predictions.
  std::vector<float> validation_predictions;
  // The program has computed NaN from --init-model, as from the zeros of a table that it lacks.
  bool has_undefined_score = false;
  std::map<TableId, OccurrenceCounter> occurrence_counters;
};

}  // namespace spotps::client
