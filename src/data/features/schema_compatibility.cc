#include "data/features/schema_compatibility.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "data/features/converted_roles.h"
#include "data/features/declared_columns.h"
#include "data/features/duration_units.h"
#include "data/features/feature_encoder.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

std::string get_format_name(pb::InputFormat format) {
  return absl::AsciiStrToLower(absl::StripPrefix(pb::InputFormat_Name(format), "FORMAT_"));
}

// Whether format determines keys. Binary and Parquet files hold the keys of a text format.
bool is_text_format(pb::InputFormat format) {
  return format == pb::FORMAT_CRITEO || format == pb::FORMAT_LIBSVM || format == pb::FORMAT_CSV;
}

std::set<std::string> get_lowercase_names(const NameList& names) {
  std::set<std::string> lowercase_names;
  for (const std::string& name : names) lowercase_names.insert(convert_to_lowercase(name));
  return lowercase_names;
}

std::set<std::string> describe_crosses(const pb::InputSchema& schema) {
  std::set<std::string> crosses;
  for (const pb::ColumnCross& cross : schema.crosses()) crosses.insert(describe_cross(cross));
  return crosses;
}

// Equal descriptions mean equal keys, except for the spelling of booleans.
std::string describe_type(const Column& column) {
  std::string text = column.is_feature() ? "categorical" : "not a feature";
  if (column.type == ColumnType::kReal) text = "real";
  if (column.type == ColumnType::kNumeric) text = "numeric";
  if (column.bucket_shift != kBucketShift) {
    text += fmt::format(" with {} mantissa bits", kMantissaBitCount - column.bucket_shift);
  }
  if (column.is_list) text += " list";
  if (column.max_length > 0) text += fmt::format(" with max_length {}", column.max_length);
  if (column.is_mean) text += " with mean pooling";
  return column.table.empty() ? text : text + " of table " + quote_text(column.table);
}

// Returns each option's values; none if it is unset.
std::map<std::string, std::set<std::string>> describe_options(const pb::InputSchema& schema) {
  const auto describe_rate = [](double rate) { return rate == 0 ? "" : fmt::to_string(rate); };
  std::map<std::string, std::set<std::string>> options = {
      {"--format", {is_text_format(schema.format()) ? get_format_name(schema.format()) : ""}},
      {"--columns", {convert_to_lowercase(absl::StrJoin(schema.headerless_columns(), ","))}},
      {"--label-column", {convert_to_lowercase(join_label_columns(schema))}},
      {"--weight-column", {convert_to_lowercase(schema.weight_column())}},
      {"--negative-sampling-rate", {describe_rate(schema.negative_sampling_rate())}},
      {"--validation-negative-sampling-rate",
       {describe_rate(schema.validation_negative_sampling_rate())}},
      {"--feature-columns", get_lowercase_names(schema.selected_columns())},
      {"--ignore-columns", get_lowercase_names(schema.ignored_columns())},
      {"--categorical-columns", get_lowercase_names(schema.categorical_columns())},
      {"--numeric-columns", get_lowercase_names(schema.numeric_columns())},
      {"--real-columns", get_lowercase_names(schema.real_columns())},
      {"--list-columns", get_lowercase_names(schema.list_columns())},
      {"--list-separator", {schema.list_separator()}},
      {"--cross", describe_crosses(schema)},
      {"--separator", {schema.separator()}},
      {"--decimal-separator", {schema.decimal_separator()}},
      {"--quoting", {schema.quoting() ? pb::Quoting_Name(schema.quoting()) : ""}},
      {"--multiline-rows", {schema.multiline_rows() ? "true" : ""}}};
  for (auto& [option, values] : options) values.erase("");
  return options;
}

Status make_option_error(std::string_view option, const std::set<std::string>& old_values,
                         const std::set<std::string>& new_values) {
  const auto describe = [](const std::set<std::string>& values) {
    return values.empty() ? "unset" : quote_text(absl::StrJoin(values, " "));
  };
  return make_error(ErrorCode::kInvalidArgument, "{} was {} and is now {}", option,
                    describe(old_values), describe(new_values));
}

