#include "models/dcn/scorer.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <numeric>

#include "models/dcn/dense_layout.h"
#include "models/dcn/feature_mapper.h"
#include "models/dcn/network.h"
#include "models/dcn/onednn_library.h"
#include "models/dcn/pooling.h"
#include "models/workload.h"

namespace spotps::models::dcn {
namespace {

class DcnScorer final : public Scorer {
 public:
  DcnScorer(const pb::DcnSettings& settings, std::span<const float> dense_rows)
      : shape_(settings),
        mapper_(settings),
        parameters_(DenseLayout(settings).unpack_rows(dense_rows)),
        weights_(make_onednn_weights<float>(shape_)) {
    weights_->load_parameters(parameters_, {});
  }

  void predict(const data::ExampleBatch& batch, std::span<const uint64_t> row_ids,
               RowLookup look_up_rows, std::vector<float>& predictions) const override {
    std::unique_ptr<Workspace> workspace = take_workspace();
    const data::ExampleBatch mapped_batch = mapper_.map_batch(batch, workspace->buffers);
    workspace->embeddings.reset(row_ids.size() * shape_.embedding_dimension);
    if (!row_ids.empty()) look_up_rows(row_ids, workspace->embeddings);
    replace_absent_embeddings(shape_, parameters_, mapped_batch.fields, workspace->embeddings);
    workspace->key_indexes.resize(row_ids.size());
    std::iota(workspace->key_indexes.begin(), workspace->key_indexes.end(), 0);
    const size_t batch_size = weights_->get_batch_size();
    for (size_t row = 0; row < batch.get_row_count(); row += batch_size) {
      const size_t row_count = std::min(batch_size, batch.get_row_count() - row);
      workspace->inputs.reset(row_count * shape_.input_width);
      pool_embeddings(shape_,
                      {batch.row_offsets.subspan(row, row_count + 1), workspace->key_indexes.data(),
                       mapped_batch.fields.data(), mapped_batch.values.data()},
                      workspace->embeddings.data(), workspace->inputs);
      fill_empty_fields(shape_, parameters_, row_count, workspace->inputs);
      for (const float logit : workspace->network.compute_logits(workspace->inputs)) {
        predictions.push_back(1 / (1 + std::exp(-logit)));
      }
    }
    const std::lock_guard lock(mutex_);
    idle_workspaces_.push_back(std::move(workspace));
  }

 private:
  // The memory of one call.
  struct Workspace {
    Workspace(const Shape& shape, const NetworkWeights<float>& weights) : network(shape, weights) {}

    Network<float> network;
    FeatureMapper::Buffers buffers;
    std::vector<uint32_t> key_indexes;
    base::ScratchArray<float> embeddings;  // A row for each feature.
    base::ScratchArray<float> inputs;
  };

  std::unique_ptr<Workspace> take_workspace() const {
    const std::lock_guard lock(mutex_);
    if (idle_workspaces_.empty()) return std::make_unique<Workspace>(shape_, *weights_);
    std::unique_ptr<Workspace> workspace = std::move(idle_workspaces_.back());
    idle_workspaces_.pop_back();
    return workspace;
  }

  const Shape shape_;
  const FeatureMapper mapper_;
  const std::vector<float> parameters_;
  const std::unique_ptr<NetworkWeights<float>> weights_;
  mutable std::mutex mutex_;
  mutable std::vector<std::unique_ptr<Workspace>> idle_workspaces_;
};

bool has_valid_scales(const pb::DcnSettings& settings) {
  const auto is_valid = [](float scale) { return scale > 0 && std::isfinite(scale); };
  return settings.scaled_keys_size() == settings.value_scales_size() &&
         std::ranges::all_of(settings.value_scales(), is_valid) &&
         is_valid(settings.default_value_scale()) &&
         std::ranges::all_of(Shape(settings).logit_offsets,
                             [](float offset) { return std::isfinite(offset); });
}

bool has_matching_tables(const pb::ModelMetadata& metadata) {
  const pb::DcnSettings& settings = metadata.model_settings().dcn();
  const auto has_dimension = [&](int table, uint32_t dimension) {
    const pb::TableSpec& spec = metadata.tables(table).spec();
    return spec.value_type() == pb::FLOAT32 && spec.dimension() == dimension;
  };
  return metadata.tables_size() == 2 &&
         has_dimension(kModelTable, settings.embedding_dimension()) &&
         has_dimension(kDenseTable, settings.dense_row_size()) && has_valid_layout(settings) &&
         metadata.tables(kDenseTable).row_count() == DenseLayout(settings).get_row_count();
}

}  // namespace

Status check_stored_model(const pb::ModelMetadata& metadata) {
  const pb::DcnSettings& settings = metadata.model_settings().dcn();
  if (const Status status = validate_shape(settings); !status.ok()) {
    return make_error(status.code(), "model.json is inconsistent: {}", status.message());
  }
  if (!has_valid_scales(settings) || !pb::FieldSource_IsValid(settings.field_source()) ||
      !has_matching_tables(metadata) ||
      settings.further_logit_offsets_size() !=
          metadata.input_schema().further_label_columns_size()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "model.json is inconsistent: its tables, labels, scales or field_source do not fit "
        "model_settings.dcn");
  }
  return load_onednn();
}

std::unique_ptr<Scorer> make_scorer(const pb::DcnSettings& settings,
                                    std::span<const float> dense_rows) {
  return std::make_unique<DcnScorer>(settings, dense_rows);
}

}  // namespace spotps::models::dcn
