#include "submit/evaluation/validation.h"

#include <cmath>

#include "base/step_timer.h"
#include "data/features/label_columns.h"
#include "data/parallel_scan.h"
#include "models/model.h"

namespace spotps::submit {
namespace {

struct ScoredChunk {
  // Takes a batch whose predictions have been appended.
  void add_batch(const data::ExampleBatch& batch, const QualityMetrics& metrics) {
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      for (const float label : batch.get_labels(row)) {
        labels.push_back(
            metrics.score_label(predictions[labels.size()], label, batch.get_weight(row)));
      }
      row_indexes.push_back(row_count++);
    }
    SPOTPS_CHECK(labels.size() == predictions.size());
    slices.insert(slices.end(), batch.kept_texts.begin(), batch.kept_texts.end());
    row_count += batch.bad_row_count;
  }

  std::span<const protocol::ScoredLabel> get_labels(size_t index, size_t label_count) const {
    return std::span(labels).subspan(index * label_count, label_count);
  }

  const std::string* get_slice(size_t index) const {
    return slices.empty() ? nullptr : &slices[index];
  }

  // These three have an element for each label of each row.
  std::vector<float> predictions;
  std::vector<float> initial_predictions;
  std::vector<protocol::ScoredLabel> labels;
  std::vector<std::string> slices;
  // In the chunk. These two count its malformed rows too.
  std::vector<uint32_t> row_indexes;
  uint32_t row_count = 0;
  std::vector<uint16_t> checksums;  // Empty unless workers have predicted the rows.
};

// Accepts an empty expected_checksums.
Status compare_checksums(std::span<const uint16_t> expected_checksums, uint64_t first_row_index,
                         std::span<const uint16_t> checksums) {
  if (expected_checksums.empty() ||
      (first_row_index + checksums.size() <= expected_checksums.size() &&
       std::ranges::equal(checksums,
                          expected_checksums.subspan(first_row_index, checksums.size())))) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition, "it has changed since the job's submission");
}

Result<QualityMetrics> require_weight(QualityMetrics metrics) {
  if (!metrics.has_weight()) return make_error(ErrorCode::kInvalidArgument, "no usable rows");
  return metrics;
}

}  // namespace

QualityMetrics::QualityMetrics(pb::ModelKind kind, size_t label_count, float max_copy_weight)
    : has_real_labels_(models::get_model(kind).has_real_labels()),
      losses_(label_count, LossAccumulator(kind, max_copy_weight)) {}

protocol::ScoredLabel QualityMetrics::score_label(float prediction, float label,
                                                  float weight) const {
  return has_real_labels_ ? protocol::score_real_label(prediction, label, weight)
                          : protocol::score_binary_label(prediction, label, weight);
}

void QualityMetrics::add_row(std::span<const protocol::ScoredLabel> labels,
                             const std::string* slice, std::span<const float> initial_predictions) {
  quality_.add_row(labels, slice);
  for (size_t index = 0; index < labels.size(); ++index) {
    const protocol::ScoredLabel& scored = labels[index];
    if (std::isnan(scored.label)) continue;
    losses_[index].add_loss(
        scored.loss, scored.label, scored.weight,
        initial_predictions.empty() ? std::nullopt : std::optional(initial_predictions[index]));
  }
}

bool QualityMetrics::has_weight() const {
  return !quality_.get_labels().empty() && quality_.get_labels()[0].get_totals().weight_sum() > 0;
}

protocol::Json QualityMetrics::convert_to_json(const pb::InputSchema& schema) const {
  protocol::Json json = describe_quality(quality_, schema, has_real_labels_);
  describe_weighting(losses_.front().get_moments(), schema, json);
  if (has_real_labels_)
    json["base_rmse"] = std::sqrt(losses_.front().compare_with_constant().baseline_loss);
  return json;
}

