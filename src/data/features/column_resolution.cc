#include "data/features/column_resolution.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <array>

#include "data/features/column_alphabet.h"
#include "data/features/column_contract.h"
#include "data/features/column_selection.h"
#include "data/features/duration_units.h"
#include "data/features/feature_encoder.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr std::string_view kWeightNames[] = {
    "weight",     "weights",        "sample_weight",   "sample_weights",   "sampling_weight",
    "row_weight", "example_weight", "instance_weight", "importance_weight"};

// Bounds what the schema of a very wide table adds to the job's specification.
constexpr int kMaxAlphabetCount = 256;

Status make_column_error(const TableHeader& header, std::string_view problem) {
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", header.location, problem);
}

Status make_header_error(const TableHeader& header, std::string_view problem) {
  const bool is_text = !header.layout.separator().empty();
  return make_column_error(
      header,
      fmt::format("{}; {} columns are {}{}", problem,
                  is_text ? "the first row must be the header, and its" : "the file's",
                  quote_text(absl::StrJoin(header.layout.column_names(), ", ")),
                  is_text ? " (--columns names the columns of a file without a header)" : ""));
}

Status check_distinct_names(const TableHeader& header) {
  NameSet names;
  for (const std::string& name : header.layout.column_names()) {
    if (name.empty() || names.insert(name)) continue;
    return make_header_error(header, fmt::format("column {} appears twice", quote_text(name)));
  }
  return {};
}

// Names that differ only in a trailing number must be in the order of those numbers.
Status check_ascending_names(const TableHeader& header) {
  std::map<std::string, std::pair<uint64_t, std::string>> last_by_prefix;
  for (const std::string& name : header.layout.column_names()) {
    const size_t prefix_size = name.find_last_not_of("0123456789") + 1;
    uint64_t number = 0;
    if (!absl::SimpleAtoi(name.substr(prefix_size), &number)) continue;
    const auto last = std::exchange(last_by_prefix[name.substr(0, prefix_size)], {number, name});
    if (number >= last.first) continue;
    return make_column_error(
        header, fmt::format("column {} follows {}; Criteo columns are taken by position unless "
                            "they are named I1-I13 and C1-C26",
                            quote_text(name), quote_text(last.second)));
  }
  return {};
}

// Spark ML stores a vector as a struct of these fields. Returns the columns of name's struct, if it
// is one.
std::vector<std::string> find_vector_columns(const TableHeader& header, std::string_view name) {
  if (!name.ends_with(".values")) return {};
  const NameSet header_names(header.layout.column_names());
  std::vector<std::string> names;
  for (const char* field : {"type", "size", "indices", "values"}) {
    names.push_back(fmt::format("{}.{}", name.substr(0, name.rfind('.')), field));
    if (!header_names.contains(names.back())) return {};
  }
  return names;
}

Status make_vector_error(const TableHeader& header, const std::string& name) {
  const std::vector<std::string> names = find_vector_columns(header, name);
  return make_column_error(
      header,
      fmt::format(
          "column {} is {}, whose values would lose their positions in a list; write one "
          "column for each position or LIBSVM text, or pass --ignore-columns {} to skip it, "
          "or --list-columns {} if the order has no meaning",
          quote_text(names.empty() ? name : name.substr(0, name.rfind('.'))),
          names.empty() ? "an array of fractional numbers" : "a Spark ML vector",
          names.empty() ? name : absl::StrJoin(names, ","), name));
}

bool is_partition_column(std::span<const TableHeader> headers, const std::string& name) {
  return absl::c_any_of(headers, [&](const TableHeader& header) {
    const auto end = header.layout.column_names().end();
    return std::find(end - header.layout.partition_column_count(), end, name) != end;
  });
}

Status check_weight_column(const TableHeader& header, const pb::InputSchema& schema) {
  const std::string& name = schema.weight_column();
  if (name.empty()) return {};
  if (equals_ignoring_case(name, schema.label_column()) ||
      NameSet(schema.further_label_columns()).contains(name)) {
    return make_column_error(
        header, fmt::format("--weight-column names {}, which is the label", quote_text(name)));
  }
  if (NameSet(header.layout.column_names()).contains(name)) return {};
  return make_header_error(header,
                           fmt::format("the weight column {} is missing", quote_text(name)));
}

