#include "submit/evaluation/validation_input.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/free_memory.h"
#include "data/features/label_columns.h"
#include "data/parallel_scan.h"
#include "models/model.h"
#include "models/workload.h"
#include "submit/evaluation/validation_copy.h"
#include "submit/job_errors.h"
#include "submit/training/init_model.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kPollInterval = 10ms;
constexpr base::Duration kInitialLookupTimeout = 10s;

using SubsetSource = absl::FunctionRef<Result<ModelSubset>(const ValidationInput&)>;

Status collect_keys(const SubmitterOptions& options, const pb::Manifest& manifest,
                    KeyCollector& collector) {
  const auto add_batch = [&](const data::ExampleBatch& batch, bool&) {
    collector.add_keys(batch.keys);
  };
  const auto check_interrupt = [&](bool&) { return options.check_interrupt(); };
  return data::scan_rows<bool>(manifest, add_batch, check_interrupt).status();
}

Status add_initial_predictions(const SubmitterOptions& options, const pb::Manifest& manifest,
                               const ModelSubset& model, ValidationInput& input) {
  using Chunk = std::vector<float>;
  const auto score_batch = [&](data::ExampleBatch batch, Chunk& chunk) {
    const std::vector<uint64_t> indexes = input.keys.find_indexes(batch.keys);
    batch.keys = indexes;
    model.predict_batch(batch, chunk);
    chunk.insert(chunk.end(), batch.bad_row_count * data::count_labels(input.manifest.schema()),
                 NAN);
  };
  const auto add_chunk = [&](Chunk& chunk) {
    input.initial_predictions.insert(input.initial_predictions.end(), chunk.begin(), chunk.end());
    return options.check_interrupt();
  };
  return data::scan_rows<Chunk>(manifest, score_batch, add_chunk, base::get_cpu_count(),
                                input.reader_options)
      .status();
}

// Replaces input.initial_model with its predictions.
Status predict_with_initial_model(const SubmitterOptions& options, ValidationInput& input) {
  const std::vector<float> preferred_predictions = std::exchange(input.initial_predictions, {});
  RETURN_IF_ERROR(add_initial_predictions(options, input.manifest, *input.initial_model, input));
  input.initial_model.reset();
  for (size_t row = 0;
       row < std::min(preferred_predictions.size(), input.initial_predictions.size()); ++row) {
    if (!std::isnan(preferred_predictions[row]))
      input.initial_predictions[row] = preferred_predictions[row];
  }
  return {};
}

// Reading and indexing the rows take most of a validation's time, and need no trained value.
Status retain_rows(const SubmitterOptions& options, ValidationInput& input) {
  constexpr uint64_t kFreeMemoryDivisor = 8;
  const uint64_t max_byte_count = base::measure_free_memory() / kFreeMemoryDivisor;
  const pb::Manifest& manifest = input.manifest;
  const double word_count =
      manifest.mean_feature_count() *
          (1 + int{manifest.has_values()} + int{input.reader_options.includes_fields}) +
      3 + manifest.schema().further_label_columns_size() * 2 +
      manifest.schema().kept_columns_size() * double{sizeof(std::string)} / sizeof(uint32_t);
  if (manifest.estimated_row_count() * word_count * sizeof(uint32_t) > max_byte_count ||
      input.keys.get_key_count() > UINT32_MAX) {
    return {};
  }
  using Chunk = std::vector<IndexedBatch>;
  const auto add_batch = [&](data::ExampleBatch batch, Chunk& chunk) {
    const std::vector<uint64_t> indexes = input.keys.find_indexes(std::exchange(batch.keys, {}));
    chunk.push_back({data::StoredBatch(batch), {indexes.begin(), indexes.end()}});
  };
  const auto add_chunk = [&](Chunk& chunk) {
    input.chunks.push_back(std::move(chunk));
    return options.check_interrupt();
  };
  return data::scan_rows<Chunk>(manifest, add_batch, add_chunk, base::get_cpu_count(),
                                input.reader_options)
      .status();
}

