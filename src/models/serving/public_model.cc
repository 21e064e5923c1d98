#include <fmt/ranges.h>

#include "models/store/table_index.h"
#include "protocol/table_spec.h"
#include "spotps/model.h"

namespace spotps {

struct ModelTable::State {
  Status read_rows(std::span<const uint64_t> keys, pb::ValueType value_type, size_t value_count,
                   std::span<std::byte> values) const {
    if (value_type != spec.value_type() || value_count != keys.size() * spec.dimension()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "values has {} elements of type {}; expected {} of type {}, for {} keys of "
                        "table \"{}\"",
                        value_count, protocol::get_value_type_name(value_type),
                        keys.size() * spec.dimension(),
                        protocol::get_value_type_name(spec.value_type()), keys.size(), spec.name());
    }
    index->read_value_bytes(keys, values);
    return {};
  }

  pb::TableSpec spec;
  uint64_t row_count;
  std::shared_ptr<const models::TableIndex> index;
};

const std::string& ModelTable::get_name() const { return state_->spec.name(); }

ValueType ModelTable::get_value_type() const {
  return state_->spec.value_type() == pb::INT64 ? ValueType::kInt64 : ValueType::kFloat32;
}

uint32_t ModelTable::get_dimension() const { return state_->spec.dimension(); }

uint64_t ModelTable::get_row_count() const { return state_->row_count; }

Status ModelTable::read_rows(std::span<const uint64_t> keys, std::span<float> values) const {
  return state_->read_rows(keys, pb::FLOAT32, values.size(), std::as_writable_bytes(values));
}

Status ModelTable::read_rows(std::span<const uint64_t> keys, std::span<int64_t> values) const {
  return state_->read_rows(keys, pb::INT64, values.size(), std::as_writable_bytes(values));
}

Result<Model> Model::open(const std::string& location) {
  ASSIGN_OR_RETURN(models::StoredModel model, models::StoredModel::open(location));
  return Model(std::make_shared<models::StoredModel>(std::move(model)), location);
}

std::vector<std::string> Model::list_table_names() const {
  std::vector<std::string> names;
  for (const pb::ModelTable& table : model_->get_metadata().tables()) {
    names.push_back(table.spec().name());
  }
  return names;
}

Result<ModelTable> Model::find_table(std::string_view name) const {
  const auto& tables = model_->get_metadata().tables();
  for (int index = 0; index < tables.size(); ++index) {
    if (tables[index].spec().name() != name) continue;
    return ModelTable(std::make_shared<ModelTable::State>(ModelTable::State{
        tables[index].spec(), tables[index].row_count(), model_->get_index(index)}));
  }
  return make_error(ErrorCode::kNotFound, "{} has no table \"{}\"; its tables are {}", location_,
                    name, fmt::join(list_table_names(), ", "));
}

}  // namespace spotps
