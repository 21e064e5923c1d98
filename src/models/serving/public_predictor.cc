#include <mutex>

#include "data/features/schema_compatibility.h"
#include "models/serving/named_row_encoder.h"
#include "models/store/model_scorer.h"
#include "spotps/predictor.h"

namespace spotps {

class Predictor::Model {
 public:
  explicit Model(const models::StoredModel& model)
      : scorer_(model), encoder_(model.get_metadata().input_schema(), [this](uint64_t key) {
          return scorer_.has_key(key);
        }) {}

  const models::NamedRowEncoder& get_encoder() const { return encoder_; }

  template <typename Rows>
  Result<std::vector<float>> predict_rows(const Rows& rows) {
    std::unique_ptr<Workspace> workspace = take_workspace();
    Result<std::vector<float>> predictions = score_rows(rows, *workspace);
    const std::lock_guard lock(mutex_);
    idle_workspaces_.push_back(std::move(workspace));
    return predictions;
  }

 private:
  // The mutable state of one call.
  struct Workspace {
    models::NamedRowEncoder encoder;
    data::BatchBuilder builder;
  };

  std::unique_ptr<Workspace> take_workspace() {
    const std::lock_guard lock(mutex_);
    if (idle_workspaces_.empty())
      return std::make_unique<Workspace>(
          Workspace{encoder_, data::BatchBuilder({.includes_fields = scorer_.uses_fields()})});
    std::unique_ptr<Workspace> workspace = std::move(idle_workspaces_.back());
    idle_workspaces_.pop_back();
    return workspace;
  }

  template <typename Rows>
  Result<std::vector<float>> score_rows(const Rows& rows, Workspace& workspace) const {
    std::vector<float> predictions;
    predictions.reserve(rows.size());
    const auto score_batch = [&](const data::ExampleBatch& batch) {
      scorer_.predict_batch(batch, predictions);
      return Status();
    };
    data::BatchBuilder& builder = workspace.builder;
    builder.clear();
    for (size_t index = 0; index < rows.size(); ++index) {
      const Status status = workspace.encoder.add_row(rows[index], builder);
      if (!status.ok()) return make_error(status.code(), "row {}: {}", index, status.message());
      if (builder.is_full()) RETURN_IF_ERROR(builder.flush(score_batch));
    }
    RETURN_IF_ERROR(builder.flush(score_batch));
    return predictions;
  }

  const models::ModelScorer scorer_;
  const models::NamedRowEncoder encoder_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Workspace>> idle_workspaces_;
};

Result<Predictor> Predictor::open(const std::string& model_location) {
  ASSIGN_OR_RETURN(const models::StoredModel model, models::StoredModel::open(model_location));
  return open(model, model_location);
}

Result<Predictor> Predictor::open(const models::StoredModel& model,
                                  const std::string& model_location) {
  RETURN_IF_ERROR(models::check_predictive(model.get_metadata()));
  const pb::InputSchema& schema = model.get_metadata().input_schema();
  RETURN_IF_ERROR(data::check_reading_version(schema));
  // Release 0.1.0 stored no columns for binary input with --format csv.
  if (schema.format() == pb::FORMAT_CSV && schema.feature_columns().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} does not list its columns; a warm start from it does", model_location);
  }
  return Predictor(std::make_shared<Model>(model));
}

std::vector<std::string> Predictor::list_columns() const {
  return model_->get_encoder().get_column_names();
}

std::chrono::nanoseconds Predictor::get_duration_unit(std::string_view column) const {
  return model_->get_encoder().get_duration_unit(column);
}

Result<float> Predictor::predict(std::span<const Cell> row) const {
  ASSIGN_OR_RETURN(const std::vector<float> predictions, model_->predict_rows(std::span(&row, 1)));
  return predictions.front();
}

Result<std::vector<float>> Predictor::predict(std::span<const Row> rows) const {
  return model_->predict_rows(rows);
}

}  // namespace spotps
