#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "data/manifest.h"
#include "models/dcn/shape_options.h"
#include "models/workload.pb.h"
#include "protocol/job.pb.h"

namespace spotps::submit {

enum class RowOrder { kTime, kShuffle };

// What the plan of a predictive job needs to know of --init-model.
struct InitialModel {
  pb::TableSpec table;
  uint64_t example_count = 0;
  uint32_t shard_count = 0;
  std::string location;
  pb::ValueRanges value_ranges;
  float uncapped_scale_ratio = 1;  // As in TrainingSettings.
};

// What the user asks for. An unset option is chosen from the model, the input and the fleet.
struct JobOptions {
  std::string model = "lr";
  data::InputOptions input;  // plan_job sets its label_type.
  uint64_t seed = 1;

  // The expected fleet. It guides the plan, and is not a setting that a resumed job must match.
  uint32_t worker_count = 4;
  uint32_t server_count = 3;

  uint32_t replica_count = 2;
  uint32_t staleness_bound = 3;
  pb::SchedulingPolicy policy = pb::POLICY_REASSIGN;
  uint32_t compute_time_ms = 0;
  std::optional<uint32_t> partition_count;
  std::optional<uint32_t> shard_count;
  std::optional<int64_t> clock_count;   // Without input.
  std::optional<uint32_t> unit_size;    // With input: rows in a full unit.
  std::optional<uint32_t> epoch_count;  // With input.
  std::optional<RowOrder> order;        // With input.

  // lr, fm, mf and dcn.
  std::vector<std::string> validation_locations;  // Scores the search's candidates.
  std::optional<InitialModel> initial_model;
  std::optional<std::string> optimizer;
  std::optional<float> learning_rate;
  std::optional<float> damping;
  std::optional<float> l1;
  std::optional<float> l2;
  std::optional<uint32_t> admission_count;
  std::optional<uint32_t> expiry_run_count;
  // fm and mf.
  std::optional<uint32_t> factor_count;
  std::optional<float> factor_learning_rate;
  std::optional<float> factor_decay;
  // dcn.
  models::dcn::ShapeOptions shape;
  std::optional<float> dense_learning_rate;
  bool accepts_uneven_weights = false;  // --publish-inconclusive.

  // integer without input.
  std::optional<uint64_t> key_count;
  std::optional<uint32_t> keys_per_unit;
  std::optional<uint32_t> dense_row_count;

  // custom: one text for parse_table_spec for each table.
  std::vector<std::string> tables;
  std::optional<pb::LabelType> label_type;
  bool disables_in_flight_limit = false;
};

// Validates options, samples the input and returns the job, with a new random job_id. Errors name
// the command-line option. scratch_directory is make_manifest's; it is created only for input that
// must be converted.
Result<pb::JobSpec> plan_job(const JobOptions& options, const std::string& scratch_directory);

uint64_t generate_job_id();

// Returns a job with a new ID, and without tables or input.
pb::JobSpec make_base_spec(const JobOptions& options);

// Adapts a restored job to the servers of options.
void plan_shards(const JobOptions& options, pb::JobSpec& spec);

// Adapts a planned job to a warm start from a model that was trained on initial_example_count
// examples. Idempotent.
void adapt_to_warm_start(uint64_t initial_example_count, pb::JobSpec& spec);

}  // namespace spotps::submit
