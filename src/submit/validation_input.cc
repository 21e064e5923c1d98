#include "submit/validation_input.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "data/parallel_scan.h"
#include "models/model.h"
#include "submit/init_model.h"
#include "submit/job_errors.h"
#include "submit/prepare_job.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kPollInterval = 10ms;
constexpr base::Duration kInitialLookupTimeout = 10s;

using SubsetSource = absl::FunctionRef<Result<ModelSubset>(const ValidationInput&)>;

bool compares_with_initial_model(const RunOptions& options, const pb::JobSpec& spec) {
  return has_warm_start(spec) && !std::isinf(options.quality_limits.max_regression);
}

Status collect_keys(const RunOptions& options, const pb::JobSpec& spec, ValidationInput& input) {
  ASSIGN_OR_RETURN(input.manifest, make_validation_manifest(options, spec));
  KeyCollector collector(spec.shard_count());
  const auto add_batch = [&](const data::ExampleBatch& batch, bool&) {
    collector.add_keys(batch.keys);
  };
  const auto check_interrupt = [&](bool&) { return options.check_interrupt(); };
  RETURN_IF_ERROR(data::scan_rows<bool>(input.manifest, add_batch, check_interrupt).status());
  input.keys = std::move(collector).build_set();
  return {};
}

Status add_initial_model(const RunOptions& options, const pb::JobSpec& spec,
                         SubsetSource get_initial_values, ValidationInput& input) {
  ASSIGN_OR_RETURN(input.initial_model_location, locate_planned_init_model(options, spec));
  ASSIGN_OR_RETURN(input.initial_model, get_initial_values(input));
  return {};
}

Result<ValidationInput> make_input(const RunOptions& options, const pb::JobSpec& spec,
                                   SubsetSource get_initial_values) {
  ValidationInput input;
  RETURN_IF_ERROR(name_option("--validation", collect_keys(options, spec, input)));
  if (!compares_with_initial_model(options, spec)) return input;
  const Status status = add_initial_model(options, spec, get_initial_values, input);
  if (status.ok()) return input;
  return make_error(status.code(),
                    "cannot compare the model with --init-model: {}; repeat the command once it is "
                    "readable, or with --max-regression inf",
                    status.message());
}

Result<ModelSubset> fetch_initial_values(RunOptions options, uint64_t job_id, const KeySet& keys) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(options.cluster, options.stop_token));
  while (true) {
    ASSIGN_OR_RETURN(const pb::JobStatus status,
                     client->fetch_status(/*detailed=*/false, options.outage_timeout));
    if (status.job_id() == job_id && status.min_clock() >= 0) break;
    RETURN_IF_ERROR(client->sleep_for(kPollInterval));
  }
  ASSIGN_OR_RETURN(const pb::JobReply job, client->fetch_job(job_id, options.outage_timeout));
  if (job.shard_map().shards().empty()) return Status(ErrorCode::kUnavailable, "no server has it");
  options.outage_timeout = std::min(options.outage_timeout, kInitialLookupTimeout);
  return fetch_model_subset(options, job, ModelVersion::kInitial, keys);
}

}  // namespace

Result<ValidationInput> read_validation_input(const RunOptions& options, const pb::JobSpec& spec) {
  return make_input(options, spec, [&](const ValidationInput& input) {
    return read_model_subset(options, spec, input.initial_model_location, input.keys);
  });
}

ValidationPrefetch::ValidationPrefetch(const RunOptions& options, const pb::JobSpec& spec,
                                       const pb::Workload& workload) {
  if (options.validation_paths.empty() ||
      !models::get_model(workload.model().kind()).is_predictive()) {
    return;
  }
  needs_initial_rows_ = compares_with_initial_model(options, spec);
  task_.emplace(options, [this, &spec](const RunOptions& options) {
    const absl::Cleanup allow_training = [this] { needs_initial_rows_ = false; };
    return make_input(options, spec, [&](const ValidationInput& input) {
      Result<ModelSubset> values = fetch_initial_values(options, spec.job_id(), input.keys);
      needs_initial_rows_ = false;
      if (values.ok() || options.stop_token.stop_requested()) return values;
      spdlog::info("reading {} for the validation: {}", input.initial_model_location,
                   values.status().message());
      return read_model_subset(options, spec, input.initial_model_location, input.keys);
    });
  });
}

Result<ValidationInput> ValidationPrefetch::take_input() {
  if (!task_) return Status(ErrorCode::kNotFound, "the job has no --validation");
  return task_->take_value();
}

}  // namespace spotps::submit
