#include "cli/schema_file.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>
#include <google/protobuf/stubs/common.h>
#include <yaml-cpp/yaml.h>

#include <cstring>
#include <fstream>
#include <map>
#include <sstream>

#include "cli/yaml_document.h"
#include "data/features/columns.h"
#include "data/text/tokens.h"

namespace spotps::cli {
namespace {

using data::ColumnType;
using data::NameList;
using data::NameSet;

template <typename Value>
using Choices = std::vector<std::pair<std::string_view, Value>>;

const Choices<pb::InputFormat> kFormats = {
    {"csv", pb::FORMAT_CSV}, {"criteo", pb::FORMAT_CRITEO}, {"libsvm", pb::FORMAT_LIBSVM}};
const Choices<pb::Quoting> kQuotings = {{"double", pb::QUOTING_DOUBLE},
                                        {"backslash", pb::QUOTING_BACKSLASH},
                                        {"r", pb::QUOTING_R},
                                        {"none", pb::QUOTING_NONE}};
const Choices<pb::SampledQuotes> kSampledQuotes = {{"unknown", pb::QUOTES_UNKNOWN},
                                                   {"literal", pb::QUOTES_LITERAL},
                                                   {"enclosing", pb::QUOTES_ENCLOSING},
                                                   {"backslash", pb::QUOTES_BACKSLASH},
                                                   {"double", pb::QUOTES_DOUBLE}};
const Choices<ColumnType> kValueTypes = {{"categorical", ColumnType::kCategorical},
                                         {"numeric", ColumnType::kNumeric},
                                         {"real", ColumnType::kReal}};
const Choices<bool> kBooleans = {{"true", true}, {"false", false}};
const Choices<bool> kPoolings = {{"sum", false}, {"mean", true}};
const Choices<uint32_t> kDurationUnits = {
    {"s", 1'000'000'000}, {"ms", 1'000'000}, {"us", 1000}, {"ns", 1}};

// Bounds the padded tensors of a unit.
constexpr int kMaxSequenceLength = 1 << 16;

// A rule by which a categorical column's cells are normalized.
struct CategoryRule {
  const char* key;
  bool (pb::InferredColumn::*is_set)() const;
  void (pb::InferredColumn::*set_value)(bool);
};

constexpr CategoryRule kCategoryRules[] = {
    {"buckets_fractions", &pb::InferredColumn::buckets_fractions,
     &pb::InferredColumn::set_buckets_fractions},
    {"drops_na", &pb::InferredColumn::has_numbers, &pb::InferredColumn::set_has_numbers},
    {"keeps_partition_zeros", &pb::InferredColumn::has_padded_numbers,
     &pb::InferredColumn::set_has_padded_numbers},
    {"drops_leading_zeros", &pb::InferredColumn::ignores_leading_zeros,
     &pb::InferredColumn::set_ignores_leading_zeros},
    {"normalizes_times", &pb::InferredColumn::has_times, &pb::InferredColumn::set_has_times}};

// YAML text is Unicode, so a name in another encoding is written as !!binary.
void emit_name(YAML::Emitter& out, const std::string& name) {
  if (google::protobuf::internal::IsStructurallyValidUTF8(name)) {
    out << name;
  } else {
    out << YAML::Binary(reinterpret_cast<const unsigned char*>(name.data()), name.size());
  }
}

void emit_names(YAML::Emitter& out, const NameList& names) {
  out << YAML::Flow << YAML::BeginSeq;
  for (const std::string& name : names) emit_name(out, name);
  out << YAML::EndSeq;
}

// Emits nothing for a value that is no choice.
template <typename Value>
void emit_choice(YAML::Emitter& out, const char* key, const Choices<Value>& choices, Value value) {
  for (const auto& [name, choice] : choices) {
    if (choice == value) out << key << std::string(name);
  }
}

void emit_dialect(YAML::Emitter& out, const pb::InputSchema& schema) {
  out << "dialect" << YAML::Flow << YAML::BeginMap;
  for (const auto& [key, text] : {std::pair("separator", schema.separator()),
                                  std::pair("decimal_separator", schema.decimal_separator()),
                                  std::pair("list_separator", schema.list_separator())}) {
    if (!text.empty()) out << key << YAML::DoubleQuoted << text;
  }
  emit_choice(out, "quoting", kQuotings, schema.quoting());
  if (schema.quoting() == pb::QUOTING_DETECT) {
    emit_choice(out, "sampled_quotes", kSampledQuotes, schema.sampled_quotes());
  }
  if (schema.multiline_rows()) out << "multiline_rows" << true;
  if (!schema.headerless_columns().empty()) {
    emit_names(out << "column_names", schema.headerless_columns());
  }
  out << YAML::EndMap;
}

void emit_column(YAML::Emitter& out, const data::Column& column, const pb::InferredColumn& inferred,
                 bool is_optional) {
  emit_name(out, column.name);
  out << YAML::Flow << YAML::BeginMap;
  if (column.is_list) out << "type" << std::string(column.max_length > 0 ? "sequence" : "list");
  if (!column.is_list || column.type != ColumnType::kCategorical) {
    emit_choice(out, column.is_list ? "elements" : "type", kValueTypes, column.type);
  }
  if (!column.table.empty()) emit_name(out << "table", column.table);
  if (column.max_length > 0) out << "max_length" << column.max_length;
  if (column.is_mean) emit_choice(out, "pooling", kPoolings, true);
  if (column.is_inferred) out << "mantissa_bits" << inferred.mantissa_bit_count();
  if (column.type == ColumnType::kCategorical) {
    if (!inferred.true_text().empty()) {
      out << "true_text" << YAML::DoubleQuoted << inferred.true_text();
    }
    for (const CategoryRule& rule : kCategoryRules) {
      if ((inferred.*rule.is_set)()) out << rule.key << true;
    }
    if (column.has_large_floats) out << "float32" << true;
  }
  emit_choice(out, "duration_unit", kDurationUnits, column.duration_unit_ns);
  if (is_optional) out << "optional" << true;
  out << YAML::EndMap;
}

void emit_columns(YAML::Emitter& out, const pb::InputSchema& schema) {
  std::map<std::string, pb::InferredColumn> inferred_columns;
  for (const pb::InferredColumn& column : schema.inferred_columns()) {
    inferred_columns[data::convert_to_lowercase(column.name())] = column;
  }
  const NameSet optional_names(schema.optional_columns());
  NameSet printed_names(schema.further_label_columns());
  printed_names.insert(schema.label_column());
  printed_names.insert(schema.weight_column());
  out << "columns" << YAML::BeginMap;
  for (const data::Column& column : data::make_feature_columns(schema)) {
    if (!column.is_feature() || !printed_names.insert(column.name)) continue;
    emit_column(out, column, inferred_columns[data::convert_to_lowercase(column.name)],
                optional_names.contains(column.name));
  }
  for (const NameList* names : {&schema.ignored_columns(), &schema.unused_columns()}) {
    for (const std::string& name : *names) {
      if (!printed_names.insert(name)) continue;
      emit_name(out, name);
      out << YAML::Flow << YAML::BeginMap << "type" << std::string("passthrough") << YAML::EndMap;
    }
  }
  out << YAML::EndMap;
}

// A node, and the key that it is the value of, which has a line even if the value is empty.
struct Entry {
  std::string key;
  YAML::Node key_node;
  YAML::Node value;
};

class SchemaParser {
 public:
  explicit SchemaParser(std::string path) : path_(std::move(path)) {}

  Result<pb::InputSchema> parse_document(const YAML::Node& root) {
    const Entry document = {"the schema", root, root};
    // Columns are checked against the labels, and crosses against the columns.
    RETURN_IF_ERROR(visit_entries(document, {"format", "labels", "weight", "columns"},
                                  [&](const Entry& entry) { return parse_section(entry); }));
    if (schema_.format() == pb::FORMAT_DETECT) schema_.set_format(pb::FORMAT_CSV);
    if (schema_.format() == pb::FORMAT_CSV &&
        (schema_.label_column().empty() || schema_.feature_columns().empty())) {
      return make_line_error(document, "expected labels, and columns with a required feature");
    }
    schema_.set_is_declared(true);
    return schema_;
  }

 private:
  Status make_line_error(const Entry& entry, std::string_view problem) const {
    const YAML::Mark mark = (entry.value.IsScalar() ? entry.value : entry.key_node).Mark();
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path_, std::max(mark.line, 0) + 1,
                      problem);
  }

  Status make_value_error(const Entry& entry, std::string_view expectation) const {
    YAML::Emitter out;
    out.SetMapFormat(YAML::Flow);
    out.SetSeqFormat(YAML::Flow);
    out << entry.value;
    const std::string text = entry.value.IsScalar() ? entry.value.Scalar() : out.c_str();
    return make_line_error(
        entry, fmt::format("{} is {}; {}", entry.key, data::quote_text(text), expectation));
  }

  Status make_key_error(const Entry& entry, std::string_view expected_keys) const {
    return make_line_error({entry.key, entry.key_node, entry.key_node},
                           fmt::format("the key {} does not apply here; expected {}",
                                       data::quote_text(entry.key), expected_keys));
  }

  Result<std::string> parse_text(const Entry& entry) const {
    if (!entry.value.IsScalar()) return make_value_error(entry, "expected text");
    if (entry.value.Tag() != "tag:yaml.org,2002:binary") return entry.value.Scalar();
    const std::vector<unsigned char> bytes = YAML::DecodeBase64(entry.value.Scalar());
    return std::string(bytes.begin(), bytes.end());
  }

  template <typename Value>
  Result<Value> parse_choice(const Entry& entry, const Choices<Value>& choices) const {
    std::vector<std::string_view> names;
    for (const auto& [name, value] : choices) {
      if (entry.value.IsScalar() && entry.value.Scalar() == name) return value;
      names.push_back(name);
    }
    return make_value_error(entry, fmt::format("expected one of {}", fmt::join(names, ", ")));
  }

  Result<int> parse_count(const Entry& entry, int max_count) const {
    int count = 0;
    if (absl::SimpleAtoi(entry.value.Scalar(), &count) && count >= 1 && count <= max_count)
      return count;
    return make_value_error(entry, fmt::format("expected an integer in [1, {}]", max_count));
  }

  // Visits the entries of a mapping: those with first_keys in that order, and then the others.
  Status visit_entries(const Entry& parent, std::initializer_list<std::string_view> first_keys,
                       absl::FunctionRef<Status(const Entry&)> visit) const {
    if (!parent.value.IsMap()) return make_value_error(parent, "expected a mapping");
    std::multimap<ptrdiff_t, Entry> entries;
    NameSet keys;
    for (const auto& pair : parent.value) {
      const Entry key_entry = {"a key", pair.first, pair.first};
      ASSIGN_OR_RETURN(std::string key, parse_text(key_entry));
      if (key.empty() || !keys.insert(key)) {
        return make_value_error(key_entry, "expected distinct keys that are not empty");
      }
      entries.emplace(std::ranges::find(first_keys, key) - first_keys.begin(),
                      Entry{key, pair.first, pair.second});
    }
    for (const auto& [rank, entry] : entries) RETURN_IF_ERROR(visit(entry));
    return {};
  }

  Result<NameList> parse_names(const Entry& entry) const {
    if (!entry.value.IsSequence() || entry.value.size() == 0) {
      return make_value_error(entry, "expected a list of names, such as [a, b]");
    }
    NameList names;
    for (const YAML::Node& node : entry.value) {
      ASSIGN_OR_RETURN(*names.Add(), parse_text({entry.key, entry.key_node, node}));
    }
    return names;
  }

  Status parse_section(const Entry& entry) {
    if (entry.key == "format") {
      ASSIGN_OR_RETURN(const pb::InputFormat format, parse_choice(entry, kFormats));
      schema_.set_format(format);
    } else if (entry.key == "labels") {
      ASSIGN_OR_RETURN(const NameList names, parse_names(entry));
      schema_.set_label_column(names[0]);
      schema_.mutable_further_label_columns()->Assign(names.begin() + 1, names.end());
      if (const Status status = data::validate_label_columns(schema_); !status.ok())
        return make_line_error(entry, status.message());
    } else if (entry.key == "weight") {
      ASSIGN_OR_RETURN(*schema_.mutable_weight_column(), parse_text(entry));
    } else if (entry.key == "dialect") {
      return visit_entries(entry, {},
                           [&](const Entry& setting) { return parse_dialect_setting(setting); });
    } else if (entry.key == "columns") {
      if (schema_.format() != pb::FORMAT_DETECT && schema_.format() != pb::FORMAT_CSV) {
        return make_line_error(entry, "columns requires format: csv");
      }
      return visit_entries(entry, {}, [&](const Entry& column) { return parse_column(column); });
    } else if (entry.key == "crosses") {
      return parse_crosses(entry);
    } else {
      return make_key_error(entry, "format, labels, weight, dialect, columns or crosses");
    }
    return {};
  }

  Status parse_character(const Entry& entry, std::string& character) const {
    ASSIGN_OR_RETURN(character, parse_text(entry));
    if (character.size() == 1 && character.find_first_of("\"\r\n") != 0) return {};
    return make_value_error(entry, "expected one character other than a quote or a line end");
  }

  Status parse_dialect_setting(const Entry& entry) {
    if (entry.key == "separator") return parse_character(entry, *schema_.mutable_separator());
    if (entry.key == "list_separator") {
      return parse_character(entry, *schema_.mutable_list_separator());
    }
    if (entry.key == "decimal_separator") {
      ASSIGN_OR_RETURN(*schema_.mutable_decimal_separator(),
                       parse_choice<std::string>(entry, {{".", "."}, {",", ","}}));
    } else if (entry.key == "quoting") {
      ASSIGN_OR_RETURN(const pb::Quoting quoting, parse_choice(entry, kQuotings));
      schema_.set_quoting(quoting);
    } else if (entry.key == "sampled_quotes") {
      ASSIGN_OR_RETURN(const pb::SampledQuotes quotes, parse_choice(entry, kSampledQuotes));
      schema_.set_sampled_quotes(quotes);
    } else if (entry.key == "multiline_rows") {
      ASSIGN_OR_RETURN(const bool is_multiline, parse_choice(entry, kBooleans));
      schema_.set_multiline_rows(is_multiline);
    } else if (entry.key == "column_names") {
      ASSIGN_OR_RETURN(*schema_.mutable_headerless_columns(), parse_names(entry));
    } else {
      return make_key_error(entry,
                            "separator, decimal_separator, list_separator, quoting, "
                            "sampled_quotes, multiline_rows or column_names");
    }
    return {};
  }

  // One column, while its attributes are read.
  struct DeclaredColumn {
    ColumnType type = ColumnType::kCategorical;
    bool is_list = false;
    bool is_sequence = false;
    bool is_optional = false;
    std::string table;
    pb::InferredColumn inferred;
    pb::ColumnProfile profile;
    pb::ListRule list_rule;
  };

  Status parse_column_type(const Entry& entry, DeclaredColumn& column) const {
    Choices<ColumnType> types = kValueTypes;
    types.insert(types.end(), {{"list", ColumnType::kCategorical},
                               {"sequence", ColumnType::kCategorical},
                               {"passthrough", ColumnType::kIgnored}});
    ASSIGN_OR_RETURN(column.type, parse_choice(entry, types));
    column.is_sequence = entry.value.Scalar() == "sequence";
    column.is_list = column.is_sequence || entry.value.Scalar() == "list";
    return {};
  }

  Status parse_category_attribute(const Entry& entry, DeclaredColumn& column) const {
    std::vector<std::string_view> keys;
    for (const CategoryRule& rule : kCategoryRules) {
      keys.emplace_back(rule.key);
      if (entry.key != rule.key) continue;
      ASSIGN_OR_RETURN(const bool is_set, parse_choice(entry, kBooleans));
      (column.inferred.*rule.set_value)(is_set);
      return {};
    }
    if (entry.key == "table") {
      ASSIGN_OR_RETURN(column.table, parse_text(entry));
      return column.table.empty() ? make_value_error(entry, "expected a name") : Status();
    }
    if (entry.key == "float32") {
      ASSIGN_OR_RETURN(const bool has_floats, parse_choice(entry, kBooleans));
      column.profile.set_has_large_floats(has_floats);
      return {};
    }
    if (entry.key != "true_text") {
      return make_key_error(
          entry, fmt::format("{}optional, table, duration_unit, true_text, float32, {}",
                             column.is_list ? "elements, pooling, " : "", fmt::join(keys, ", ")));
    }
    ASSIGN_OR_RETURN(const std::string text, parse_text(entry));
    const data::BooleanSpelling* spelling = data::find_boolean_spelling(text);
    if (spelling == nullptr || spelling->true_text != text) {
      return make_value_error(entry, "expected one of 1, true, t, yes, y");
    }
    column.inferred.set_true_text(text);
    return {};
  }

  Status parse_attribute(const Entry& entry, DeclaredColumn& column) const {
    if (entry.key == "type") return parse_column_type(entry, column);
    if (column.type == ColumnType::kIgnored) return make_key_error(entry, "only type");
    if (entry.key == "optional") {
      ASSIGN_OR_RETURN(column.is_optional, parse_choice(entry, kBooleans));
    } else if (entry.key == "duration_unit") {
      ASSIGN_OR_RETURN(const uint32_t unit_ns, parse_choice(entry, kDurationUnits));
      column.profile.set_duration_unit_ns(unit_ns);
    } else if (entry.key == "elements" && column.is_list) {
      ASSIGN_OR_RETURN(column.type, parse_choice(entry, kValueTypes));
    } else if (entry.key == "pooling" && column.is_list) {
      ASSIGN_OR_RETURN(const bool is_mean, parse_choice(entry, kPoolings));
      if (is_mean && column.type == ColumnType::kReal)
        return make_value_error(entry, "with elements: real, expected sum");
      column.list_rule.set_is_mean(is_mean);
    } else if (entry.key == "max_length") {
      if (!column.is_sequence) return make_value_error(entry, "it requires type: sequence");
      ASSIGN_OR_RETURN(const int max_length, parse_count(entry, kMaxSequenceLength));
      column.list_rule.set_max_length(max_length);
    } else if (column.type == ColumnType::kCategorical) {
      return parse_category_attribute(entry, column);
    } else if (entry.key == "mantissa_bits" && column.type == ColumnType::kNumeric) {
      ASSIGN_OR_RETURN(const int bit_count, parse_count(entry, data::kMantissaBitCount));
      column.inferred.set_mantissa_bit_count(bit_count);
    } else {
      return make_key_error(entry, "optional, duration_unit or, if numeric, mantissa_bits");
    }
    return {};
  }

  Status parse_column(const Entry& entry) {
    const std::string& name = entry.key;
    if (data::equals_ignoring_case(name, schema_.label_column()) ||
        NameSet(schema_.further_label_columns()).contains(name) ||
        data::equals_ignoring_case(name, schema_.weight_column())) {
      return make_line_error(
          entry, fmt::format("column {} is also the label or the weight", data::quote_text(name)));
    }
    if (!entry.value.IsMap() || !entry.value["type"]) {
      return make_value_error(entry, "expected a type, as in {type: categorical}");
    }
    DeclaredColumn column;
    RETURN_IF_ERROR(visit_entries(entry, {"type", "elements"}, [&](const Entry& attribute) {
      return parse_attribute(attribute, column);
    }));
    if (column.is_sequence && column.list_rule.max_length() == 0)
      return make_value_error(entry, "a sequence requires max_length");
    add_column(name, std::move(column));
    return {};
  }

  void add_column(const std::string& name, DeclaredColumn column) {
    if (column.type == ColumnType::kIgnored) return schema_.add_unused_columns(name);
    *(column.is_optional ? schema_.add_optional_columns() : schema_.add_feature_columns()) = name;
    feature_names_.insert(name);
    if (!column.table.empty()) {
      pb::ColumnTable& shared = *schema_.add_column_tables();
      shared.set_name(name);
      shared.set_table(column.table);
    }
    if (column.is_list) schema_.add_list_columns(name);
    if (column.list_rule.ByteSizeLong() > 0) {
      column.list_rule.set_name(name);
      *schema_.add_list_rules() = std::move(column.list_rule);
    }
    if (column.type == ColumnType::kReal) schema_.add_real_columns(name);
    if (column.inferred.ByteSizeLong() > 0) {
      column.inferred.set_name(name);
      *schema_.add_inferred_columns() = std::move(column.inferred);
    } else if (column.type == ColumnType::kNumeric) {
      schema_.add_numeric_columns(name);
    }
    if (column.profile.ByteSizeLong() == 0) return;
    column.profile.set_name(name);
    *schema_.add_profiles() = std::move(column.profile);
  }

  Status parse_crosses(const Entry& entry) {
    if (!entry.value.IsSequence()) return make_value_error(entry, "expected a list of lists");
    for (const YAML::Node& node : entry.value) {
      const Entry cross = {"a cross", node, node};
      ASSIGN_OR_RETURN(NameList names, parse_names(cross));
      NameSet distinct_names;
      const auto is_valid = [&](const std::string& name) {
        return distinct_names.insert(name) &&
               (schema_.format() == pb::FORMAT_CRITEO || feature_names_.contains(name));
      };
      if (names.size() < 2 || !std::ranges::all_of(names, is_valid)) {
        return make_value_error(cross, "expected two or more different feature columns");
      }
      *schema_.add_crosses()->mutable_columns() = std::move(names);
    }
    return {};
  }

  std::string path_;
  pb::InputSchema schema_;
  NameSet feature_names_;
};

}  // namespace

std::string format_schema(const pb::InputSchema& schema) {
  YAML::Emitter out;
  out << YAML::BeginMap;
  emit_choice(out, "format", kFormats, schema.format());
  if (!schema.label_column().empty()) {
    NameList names;
    *names.Add() = schema.label_column();
    names.MergeFrom(schema.further_label_columns());
    emit_names(out << "labels", names);
  }
  if (!schema.weight_column().empty()) emit_name(out << "weight", schema.weight_column());
  if (schema.format() != pb::FORMAT_LIBSVM) emit_dialect(out, schema);
  if (schema.format() == pb::FORMAT_CSV) emit_columns(out, schema);
  if (!schema.crosses().empty()) {
    out << "crosses" << YAML::BeginSeq;
    for (const pb::ColumnCross& cross : schema.crosses()) emit_names(out, cross.columns());
    out << YAML::EndSeq;
  }
  out << YAML::EndMap;
  return fmt::format("{}\n", out.c_str());
}

Result<pb::InputSchema> read_schema_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::ostringstream text;
  file.peek();  // A directory opens, and fails only here.
  if (file.fail()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read {}: {}", path,
                      std::strerror(errno));
  }
  text << file.rdbuf();
  try {
    ASSIGN_OR_RETURN(const YAML::Node document, parse_yaml_document(path, text.str()));
    return SchemaParser(path).parse_document(document);
  } catch (const YAML::Exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid YAML at column {}: {}", path,
                      error.mark.line + 1, error.mark.column + 1, error.msg);
  }
}

}  // namespace spotps::cli