// Also sets input.keys.
Status add_initial_model(const SubmitterOptions& options, const pb::JobSpec& spec,
                         SubsetSource get_initial_values, KeyCollector collector,
                         ValidationInput& input) {
  ASSIGN_OR_RETURN(input.initial_model_location, locate_planned_init_model(options, spec));
  ASSIGN_OR_RETURN(const std::optional<pb::Manifest> manifest,
                   open_init_model_copy(options, spec, input.initial_model_location));
  if (manifest) RETURN_IF_ERROR(collect_keys(options, *manifest, collector));
  input.keys = std::move(collector).build_set();
  ASSIGN_OR_RETURN(ModelSubset model, get_initial_values(input));
  if (manifest) RETURN_IF_ERROR(add_initial_predictions(options, *manifest, model, input));
  input.initial_model = std::move(model);
  return {};
}

Result<ValidationInput> open_input(const SubmitterOptions& options, const pb::JobSpec& spec) {
  if (const Status status = complete_validation_copy(options, spec); !status.ok()) {
    // The training may take long, and only its end would show the error.
    if (!options.stop_token.stop_requested())
      spdlog::warn("cannot copy --validation yet: {}", status.message());
    return name_option("the copy of --validation", status);
  }
  Result<pb::Manifest> manifest = open_validation_copy(options, spec);
  RETURN_IF_ERROR(name_option("the copy of --validation", manifest.status()));
  ValidationInput input = {.manifest = *std::move(manifest)};
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  input.reader_options = models::get_model(workload.model().kind()).get_reader_options();
  input.max_copy_weight = workload.training().max_copy_weight();
  return input;
}

Result<ValidationInput> make_input(const SubmitterOptions& options, const pb::JobSpec& spec,
                                   SubsetSource get_initial_values) {
  ASSIGN_OR_RETURN(ValidationInput input, open_input(options, spec));
  KeyCollector collector(spec.shard_count());
  RETURN_IF_ERROR(name_option("--validation", collect_keys(options, input.manifest, collector)));
  if (!compares_with_initial_model(options, spec)) {
    input.keys = std::move(collector).build_set();
    return input;
  }
  const Status status =
      add_initial_model(options, spec, get_initial_values, std::move(collector), input);
  if (status.ok()) return input;
  return make_comparison_error(status);
}

Result<ModelSubset> fetch_initial_values(SubmitterOptions options, uint64_t job_id,
                                         const KeySet& keys) {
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

// Clears needs_initial_rows as soon as the training may change the servers' rows.
Result<ModelSubset> load_initial_values(const SubmitterOptions& options, const pb::JobSpec& spec,
                                        const KeySet& keys, std::atomic<bool>& needs_initial_rows) {
  const Status status = get_model_settings(spec, ModelVersion::kInitial).status();
  Result<ModelSubset> values =
      status.ok() ? fetch_initial_values(options, spec.job_id(), keys) : status;
  needs_initial_rows = false;
  if (values.ok() || options.stop_token.stop_requested()) return values;
  ASSIGN_OR_RETURN(const std::string location, locate_planned_init_model(options, spec));
  spdlog::info("reading {} for the validation: {}", location, values.status().message());
  return read_model_subset(options, spec, location, keys);
}

// Returns the rows that the workers are to predict, or kNotFound if this process is to.
Result<pb::Manifest> make_worker_manifest(const SubmitterOptions& options,
                                          const pb::JobSpec& spec) {
  // Fewer rows take this process no longer than the workers need to connect to the servers.
  constexpr uint64_t kMinRowCount = 100'000;
  constexpr uint64_t kMaxRowCount = uint64_t{1} << 30;
  const Status not_found(ErrorCode::kNotFound, "the workers are not needed");
  if (options.owns_cluster || !has_validating_workers(spec)) return not_found;
  Result<pb::Manifest> manifest = open_shared_validation_rows(options, spec, kChunkPredictionCount);
  return manifest.ok() && manifest->estimated_row_count() >= kMinRowCount &&
                 manifest->estimated_row_count() <= kMaxRowCount
             ? manifest
             : not_found;
}

}  // namespace

