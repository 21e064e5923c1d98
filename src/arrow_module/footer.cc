#include "arrow_module/footer.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "arrow_module/thrift_reader.h"

namespace spotps::arrow_module {
namespace {

// Field IDs in parquet.thrift.
constexpr int kSchemaFieldId = 2;
constexpr int kLogicalTypeFieldId = 10;
constexpr int kVariantFieldId = 16;
constexpr int kRowGroupsFieldId = 4;
constexpr int kColumnsFieldId = 1;
constexpr int kColumnMetadataFieldId = 3;
constexpr int kValueCountFieldId = 5;
constexpr int kStatisticsFieldId = 12;
constexpr int kNullCountFieldId = 3;

using TypeNames = std::map<uint64_t, std::string>;  // By the index of the schema element.

Bytes read_metadata_bytes(SourceFile& file) {
  constexpr int64_t kTrailerSize = 8;
  const int64_t end_offset = *file.GetSize() - kTrailerSize;
  const Bytes trailer = file.read_bytes(end_offset, kTrailerSize);
  uint32_t size = 0;
  std::memcpy(&size, trailer.data(), sizeof(size));
  const std::string magic(trailer.begin() + sizeof(size), trailer.end());
  if (magic == "PARE") throw parquet::ParquetException("the footer is encrypted");
  if (magic != "PAR1") throw parquet::ParquetException("it lacks a footer, and may be truncated");
  return file.read_bytes(end_offset - size, size);
}

// Returns an empty string for a type that Arrow 17 knows.
std::string get_new_type_name(ThriftStruct logical_type) {
  std::string name;
  while (logical_type.next_field()) {
    constexpr const char* kNames[] = {"variant", "geometry", "geography"};
    const int index = logical_type.get_field_id() - kVariantFieldId;
    if (index >= 0) name = index < std::ssize(kNames) ? kNames[index] : "value of an unknown type";
  }
  return name;
}

// Ends each schema element before a new logical type, which is the last field that Arrow knows.
std::string remove_new_types(Bytes bytes, TypeNames& names) {
  std::string result;
  auto copied_end = bytes.begin();
  for (ThriftStruct metadata(bytes); metadata.next_field();) {
    if (metadata.get_field_id() != kSchemaFieldId) continue;
    for (uint64_t index = 0, count = metadata.read_list_size(); index < count; ++index) {
      ThriftStruct element(bytes);
      while (element.next_field()) {
        if (element.get_field_id() != kLogicalTypeFieldId || names.contains(index)) continue;
        const auto field_begin = bytes.begin() - 1;
        std::string name = get_new_type_name(element.read_struct());
        if (name.empty()) continue;
        names[index] = std::move(name);
        result.append(copied_end, field_begin);
      }
      if (names.contains(index)) copied_end = bytes.begin() - 1;
    }
    break;
  }
  result.append(copied_end, bytes.end());
  return result;
}

// Removes a ColumnChunk from bytes, and returns whether its statistics count only nulls.
bool take_null_status(Bytes& bytes) {
  int64_t value_count = 0;
  std::optional<int64_t> null_count;
  for (ThriftStruct chunk(bytes); chunk.next_field();) {
    if (chunk.get_field_id() != kColumnMetadataFieldId) continue;
    for (ThriftStruct metadata = chunk.read_struct(); metadata.next_field();) {
      if (metadata.get_field_id() == kValueCountFieldId) value_count = metadata.read_int64();
      if (metadata.get_field_id() != kStatisticsFieldId) continue;
      for (ThriftStruct statistics = metadata.read_struct(); statistics.next_field();) {
        if (statistics.get_field_id() == kNullCountFieldId) null_count = statistics.read_int64();
      }
    }
  }
  return null_count == value_count;
}

// Arrow 17's statistics() dereferences a null pointer if only one of the bounds is stored.
std::vector<bool> find_null_columns(Bytes bytes, size_t column_count) try {
  std::vector<bool> has_only_nulls(column_count, true);
  for (ThriftStruct metadata(bytes); metadata.next_field();) {
    if (metadata.get_field_id() != kRowGroupsFieldId) continue;
    for (uint64_t group_count = metadata.read_list_size(); group_count > 0; --group_count) {
      for (ThriftStruct group(bytes); group.next_field();) {
        if (group.get_field_id() != kColumnsFieldId) continue;
        for (uint64_t index = 0, count = group.read_list_size(); index < count; ++index) {
          if (!take_null_status(bytes) && index < column_count) has_only_nulls[index] = false;
        }
      }
      if (std::ranges::count(has_only_nulls, true) == 0) return has_only_nulls;
    }
  }
  return has_only_nulls;
} catch (const parquet::ParquetException&) {
  return std::vector<bool>(column_count, false);  // Statistics are optional.
}

}  // namespace

Footer read_footer(SourceFile& file) {
  TypeNames names;
  const std::string bytes = remove_new_types(read_metadata_bytes(file), names);
  uint32_t size = bytes.size();
  Footer footer = {parquet::FileMetaData::Make(bytes.data(), &size)};
  footer.has_only_nulls =
      find_null_columns({reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()},
                        footer.metadata->num_columns());
  // The schema's elements are in depth-first order.
  std::vector<const parquet::schema::Node*> nodes = {footer.metadata->schema()->group_node()};
  for (uint64_t index = 0; !nodes.empty(); ++index) {
    const parquet::schema::Node* node = nodes.back();
    nodes.pop_back();
    if (names.contains(index)) footer.new_type_names[node] = names[index];
    if (!node->is_group()) continue;
    const auto& group = static_cast<const parquet::schema::GroupNode&>(*node);
    for (int child = group.field_count(); child-- > 0;) nodes.push_back(group.field(child).get());
  }
  return footer;
}

}  // namespace spotps::arrow_module
