#include "data/features/label_columns.h"
#include "models/serving/row_encoder_pool.h"
#include "models/store/model_scorer.h"
#include "spotps/predictor.h"

namespace spotps {

class Predictor::Model {
 public:
  explicit Model(const models::StoredModel& model)
      : label_names_(data::list_label_names(model.get_metadata().input_schema())),
        scorer_(model),
        encoders_({model.get_metadata().input_schema(),
                   [this](uint64_t key) { return scorer_.has_key(key); }},
                  scorer_.uses_fields()) {}

  const models::NamedRowEncoder& get_encoder() const { return encoders_.get_encoder(); }

  const std::vector<std::string>& get_label_names() const { return label_names_; }

  template <typename Rows>
  Result<std::vector<float>> predict_rows(const Rows& rows) {
    std::vector<float> predictions;
    predictions.reserve(rows.size() * label_names_.size());
    RETURN_IF_ERROR(encoders_.encode_rows(rows, [&](const data::ExampleBatch& batch) {
      scorer_.predict_batch(batch, predictions);
      return Status();
    }));
    return predictions;
  }

 private:
  const std::vector<std::string> label_names_;
  const models::ModelScorer scorer_;
  models::RowEncoderPool encoders_;
};

Result<Predictor> Predictor::open(const std::string& model_location) {
  ASSIGN_OR_RETURN(const models::StoredModel model, models::StoredModel::open(model_location));
  return open(model, model_location);
}

Result<Predictor> Predictor::open(const models::StoredModel& model,
                                  const std::string& model_location) {
  RETURN_IF_ERROR(models::check_predictive(model.get_metadata()));
  RETURN_IF_ERROR(models::check_named_rows(model.get_metadata().input_schema(), model_location));
  return Predictor(std::make_shared<Model>(model));
}

std::vector<std::string> Predictor::list_columns() const {
  return model_->get_encoder().get_column_names();
}

std::vector<std::string> Predictor::list_labels() const { return model_->get_label_names(); }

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