Status add_keys(const SubmitterOptions& options, uint32_t shard_count, ValidationInput& input) {
  if (input.keys.get_key_count() > 0) return {};
  KeyCollector collector(shard_count);
  RETURN_IF_ERROR(collect_keys(options, input.manifest, collector));
  input.keys = std::move(collector).build_set();
  return {};
}

Result<ValidationInput> read_validation_input(const SubmitterOptions& options,
                                              const pb::JobSpec& spec) {
  return make_input(options, spec, [&](const ValidationInput& input) {
    return read_model_subset(options, spec, input.initial_model_location, input.keys);
  });
}

ValidationPrefetch::ValidationPrefetch(const SubmitterOptions& options, const pb::JobSpec& spec,
                                       const pb::Workload& workload)
    : options_(options) {
  if (!models::get_model(workload.model().kind()).is_predictive()) return;
  if (compares_with_initial_model(options, spec)) {
    label_check_needs_initial_rows_ = true;
    label_task_.emplace(options, [this, &spec, workload](const SubmitterOptions& options) {
      const absl::Cleanup allow_training = [this] { label_check_needs_initial_rows_ = false; };
      return measure_label_agreements(workload, spec.shard_count(), [&](const KeySet& keys) {
        return load_initial_values(options, spec, keys, label_check_needs_initial_rows_);
      });
    });
  }
  if (options.validation_paths.empty()) return;
  needs_initial_rows_ = compares_with_initial_model(options, spec);
  task_.emplace(options, [this, &spec](const SubmitterOptions& options) {
    const absl::Cleanup allow_training = [this] { needs_initial_rows_ = false; };
    return prepare_input(options, spec);
  });
}

Result<ValidationInput> ValidationPrefetch::prepare_input(const SubmitterOptions& options,
                                                          const pb::JobSpec& spec) {
  if (const Result<pb::Manifest> rows = make_worker_manifest(options, spec); rows.ok()) {
    prediction_task_.emplace(options_, [&spec, rows = *rows](const SubmitterOptions& options) {
      return collect_predictions(options, spec, ModelVersion::kSealed, rows);
    });
    if (!compares_with_initial_model(options, spec)) return open_input(options, spec);
    Result<RowPredictions> initial =
        Status(ErrorCode::kAborted, "this job drops some of its features");
    if (spec.submission().validation().init_model_rows_hash() == 0) {
      initial = collect_predictions(options, spec, ModelVersion::kInitial, *rows);
    }
    if (initial.ok()) {
      needs_initial_rows_ = false;
      ASSIGN_OR_RETURN(ValidationInput input, open_input(options, spec));
      ASSIGN_OR_RETURN(input.initial_model_location, locate_planned_init_model(options, spec));
      input.initial_predictions = std::move(initial->predictions);
      input.initial_checksums = std::move(initial->checksums);
      return input;
    }
    RETURN_IF_ERROR(options.check_interrupt());
    spdlog::info("this machine validates --init-model: {}", initial.status().message());
  }
  const auto get_initial_values = [&](const ValidationInput& input) {
    return load_initial_values(options, spec, input.keys, needs_initial_rows_);
  };
  ASSIGN_OR_RETURN(ValidationInput input, make_input(options, spec, get_initial_values));
  RETURN_IF_ERROR(prediction_task_ ? predict_with_initial_model(options, input)
                                   : retain_rows(options, input));
  return input;
}

Result<RowPredictions> ValidationPrefetch::take_worker_predictions() {
  if (!prediction_task_) return Status(ErrorCode::kNotFound, "the workers were not asked");
  return prediction_task_->take_value();
}

Result<ValidationInput> ValidationPrefetch::take_input() {
  if (!task_) return Status(ErrorCode::kNotFound, "the job has no --validation");
  return task_->take_value();
}

Result<std::vector<LabelAgreement>> ValidationPrefetch::take_label_agreements() {
  return label_task_ ? label_task_->take_value() : std::vector<LabelAgreement>();
}

}  // namespace spotps::submit
