#include "submit/evaluation/training_sample.h"

#include "models/input_sample.h"
#include "models/model.h"
#include "submit/planning/job_command.h"

namespace spotps::submit {

void TrainingSample::score_batches(
    const ModelSubset& model,
    absl::FunctionRef<void(const data::ExampleBatch&, std::span<const float>)> visit) const {
  std::vector<float> predictions;
  for (const data::StoredBatch& stored_batch : batches) {
    data::ExampleBatch batch = stored_batch.get_batch();
    const std::vector<uint64_t> indexes = keys.find_indexes(batch.keys);
    batch.keys = indexes;
    predictions.clear();
    model.predict_batch(batch, predictions);
    visit(batch, predictions);
  }
}

Result<TrainingSample> read_training_sample(const pb::Workload& workload, uint32_t shard_count,
                                            size_t probe_count) {
  const pb::Manifest& manifest = workload.manifest();
  if (manifest.files().empty() && !manifest.has_synthetic()) {
    return Status(ErrorCode::kNotFound, "the input and its file list are lost");
  }
  TrainingSample sample;
  KeyCollector collector(shard_count);
  const auto store_batch = [&](const data::ExampleBatch& batch) {
    sample.batches.emplace_back(batch);
    collector.add_keys(batch.keys);
  };
  RETURN_IF_ERROR(models::read_probes(
      manifest,
      std::min<size_t>(probe_count,
                       manifest.estimated_row_count() * 2 / TrainingSample::kRowsPerProbe + 1),
      TrainingSample::kRowsPerProbe, store_batch,
      models::get_model(workload.model().kind()).get_reader_options()));
  sample.keys = std::move(collector).build_set();
  return sample;
}

bool is_lost_input(const pb::Manifest& manifest, const Status& error) {
  return error.code() == ErrorCode::kNotFound || error.code() == ErrorCode::kFailedPrecondition ||
         std::ranges::any_of(manifest.files(), [&](const pb::InputFile& file) {
           return is_expired_url(file.location(), error);
         });
}

}  // namespace spotps::submit