// Removes the options that do not affect the contents of a converted file's rows.
pb::InputSchema remove_syntax_options(pb::InputSchema schema) {
  schema.clear_separator();
  schema.clear_quoting();
  schema.clear_multiline_rows();
  schema.clear_headerless_columns();
  schema.clear_validation_negative_sampling_rate();
  return schema;
}

Status validate_options(const pb::InputSchema& schema) {
  for (const auto& [option, text] : {std::pair("--separator", schema.separator()),
                                     std::pair("--list-separator", schema.list_separator())}) {
    if (text.size() <= 1 && text.find_first_of("\"\r\n") == std::string::npos) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is {}; expected one character other than a quote or a line end", option,
                      quote_text(text));
  }
  for (const pb::ColumnCross& cross : schema.crosses()) {
    const int name_count = get_lowercase_names(cross.columns()).size();
    if (name_count >= 2 && name_count == cross.columns_size()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "--cross is {}; expected two or more different columns",
                      quote_text(absl::StrJoin(cross.columns(), ",")));
  }
  return {};
}

// Returns the model's feature columns that given_schema's --feature-columns omits.
NameList list_unselected_columns(const pb::InputSchema& model_schema,
                                 const pb::InputSchema& given_schema) {
  NameList names;
  const NameList selection = list_selected_columns(given_schema);
  if (selection.empty() || model_schema.format() != pb::FORMAT_CSV) return names;
  const NameSet selected_names(selection);
  for (const Column& column : make_feature_columns(model_schema)) {
    if (!selected_names.contains(column.name) &&
        !equals_ignoring_case(column.name, given_schema.weight_column())) {
      *names.Add() = column.name;
    }
  }
  return names;
}

// Returns the part of a model's schema that determines the keys of the columns that given_schema
// keeps as features.
pb::InputSchema get_warm_start_schema(const pb::InputSchema& model_schema,
                                      const pb::InputSchema& given_schema) {
  NameSet dropped_names(given_schema.ignored_columns());
  dropped_names.insert_all(given_schema.unused_columns());
  dropped_names.insert(given_schema.label_column());
  dropped_names.insert_all(given_schema.further_label_columns());
  dropped_names.insert(given_schema.weight_column());
  const auto is_dropped = [&](const std::string& name) { return dropped_names.contains(name); };
  pb::InputSchema schema = model_schema;
  freeze_field_indexes(schema);
  for (NameList* names : {schema.mutable_feature_columns(), schema.mutable_optional_columns(),
                          schema.mutable_categorical_columns(), schema.mutable_numeric_columns(),
                          schema.mutable_real_columns(), schema.mutable_list_columns()}) {
    remove_elements(*names, is_dropped);
  }
  const auto has_dropped_name = [&](const auto& column) { return is_dropped(column.name()); };
  remove_elements(*schema.mutable_inferred_columns(), has_dropped_name);
  remove_elements(*schema.mutable_alphabets(), has_dropped_name);
  remove_elements(*schema.mutable_column_tables(), has_dropped_name);
  remove_elements(*schema.mutable_list_rules(), has_dropped_name);
  remove_elements(*schema.mutable_profiles(), has_dropped_name);
  remove_elements(*schema.mutable_crosses(), [&](const pb::ColumnCross& cross) {
    return absl::c_any_of(cross.columns(), is_dropped);
  });
  if (is_dropped(schema.weight_column())) schema.clear_weight_column();
  schema.clear_ignored_columns();
  schema.clear_unused_columns();
  schema.clear_multiline_rows();
  schema.clear_min_label_index_count();
  schema.clear_negative_sampling_rate();
  schema.clear_validation_negative_sampling_rate();
  return schema;
}

Status check_given_types(const pb::InputSchema& model_schema, const pb::InputSchema& given_schema) {
  const FeatureEncoder model(model_schema);
  for (const auto& [option, names, type] :
       {std::tuple("--categorical-columns", &given_schema.categorical_columns(),
                   ColumnType::kCategorical),
        std::tuple("--numeric-columns", &given_schema.numeric_columns(), ColumnType::kNumeric),
        std::tuple("--real-columns", &given_schema.real_columns(), ColumnType::kReal)}) {
    for (const std::string& name : *names) {
      const std::optional<size_t> index = model.find_column(name);
      if (!index || model.get_columns()[*index].type == type) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is {}, but the model was trained with {} as {}", option,
                        quote_text(absl::StrJoin(*names, ",")), quote_text(name),
                        describe_type(model.get_columns()[*index]));
    }
  }
  return {};
}

