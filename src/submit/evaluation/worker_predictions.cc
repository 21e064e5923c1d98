#include "submit/evaluation/worker_predictions.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <map>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "base/random.h"
#include "base/step_timer.h"
#include "data/example_reader.h"
#include "data/features/label_columns.h"
#include "data/stored_batch.h"
#include "models/model.h"
#include "protocol/messaging.h"
#include "rpc/timing.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kSubmitterPollInterval = 50ms;
constexpr base::Duration kWorkerPollInterval = 100ms;

Result<std::vector<data::StoredBatch>> read_chunk(const pb::ChunkReply& assignment,
                                                  const data::ReaderOptions& reader_options) {
  pb::Manifest manifest;
  const uint32_t chunk_count = assignment.task().chunk_count();
  if (!manifest.ParseFromString(assignment.task().manifest()) ||
      assignment.chunk_index() >= chunk_count) {
    return Status(ErrorCode::kDataLoss, "the validation task is malformed");
  }
  const auto get_position = [&](uint64_t index) {
    return static_cast<uint64_t>(__uint128_t{manifest.position_count()} * index / chunk_count);
  };
  std::vector<data::StoredBatch> batches;
  const data::PositionRange range = {get_position(assignment.chunk_index()),
                                     get_position(assignment.chunk_index() + 1)};
  const auto reader = data::make_example_reader(manifest, reader_options);
  reader->prefetch_ranges({&range, 1});  // Otherwise it fetches whole row groups.
  RETURN_IF_ERROR(reader->read_range(range.begin, range.end, [&](const data::ExampleBatch& batch) {
    batches.emplace_back(batch);
    return Status();
  }));
  return batches;
}

Status wait_for_initial_rows(const SubmitterOptions& options, client::OperatorClient& client,
                             uint64_t job_id) {
  pb::Message message;
  message.set_job_id(job_id);
  message.mutable_chunk_request()->set_reads_initial_rows(true);
  message.mutable_chunk_request()->set_is_waiting(true);
  while (true) {
    ASSIGN_OR_RETURN(
        const pb::Message reply,
        client.call_coordinator(message, pb::Message::kChunkReply, options.outage_timeout));
    if (!reply.chunk_reply().are_rows_pending()) return {};
    RETURN_IF_ERROR(client.sleep_for(kWorkerPollInterval));
  }
}

Status predict_chunk(const SubmitterOptions& options, client::OperatorClient& client,
                     const pb::JobSpec& spec, ModelVersion version,
                     const pb::ChunkReply& assignment, int thread_count,
                     pb::PredictedChunk& chunk) {
  std::optional<base::StepTimer> timer(std::in_place, "reading a validation chunk");
  pb::ModelSettings settings;
  if (!settings.ParseFromString(assignment.task().model_settings())) {
    return {ErrorCode::kDataLoss, "the model_settings of the validation task are malformed"};
  }
  ASSIGN_OR_RETURN(const std::vector<data::StoredBatch> batches,
                   read_chunk(assignment, models::get_model(settings.kind()).get_reader_options()));
  KeyCollector collector(spec.shard_count());
  RETURN_IF_ERROR(base::run_parallel_tasks(batches.size(), thread_count, [&](uint64_t index) {
    collector.add_keys(batches[index].get_batch().keys);
    return Status();
  }));
  const KeySet keys = std::move(collector).build_set();
  timer.reset();
  if (assignment.are_rows_pending())
    RETURN_IF_ERROR(wait_for_initial_rows(options, client, spec.job_id()));
  timer.emplace("predicting a validation chunk");
  // Its log index is after the last load unit.
  ASSIGN_OR_RETURN(const pb::JobReply job, client.fetch_job(spec.job_id(), options.outage_timeout));
  ASSIGN_OR_RETURN(const ModelSubset model,
                   fetch_model_subset(options, job, version, settings, keys));
  const auto predict_batch = [&](uint64_t index, int) -> Result<base::Completion> {
    data::ExampleBatch batch = batches[index].get_batch();
    RowPredictions rows;
    append_row_checksums(batch, rows.checksums);
    const std::vector<uint64_t> indexes = keys.find_indexes(batch.keys);
    batch.keys = indexes;
    model.predict_batch(batch, rows.predictions);
    rows.predictions.resize(
        rows.checksums.size() * (1 + settings.dcn().further_logit_offsets_size()), NAN);
    return base::Completion([&, rows = std::move(rows)] {
      chunk.mutable_predictions()->Add(rows.predictions.begin(), rows.predictions.end());
      chunk.mutable_row_checksums()->append(reinterpret_cast<const char*>(rows.checksums.data()),
                                            std::span(rows.checksums).size_bytes());
      return options.check_interrupt();
    });
  };
  return base::run_ordered_tasks(batches.size(), thread_count, predict_batch);
}

