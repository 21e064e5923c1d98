#include <numeric>

#include "models/custom/examples_builder.h"
#include "models/serving/row_encoder_pool.h"
#include "models/store/table_index.h"
#include "spotps/featurizer.h"

namespace spotps {
namespace {

uint32_t count_fields(const pb::ModelMetadata& metadata) {
  const pb::ModelSettings& settings = metadata.model_settings();
  const auto& group_sizes = settings.dcn().field_group_sizes();
  const bool has_input_fields = settings.dcn().field_source() == pb::FIELDS_FROM_INPUT;
  return std::max({1U, settings.field_count(),
                   has_input_fields ? std::reduce(group_sizes.begin(), group_sizes.end()) : 0,
                   static_cast<uint32_t>(data::list_field_names(metadata.input_schema()).size())});
}

}  // namespace

class Featurizer::Model {
 public:
  explicit Model(const models::StoredModel& model)
      : empty_examples_(models::make_empty_examples(model.get_metadata().input_schema(),
                                                    count_fields(model.get_metadata()))),
        // The names of LIBSVM's features have a field only if the input was libffm.
        encoders_(
            {model.get_metadata().input_schema(), [this](uint64_t key) { return has_key(key); }},
            model.get_metadata().input_schema().format() != pb::FORMAT_LIBSVM ||
                empty_examples_.field_count > 1) {
    if (model.get_metadata().input_schema().format() == pb::FORMAT_LIBSVM) return;
    for (int index = 0; index < model.get_metadata().tables_size(); ++index)
      tables_.push_back(model.get_index(index));
  }

  const models::NamedRowEncoder& get_encoder() const { return encoders_.get_encoder(); }

  Result<Examples> encode_rows(std::span<const Row> rows) {
    models::ExamplesBuilder builder(empty_examples_);
    builder.start_run(/*expected_entry_count=*/0);
    std::vector<uint32_t> zero_fields;
    RETURN_IF_ERROR(encoders_.encode_rows(rows, [&](data::ExampleBatch batch) {
      if (batch.fields.size() != batch.keys.size()) {
        zero_fields.resize(batch.keys.size());
        batch.fields = zero_fields;
      }
      builder.append_batch(batch);
      return Status();
    }));
    return builder.finish_examples();
  }

 private:
  bool has_key(uint64_t key) const {
    return std::ranges::any_of(tables_, [key](const auto& table) { return table->has_key(key); });
  }

  const Examples empty_examples_;
  std::vector<std::shared_ptr<const models::TableIndex>> tables_;
  models::RowEncoderPool encoders_;
};

Result<Featurizer> Featurizer::open(const std::string& model_location) {
  ASSIGN_OR_RETURN(const models::StoredModel model, models::StoredModel::open(model_location));
  return open(model, model_location);
}

Result<Featurizer> Featurizer::open(const models::StoredModel& model,
                                    const std::string& model_location) {
  const pb::ModelMetadata& metadata = model.get_metadata();
  if (!metadata.job_settings().contains("data")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} was trained without --data, so it has no columns", model_location);
  }
  RETURN_IF_ERROR(models::check_named_rows(metadata.input_schema(), model_location));
  return Featurizer(std::make_shared<Model>(model));
}

std::vector<std::string> Featurizer::list_columns() const {
  return model_->get_encoder().get_column_names();
}

std::chrono::nanoseconds Featurizer::get_duration_unit(std::string_view column) const {
  return model_->get_encoder().get_duration_unit(column);
}

Result<Examples> Featurizer::encode(std::span<const Row> rows) const {
  return model_->encode_rows(rows);
}

}  // namespace spotps