void remove_duplicates(pb::InputSchema& schema) {
  for (NameList* names : {schema.mutable_selected_columns(), schema.mutable_ignored_columns(),
                          schema.mutable_categorical_columns(), schema.mutable_numeric_columns(),
                          schema.mutable_real_columns(), schema.mutable_list_columns()}) {
    NameSet distinct_names;
    remove_elements(*names, [&](const std::string& name) { return !distinct_names.insert(name); });
  }
  NameSet distinct_crosses;
  remove_elements(*schema.mutable_crosses(), [&](const pb::ColumnCross& cross) {
    return !distinct_crosses.insert(describe_cross(cross));
  });
}

// A column of text also has the keys of 1 and of true. One without sampled text has no booleans.
bool have_other_boolean_keys(const Column& column, const Column& other_column) {
  if (column.boolean_spelling == nullptr) return false;
  if (other_column.boolean_spelling)
    return column.boolean_spelling != other_column.boolean_spelling;
  const std::string_view true_text = column.boolean_spelling->true_text;
  return true_text != "1" && true_text != "true" && !other_column.buckets_fractions;
}

std::string describe_booleans(const Column& column) {
  if (column.boolean_spelling == nullptr) return " without booleans";
  return " with true written " + quote_text(column.boolean_spelling->true_text);
}

// An input lacks no column or cross unless its schema has dropped it.
Status check_no_feature_is_missing(const pb::InputSchema& model_schema,
                                   const pb::InputSchema& input_schema) {
  NameSet optional_names = get_ignored_names(input_schema);
  optional_names.insert(input_schema.label_column());
  optional_names.insert_all(input_schema.further_label_columns());
  optional_names.insert(input_schema.weight_column());
  const auto is_optional = [&](const std::string& name) { return optional_names.contains(name); };
  const std::set<std::string> input_crosses = describe_crosses(input_schema);
  for (const pb::ColumnCross& cross : model_schema.crosses()) {
    if (input_schema.is_declared() || input_crosses.contains(describe_cross(cross)) ||
        absl::c_any_of(cross.columns(), is_optional)) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument, "the model's --cross {} is missing",
                      describe_cross(cross));
  }
  optional_names.insert_all(model_schema.optional_columns());
  const FeatureEncoder input(input_schema);
  for (const Column& expected : make_feature_columns(model_schema)) {
    const std::optional<size_t> index = input.find_column(expected.name);
    if ((index && input.get_columns()[*index].is_feature()) || is_optional(expected.name)) continue;
    return make_error(ErrorCode::kInvalidArgument, "the feature column {} is missing",
                      quote_text(expected.name));
  }
  return {};
}

Status check_same_column_types(const pb::InputSchema& model_schema,
                               const pb::InputSchema& input_schema) {
  const FeatureEncoder input(input_schema);
  const NameSet changed_names(input_schema.changed_columns());
  for (Column& expected : make_feature_columns(model_schema)) {
    const std::optional<size_t> index = input.find_column(expected.name);
    if (!index || !input.get_columns()[*index].is_feature()) continue;
    const Column& actual = input.get_columns()[*index];
    RETURN_IF_ERROR(check_same_duration_unit(expected.name, actual.duration_unit_ns,
                                             expected.duration_unit_ns));
    if (((actual.has_large_floats && expected.has_float_texts) ||
         (actual.has_float_texts && expected.has_large_floats)) &&
        !changed_names.contains(expected.name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "column {} has both 32-bit floats above 2^24 and their shortest texts, "
                        "whose keys differ; convert the text with the --model or --schema of the "
                        "floats",
                        quote_text(expected.name));
    }
    // A single value has the key of a list's element.
    expected.is_list |= actual.is_list && changed_names.contains(expected.name);
    std::string actual_type = describe_type(actual);
    std::string expected_type = describe_type(expected);
    if (have_other_boolean_keys(actual, expected) || have_other_boolean_keys(expected, actual)) {
      actual_type += describe_booleans(actual);
      expected_type += describe_booleans(expected);
    }
    if (actual_type == expected_type) continue;
    return make_error(ErrorCode::kInvalidArgument, "column {} is read as {}; the model expects {}",
                      quote_text(expected.name), actual_type, expected_type);
  }
  return {};
}