auto list_column_options(const pb::InputSchema& schema) {
  return std::array{std::pair("--feature-columns", &schema.selected_columns()),
                    std::pair("--accept-column-changes", &schema.changed_columns()),
                    std::pair("--ignore-columns", &schema.ignored_columns()),
                    std::pair("--list-columns", &schema.list_columns()),
                    std::pair("--categorical-columns", &schema.categorical_columns()),
                    std::pair("--numeric-columns", &schema.numeric_columns()),
                    std::pair("--real-columns", &schema.real_columns())};
}

// Each column that an option of schema names must be one of headers, or known to the model.
Status check_columns_exist(std::span<const TableHeader> headers, const pb::InputSchema& schema,
                           const std::optional<pb::InputSchema>& model_schema) {
  NameSet known_names = model_schema ? get_recorded_names(*model_schema) : NameSet();
  known_names.insert_all(schema.optional_columns());
  for (const TableHeader& header : headers) known_names.insert_all(header.layout.column_names());
  for (const auto& [option, names] : list_column_options(schema)) {
    for (const std::string& name : *names) {
      if (known_names.contains(name)) continue;
      return make_header_error(headers.front(), fmt::format("{} names {}, which is not a column",
                                                            option, quote_text(name)));
    }
  }
  return {};
}

class ColumnResolver {
 public:
  ColumnResolver(std::span<const TableHeader> headers,
                 absl::FunctionRef<Result<TableSample>()> read_sample, InputOptions& options)
      : headers_(headers), read_sample_(read_sample), options_(options), schema_(options.schema) {}

  Status resolve_schema() {
    for (const TableHeader& header : headers_) RETURN_IF_ERROR(check_distinct_names(header));
    if (schema_.format() == pb::FORMAT_CRITEO) {
      for (const TableHeader& header : headers_) RETURN_IF_ERROR(resolve_criteo_header(header));
      // A converted file records whether it has null tokens, which have keys before version 3.
      if (!options_.is_scoring && !options_.is_read_by_workers && schema_.reading_version() >= 3) {
        ASSIGN_OR_RETURN(const TableSample* sample, get_table_sample());
        update_column_profiles(*sample, schema_);
      }
    } else {
      RETURN_IF_ERROR(resolve_csv_columns());
    }
    // Scored rows without the model's weight column have the weight 1.
    if (options_.is_scoring) return {};
    for (const TableHeader& header : headers_)
      RETURN_IF_ERROR(check_weight_column(header, schema_));
    return check_crosses();
  }

 private:
  Result<TableSample*> get_table_sample() {
    if (!sample_) {
      ASSIGN_OR_RETURN(sample_, read_sample_());
      resolve_duration_units(options_.model_schema, *sample_);
    }
    return &*sample_;
  }

  Result<const ColumnSample*> get_sample(const std::string& name) {
    ASSIGN_OR_RETURN(TableSample* const sample, get_table_sample());
    return &(*sample)[convert_to_lowercase(name)];
  }

  // Returns the columns to which an option gives a type or a role.
  NameSet get_assigned_names() const {
    NameSet names = get_typed_names(schema_);
    names.insert_all(schema_.ignored_columns());
    names.insert(schema_.weight_column());
    return names;
  }

  // Of several customary names, the label is the only one whose cells are labels.
  Result<std::string> choose_label_column(const TableHeader& header) {
    std::vector<std::string> names = find_label_candidates(header.layout.column_names(), schema_);
    NameSet assigned_names = get_assigned_names();
    if (names.size() > 1) assigned_names.insert_all(schema_.selected_columns());
    std::erase_if(names, [&](const std::string& name) { return assigned_names.contains(name); });
    if (names.empty()) return "";
    if (names.size() == 1 || options_.label_type == pb::LABEL_IGNORED) return names[0];
    std::vector<std::string> valid_names;
    for (const std::string& name : names) {
      ASSIGN_OR_RETURN(const ColumnSample* sample, get_sample(name));
      if (are_labels(sample->cells, options_.label_type)) valid_names.push_back(name);
    }
    if (valid_names.size() <= 1) return valid_names.empty() ? names[0] : valid_names[0];
    return make_column_error(
        header, fmt::format("both {} and {} could be the label; choose one with --label-column",
                            quote_text(valid_names[0]), quote_text(valid_names[1])));
  }

