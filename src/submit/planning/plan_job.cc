#include "submit/planning/plan_job.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/random.h"
#include "data/features/label_columns.h"
#include "data/input_files.h"
#include "models/training/integer_trainer.h"
#include "protocol/identifiers.h"
#include "protocol/spec_version.h"
#include "protocol/table_spec.h"
#include "submit/planning/job_settings.h"
#include "submit/planning/plan_custom_job.h"
#include "submit/planning/plan_network_job.h"
#include "submit/planning/plan_predictive_job.h"
#include "submit/planning/plan_units.h"

namespace spotps::submit {
namespace {

constexpr uint32_t kShardsPerServer = 6;
constexpr uint32_t kMinShardCount = 24;
constexpr uint32_t kDefaultPartitionCount = 8;
constexpr int64_t kDefaultClockCount = 100;
constexpr uint64_t kDefaultKeyCount = 1'000'000;
constexpr uint32_t kDefaultKeysPerUnit = 1000;
constexpr uint32_t kDefaultFactorCount = 16;
constexpr int kHashingNicenessIncrement = 7;

// Rounds up to a multiple of the server count, so that every server starts with the same load.
uint32_t choose_shard_count(uint32_t server_count) {
  const uint32_t shards_per_server =
      std::max(kShardsPerServer, (kMinShardCount + server_count - 1) / server_count);
  return std::min(shards_per_server, protocol::kMaxShardCount / server_count) * server_count;
}

pb::TableSpec make_integer_table() {
  pb::TableSpec table;
  table.set_name("sums");
  table.set_value_type(pb::INT64);
  table.set_dimension(models::kIntegerDimension);
  return table;
}

Status add_integer_dense_table(const pb::IntegerFormula& formula, pb::JobSpec& spec) {
  constexpr uint32_t kWindowsPerClock = 3;
  // Each unit of a run has its own blocks.
  constexpr uint32_t kMaxRunRowCount = 16384;
  if (spec.clock_count() > models::kMaxIntegerDenseUnitCount / spec.partition_count()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the job has {} x {} units; with --dense-rows, expected at most {}, whose "
                      "sums are exact in float32",
                      spec.partition_count(), spec.clock_count(),
                      models::kMaxIntegerDenseUnitCount);
  }
  ASSIGN_OR_RETURN(*spec.add_tables(),
                   protocol::parse_table_spec(fmt::format("dense:float32:{}:windowed-add",
                                                          models::kIntegerDenseDimension)));
  spec.set_window_unit_count(spec.partition_count() / kWindowsPerClock + 1);
  spec.mutable_scheduling()->set_max_run_length(
      std::min(spec.scheduling().max_run_length(), kMaxRunRowCount / formula.dense_row_count()));
  return {};
}

// Does not change workload.manifest.
Status plan_training(const JobOptions& options, const std::string& scratch_directory,
                     pb::Workload& workload, pb::JobSpec& spec) {
  const models::Model& model = models::get_model(workload.model().kind());
  if (!model.is_predictive()) {
    return plan_units(options, options.epoch_count.value_or(1),
                      options.order.value_or(RowOrder::kTime), workload, spec);
  }
  if (model.has_network()) return plan_network_job(options, scratch_directory, workload, spec);
  RETURN_IF_ERROR(plan_predictive_job(options, scratch_directory, workload, spec, nullptr,
                                      /*may_split_rows=*/true));
  // Shards set the order of a push's keys, and so its rounding. A sequential job must give the same
  // model on any fleet, and needs more shards only to hold a large --init-model.
  if (spec.partition_count() == 1 && !options.shard_count) {
    spec.set_shard_count(
        std::max(kMinShardCount, options.initial_model ? options.initial_model->shard_count : 0));
  }
  return {};
}

Status plan_input(const JobOptions& options, const std::string& scratch_directory,
                  pb::Workload& workload, pb::JobSpec& spec) {
  const models::Model& model = models::get_model(workload.model().kind());
  data::InputOptions input = options.input;
  input.is_read_by_workers = true;
  input.uses_field_indexes = model.uses_fields();
  input.label_type = model.get_label_type();
  ASSIGN_OR_RETURN(*workload.mutable_manifest(), data::make_manifest(input, scratch_directory));
  if (const pb::InputSchema& schema = workload.manifest().schema();
      data::count_labels(schema) > 1 && !model.has_network()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--model {} trains one label, and the labels are \"{}\"; use --model dcn or custom, "
        "or train a model for each label and pass the others as --ignore-columns",
        options.model, data::join_label_columns(schema));
  }
  // Hashing all local input takes about as long as the search, which leaves most cores idle.
  pb::Manifest hashed_manifest = workload.manifest();
  std::future<Status> hashing = std::async(std::launch::async, [&hashed_manifest] {
    // Its threads inherit this, and yield to the search and to the start of `train`'s etcd.
    setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, 0) + kHashingNicenessIncrement);
    return data::add_fingerprints(hashed_manifest);
  });
  Status status = plan_training(options, scratch_directory, workload, spec);
  RETURN_IF_ERROR(hashing.get());
  workload.mutable_manifest()->Swap(&hashed_manifest);
  return status;
}

}  // namespace

