#include "submit/scoring/plan_scoring_job.h"

#include <map>

#include "base/hash.h"
#include "data/features/label_columns.h"
#include "data/input_files.h"
#include "models/model.h"
#include "models/store/load_units.h"
#include "models/store/model_input.h"
#include "models/store/model_scorer.h"
#include "models/workload.h"
#include "protocol/spec_version.h"
#include "submit/planning/job_command.h"
#include "submit/planning/plan_units.h"
#include "submit/resume/input_check.h"
#include "submit/resume/model_identity.h"
#include "submit/training/warm_start.h"

namespace spotps::submit {
namespace {

// Of the setting "data" as release 0.5.0 has stored it.
constexpr const char* kQueryHashName = "data-with-queries";

// Reads only the part of the key's shard.
Result<bool> has_stored_key(const models::ModelFiles& files, uint64_t key) {
  const pb::ModelTable& table = files.metadata.tables(models::kModelTable);
  const protocol::ShardId shard = protocol::get_shard(key, files.metadata.shard_count());
  const auto part = std::ranges::find(table.parts(), shard, &pb::ModelPart::shard);
  if (part == table.parts().end()) return false;
  ASSIGN_OR_RETURN(models::MappedPart records,
                   models::map_part(*files.directory, table.spec(), *part));
  models::TableIndex index(table.spec(), files.metadata.shard_count());
  index.add_part(shard, std::move(records));
  return index.has_key(key);
}

// The table has no optimizer state, reads as zeros for an absent key, and is pulled exactly.
pb::TableSpec make_value_table(const pb::TableSpec& stored_table) {
  pb::TableSpec table;
  table.set_name(stored_table.name());
  table.set_dimension(stored_table.dimension());
  table.set_bfloat16_storage(stored_table.bfloat16_storage());
  table.set_float16_storage(stored_table.float16_storage());
  return table;
}

// No unit depends on another, as in an integer job, so all of them may be in flight.
Status plan_independent_units(const JobOptions& job, pb::Workload& workload, pb::JobSpec& spec) {
  const pb::ModelSettings model = workload.model();
  workload.clear_model();
  workload.mutable_model()->set_kind(pb::MODEL_INTEGER);
  workload.mutable_model()->set_factor_count(spec.tables(models::kModelTable).dimension() - 1);
  RETURN_IF_ERROR(plan_units(job, /*epoch_count=*/1, RowOrder::kTime, workload, spec));
  *workload.mutable_model() = model;
  spec.set_staleness_bound(spec.clock_count());
  return {};
}

std::string format_hash(std::string_view bytes) {
  return fmt::format("{:016x}", base::hash_bytes(bytes));
}

// A URL's fingerprint is the hash of its query, a space, and the hash of its contents. As in
// training, other queries that answer with the same contents are renewed tokens.
std::string hash_input(const JobOptions& job, const pb::JobSpec& spec, bool includes_queries) {
  const auto& recorded = spec.submission().input_fingerprints();
  std::string input;
  for (const auto& [name, value] : std::map(recorded.begin(), recorded.end())) {
    input += value.substr(includes_queries ? 0 : value.find(' ') + 1) + ' ';
  }
  for (const std::string& location : job.input.locations) {
    input +=
        identify_location(includes_queries ? location : object_store::redact_location(location));
  }
  return format_hash(input);
}

void record_settings(const JobOptions& job, const SubmitterOptions& run,
                     const pb::Workload& workload, pb::JobSpec& spec) {
  auto& settings = *spec.mutable_settings();
  settings["model"] = spec.model();
  settings["model-settings"] = format_hash(workload.model().SerializeAsString());
  settings["data"] = hash_input(job, spec, /*includes_queries=*/false);
  const std::string query_hash = hash_input(job, spec, /*includes_queries=*/true);
  (*spec.mutable_submission()->mutable_input_fingerprints())[kQueryHashName] = query_hash;
  settings["input-options"] = format_hash(workload.manifest().schema().SerializeAsString());
  settings["units"] =
      format_hash(fmt::format("{} {} {}", workload.layout().SerializeAsString(),
                              workload.manifest().position_hash(), spec.partition_count()));
  spec.mutable_submission()->set_output_hash(hash_output_location(run));
}

}  // namespace

bool has_scoring_settings(std::map<std::string, std::string> settings, const pb::JobSpec& spec) {
  const auto& fingerprints = spec.submission().input_fingerprints();
  if (fingerprints.contains(kQueryHashName) && settings["data"] == fingerprints.at(kQueryHashName))
    settings["data"] = spec.settings().at("data");
  return settings == std::map(spec.settings().begin(), spec.settings().end());
}

Result<pb::JobSpec> plan_scoring_job(const JobOptions& job, const SubmitterOptions& run,
                                     const std::string& part_directory) {
  ASSIGN_OR_RETURN(const models::ModelFiles files,
                   models::find_model_files(run.init_model_directory));
  const pb::ModelMetadata& metadata = files.metadata;
  RETURN_IF_ERROR(models::check_predictive(metadata));
  const models::Model& model = models::get_model(metadata.model_settings().kind());
  data::InputOptions input = job.input;
  RETURN_IF_ERROR(models::describe_ignored_labels(
      metadata, [&](uint64_t key) { return has_stored_key(files, key); }, input.schema));
  input.uses_field_indexes = model.needs_input_fields(metadata.model_settings());
  input.is_read_by_workers = true;
  input.listings = std::make_shared<data::Listings>();
  ASSIGN_OR_RETURN(const auto listed_files, list_input(input, run));
  input.listing_filter = make_output_filter(run);

  pb::Workload workload;
  *workload.mutable_model() = metadata.model_settings();
  workload.mutable_scoring()->set_part_directory(part_directory);
  workload.mutable_scoring()->set_label_count(data::count_labels(metadata.input_schema()));
  pb::Manifest& manifest = *workload.mutable_manifest();
  ASSIGN_OR_RETURN(
      manifest, models::make_model_manifest(metadata.input_schema(), input, run.scratch_directory));
  RETURN_IF_ERROR(model.check_input(workload.model(), manifest));
  RETURN_IF_ERROR(data::add_fingerprints(manifest));

  pb::JobSpec spec = make_base_spec(job);
  spec.set_model(models::kScoringModelName);
  spec.set_format_version(protocol::kJobSpecFormatVersion);
  for (const pb::ModelTable& table : metadata.tables()) {
    *spec.add_tables() = make_value_table(table.spec());
  }
  RETURN_IF_ERROR(plan_independent_units(job, workload, spec));
  RETURN_IF_ERROR(plan_warm_start(metadata, spec));
  if (models::has_block_checksums(metadata)) {
    spec.set_init_model_location(resolve_links(run.init_model_directory));
  }
  RETURN_IF_ERROR(record_input_files(run, listed_files, workload));
  record_input_fingerprints(run, listed_files, workload, spec);
  record_settings(job, run, workload, spec);
  spec.set_workload(workload.SerializeAsString());
  return spec;
}

}  // namespace spotps::submit