// Only the option conflicts with buckets_fractions. Otherwise every converted file with a column of
// identifiers would be refused for a model of reading version 0.
Status check_same_fraction_keys(const pb::InputSchema& model_schema,
                                const pb::InputSchema& input_schema) {
  for (const auto& [schema, other_schema, subject] :
       {std::tuple(&model_schema, &input_schema, "the input but not for the model"),
        std::tuple(&input_schema, &model_schema, "the model but not for the input")}) {
    const NameSet categorical_names(other_schema->categorical_columns());
    for (const pb::InferredColumn& column : schema->inferred_columns()) {
      if (!column.buckets_fractions() || !categorical_names.contains(column.name())) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "--categorical-columns names {} for {}, so the keys of its numbers with "
                        "fractions differ",
                        quote_text(column.name()), subject);
    }
  }
  return {};
}

// Returns the columns of schema that have other keys in other_version than in its own.
std::vector<std::string> list_version_dependent_columns(const pb::InputSchema& schema,
                                                        uint32_t other_version) {
  std::vector<std::string> names;
  if (schema.reading_version() == other_version) return names;
  const bool has_version_0 = schema.reading_version() == 0 || other_version == 0;
  // A declared column does not record whether it depends on version 0.
  if (other_version == 0 && schema.is_declared()) {
    names.assign(schema.feature_columns().begin(), schema.feature_columns().end());
  }
  for (const pb::InferredColumn& column : schema.inferred_columns()) {
    if (has_version_0 && column.depends_on_reading_version()) names.push_back(column.name());
  }
  for (const pb::ColumnProfile& profile : schema.profiles()) {
    const uint32_t older_version = std::min(schema.reading_version(), other_version);
    if ((older_version < 2 && profile.has_version_2_keys()) ||
        (older_version < 3 && profile.has_version_3_keys())) {
      names.push_back(profile.name());
    }
  }
  return names;
}

Status check_same_normalization(const pb::InputSchema& model_schema,
                                const pb::InputSchema& input_schema) {
  for (const auto& names :
       {list_version_dependent_columns(model_schema, input_schema.reading_version()),
        list_version_dependent_columns(input_schema, model_schema.reading_version())}) {
    if (names.empty()) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "column {} has the keys of reading version {}; the model expects version {} "
        "(convert every file with this release, and with --model if the command has a model)",
        quote_text(names.front()), input_schema.reading_version(), model_schema.reading_version());
  }
  return {};
}

// Compares the keys of the columns that both schemas have as features.
Status check_common_keys(const pb::InputSchema& model_schema, const pb::InputSchema& input_schema) {
  if (!is_text_format(model_schema.format()) || !is_text_format(input_schema.format())) return {};
  if (model_schema.format() != input_schema.format()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the input has format {}, but the model was trained on {}, whose keys differ",
                      get_format_name(input_schema.format()),
                      get_format_name(model_schema.format()));
  }
  RETURN_IF_ERROR(check_same_column_types(model_schema, input_schema));
  RETURN_IF_ERROR(check_same_fraction_keys(model_schema, input_schema));
  return check_same_normalization(model_schema, input_schema);
}

// Training stores the schema of the first binary file, so its features must be the selected ones.
Status check_selected_columns(const pb::InputSchema& binary_schema,
                              const pb::InputSchema& given_schema) {
  const NameList& selected_names = given_schema.selected_columns();
  NameList names;
  for (const Column& column : make_feature_columns(binary_schema)) *names.Add() = column.name;
  if (selected_names.empty() || NameSet(names) == NameSet(selected_names)) return {};
  return make_option_error("--feature-columns", get_lowercase_names(names),
                           get_lowercase_names(selected_names));
}

}  // namespace