Result<QualityMetrics> validate_model(const SubmitterOptions& options,
                                      const pb::ModelSettings& settings, const ModelSubset& model,
                                      const ValidationInput& input) {
  const size_t label_count = data::count_labels(input.manifest.schema());
  QualityMetrics metrics(settings.kind(), label_count, input.max_copy_weight);
  const auto score_batch = [&](data::ExampleBatch batch, const std::vector<uint64_t>& indexes,
                               ScoredChunk& chunk) {
    batch.keys = indexes;
    model.predict_batch(batch, chunk.predictions);
    if (input.initial_model) input.initial_model->predict_batch(batch, chunk.initial_predictions);
    chunk.add_batch(batch, metrics);
  };
  uint64_t first_row_index = 0;
  const auto add_chunk = [&](ScoredChunk& chunk) {
    for (size_t index = 0; index < chunk.row_indexes.size(); ++index) {
      std::span<const float> initial_predictions;
      if (input.initial_model)
        initial_predictions = {&chunk.initial_predictions[index * label_count], label_count};
      if (const uint64_t offset = (first_row_index + chunk.row_indexes[index]) * label_count;
          offset < input.initial_predictions.size() &&
          !std::isnan(input.initial_predictions[offset])) {
        initial_predictions = {&input.initial_predictions[offset], label_count};
      }
      metrics.add_row(chunk.get_labels(index, label_count), chunk.get_slice(index),
                      initial_predictions);
    }
    RETURN_IF_ERROR(compare_checksums(input.initial_checksums, first_row_index, chunk.checksums));
    first_row_index += chunk.row_count;
    return options.check_interrupt();
  };
  const auto index_and_score_batch = [&](const data::ExampleBatch& batch, ScoredChunk& chunk) {
    if (!input.initial_checksums.empty()) append_row_checksums(batch, chunk.checksums);
    score_batch(batch, input.keys.find_indexes(batch.keys), chunk);
  };
  const auto score_retained_chunk = [&](uint64_t index, int) -> Result<base::Completion> {
    ScoredChunk chunk;
    for (const auto& [rows, indexes] : input.chunks[index]) {
      score_batch(rows.get_batch(), {indexes.begin(), indexes.end()}, chunk);
    }
    return base::Completion([&, chunk = std::move(chunk)]() mutable { return add_chunk(chunk); });
  };
  RETURN_IF_ERROR(input.chunks.empty()
                      ? data::scan_rows<ScoredChunk>(input.manifest, index_and_score_batch,
                                                     add_chunk, base::get_cpu_count(),
                                                     input.reader_options)
                            .status()
                      : base::run_ordered_tasks(input.chunks.size(), base::get_cpu_count(),
                                                score_retained_chunk));
  return require_weight(std::move(metrics));
}

Result<QualityMetrics> validate_predictions(const SubmitterOptions& options, pb::ModelKind kind,
                                            const RowPredictions& rows,
                                            const ValidationInput& input) {
  const base::StepTimer timer("scoring the workers' predictions");
  struct Chunk {
    std::vector<data::StoredBatch> batches;  // Without keys and values.
    std::vector<uint16_t> checksums;
  };
  const auto add_batch = [](data::ExampleBatch batch, Chunk& chunk) {
    append_row_checksums(batch, chunk.checksums);
    batch.keys = {};
    batch.values = {};
    chunk.batches.emplace_back(batch);
  };
  const size_t label_count = data::count_labels(input.manifest.schema());
  QualityMetrics metrics(kind, label_count, input.max_copy_weight);
  std::vector<protocol::ScoredLabel> labels(label_count);
  uint64_t row_index = 0;
  const auto add_chunk = [&](Chunk& chunk) {
    RETURN_IF_ERROR(compare_checksums(rows.checksums, row_index, chunk.checksums));
    RETURN_IF_ERROR(compare_checksums(input.initial_checksums, row_index, chunk.checksums));
    for (const data::StoredBatch& stored_batch : chunk.batches) {
      const data::ExampleBatch batch = stored_batch.get_batch();
      for (size_t row = 0; row < batch.get_row_count(); ++row, ++row_index) {
        const size_t offset = row_index * label_count;
        for (size_t index = 0; index < label_count; ++index) {
          labels[index] = metrics.score_label(rows.predictions[offset + index],
                                              batch.get_labels(row)[index], batch.get_weight(row));
        }
        metrics.add_row(labels, batch.kept_texts.empty() ? nullptr : &batch.kept_texts[row],
                        offset < input.initial_predictions.size()
                            ? std::span(input.initial_predictions).subspan(offset, label_count)
                            : std::span<const float>());
      }
      row_index += batch.bad_row_count;
    }
    return options.check_interrupt();
  };
  if (rows.predictions.empty()) return Status(ErrorCode::kFailedPrecondition, "it has no rows");
  RETURN_IF_ERROR(data::scan_rows<Chunk>(input.manifest, add_batch, add_chunk).status());
  return require_weight(std::move(metrics));
}

Result<QualityMetrics> evaluate_stored_model(const pb::ModelSettings& settings,
                                             const models::ModelScorer& scorer,
                                             const pb::Manifest& manifest) {
  const models::Model& model = models::get_model(settings.kind());
  RETURN_IF_ERROR(model.check_input(settings, manifest));
  const size_t label_count = data::count_labels(manifest.schema());
  QualityMetrics metrics(settings.kind(), label_count);
  const auto score_batch = [&](const data::ExampleBatch& batch, ScoredChunk& chunk) {
    scorer.predict_batch(batch, chunk.predictions);
    chunk.add_batch(batch, metrics);
  };
  const auto add_chunk = [&](ScoredChunk& chunk) {
    for (size_t index = 0; index < chunk.row_indexes.size(); ++index) {
      metrics.add_row(chunk.get_labels(index, label_count), chunk.get_slice(index));
    }
    return Status();
  };
  RETURN_IF_ERROR(data::scan_rows<ScoredChunk>(manifest, score_batch, add_chunk,
                                               base::get_cpu_count(), model.get_reader_options())
                      .status());
  return require_weight(std::move(metrics));
}

}  // namespace spotps::submit
