#include "data/text/columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <set>

#include "data/feature_keys.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

struct CaseInsensitiveLess {
  bool operator()(const std::string& left, const std::string& right) const {
    return absl::AsciiStrToLower(left) < absl::AsciiStrToLower(right);
  }
};

using NameSet = std::set<std::string, CaseInsensitiveLess>;
using NameList = google::protobuf::RepeatedPtrField<std::string>;

NameSet make_name_set(const NameList& names) { return {names.begin(), names.end()}; }

bool have_equal_names(const NameList& left, const NameList& right) {
  return std::ranges::equal(make_name_set(left), make_name_set(right), absl::EqualsIgnoreCase);
}

std::string find_default_label_column(const pb::TextLayout& layout) {
  for (const char* candidate : {"label", "click", "clicked", "target", "rating"}) {
    for (const std::string& name : layout.column_names()) {
      if (absl::EqualsIgnoreCase(name, candidate)) return name;
    }
  }
  return {};
}

Column make_criteo_column(int field) {
  if (field == 0) return {ColumnType::kLabel, 0, "label"};
  return {
      field <= kCriteoIntegerCount ? ColumnType::kCriteoInteger : ColumnType::kCriteoCategorical,
      static_cast<uint64_t>(field), get_criteo_field_name(field), static_cast<uint32_t>(field - 1)};
}

Column make_named_criteo_column(const std::string& name, bool is_label) {
  for (int field = 1; field <= kCriteoFieldCount; ++field) {
    if (absl::EqualsIgnoreCase(name, get_criteo_field_name(field)))
      return make_criteo_column(field);
  }
  return {is_label ? ColumnType::kLabel : ColumnType::kIgnored, 0, name};
}

std::vector<Column> make_criteo_columns(const pb::TextLayout& layout) {
  std::vector<Column> columns;
  if (!has_criteo_field_names(layout)) {
    for (int field = layout.has_label() ? 0 : 1; field <= kCriteoFieldCount; ++field) {
      columns.push_back(make_criteo_column(field));
    }
    return columns;
  }
  const std::string label_name = find_default_label_column(layout);
  for (const std::string& name : layout.column_names()) {
    const bool is_label =
        !name.empty() && (label_name.empty() ? columns.empty() : name == label_name);
    columns.push_back(make_named_criteo_column(name, is_label));
  }
  return columns;
}

std::vector<Column> make_csv_columns(const pb::InputSchema& schema, const pb::TextLayout& layout) {
  const NameSet ignored_names = make_name_set(schema.ignored_columns());
  const NameSet numeric_names = make_name_set(schema.numeric_columns());
  const NameSet real_names = make_name_set(schema.real_columns());
  const auto get_type = [&](const std::string& name) {
    if (name.empty() || ignored_names.contains(name)) return ColumnType::kIgnored;
    if (absl::EqualsIgnoreCase(name, schema.label_column())) return ColumnType::kLabel;
    if (numeric_names.contains(name)) return ColumnType::kNumeric;
    return real_names.contains(name) ? ColumnType::kReal : ColumnType::kCategorical;
  };
  std::vector<Column> columns;
  for (const std::string& name : layout.column_names()) {
    const auto& feature_names = schema.feature_columns();
    const uint32_t field_index =
        std::ranges::find_if(feature_names,
                             [&](const std::string& feature_name) {
                               return absl::EqualsIgnoreCase(feature_name, name);
                             }) -
        feature_names.begin();
    columns.push_back(
        {get_type(name), base::hash_bytes(absl::AsciiStrToLower(name)), name, field_index});
  }
  return columns;
}

Status make_header_error(const pb::TextLayout& layout, std::string_view problem) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{}; the first row must be the header, and its columns are {}", problem,
                    quote_text(absl::StrJoin(layout.column_names(), ", ")));
}

// Each column that an option names must exist, and no two options may name the same column.
Status check_column_options(const pb::TextLayout& layout, const NameSet& names,
                            const pb::InputSchema& schema) {
  NameSet assigned_names = {schema.label_column()};
  for (const auto& [option, columns] : {std::pair("--ignore-columns", &schema.ignored_columns()),
                                        std::pair("--numeric-columns", &schema.numeric_columns()),
                                        std::pair("--real-columns", &schema.real_columns())}) {
    for (const std::string& name : make_name_set(*columns)) {
      if (!names.contains(name)) {
        return make_header_error(
            layout, fmt::format("{} names {}, which is not a column", option, quote_text(name)));
      }
      if (!assigned_names.insert(name).second) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} names {}, which is the label or is named by another option", option,
                          quote_text(name));
      }
    }
  }
  return {};
}