Status apply_model_schema(InputOptions& options) {
  pb::InputSchema& schema = options.schema;
  RETURN_IF_ERROR(validate_options(schema));
  // Only --weight-column describes the scored rows. The weight of --schema describes labeled ones.
  if (options.label_type == pb::LABEL_IGNORED && !schema.weight_column().empty() &&
      !schema.is_declared() && schema.row_start() == pb::ROW_START_UNDECLARED) {
    schema.set_row_start(pb::ROW_START_LABEL_WEIGHT);
  }
  // Synthetic rows have the same keys in every format that `generate` writes.
  if (options.model_schema && !is_text_format(options.model_schema->format())) {
    options.model_schema.reset();
  }
  if (!options.model_schema) {
    schema.set_reading_version(kReadingVersion);
    schema.set_has_explicit_lists(true);
    schema.set_sampled_quotes(std::max(schema.sampled_quotes(), pb::QUOTES_UNKNOWN));
    remove_duplicates(schema);
    return {};
  }
  const pb::InputSchema& model_schema = *options.model_schema;
  RETURN_IF_ERROR(check_reading_version(model_schema));
  RETURN_IF_ERROR(check_given_types(model_schema, schema));
  RETURN_IF_ERROR(check_declared_columns(schema, model_schema, options.is_scoring));
  pb::InputSchema given_schema = schema;
  *given_schema.mutable_unused_columns() = list_unselected_columns(model_schema, schema);
  if (!given_schema.unused_columns().empty()) {
    spdlog::warn("{} drops these columns of the model: {}",
                 schema.is_declared() ? "--schema" : "--feature-columns",
                 quote_text(absl::StrJoin(given_schema.unused_columns(), ", ")));
  }
  if (options.is_scoring) {
    schema = model_schema;
    schema.set_negative_sampling_rate(model_schema.validation_negative_sampling_rate());
  } else {
    schema = get_warm_start_schema(model_schema, given_schema);
  }
  if (given_schema.is_declared()) remove_undeclared_settings(given_schema, options, schema);
  schema.clear_selected_columns();
  schema.clear_changed_columns();
  const NameSet changed_names(given_schema.changed_columns());
  remove_elements(*schema.mutable_profiles(), [&](const pb::ColumnProfile& profile) {
    return changed_names.contains(profile.name());
  });
  inherit_duration_units(model_schema, schema);
  merge_given_schema(given_schema, schema);
  if (!is_text_format(schema.format())) schema.set_format(model_schema.format());
  remove_duplicates(schema);
  return check_same_keys(model_schema, schema);
}

Status apply_binary_schema(const pb::InputSchema& binary_schema,
                           const pb::InputSchema& given_schema, InputOptions& options) {
  RETURN_IF_ERROR(check_reading_version(binary_schema));
  pb::InputSchema key_options = remove_syntax_options(given_schema);
  key_options.set_format(options.schema.format());
  // `generate` writes Criteo keys as LIBSVM too, and converted synthetic data has no format.
  if (binary_schema.format() != pb::FORMAT_CSV && key_options.format() != pb::FORMAT_CSV) {
    key_options.clear_format();
  }
  // The rate is applied when rows are read, so it may be given at training.
  const double rate = binary_schema.negative_sampling_rate();
  if (rate == 0) key_options.clear_negative_sampling_rate();
  key_options.clear_selected_columns();
  // check_converted_file decides about the model's columns, which the file's text may have lacked.
  if (options.model_schema && binary_schema.format() == pb::FORMAT_CSV &&
      get_recorded_names(*options.model_schema).contains_all(key_options.ignored_columns())) {
    key_options.clear_ignored_columns();
  }
  RETURN_IF_ERROR(check_same_options(key_options, binary_schema));
  pb::InputSchema& schema = options.schema;
  if (!options.model_schema && count_labels(binary_schema) > 1)
    copy_label_columns(binary_schema, schema);
  if (!options.is_scoring && is_text_format(binary_schema.format())) {
    RETURN_IF_ERROR(check_selected_columns(binary_schema, given_schema));
    const pb::InputSchema expected_schema = std::exchange(schema, binary_schema);
    merge_given_schema(given_schema, schema);
    schema.set_format(expected_schema.format());
    if (options.model_schema) {
      inherit_missing_roles(expected_schema, schema);
      schema.set_reading_version(options.model_schema->reading_version());
      clear_duration_units(*options.model_schema, schema);
      inherit_duration_units(*options.model_schema, schema);
    }
    remove_duplicates(schema);
  }
  if (rate != 0) schema.set_negative_sampling_rate(rate);
  return {};
}