Status run_chunk_loop(const SubmitterOptions& options, const pb::JobSpec& spec,
                      ModelVersion version, int thread_count) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(options.cluster, options.stop_token));
  pb::Message message;
  message.set_job_id(spec.job_id());
  pb::ChunkRequest& request = *message.mutable_chunk_request();
  request.set_reads_initial_rows(version == ModelVersion::kInitial);
  for (Status status;;) {
    ASSIGN_OR_RETURN(
        const pb::Message reply,
        client->call_coordinator(message, pb::Message::kChunkReply, options.outage_timeout));
    RETURN_IF_ERROR(status);
    request.clear_chunk();
    const pb::ChunkReply& assignment = reply.chunk_reply();
    if (assignment.has_ended()) return {};
    if (!assignment.has_task()) {
      RETURN_IF_ERROR(client->sleep_for(kWorkerPollInterval));
      continue;
    }
    pb::PredictedChunk& chunk = *request.mutable_chunk();
    status = predict_chunk(options, *client, spec, version, assignment, thread_count, chunk);
    if (!status.ok()) {
      chunk.Clear();
      chunk.set_failure_reason(protocol::sanitize_failure_reason(status.message()));
    }
    chunk.set_task_id(assignment.task().id());
    chunk.set_index(assignment.chunk_index());
  }
}

Result<RowPredictions> join_chunks(const std::map<uint32_t, pb::PredictedChunk>& chunks,
                                   size_t label_count) {
  RowPredictions rows;
  for (const auto& [index, chunk] : chunks) {
    const std::string& checksums = chunk.row_checksums();
    if (checksums.size() % sizeof(uint16_t) != 0 ||
        checksums.size() * label_count != chunk.predictions_size() * sizeof(uint16_t)) {
      return make_error(ErrorCode::kDataLoss, "chunk {} has {} predictions and {} checksum bytes",
                        index, chunk.predictions_size(), checksums.size());
    }
    const size_t first_row = rows.checksums.size();
    rows.predictions.insert(rows.predictions.end(), chunk.predictions().begin(),
                            chunk.predictions().end());
    rows.checksums.resize(rows.predictions.size() / label_count);
    checksums.copy(reinterpret_cast<char*>(rows.checksums.data() + first_row), checksums.size());
  }
  return rows;
}

}  // namespace

void append_row_checksums(const data::ExampleBatch& batch, std::vector<uint16_t>& checksums) {
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    uint64_t sum = 0;
    for (size_t index = batch.row_offsets[row]; index < batch.row_offsets[row + 1]; ++index) {
      const float value = batch.values.empty() ? 1 : batch.values[index];
      sum += (batch.keys[index] ^ 0x9e3779b97f4a7c15) *
             (2 * uint64_t{std::bit_cast<uint32_t>(value)} + 1);
    }
    checksums.push_back(static_cast<uint16_t>(base::mix64(sum)));
  }
  checksums.resize(checksums.size() + batch.bad_row_count);
}

bool has_validating_workers(const pb::JobSpec& spec) {
  return spec.model() == "dcn" && spec.submission().has_validation();
}

Result<RowPredictions> collect_predictions(const SubmitterOptions& options, const pb::JobSpec& spec,
                                           ModelVersion version, const pb::Manifest& manifest) {
  ASSIGN_OR_RETURN(const pb::ModelSettings settings, get_model_settings(spec, version));
  pb::ValidationTask task;
  task.set_id(base::generate_system_random() | 1);
  task.set_manifest(manifest.SerializeAsString());
  task.set_model_settings(settings.SerializeAsString());
  const size_t label_count = data::count_labels(manifest.schema());
  task.set_chunk_count(manifest.estimated_row_count() * label_count / kChunkPredictionCount + 1);
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(options.cluster, options.stop_token));
  std::map<uint32_t, pb::PredictedChunk> chunks;
  for (bool has_task = false;;) {
    pb::Message message;
    message.set_job_id(spec.job_id());
    pb::ValidationRequest& request = *message.mutable_validation_request();
    request.set_reads_initial_rows(version == ModelVersion::kInitial);
    if (!has_task) *request.mutable_task() = task;
    request.mutable_task()->set_id(task.id());
    for (uint32_t index = 0; index < task.chunk_count(); ++index) {
      if (!chunks.contains(index)) request.add_missing_chunks(index);
    }
    if (request.missing_chunks().empty()) return join_chunks(chunks, label_count);
    ASSIGN_OR_RETURN(message, client->call_coordinator(message, pb::Message::kValidationReply,
                                                       options.outage_timeout));
    pb::ValidationReply& reply = *message.mutable_validation_reply();
    if (reply.is_abandoned()) {
      return Status(ErrorCode::kUnavailable,
                    reply.failure_reason().empty() ? "no worker is left" : reply.failure_reason());
    }
    has_task = reply.has_task();
    for (pb::PredictedChunk& chunk : *reply.mutable_chunks()) chunks[chunk.index()].Swap(&chunk);
    if (reply.chunks().empty()) RETURN_IF_ERROR(client->sleep_for(kSubmitterPollInterval));
  }
}

void predict_validation_chunks(SubmitterOptions options, const pb::JobSpec& spec,
                               ModelVersion version, int thread_count) {
  options.outage_timeout = rpc::kReassignmentDeadline;
  const Status status = run_chunk_loop(options, spec, version, thread_count);
  if (status.ok() || status.code() == ErrorCode::kAborted) return;
  spdlog::info("this worker does not predict validation rows: {}", status.message());
}

}  // namespace spotps::submit