Status check_label_column(const pb::TextLayout& layout, const pb::InputSchema& schema) {
  for (const Column& column : make_columns(schema, layout)) {
    if (column.type == ColumnType::kLabel) return {};
  }
  if (schema.label_column().empty()) {
    return make_header_error(layout, "found no label column; name it with --label-column");
  }
  return make_header_error(
      layout, fmt::format("the label column {} is missing", quote_text(schema.label_column())));
}

// Without every Criteo name, columns are taken by position, which a missing column would shift.
Status check_criteo_positions(const pb::TextLayout& layout) {
  const std::string label_name = find_default_label_column(layout);
  if (has_criteo_field_names(layout) || label_name.empty()) return {};
  if (layout.has_label() && layout.column_names(0) == label_name) return {};
  return make_header_error(
      layout, fmt::format("expected the label column {} first and then {} Criteo columns, or the "
                          "names I1-I13 and C1-C26; found {} columns in all",
                          quote_text(label_name), kCriteoFieldCount, layout.column_names_size()));
}

Status resolve_feature_columns(const pb::TextLayout& layout, const NameSet& names,
                               pb::InputSchema& schema) {
  if (schema.feature_columns().empty()) {
    RETURN_IF_ERROR(check_column_options(layout, names, schema));
    for (const Column& column : make_columns(schema, layout)) {
      if (column.type != ColumnType::kLabel && column.type != ColumnType::kIgnored) {
        schema.add_feature_columns(column.name);
      }
    }
  }
  if (schema.feature_columns().empty()) {
    return make_header_error(layout, "found no feature column (is --separator needed?)");
  }
  for (const std::string& name : schema.feature_columns()) {
    if (!names.contains(name)) {
      return make_header_error(layout,
                               fmt::format("the feature column {} is missing", quote_text(name)));
    }
  }
  return {};
}

}  // namespace

std::vector<Column> make_columns(const pb::InputSchema& schema, const pb::TextLayout& layout) {
  return schema.format() == pb::FORMAT_CRITEO ? make_criteo_columns(layout)
                                              : make_csv_columns(schema, layout);
}

bool is_published_criteo_order(const std::vector<Column>& columns) {
  if (columns.size() != kCriteoFieldCount + 1 || columns[0].type != ColumnType::kLabel)
    return false;
  for (uint64_t field = 1; field <= kCriteoFieldCount; ++field) {
    if (columns[field].seed != field) return false;
  }
  return true;
}

std::string get_criteo_field_name(int field) {
  return field <= kCriteoIntegerCount ? fmt::format("I{}", field)
                                      : fmt::format("C{}", field - kCriteoIntegerCount);
}

bool has_criteo_field_names(const pb::TextLayout& layout) {
  const NameSet names = make_name_set(layout.column_names());
  for (int field = 1; field <= kCriteoFieldCount; ++field) {
    if (!names.contains(get_criteo_field_name(field))) return false;
  }
  return true;
}

bool has_column_options(const pb::InputSchema& schema) {
  return !have_equal_columns(schema, pb::InputSchema());
}

bool have_equal_columns(const pb::InputSchema& left, const pb::InputSchema& right) {
  return absl::EqualsIgnoreCase(left.label_column(), right.label_column()) &&
         have_equal_names(left.ignored_columns(), right.ignored_columns()) &&
         have_equal_names(left.numeric_columns(), right.numeric_columns()) &&
         have_equal_names(left.real_columns(), right.real_columns());
}

Status resolve_columns(const pb::TextLayout& layout, pb::LabelType label_type,
                       pb::InputSchema& schema) {
  NameSet names;
  for (const std::string& name : layout.column_names()) {
    if (!name.empty() && !names.insert(name).second) {
      return make_header_error(layout, fmt::format("column {} appears twice", quote_text(name)));
    }
  }
  const bool is_csv = schema.format() == pb::FORMAT_CSV;
  if (is_csv && schema.label_column().empty())
    schema.set_label_column(find_default_label_column(layout));
  if (label_type != pb::LABEL_IGNORED) RETURN_IF_ERROR(check_label_column(layout, schema));
  return is_csv ? resolve_feature_columns(layout, names, schema) : check_criteo_positions(layout);
}

}  // namespace spotps::data