Status check_converted_file(const pb::InputSchema& binary_schema,
                            const pb::InputSchema& expected_schema,
                            const pb::InputSchema& given_schema, const InputOptions& options) {
  if (options.model_schema) {
    RETURN_IF_ERROR(check_common_keys(*options.model_schema, binary_schema));
    if (options.label_type != pb::LABEL_IGNORED)
      RETURN_IF_ERROR(check_same_labels(*options.model_schema, binary_schema));
  }
  if (!options.is_scoring && given_schema.is_declared() &&
      !given_schema.feature_columns().empty()) {
    pb::InputSchema declared_schema = given_schema;
    declared_schema.set_format(pb::FORMAT_CSV);
    declared_schema.set_reading_version(binary_schema.reading_version());
    RETURN_IF_ERROR(check_common_keys(declared_schema, binary_schema));
  }
  return check_converted_roles(binary_schema, expected_schema, given_schema, options);
}

Status check_same_conversion(const pb::InputSchema& first_schema, const pb::InputSchema& schema) {
  RETURN_IF_ERROR(check_reading_version(schema));
  auto options = describe_options(schema);
  auto first_options = describe_options(first_schema);
  for (const char* option : {"--label-column", "--feature-columns", "--ignore-columns", "--cross",
                             "--weight-column", "--negative-sampling-rate"}) {
    if (options[option] == first_options[option]) continue;
    return make_option_error(option, first_options[option], options[option]);
  }
  if (schema.label_column().empty() &&
      !may_name_same_label(first_schema.default_label_column(), schema.default_label_column())) {
    return make_error(ErrorCode::kInvalidArgument, "the label was {} and is now {}",
                      quote_text(first_schema.default_label_column()),
                      quote_text(schema.default_label_column()));
  }
  return check_same_keys(first_schema, schema);
}

Status check_reading_version(const pb::InputSchema& schema) {
  if (schema.reading_version() <= kReadingVersion) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the input schema has reading version {}; expected at most {}; upgrade spotps",
                    schema.reading_version(), kReadingVersion);
}

Status check_sampling_rate_is_given(const InputOptions& options) {
  if (!options.model_schema || options.is_scoring) return {};
  const double rate = options.model_schema->negative_sampling_rate();
  if (rate == 0 || rate == 1 || options.schema.negative_sampling_rate() != 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the model was trained with --negative-sampling-rate {}; pass this input's "
                    "rate, which is 1 if it has all non-clicks",
                    rate);
}

Status check_same_keys(const pb::InputSchema& model_schema, const pb::InputSchema& input_schema) {
  if (is_text_format(model_schema.format()) && model_schema.format() == input_schema.format())
    RETURN_IF_ERROR(check_no_feature_is_missing(model_schema, input_schema));
  return check_common_keys(model_schema, input_schema);
}

Status check_same_field_indexes(const pb::InputSchema& model_schema,
                                const pb::InputSchema& input_schema) {
  if (!is_text_format(model_schema.format()) || !is_text_format(input_schema.format())) return {};
  const std::vector<std::string> expected_names = list_field_names(model_schema);
  const std::vector<std::string> actual_names = list_field_names(input_schema);
  const auto [expected, actual] =
      std::ranges::mismatch(expected_names, actual_names, equals_ignoring_case);
  if (expected == expected_names.end() || actual == actual_names.end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "field {} is {}; expected {}",
                    actual - actual_names.begin(), quote_text(*actual), quote_text(*expected));
}

Status check_same_options(const pb::InputSchema& given_schema,
                          const pb::InputSchema& stored_schema) {
  const auto stored_options = describe_options(stored_schema);
  for (const auto& [option, values] : describe_options(given_schema)) {
    // A warm start also stores the columns and crosses of its model.
    const std::set<std::string>& stored_values = stored_options.at(option);
    if (values.empty() || values == stored_values ||
        (option != "--ignore-columns" && std::ranges::includes(stored_values, values))) {
      continue;
    }
    return make_option_error(option, stored_values, values);
  }
  return {};
}

}  // namespace spotps::data
