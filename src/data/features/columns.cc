#include "data/features/columns.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include <set>

namespace spotps::data {
namespace {

constexpr std::string_view kLabelNames[] = {"label", "click", "clicked", "target", "rating"};

const NameList& get_criteo_field_names() {
  static const NameList kNames = [] {
    NameList names;
    for (int field = 1; field <= kCriteoFieldCount; ++field) {
      names.Add(get_criteo_field_name(field));
    }
    return names;
  }();
  return kNames;
}

// Finds a file's columns by name.
class ColumnTable {
 public:
  ColumnTable(const NameList& names, ColumnType initial_type) {
    for (const std::string& name : names) {
      const std::string lowercase_name = convert_to_lowercase(name);
      if (!name.empty()) indexes_.emplace(lowercase_name, columns_.size());
      columns_.push_back({name.empty() ? ColumnType::kIgnored : initial_type,
                          base::hash_bytes(lowercase_name), name});
    }
  }

  // Returns a placeholder if the file has no such column.
  Column& get_column(std::string_view name) {
    const auto entry = indexes_.find(convert_to_lowercase(name));
    return entry == indexes_.end() ? placeholder_ : columns_[entry->second];
  }

  void set_types(const NameList& names, ColumnType type) {
    for (const std::string& name : names) get_column(name).type = type;
  }

  std::vector<Column> take_columns() { return std::move(columns_); }