  Status resolve_label_column(const TableHeader& header) {
    const NameSet names(header.layout.column_names());
    // The name of one column may contain commas.
    if (const std::string name = join_label_columns(schema_); names.contains(name)) {
      schema_.set_label_column(name);
      schema_.clear_further_label_columns();
    }
    if (!schema_.label_column().empty()) return {};
    ASSIGN_OR_RETURN(*schema_.mutable_label_column(), choose_label_column(header));
    return {};
  }

  Status check_label_column(const TableHeader& header) const {
    if (options_.label_type == pb::LABEL_IGNORED) return {};
    if (!schema_.label_column().empty()) {
      const NameSet names(header.layout.column_names());
      for (const std::string& name : list_label_columns(schema_)) {
        if (names.contains(name)) continue;
        return make_header_error(header,
                                 fmt::format("the label column {} is missing", quote_text(name)));
      }
      return {};
    }
    const std::vector<Column> columns = make_columns(schema_, header.layout);
    if (schema_.format() == pb::FORMAT_CRITEO &&
        std::ranges::count(columns, ColumnType::kLabel, &Column::type) > 0) {
      return {};
    }
    return make_header_error(header, "found no label column; name it with --label-column");
  }

  Status resolve_criteo_header(const TableHeader& header) {
    const NameList& names = header.layout.column_names();
    if (names.empty()) return count_labels(schema_) > 1 ? check_label_column(header) : Status();
    if (!names_every_criteo_field(names, schema_)) RETURN_IF_ERROR(name_criteo_fields(header));
    const bool has_default_label = schema_.label_column().empty();
    if (find_label_candidates(names, schema_).size() > 1) {
      RETURN_IF_ERROR(resolve_label_column(header));
    }
    RETURN_IF_ERROR(validate_label_columns(schema_));
    RETURN_IF_ERROR(check_label_column(header));
    if (!has_default_label || options_.label_type == pb::LABEL_IGNORED) return {};
    return record_default_label(header);
  }

  // The first header names the label of later files and nights. Requires check_label_column.
  Status record_default_label(const TableHeader& header) {
    const std::vector<Column> columns = make_columns(schema_, header.layout);
    const auto label = std::ranges::find(columns, ColumnType::kLabel, &Column::type);
    if (label == columns.end()) return {};
    if (schema_.default_label_column().empty()) schema_.set_default_label_column(label->name);
    if (may_name_same_label(schema_.default_label_column(), label->name)) return {};
    return make_header_error(
        header, fmt::format("the label column {} is missing (--label-column names another)",
                            quote_text(schema_.default_label_column())));
  }

  // The first header with other names than I1-I13 and C1-C26 names the fields by position. Later
  // headers, also at prediction, are matched to it by name.
  Status name_criteo_fields(const TableHeader& header) {
    const NameSet header_names(header.layout.column_names());
    for (const std::string& name : schema_.feature_columns()) {
      if (header_names.contains(name)) continue;
      return make_header_error(header,
                               fmt::format("the feature column {} is missing", quote_text(name)));
    }
    std::vector<std::string> names(header.layout.column_names().begin(),
                                   header.layout.column_names().end());
    std::erase(names, "");
    const bool has_label = names.size() > kCriteoFieldCount;
    const std::span field_names = std::span(names).subspan(has_label);
    if (field_names.size() != kCriteoFieldCount ||
        absl::c_any_of(field_names, is_customary_label_name)) {
      return make_header_error(
          header, fmt::format("expected the label column first and then {} Criteo columns, or the "
                              "names I1-I13 and C1-C26; found {} columns in all",
                              kCriteoFieldCount, names.size()));
    }
    RETURN_IF_ERROR(check_ascending_names(header));
    schema_.mutable_feature_columns()->Assign(field_names.begin(), field_names.end());
    return {};
  }

