#include "data/features/duration_units.h"

#include <absl/strings/numbers.h>

#include <set>

#include "data/features/column_inheritance.h"
#include "data/features/feature_encoder.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

NameSet make_feature_names(const pb::InputSchema& schema) {
  NameSet names(schema.feature_columns());
  names.insert_all(schema.optional_columns());
  return names;
}

}  // namespace

Cell convert_duration(const Cell& count, uint32_t stored_unit_ns, uint32_t unit_ns) {
  const int64_t* const number = std::get_if<int64_t>(&count);
  if (number == nullptr || stored_unit_ns == 0 || unit_ns == 0) return count;
  if (stored_unit_ns < unit_ns) {
    const int64_t divisor = unit_ns / stored_unit_ns;
    if (*number % divisor == 0) return *number / divisor;
    return static_cast<double>(static_cast<long double>(*number) / divisor);
  }
  const int64_t factor = stored_unit_ns / unit_ns;
  if (int64_t product = 0; !__builtin_mul_overflow(*number, factor, &product)) return product;
  return static_cast<double>(static_cast<long double>(*number) * factor);
}

NameSet make_filled_names(const pb::InputSchema& schema) {
  const absl::flat_hash_set<uint32_t> unfilled_indexes(schema.unfilled_field_indexes().begin(),
                                                       schema.unfilled_field_indexes().end());
  NameSet names;
  for (const Column& column : make_feature_columns(schema)) {
    if (!unfilled_indexes.contains(column.field_index)) names.insert(column.name);
  }
  return names;
}

void store_filled_names(const NameSet& filled_names, pb::InputSchema& schema) {
  schema.clear_unfilled_field_indexes();
  if (schema.format() != pb::FORMAT_CSV) return;
  for (const Column& column : make_feature_columns(schema)) {
    if (!filled_names.contains(column.name)) schema.add_unfilled_field_indexes(column.field_index);
  }
}

Status check_same_duration_unit(const std::string& column_name, uint32_t actual_unit_ns,
                                uint32_t expected_unit_ns) {
  if (actual_unit_ns == 0 || expected_unit_ns == 0 || actual_unit_ns == expected_unit_ns) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "column {} counts durations in units of {} ns; expected {} ns (convert "
                    "every file with one --model, or read the Parquet files)",
                    quote_text(column_name), actual_unit_ns, expected_unit_ns);
}

Status DurationUnitMerger::add_schema(const pb::InputSchema& schema) {
  const NameSet names = make_filled_names(schema);
  for (const Column& column : make_feature_columns(schema)) {
    const bool is_first = names.contains(column.name) && filled_names_.insert(column.name);
    if (column.duration_unit_ns == 0) continue;
    const auto known_unit =
        known_units_.try_emplace(convert_to_lowercase(column.name), column.duration_unit_ns).first;
    RETURN_IF_ERROR(
        check_same_duration_unit(column.name, column.duration_unit_ns, known_unit->second));
    if (!is_first) continue;
    pb::ColumnProfile& profile = *first_units_.add_profiles();
    profile.set_name(column.name);
    profile.set_duration_unit_ns(column.duration_unit_ns);
  }
  return {};
}

void DurationUnitMerger::store_units(pb::InputSchema& schema) const {
  inherit_duration_units(first_units_, schema);
  store_filled_names(filled_names_, schema);
}

void resolve_duration_units(const std::optional<pb::InputSchema>& model_schema,
                            TableSample& sample) {
  std::map<std::string, uint32_t> model_units;
  if (model_schema) {
    const NameSet filled_names = make_filled_names(*model_schema);
    for (const Column& column : make_feature_columns(*model_schema)) {
      if (!filled_names.contains(column.name)) continue;
      model_units[convert_to_lowercase(column.name)] = column.duration_unit_ns;
    }
  }
  for (auto& [name, column] : sample) {
    std::set<uint32_t> units;
    for (const SampledFile& file : column.files) units.insert(file.duration_unit_ns);
    units.erase(0);
    const auto model_unit = model_units.find(name);
    const bool is_new = model_unit == model_units.end();
    column.duration_unit_ns = is_new ? 0 : model_unit->second;
    if (units.empty()) continue;
    if (is_new) column.duration_unit_ns = *units.begin();
    size_t offset = 0;
    for (const SampledFile& file : column.files) {
      for (std::string& cell : std::span(column.cells).subspan(offset, file.cell_count)) {
        if (int64_t count = 0; file.duration_unit_ns != 0 && absl::SimpleAtoi(cell, &count)) {
          cell =
              format_cell(convert_duration(count, file.duration_unit_ns, column.duration_unit_ns));
        }
      }
      offset += file.cell_count;
    }
  }
}

void clear_duration_units(const pb::InputSchema& model_schema, pb::InputSchema& schema) {
  const NameSet names = make_filled_names(model_schema);
  for (pb::ColumnProfile& profile : *schema.mutable_profiles()) {
    if (names.contains(profile.name())) profile.clear_duration_unit_ns();
  }
}

void inherit_duration_units(const pb::InputSchema& model_schema, pb::InputSchema& schema) {
  const NameSet names = make_feature_names(schema);
  for (const pb::ColumnProfile& model_profile : model_schema.profiles()) {
    if (model_profile.duration_unit_ns() == 0 || !names.contains(model_profile.name())) continue;
    find_or_add_profile(model_profile.name(), schema)
        .set_duration_unit_ns(model_profile.duration_unit_ns());
  }
}

}  // namespace spotps::data