 private:
  std::vector<Column> columns_;
  absl::flat_hash_map<std::string, size_t> indexes_;
  Column placeholder_;
};

void assign_further_labels(const pb::InputSchema& schema, ColumnTable& table) {
  for (int index = 0; index < schema.further_label_columns_size(); ++index) {
    Column& column = table.get_column(schema.further_label_columns(index));
    column.type = ColumnType::kFurtherLabel;
    column.field_index = index + 1;
  }
}

void assign_criteo_field(int field, Column& column) {
  column.type =
      field <= kCriteoIntegerCount ? ColumnType::kCriteoInteger : ColumnType::kCriteoCategorical;
  column.seed = field;
  column.name = get_criteo_field_name(field);
  column.field_index = field - 1;
}

std::vector<Column> make_criteo_columns(const pb::InputSchema& schema,
                                        const pb::TextLayout& layout) {
  NameList names = layout.column_names();
  if (!names_every_criteo_field(names, schema)) {
    names.Clear();
    if (layout.has_label()) names.Add("label");
    names.MergeFrom(get_criteo_field_names());
  }
  ColumnTable table(names, ColumnType::kIgnored);
  const std::vector<std::string> label_names = find_label_candidates(names, schema);
  // pandas writes its index as an unnamed first column.
  table.get_column(label_names.empty() ? names[names[0].empty()] : label_names[0]).type =
      ColumnType::kLabel;
  const NameList& field_names =
      has_criteo_field_names(names) ? get_criteo_field_names() : schema.feature_columns();
  for (int field = 1; field <= kCriteoFieldCount; ++field) {
    assign_criteo_field(field, table.get_column(field_names[field - 1]));
  }
  table.get_column(schema.weight_column()).type = ColumnType::kWeight;
  assign_further_labels(schema, table);
  return table.take_columns();
}

void apply_inferred_type(const pb::InferredColumn& inferred, uint32_t reading_version,
                         Column& column) {
  column.boolean_spelling = find_boolean_spelling(inferred.true_text());
  column.buckets_fractions = inferred.buckets_fractions();
  column.has_times = reading_version >= 2 && inferred.has_times();
  column.ignores_leading_zeros = reading_version >= 2 && inferred.ignores_leading_zeros();
  column.has_numbers = reading_version >= 3 && inferred.has_numbers();
  column.ignores_partition_zeros = column.has_numbers && !inferred.has_padded_numbers();
  if (inferred.mantissa_bit_count() == 0) return;
  column.type = ColumnType::kNumeric;
  column.is_inferred = true;
  column.bucket_shift =
      kMantissaBitCount - std::min<uint32_t>(inferred.mantissa_bit_count(), kMantissaBitCount);
}

std::vector<Column> make_csv_columns(const pb::InputSchema& schema, const NameList& names) {
  // Version 0 does not record the columns that only later files have.
  ColumnTable table(
      names, schema.reading_version() == 0 ? ColumnType::kCategorical : ColumnType::kIgnored);
  table.set_types(schema.feature_columns(), ColumnType::kCategorical);
  table.set_types(schema.optional_columns(), ColumnType::kCategorical);
  for (const auto& [name, index] : map_field_indexes(schema))
    table.get_column(name).field_index = index;
  table.set_types(schema.real_columns(), ColumnType::kReal);
  table.set_types(schema.numeric_columns(), ColumnType::kNumeric);
  for (const pb::InferredColumn& inferred : schema.inferred_columns()) {
    apply_inferred_type(inferred, schema.reading_version(), table.get_column(inferred.name()));
  }
  for (const pb::ColumnProfile& profile : schema.profiles()) {
    Column& column = table.get_column(profile.name());
    column.has_large_floats = schema.reading_version() >= 3 && profile.has_large_floats();
    column.has_float_texts = profile.has_float_texts();
    column.integer_bit_count = profile.integer_bit_count();
    column.duration_unit_ns = profile.duration_unit_ns();
    column.unused_separators = profile.unused_separators();
  }
  for (const std::string& name : schema.list_columns()) {
    Column& column = table.get_column(name);
    column.is_list = true;
    column.splits_numpy_arrays = schema.reading_version() >= 3;
  }
  for (const pb::ListRule& rule : schema.list_rules()) {
    Column& column = table.get_column(rule.name());
    column.max_length = rule.max_length();
    column.is_mean = rule.is_mean();
  }
  for (const pb::ColumnTable& shared : schema.column_tables()) {
    Column& column = table.get_column(shared.name());
    column.table = convert_to_lowercase(shared.table());
    column.seed = base::hash_bytes(column.table);
  }
  table.get_column(schema.weight_column()).type = ColumnType::kWeight;
  table.set_types(schema.ignored_columns(), ColumnType::kIgnored);
  table.set_types(schema.unused_columns(), ColumnType::kIgnored);
  // Before the schema is resolved, the preferred candidate stands for the label.
  const std::vector<std::string> label_names = find_label_candidates(names, schema);
  if (!label_names.empty() &&
      (!schema.label_column().empty() || schema.feature_columns().empty())) {
    table.get_column(label_names[0]).type = ColumnType::kLabel;
  }
  assign_further_labels(schema, table);
  std::vector<Column> columns = table.take_columns();
  for (Column& column : columns) column.is_scalar = !column.is_list && schema.has_explicit_lists();
  return columns;
}

}  // namespace

std::vector<Column> make_columns(const pb::InputSchema& schema, const pb::TextLayout& layout) {
  return schema.format() == pb::FORMAT_CSV ? make_csv_columns(schema, layout.column_names())
                                           : make_criteo_columns(schema, layout);
}

std::vector<Column> make_feature_columns(const pb::InputSchema& schema) {
  if (schema.format() == pb::FORMAT_LIBSVM) return {};
  pb::TextLayout layout;
  *layout.mutable_column_names() = schema.feature_columns();
  layout.mutable_column_names()->MergeFrom(schema.optional_columns());
  return make_columns(schema, layout);
}

std::vector<std::string> list_field_names(const pb::InputSchema& schema) {
  if (schema.format() == pb::FORMAT_LIBSVM) return {};
  std::vector<std::string> names;
  NameSet distinct_names;
  const auto add_name = [&](const std::string& name) {
    if (distinct_names.insert(name)) names.push_back(name);
  };
  if (schema.format() != pb::FORMAT_CSV) absl::c_for_each(get_criteo_field_names(), add_name);
  absl::c_for_each(schema.inherited_fields(), add_name);
  if (schema.format() == pb::FORMAT_CSV) {
    absl::c_for_each(schema.feature_columns(), add_name);
    absl::c_for_each(schema.optional_columns(), add_name);
  }
  for (const pb::ColumnCross& cross : schema.crosses()) add_name(describe_cross(cross));
  return names;
}

std::set<std::string> list_feature_fields(const pb::InputSchema& schema) {
  std::set<std::string> names;
  for (const Column& column : make_feature_columns(schema)) {
    if (column.is_feature()) names.insert(convert_to_lowercase(column.name));
  }
  for (const pb::ColumnCross& cross : schema.crosses()) names.insert(describe_cross(cross));
  return names;
}

absl::flat_hash_map<std::string, uint32_t> map_field_indexes(const pb::InputSchema& schema) {
  absl::flat_hash_map<std::string, uint32_t> indexes;
  for (const std::string& name : list_field_names(schema)) {
    indexes.emplace(convert_to_lowercase(name), indexes.size());
  }
  return indexes;
}

std::string describe_cross(const pb::ColumnCross& cross) {
  std::set<std::string> names;
  for (const std::string& name : cross.columns()) names.insert(convert_to_lowercase(name));
  return absl::StrJoin(names, ",");
}

NameSet get_typed_names(const pb::InputSchema& schema) {
  NameSet names(schema.categorical_columns());
  names.insert_all(schema.numeric_columns());
  names.insert_all(schema.real_columns());
  names.insert_all(schema.list_columns());
  return names;
}

NameSet get_ignored_names(const pb::InputSchema& schema) {
  NameSet names(schema.ignored_columns());
  names.insert_all(schema.unused_columns());
  return names;
}

NameSet get_recorded_names(const pb::InputSchema& schema) {
  NameSet names = get_ignored_names(schema);
  for (const std::string& name : list_field_names(schema)) names.insert(name);
  for (const std::string& name : list_label_columns(schema)) names.insert(name);
  names.insert(schema.weight_column());
  return names;
}

void freeze_field_indexes(pb::InputSchema& schema) {
  const std::vector<std::string> field_names = list_field_names(schema);
  schema.mutable_inherited_fields()->Assign(field_names.begin(), field_names.end());
}

char get_list_separator(const pb::InputSchema& schema) {
  return schema.list_separator().empty() ? '|' : schema.list_separator().front();
}

bool is_published_criteo_order(const std::vector<Column>& columns) {
  if (columns.size() != kCriteoFieldCount + 1 || columns[0].type != ColumnType::kLabel)
    return false;
  for (uint64_t field = 1; field <= kCriteoFieldCount; ++field) {
    if (columns[field].seed != field || !columns[field].is_feature()) return false;
  }
  return true;
}

std::string get_criteo_field_name(int field) {
  return field <= kCriteoIntegerCount ? fmt::format("I{}", field)
                                      : fmt::format("C{}", field - kCriteoIntegerCount);
}

bool has_criteo_field_names(const NameList& names) {
  return NameSet(names).contains_all(get_criteo_field_names());
}

bool names_every_criteo_field(const NameList& names, const pb::InputSchema& schema) {
  return has_criteo_field_names(names) || (schema.feature_columns_size() == kCriteoFieldCount &&
                                           NameSet(names).contains_all(schema.feature_columns()));
}

std::vector<std::string> find_label_candidates(const NameList& names,
                                               const pb::InputSchema& schema) {
  std::vector<std::string> candidates;
  const auto add_matches = [&](std::string_view label_name) {
    for (const std::string& name : names) {
      if (equals_ignoring_case(name, label_name)) candidates.push_back(name);
    }
  };
  if (!get_label_name(schema).empty()) add_matches(get_label_name(schema));
  if (candidates.empty() && schema.label_column().empty())
    absl::c_for_each(kLabelNames, add_matches);
  return candidates;
}

bool may_name_same_label(std::string_view name, std::string_view other_name) {
  const auto is_generic = [](std::string_view text) {
    return text.empty() || equals_ignoring_case(text, "label");
  };
  return equals_ignoring_case(name, other_name) || is_generic(name) || is_generic(other_name) ||
         (is_customary_label_name(name) && is_customary_label_name(other_name));
}

bool is_customary_label_name(std::string_view name) {
  return absl::c_linear_search(kLabelNames, convert_to_lowercase(name));
}

}  // namespace spotps::data