  Status resolve_csv_columns() {
    RETURN_IF_ERROR(resolve_label_column(headers_.front()));
    RETURN_IF_ERROR(validate_label_columns(schema_));
    for (const TableHeader& header : headers_) RETURN_IF_ERROR(check_label_column(header));
    RETURN_IF_ERROR(check_feature_columns(headers_.front()));
    if (!options_.is_scoring || schema_.feature_columns().empty()) {
      RETURN_IF_ERROR(check_column_options());
      NameSet filled_names = make_filled_names(schema_);
      mark_unused_columns(headers_, options_);
      RETURN_IF_ERROR(add_new_columns());
      if (schema_.feature_columns().empty()) require_first_file_columns();
      RETURN_IF_ERROR(record_typed_alphabets());
      RETURN_IF_ERROR(record_filled_columns(std::move(filled_names)));
      RETURN_IF_ERROR(resolve_list_separator());
    }
    for (const TableHeader& header : headers_) RETURN_IF_ERROR(check_feature_columns(header));
    if (!schema_.feature_columns().empty()) return check_sampled_cells();
    return make_header_error(headers_.front(), "found no feature column (is --separator needed?)");
  }

  // As at a first training, if a warm start has dropped every column that was not optional.
  void require_first_file_columns() {
    const NameSet names(headers_.front().layout.column_names());
    for (const std::string& name : std::exchange(*schema_.mutable_optional_columns(), {})) {
      *(names.contains(name) ? schema_.add_feature_columns() : schema_.add_optional_columns()) =
          name;
    }
  }

  // filled_names are those of the model and of the converted files.
  Status record_filled_columns(NameSet filled_names) {
    ASSIGN_OR_RETURN(const TableSample* sample, get_table_sample());
    for (const auto& [name, column] : *sample) {
      if (!column.cells.empty() || column.duration_unit_ns != 0) filled_names.insert(name);
    }
    store_filled_names(filled_names, schema_);
    return {};
  }

  // The cells must fit the model's profiles, and then those of the input's other files.
  Status check_sampled_cells() {
    if (!options_.is_scoring) {
      ASSIGN_OR_RETURN(const TableSample* sample, get_table_sample());
      RETURN_IF_ERROR(check_column_profiles(schema_, *sample));
      update_column_profiles(*sample, schema_);
      RETURN_IF_ERROR(check_column_profiles(schema_, *sample));
    } else if (absl::c_any_of(schema_.profiles(), [](const pb::ColumnProfile& profile) {
                 return !profile.contained_separators().empty() ||
                        !profile.absent_separators().empty();
               })) {
      ASSIGN_OR_RETURN(const TableSample* sample, get_table_sample());
      RETURN_IF_ERROR(check_joined_lists(schema_, *sample));
    }
    return report_respelled_columns();
  }

  // Each column that an option names must exist, and must have one type or role.
  Status check_column_options() const {
    RETURN_IF_ERROR(check_columns_exist(headers_, schema_, options_.model_schema));
    NameSet assigned_names(schema_.further_label_columns());
    assigned_names.insert(schema_.label_column());
    assigned_names.insert(schema_.weight_column());
    for (const auto& [option, names] : list_column_options(schema_)) {
      for (const std::string& name : *names) {
        if (!assigned_names.contains(name)) continue;
        return make_column_error(
            headers_.front(),
            fmt::format("{} names {}, which is the label or is named by another option", option,
                        quote_text(name)));
      }
      // These options give no type; the elements of a list may have any.
      if (names != &schema_.list_columns() && names != &schema_.selected_columns() &&
          names != &schema_.changed_columns()) {
        assigned_names.insert_all(*names);
      }
    }
    return {};
  }

