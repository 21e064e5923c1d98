#include "arrow_module/column_description.h"

#include <arrow/extension_type.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/reader.h>
#include <arrow/type.h>
#include <arrow/util/base64.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/exception.h>
#include <parquet/schema.h>

#include <nlohmann/json.hpp>
#include <set>

namespace spotps::arrow_module {
namespace {

using parquet::schema::GroupNode;
using parquet::schema::Node;

bool is_list_node(const Node* node) { return node != nullptr && node->logical_type()->is_list(); }

// A list is a group with one repeated child, which is the element or a group around it.
bool is_list_wrapper(const Node& node) {
  const auto* parent = static_cast<const GroupNode*>(node.parent());
  return is_list_node(parent) || (is_list_node(parent->parent()) && parent->field_count() == 1);
}

// By the format's backward-compatibility rules, a repeated group with such a name is the element.
bool is_legacy_element(const Node& node) {
  return is_list_node(node.parent()) && !is_list_node(&node) &&
         (node.name() == "array" || node.name() == node.parent()->name() + "_tuple");
}

void prepend_name(const std::string& parent_name, std::string& name) {
  name.insert(0, name.empty() ? parent_name : parent_name + ".");
}

data::StoredKind get_stored_kind(const parquet::ColumnDescriptor& descriptor) {
  const bool is_float =
      descriptor.physical_type() == parquet::Type::FLOAT || descriptor.logical_type()->is_float16();
  const bool is_double = descriptor.physical_type() == parquet::Type::DOUBLE;
  if (descriptor.max_repetition_level() > 0) {
    const bool has_scale = descriptor.logical_type()->is_decimal() && descriptor.type_scale() > 0;
    return is_float || is_double || has_scale ? data::StoredKind::kFractionList
                                              : data::StoredKind::kList;
  }
  if (is_float) return data::StoredKind::kFloat;
  return is_double ? data::StoredKind::kDouble : data::StoredKind::kScalar;
}

data::ParquetColumn describe_column(const parquet::ColumnDescriptor& descriptor,
                                    const Footer& footer) {
  data::ParquetColumn column = {
      .is_list = descriptor.max_repetition_level() > 0,
      .max_definition_level = static_cast<uint32_t>(descriptor.max_definition_level()),
      .kind = get_stored_kind(descriptor),
      .is_decimal = descriptor.logical_type()->is_decimal()};
  for (const Node* node = descriptor.schema_node().get(); node->parent() != nullptr;
       node = node->parent()) {
    const auto new_type = footer.new_type_names.find(node);
    if (node->logical_type()->is_map() || new_type != footer.new_type_names.end()) {
      column.unsupported_type = node->logical_type()->is_map() ? "map" : new_type->second;
      column.name = column.version_1_name = "";
    }
    const bool is_wrapper = is_list_wrapper(*node);
    if (!is_wrapper) prepend_name(node->name(), column.version_1_name);
    if (!is_wrapper || is_legacy_element(*node->parent())) prepend_name(node->name(), column.name);
  }
  return column;
}

// For an unnamed index pyarrow records a null name; fastparquet and Dask record placeholders.
std::set<std::string> find_unnamed_indexes(const std::string& pandas_metadata) {
  std::set<std::string> unnamed_fields;
  std::set<std::string> names;
  try {
    const auto json = nlohmann::json::parse(pandas_metadata);
    for (const nlohmann::json& column : json.at("columns")) {
      if (column.at("name").is_null()) unnamed_fields.insert(column.value("field_name", ""));
    }
    for (const nlohmann::json& index : json.at("index_columns")) {
      if (!index.is_string()) continue;  // A range, which is not stored.
      const std::string name = index;
      const bool is_level = name.substr(0, name.find_last_not_of("0123456789") + 1) == "level_";
      if (unnamed_fields.contains(name) || name == "index" || name == "__null_dask_index__" ||
          is_level) {
        names.insert(name);
      }
    }
  } catch (const nlohmann::json::exception&) {
    return {};  // pandas did not write this entry.
  }
  return names;
}

// A footer need not count the pages. DuckDB's does not, and its pages have up to 100 MB.
void estimate_sizes(const parquet::FileMetaData& metadata, int group_index, int column_index,
                    data::ParquetColumn& column) try {
  constexpr int64_t kDuckDbPageSize = 100'000'000;
  const auto chunk = metadata.RowGroup(group_index)->ColumnChunk(column_index);
  const int64_t size = std::max<int64_t>(chunk->total_uncompressed_size(), 0);
  int64_t page_count = 0;
  for (const parquet::PageEncodingStats& pages : chunk->encoding_stats()) {
    if (pages.page_type != parquet::PageType::DICTIONARY_PAGE) page_count += pages.count;
  }
  column.chunk_size = size;
  if (page_count > 0) {
    column.page_size = std::min<int64_t>(size / page_count, INT32_MAX);
  } else if (metadata.created_by().starts_with("DuckDB")) {
    column.page_size = std::min(size, kDuckDbPageSize);
  }
} catch (const parquet::ParquetException&) {
  return;  // Reading the column reports the error.
}

// Returns 0 if there is no row group.
int find_largest_group(const parquet::FileMetaData& metadata) {
  int largest_index = 0;
  for (int index = 1; index < metadata.num_row_groups(); ++index) {
    if (metadata.RowGroup(index)->num_rows() > metadata.RowGroup(largest_index)->num_rows())
      largest_index = index;
  }
  return largest_index;
}

// Appends the unit in nanoseconds of each leaf of type, or 0 if it is no duration.
void append_duration_units(const arrow::DataType& type, std::vector<uint32_t>& units) {
  constexpr uint32_t kUnits[] = {1'000'000'000, 1'000'000, 1000, 1};  // By arrow::TimeUnit.
  switch (type.id()) {
    case arrow::Type::DURATION:
      return units.push_back(kUnits[static_cast<const arrow::DurationType&>(type).unit()]);
    case arrow::Type::DICTIONARY:
      return append_duration_units(*static_cast<const arrow::DictionaryType&>(type).value_type(),
                                   units);
    case arrow::Type::EXTENSION:
      return append_duration_units(*static_cast<const arrow::ExtensionType&>(type).storage_type(),
                                   units);
    default:
      if (type.num_fields() == 0) units.push_back(0);
      for (const auto& field : type.fields()) append_duration_units(*field->type(), units);
  }
}

}  // namespace

std::vector<data::ParquetColumn> describe_columns(const Footer& footer) {
  const parquet::FileMetaData& metadata = *footer.metadata;
  const auto& entries = metadata.key_value_metadata();
  const int entry_index = entries ? entries->FindKey("pandas") : -1;
  const std::set<std::string> index_names =
      entry_index < 0 ? std::set<std::string>() : find_unnamed_indexes(entries->value(entry_index));
  const int group_index = find_largest_group(metadata);
  std::vector<data::ParquetColumn> columns(metadata.num_columns());
  for (int index = 0; index < metadata.num_columns(); ++index) {
    data::ParquetColumn& column = columns[index] =
        describe_column(*metadata.schema()->Column(index), footer);
    estimate_sizes(metadata, group_index, index, column);
    column.is_unnamed_index = index_names.contains(column.name);
    column.has_only_nulls =
        footer.has_only_nulls[index] || metadata.schema()->Column(index)->logical_type()->is_null();
  }
  return columns;
}

// parquet::arrow::SchemaManifest would describe a dictionary of durations as int64.
std::vector<uint32_t> list_duration_units(const parquet::FileMetaData& metadata) try {
  std::vector<uint32_t> units;
  const auto& entries = metadata.key_value_metadata();
  if (const int entry_index = entries ? entries->FindKey("ARROW:schema") : -1; entry_index >= 0) {
    const arrow::Result<std::string> bytes =
        arrow::util::base64_decode(entries->value(entry_index));
    PARQUET_THROW_NOT_OK(bytes.status());
    arrow::io::BufferReader reader(arrow::Buffer::FromString(*bytes));
    arrow::ipc::DictionaryMemo dictionaries;
    PARQUET_ASSIGN_OR_THROW(const auto schema, arrow::ipc::ReadSchema(&reader, &dictionaries));
    for (const auto& field : schema->fields()) append_duration_units(*field->type(), units);
  }
  // A program that rewrote the file may have retained an outdated schema.
  if (std::ssize(units) != metadata.num_columns()) units.assign(metadata.num_columns(), 0);
  for (int index = 0; index < metadata.num_columns(); ++index) {
    const parquet::ColumnDescriptor& column = *metadata.schema()->Column(index);
    const bool is_integer = column.logical_type()->is_none() || column.logical_type()->is_int();
    if (column.physical_type() != parquet::Type::INT64 || !is_integer) units[index] = 0;
  }
  return units;
} catch (const std::exception&) {
  return std::vector<uint32_t>(metadata.num_columns());  // Arrow's schema is optional.
}

}  // namespace spotps::arrow_module
