#include "submit/planning/job_settings.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <set>

#include "base/hash.h"
#include "data/input_files.h"
#include "models/dcn/shape.h"
#include "models/model.h"
#include "protocol/identifiers.h"
#include "protocol/table_spec.h"
#include "protocol/window_state.h"
#include "submit/job_errors.h"

namespace spotps::submit {
namespace {

// The jobs that an option applies to.
struct Scope {
  bool is_active;
  std::string_view requirement;
};

// Calls visit(name, optional value, scope, min_value, max_value) for each numeric job setting.
template <typename Visitor>
void visit_numeric_settings(const JobOptions& options, pb::ModelKind kind, Visitor visit) {
  const bool has_input = !options.input.locations.empty();
  const Scope any = {true, ""};
  const Scope with_input = {has_input, "--data"};
  const Scope without_input = {!has_input, "a job without --data"};
  const Scope predictive = {models::get_model(kind).is_predictive(), "--model lr, fm, mf or dcn"};
  const Scope trained = {kind != pb::MODEL_INTEGER, "--model lr, fm, mf, dcn or custom"};
  const Scope network = {models::get_model(kind).has_network(), "--model dcn"};
  const Scope factorized = {models::get_model(kind).has_factors(), "--model fm or mf"};
  // An unset optimizer may be inherited from --init-model. plan_job checks that it is.
  const Scope ftrl = {
      predictive.is_active && !network.is_active && options.optimizer.value_or("ftrl") == "ftrl",
      "--optimizer ftrl"};
  const Scope formula = {kind == pb::MODEL_INTEGER && !has_input, "--model integer without --data"};
  visit("seed", std::optional(options.seed), any, 0, UINT64_MAX);
  visit("staleness", std::optional(options.staleness_bound), any, 0, 1'000'000);
  visit("compute-time-ms", std::optional(options.compute_time_ms), any, 0, 86'400'000);
  visit("max-bad-rows", std::optional(options.input.max_bad_row_count), any, 0, UINT64_MAX);
  visit("partitions", options.partition_count, any, 1, 100'000);
  visit("shards", options.shard_count, any, 1, protocol::kMaxShardCount);
  visit("clocks", options.clock_count, without_input, 1, 1'000'000'000);
  visit("unit-size", options.unit_size, with_input, 1, UINT32_MAX);
  visit("epochs", options.epoch_count, with_input, 1, 10'000);
  visit("learning-rate", options.learning_rate, predictive, 1e-12, 1e6);
  visit("damping", options.damping, predictive, 0, 1e6);
  visit("l1", options.l1, ftrl, 0, 1e12);
  visit("l2", options.l2, ftrl, 0, 1e12);
  visit("admission-count", options.admission_count, trained, 1, protocol::kMaxAdmissionCount);
  visit("expiry-runs", options.expiry_run_count, trained, 0, protocol::kMaxExpiryRunCount);
  visit("factors", options.factor_count, factorized, 1, models::kMaxFactorCount);
  visit("factor-learning-rate", options.factor_learning_rate, factorized, 1e-12, 1e6);
  visit("factor-decay", options.factor_decay, factorized, 0, 1e6);
  visit("embedding-dimension", options.shape.embedding_dimension, network, 1,
        models::dcn::kMaxEmbeddingDimension);
  visit("cross-layers", options.shape.cross_layer_count, network, 0, models::dcn::kMaxLayerCount);
  visit("cross-rank", options.shape.cross_rank, network, 1, models::dcn::kMaxLayerWidth);
  visit("dense-learning-rate", options.dense_learning_rate, network, 1e-12, 1e6);
  visit("keys", options.key_count, formula, 1, UINT64_MAX);
  visit("keys-per-unit", options.keys_per_unit, formula, 1, 4'000'000);
  visit("dense-rows", options.dense_row_count, formula, 1, 8192);
}

template <typename Value, typename Minimum, typename Maximum>
Status check_range(std::string_view name, Value value, Minimum min_value, Maximum max_value) {
  if (value >= static_cast<Value>(min_value) && value <= static_cast<Value>(max_value)) return {};
  return make_error(ErrorCode::kInvalidArgument, "--{} is {}; expected {} to {}", name, value,
                    min_value, max_value);
}

Status require(bool condition, std::string_view message) {
  return condition ? Status() : Status(ErrorCode::kInvalidArgument, std::string(message));
}

// Unlike the workload, the settings are not compressed to fit the job's specification.
std::string describe_schema(const pb::InputSchema& schema) {
  constexpr size_t kMaxTextBytes = 64 << 10;
  std::string text = schema.ShortDebugString();
  if (text.size() <= kMaxTextBytes) return text;
  return fmt::format("{} feature columns, fingerprint {:016x}", schema.feature_columns_size(),
                     base::hash_bytes(text));
}

Status check_model_inputs(const JobOptions& options, pb::ModelKind kind) {
  const bool has_input = !options.input.locations.empty();
  const bool is_custom = kind == pb::MODEL_CUSTOM;
  RETURN_IF_ERROR(require(has_input || !models::get_model(kind).is_predictive(),
                          fmt::format("--model {} requires --data", options.model)));
  RETURN_IF_ERROR(require((is_custom && has_input) || !options.label_type,
                          "--label-type requires --model custom and --data"));
  RETURN_IF_ERROR(require(is_custom || !options.disables_in_flight_limit,
                          "--no-in-flight-limit requires --model custom"));
  RETURN_IF_ERROR(require(is_custom || options.tables.empty(), "--table requires --model custom"));
  RETURN_IF_ERROR(
      require(!is_custom || !options.tables.empty(), "--model custom requires --table"));
  const models::Model& model = models::get_model(kind);
  RETURN_IF_ERROR(require(model.has_network() || !options.shape.hidden_units,
                          "--hidden-units requires --model dcn"));
  RETURN_IF_ERROR(require((model.is_predictive() && !model.has_network()) || !options.optimizer,
                          "--optimizer requires --model lr, fm or mf"));
  RETURN_IF_ERROR(require(has_input || !options.order, "--order requires --data"));
  if (!options.optimizer) return {};
  ASSIGN_OR_RETURN(const pb::OptimizerKind optimizer,
                   protocol::parse_optimizer_name(*options.optimizer));
  return require(optimizer != pb::OPTIMIZER_ADD && !protocol::is_windowed(optimizer),
                 fmt::format("--optimizer {} requires --model custom, as part of --table",
                             *options.optimizer));
}

std::string describe_setting(const pb::JobSpec& spec, const std::string& name) {
  const auto entry = spec.settings().find(name);
  return entry == spec.settings().end() ? "unset" : fmt::format("\"{}\"", entry->second);
}

}  // namespace

std::string describe_input(const pb::Manifest& manifest) {
  uint64_t hash = base::hash_bytes(manifest.synthetic().SerializeAsString());
  uint64_t byte_count = 0;
  for (const pb::InputFile& stored_file : manifest.files()) {
    const pb::InputFile& file = data::get_source_file(stored_file);
    hash = base::hash_bytes(
        fmt::format("{} {} {}", file.location(), file.byte_count(), file.version()), hash);
    byte_count += file.byte_count();
  }
  return fmt::format("{} files, {} bytes, fingerprint {:016x}", manifest.files_size(), byte_count,
                     hash);
}

Result<pb::ModelKind> validate_job_options(const JobOptions& options) {
  pb::ModelKind kind = pb::MODEL_CUSTOM;
  if (options.model != absl::AsciiStrToLower(options.model) ||
      !pb::ModelKind_Parse("MODEL_" + absl::AsciiStrToUpper(options.model), &kind)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--model is \"{}\"; expected lr, fm, mf, dcn, integer or custom",
                      options.model);
  }
  RETURN_IF_ERROR(check_model_inputs(options, kind));
  RETURN_IF_ERROR(check_range("workers", options.worker_count, 0, 50'000));
  RETURN_IF_ERROR(check_range("replicas", options.replica_count, protocol::kMinReplicaCount,
                              protocol::kMaxReplicaCount));
  RETURN_IF_ERROR(require(
      options.server_count >= options.replica_count,
      fmt::format("--servers is {0}; expected at least {1}, because each shard has {1} replicas",
                  options.server_count, options.replica_count)));
  RETURN_IF_ERROR(check_range("servers", options.server_count, options.replica_count,
                              protocol::kMaxServerCount));
  Status status;
  visit_numeric_settings(
      options, kind,
      [&](std::string_view name, auto value, Scope scope, auto min_value, auto max_value) {
        if (!status.ok() || !value) return;
        status = require(scope.is_active, fmt::format("--{} requires {}", name, scope.requirement));
        if (status.ok()) status = check_range(name, *value, min_value, max_value);
      });
  RETURN_IF_ERROR(status);
  return kind;
}

std::map<std::string, std::string> describe_job_settings(const JobOptions& options,
                                                         const pb::Workload& workload) {
  std::map<std::string, std::string> settings = {
      {"model", options.model}, {"policy", pb::SchedulingPolicy_Name(options.policy)}};
  visit_numeric_settings(options, workload.model().kind(),
                         [&](const char* name, auto value, auto&&... /*limits*/) {
                           if (value) settings[name] = fmt::to_string(*value);
                         });
  // Jobs of releases before 0.5.0 have two replicas and no such setting.
  if (options.replica_count != protocol::kMinReplicaCount)
    settings["replicas"] = fmt::to_string(options.replica_count);
  if (options.order) settings["order"] = options.order == RowOrder::kTime ? "time" : "shuffle";
  if (options.optimizer) settings["optimizer"] = *options.optimizer;
  if (options.shape.hidden_units) settings["hidden-units"] = *options.shape.hidden_units;
  if (!options.tables.empty()) settings["table"] = fmt::to_string(fmt::join(options.tables, " "));
  if (options.label_type) settings["label-type"] = pb::LabelType_Name(*options.label_type);
  if (options.disables_in_flight_limit) settings["no-in-flight-limit"] = "true";
  if (workload.has_manifest()) {
    settings["data"] = describe_input(workload.manifest());
    // These fields follow from the data, and are large for a wide table.
    pb::InputSchema schema = workload.manifest().schema();
    schema.clear_inferred_columns();
    schema.clear_alphabets();
    schema.clear_unused_columns();
    schema.clear_inherited_fields();
    schema.clear_profiles();
    schema.clear_filled_fractions();
    schema.clear_partly_empty_columns();
    schema.clear_unfilled_field_indexes();
    schema.clear_sampled_quotes();
    schema.clear_default_label_column();
    settings["format"] = describe_schema(schema);
  }
  return settings;
}

Status check_same_settings(const pb::JobSpec& running_spec, const pb::JobSpec& requested_spec) {
  std::set<std::string> names;
  for (const pb::JobSpec* spec : {&running_spec, &requested_spec}) {
    for (const auto& [name, value] : spec->settings()) names.insert(name);
  }
  std::vector<std::string> differences;
  for (const std::string& name : names) {
    const std::string running_value = describe_setting(running_spec, name);
    const std::string requested_value = describe_setting(requested_spec, name);
    if (running_value == requested_value) continue;
    differences.push_back(
        fmt::format("{} was {} and is now {}", name, running_value, requested_value));
  }
  if (differences.empty()) return {};
  return make_error(kOtherJobUnfinished, "an unfinished job has different settings: {}",
                    fmt::join(differences, "; "));
}

}  // namespace spotps::submit