  Status add_new_columns() {
    NameSet known_names(schema_.ignored_columns());
    known_names.insert_all(schema_.further_label_columns());
    known_names.insert_all(schema_.unused_columns());
    known_names.insert_all(schema_.feature_columns());
    known_names.insert_all(schema_.optional_columns());
    for (const std::string& name : {schema_.label_column(), schema_.weight_column(), {}}) {
      known_names.insert(name);
    }
    const NameSet assigned_names = get_assigned_names();
    const NameSet list_names(schema_.list_columns());
    // A model that lacks its list of columns read them all as categories.
    const bool infers_types = schema_.reading_version() > 0 || !schema_.feature_columns().empty();
    for (const TableHeader& header : headers_) {
      for (const std::string& name : header.layout.column_names()) {
        if (!known_names.insert(name)) continue;
        *(&header == headers_.data() ? schema_.add_feature_columns()
                                     : schema_.add_optional_columns()) = name;
        if (!list_names.contains(name)) RETURN_IF_ERROR(resolve_stored_list(header, name));
        if (infers_types && !assigned_names.contains(name)) {
          RETURN_IF_ERROR(infer_type(header, name));
        }
      }
    }
    if (!numeric_names_.empty()) {
      spdlog::info("columns with fractions are read as numeric: {}",
                   quote_text(absl::StrJoin(numeric_names_, ", ")));
    }
    return {};
  }

  // The elements of a list have the type that an option gives, but a real column has one feature.
  Status resolve_stored_list(const TableHeader& header, const std::string& name) {
    ASSIGN_OR_RETURN(const ColumnSample* sample, get_sample(name));
    if (std::ranges::count(sample->files, StoredKind::kFractionList, &SampledFile::kind) > 0)
      return make_vector_error(header, name);
    if (sample->is_list() && !NameSet(schema_.real_columns()).contains(name))
      schema_.add_list_columns(name);
    return {};
  }

  void add_alphabet(const std::string& name, const ColumnSample& sample) {
    pb::ColumnAlphabet alphabet = make_alphabet(sample.cells);
    alphabet.set_name(name);
    if (!alphabet.in_any_cell().empty() && schema_.alphabets_size() < kMaxAlphabetCount) {
      *schema_.add_alphabets() = std::move(alphabet);
    }
  }

  // As infer_type does, for the columns that --schema or --categorical-columns has typed.
  Status record_typed_alphabets() {
    const NameSet categorical_names(schema_.categorical_columns());
    NameSet recorded_names;
    for (const pb::ColumnAlphabet& alphabet : schema_.alphabets())
      recorded_names.insert(alphabet.name());
    for (const Column& column : make_feature_columns(schema_)) {
      if (column.type != ColumnType::kCategorical || column.is_list || column.boolean_spelling ||
          recorded_names.contains(column.name) ||
          (!schema_.is_declared() && !categorical_names.contains(column.name))) {
        continue;
      }
      ASSIGN_OR_RETURN(const ColumnSample* sample, get_sample(column.name));
      add_alphabet(column.name, *sample);
    }
    return {};
  }

  Status infer_type(const TableHeader& header, const std::string& name) {
    ASSIGN_OR_RETURN(const ColumnSample* sample, get_sample(name));
    if (sample->is_list()) return {};
    // As a feature, the weight of a down-sampled log would reveal the label.
    if (absl::c_linear_search(kWeightNames, convert_to_lowercase(name)) &&
        are_labels(sample->cells, pb::LABEL_REAL)) {
      return make_column_error(
          header, fmt::format("column {0} could be row weights or a feature; pass --weight-column "
                              "{1}, --numeric-columns {1}, --categorical-columns {1} or "
                              "--ignore-columns {1}",
                              quote_text(name), name));
    }
    auto column = infer_column_type(sample->cells, schema_.decimal_separator() == ",");
    if (!column || (column->mantissa_bit_count() == 0 && column->true_text().empty())) {
      add_alphabet(name, *sample);
    }
    if (!column) return {};
    if (column->mantissa_bit_count() > 0) numeric_names_.push_back(name);
    column->set_ignores_leading_zeros(column->buckets_fractions() &&
                                      is_partition_column(headers_, name));
    column->set_name(name);
    *schema_.add_inferred_columns() = *std::move(column);
    return {};
  }

