#include "submit/planning/plan_job.h"

#include <algorithm>

#include "base/random.h"
#include "data/input_files.h"
#include "models/training/integer_updates.h"
#include "protocol/identifiers.h"
#include "submit/planning/job_settings.h"
#include "submit/planning/plan_custom_job.h"
#include "submit/planning/plan_table.h"
#include "submit/planning/plan_units.h"
#include "submit/planning/small_job.h"

namespace spotps::submit {
namespace {

constexpr uint32_t kShardsPerServer = 6;
constexpr uint32_t kMinShardCount = 24;
constexpr int64_t kDefaultClockCount = 100;
constexpr uint64_t kDefaultKeyCount = 1'000'000;
constexpr uint32_t kDefaultKeysPerUnit = 1000;
constexpr uint32_t kDefaultFactorCount = 16;
constexpr size_t kRowsPerProbe = 128;
// The pilot run can judge a rate for rare keys only if they recur in its sample.
constexpr size_t kRareValueRowsPerProbe = 1024;

// Rounds up to a multiple of the server count, so that every server starts with the same load.
uint32_t choose_shard_count(uint32_t server_count) {
  const uint32_t shards_per_server =
      std::max(kShardsPerServer, (kMinShardCount + server_count - 1) / server_count);
  return std::min(shards_per_server, protocol::kMaxShardCount / server_count) * server_count;
}

pb::JobSpec make_base_spec(const JobOptions& options) {
  pb::JobSpec spec;
  spec.set_job_id(std::max<uint64_t>(base::generate_system_random(), 1));  // 0 means no job.
  spec.set_model(options.model);
  spec.set_staleness_bound(options.staleness_bound);
  spec.set_server_count(options.server_count);
  spec.set_shard_count(options.shard_count.value_or(choose_shard_count(options.server_count)));
  spec.set_seed(options.seed);
  spec.set_max_bad_row_count(options.input.max_bad_row_count);
  spec.set_compute_time_ms(options.compute_time_ms);
  spec.mutable_scheduling()->set_policy(options.policy);
  spec.set_partition_count(options.partition_count.value_or(get_fleet_partition_count(options)));
  spec.set_clock_count(options.clock_count.value_or(kDefaultClockCount));
  return spec;
}

pb::TableSpec make_integer_table() {
  pb::TableSpec table;
  table.set_name("sums");
  table.set_value_type(pb::INT64);
  table.set_dimension(models::kIntegerDimension);
  return table;
}

Status plan_input(const JobOptions& options, const std::string& scratch_directory,
                  pb::Workload& workload, pb::JobSpec& spec) {
  const pb::ModelKind kind = workload.model().kind();
  data::InputOptions input = options.input;
  input.label_type = models::get_label_type(kind);
  ASSIGN_OR_RETURN(*workload.mutable_manifest(), data::make_manifest(input, scratch_directory));
  RETURN_IF_ERROR(data::add_fingerprints(*workload.mutable_manifest()));
  InputProfile profile;
  if (models::is_predictive(kind)) {
    ASSIGN_OR_RETURN(SampledRows sample, sample_rows(workload.manifest(), kRowsPerProbe));
    profile = profile_input(sample, input.label_type);
    if (has_rare_values(profile.values)) {
      ASSIGN_OR_RETURN(sample, sample_rows(workload.manifest(), kRareValueRowsPerProbe));
    }
    ASSIGN_OR_RETURN(*spec.add_tables(), plan_table(options, sample, profile, workload));
  }
  return plan_units(options, profile, workload, spec);
}

}  // namespace

Result<pb::JobSpec> plan_job(const JobOptions& options, const std::string& scratch_directory) {
  ASSIGN_OR_RETURN(const pb::ModelKind kind, validate_job_options(options));
  pb::JobSpec spec = make_base_spec(options);
  pb::Workload workload;
  workload.mutable_model()->set_kind(kind);
  if (kind == pb::MODEL_FM || kind == pb::MODEL_MF) {
    workload.mutable_model()->set_factor_count(options.factor_count.value_or(kDefaultFactorCount));
  }
  if (kind == pb::MODEL_INTEGER) *spec.add_tables() = make_integer_table();
  if (kind == pb::MODEL_CUSTOM) {
    RETURN_IF_ERROR(plan_custom_job(options, scratch_directory, workload, spec));
  } else if (!options.input.locations.empty()) {
    RETURN_IF_ERROR(plan_input(options, scratch_directory, workload, spec));
  } else if (kind == pb::MODEL_INTEGER) {
    pb::IntegerFormula& formula = *workload.mutable_integer_formula();
    formula.set_key_count(options.key_count.value_or(kDefaultKeyCount));
    formula.set_keys_per_unit(options.keys_per_unit.value_or(kDefaultKeysPerUnit));
  }
  spec.set_workload(workload.SerializeAsString());
  for (const auto& [name, value] : describe_job_settings(options, workload)) {
    (*spec.mutable_settings())[name] = value;
  }
  return spec;
}

// The staleness fraction counts the earlier runs' examples too, which suits the keys that they had.
// A new key needs the fraction of this run alone. See journal/update-rule.md.
void adapt_to_warm_start(uint64_t initial_example_count, pb::JobSpec& spec) {
  spec.set_initial_example_count(initial_example_count);
  if (spec.estimated_example_count() == 0) return;
  pb::TableSpec& table = *spec.mutable_tables(0);
  // A minimum would weigh every earlier run like this one, so frequent keys could not follow drift.
  if (initial_example_count > 0) remove_min_staleness(table);
  if (!table.has_intercept() || table.column_groups(0).damping() == 0) return;
  table.set_max_staleness_multiplier(1 + static_cast<double>(initial_example_count) /
                                             spec.estimated_example_count());
}

}  // namespace spotps::submit