uint64_t generate_job_id() {
  return std::max<uint64_t>(base::generate_system_random(), 1);  // 0 means no job.
}

pb::JobSpec make_base_spec(const JobOptions& options) {
  pb::JobSpec spec;
  spec.set_job_id(generate_job_id());
  spec.set_model(options.model);
  spec.set_staleness_bound(options.staleness_bound);
  spec.set_server_count(options.server_count);
  spec.set_replica_count(options.replica_count);
  spec.set_shard_count(options.shard_count.value_or(choose_shard_count(options.server_count)));
  spec.set_seed(options.seed);
  spec.set_rule_version(protocol::kRuleVersion);
  spec.set_max_bad_row_count(options.input.max_bad_row_count);
  spec.set_compute_time_ms(options.compute_time_ms);
  spec.mutable_scheduling()->set_policy(options.policy);
  spec.set_partition_count(options.partition_count.value_or(kDefaultPartitionCount));
  spec.set_clock_count(options.clock_count.value_or(kDefaultClockCount));
  return spec;
}

void plan_shards(const JobOptions& options, pb::JobSpec& spec) {
  spec.set_server_count(options.server_count);
  // The shards of a sequential job set its rounding; see plan_training.
  if (options.shard_count || spec.partition_count() == 1) return;
  spec.set_shard_count(choose_shard_count(options.server_count));
}

Result<pb::JobSpec> plan_job(const JobOptions& options, const std::string& scratch_directory) {
  ASSIGN_OR_RETURN(const pb::ModelKind kind, validate_job_options(options));
  if (!options.optimizer && (options.l1 || options.l2)) {
    return make_error(ErrorCode::kInvalidArgument, "--{} requires --optimizer ftrl",
                      options.l1 ? "l1" : "l2");
  }
  pb::JobSpec spec = make_base_spec(options);
  pb::Workload workload;
  workload.mutable_model()->set_kind(kind);
  if (models::get_model(kind).has_factors()) {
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
    plan_formula_runs(formula.keys_per_unit(), spec);
    formula.set_dense_row_count(options.dense_row_count.value_or(0));
    if (options.dense_row_count) RETURN_IF_ERROR(add_integer_dense_table(formula, spec));
  }
  if (data::count_labels(workload.manifest().schema()) > 1) {
    const std::vector<std::string> names = data::list_label_names(workload.manifest().schema());
    spec.mutable_label_names()->Assign(names.begin(), names.end());
  }
  spec.set_workload(workload.SerializeAsString());
  for (const auto& [name, value] : describe_job_settings(options, workload)) {
    (*spec.mutable_settings())[name] = value;
  }
  return spec;
}

void adapt_to_warm_start(uint64_t initial_example_count, pb::JobSpec& spec) {
  spec.set_initial_example_count(initial_example_count);
  if (!spec.tables(0).blends_updates()) return;
  // The earlier jobs' examples count as committed.
  pb::SchedulingSpec& scheduling = *spec.mutable_scheduling();
  const double unit_row_count = static_cast<double>(spec.estimated_example_count()) /
                                static_cast<double>(spec.clock_count()) / spec.partition_count();
  if (initial_example_count * scheduling.ramp_fraction() >=
      scheduling.max_units_in_flight() * unit_row_count) {
    scheduling.clear_ramp_fraction();
  }
}

}  // namespace spotps::submit