  // New categories are legitimate, so this is no error.
  Status report_respelled_columns() {
    NameSet time_names;
    for (const pb::InferredColumn& column : schema_.inferred_columns()) {
      // Earlier versions have separate keys for some spellings.
      if (column.has_times() && schema_.reading_version() >= 3) time_names.insert(column.name());
    }
    for (const pb::ColumnAlphabet& alphabet : schema_.alphabets()) {
      ASSIGN_OR_RETURN(const ColumnSample* sample, get_sample(alphabet.name()));
      if (const auto cell =
              find_respelled_cell(alphabet, sample->cells, time_names.contains(alphabet.name()))) {
        spdlog::warn(
            "{}: column {} has values such as {}, whose form differs from the training input's; "
            "another spelling of a value is another feature",
            headers_.front().location, quote_text(alphabet.name()), quote_text(*cell));
      }
    }
    return {};
  }

  Status resolve_list_separator() {
    if (!schema_.list_separator().empty()) return {};
    // --schema may have removed the model's separator.
    const bool inherits_default =
        options_.model_schema && options_.model_schema->list_separator().empty();
    const NameSet model_lists =
        inherits_default ? NameSet(options_.model_schema->list_columns()) : NameSet();
    std::vector<std::string> cells;
    for (const std::string& name : schema_.list_columns()) {
      if (model_lists.contains(name)) return {};
      ASSIGN_OR_RETURN(const ColumnSample* sample, get_sample(name));
      if (!sample->is_list()) cells.insert(cells.end(), sample->cells.begin(), sample->cells.end());
    }
    const Result<std::string> separator = detect_list_separator(cells);
    if (!separator.ok()) return make_column_error(headers_.front(), separator.status().message());
    if (schema_.is_declared() && !separator->empty() && *separator != "|") {
      return make_column_error(
          headers_.front(), fmt::format("list cells contain {}, and --schema has no list_separator",
                                        quote_text(*separator)));
    }
    schema_.set_list_separator(*separator);
    return {};
  }

  Status check_feature_columns(const TableHeader& header) const {
    NameSet names(header.layout.column_names());
    names.insert_all(schema_.ignored_columns());
    names.insert_all(schema_.unused_columns());
    for (const std::string& name : schema_.feature_columns()) {
      if (names.contains(name)) continue;
      return make_header_error(
          header, fmt::format("the feature column {} is missing ({})", quote_text(name),
                              schema_.is_declared() ? "--schema declares it"
                                                    : "--ignore-columns drops a column"));
    }
    return {};
  }

  Status check_crosses() const {
    const FeatureEncoder encoder(schema_);
    for (const pb::ColumnCross& cross : schema_.crosses()) {
      for (const std::string& name : cross.columns()) {
        if (encoder.find_column(name)) continue;
        return make_column_error(
            headers_.front(),
            fmt::format("--cross names {}, which is not a feature column{}", quote_text(name),
                        NameSet(schema_.unused_columns()).contains(name)
                            ? " (--feature-columns adds one)"
                            : ""));
      }
    }
    return {};
  }

  std::span<const TableHeader> headers_;
  absl::FunctionRef<Result<TableSample>()> read_sample_;
  InputOptions& options_;
  pb::InputSchema& schema_;
  std::optional<TableSample> sample_;
  std::vector<std::string> numeric_names_;
};

}  // namespace

Status resolve_columns(std::span<const TableHeader> headers,
                       absl::FunctionRef<Result<TableSample>()> read_sample,
                       InputOptions& options) {
  if (headers.empty()) return {};
  return ColumnResolver(headers, read_sample, options).resolve_schema();
}

Status check_scoring_options(std::span<const TableHeader> headers,
                             const pb::InputSchema& given_schema, const InputOptions& options) {
  if (!options.is_scoring || headers.empty()) return {};
  // The schema file of a model describes its training input, which may have more columns.
  const bool has_model_weight =
      given_schema.is_declared() && options.model_schema &&
      equals_ignoring_case(given_schema.weight_column(), options.model_schema->weight_column());
  if (options.label_type != pb::LABEL_IGNORED && !given_schema.weight_column().empty() &&
      !has_model_weight) {
    for (const TableHeader& header : headers)
      RETURN_IF_ERROR(check_weight_column(header, options.schema));
  }
  if (!options.model_schema || options.schema.format() != pb::FORMAT_CSV) return {};
  return check_columns_exist(headers, given_schema, options.model_schema);
}

}  // namespace spotps::data
