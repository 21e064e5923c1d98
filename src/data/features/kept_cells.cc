#include "data/features/kept_cells.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "data/features/cell_text.h"
#include "data/features/columns.h"
#include "data/text/tokens.h"

namespace spotps::data {

Result<std::vector<size_t>> find_kept_columns(const pb::InputSchema& schema,
                                              const pb::TextLayout& layout) {
  std::vector<size_t> indexes;
  if (schema.kept_columns().empty()) return indexes;
  if (schema.format() == pb::FORMAT_LIBSVM) {
    return make_error(ErrorCode::kInvalidArgument, "there is no column {}, because LIBSVM has none",
                      quote_text(schema.kept_columns(0)));
  }
  // A Criteo column also has the name of its field.
  const std::vector<Column> columns = make_columns(schema, layout);
  std::vector<std::string> names(layout.column_names().begin(), layout.column_names().end());
  names.resize(columns.size());
  for (const Column& column : columns) names.push_back(column.name);
  for (const std::string& name : schema.kept_columns()) {
    const auto match = std::ranges::find_if(
        names, [&](const std::string& other) { return equals_ignoring_case(name, other); });
    if (match == names.end()) {
      return make_error(
          ErrorCode::kInvalidArgument, "there is no column {} among {}", quote_text(name),
          quote_text(absl::StrJoin(names.begin() + columns.size(), names.end(), ", ")));
    }
    indexes.push_back((match - names.begin()) % columns.size());
  }
  return indexes;
}

Result<std::vector<size_t>> find_stored_columns(const pb::InputSchema& schema,
                                                const pb::InputSchema& file_schema) {
  std::vector<size_t> indexes;
  const auto& stored_names = file_schema.kept_columns();
  for (const std::string& name : schema.kept_columns()) {
    const auto match = std::ranges::find_if(
        stored_names, [&](const std::string& other) { return equals_ignoring_case(name, other); });
    if (match == stored_names.end()) {
      return make_error(ErrorCode::kInvalidArgument, "it was not converted with --keep-columns {}",
                        name);
    }
    indexes.push_back(match - stored_names.begin());
  }
  return indexes;
}

void append_kept_cell(const Cell& cell, std::string& text) {
  const auto append_value = [&]<typename Value>(const Value& value) {
    if constexpr (std::is_same_v<Value, std::string_view>) {
      if (normalize_category(value, kReadingVersion).empty()) return;
      const bool needs_escapes = std::ranges::any_of(value, [](char character) {
        return character == '\\' || (character >= '\t' && character <= '\r');
      });
      if (!needs_escapes) {
        text += value;
        return;
      }
      text += absl::StrReplaceAll(std::string(value),
                                  {{"\\", "\\\\"}, {"\t", "\\t"}, {"\n", "\\n"}, {"\r", "\\r"}});
    } else if constexpr (!std::is_same_v<Value, std::monostate>) {
      if constexpr (std::is_floating_point_v<Value>) {
        if (std::isnan(value)) return;
      }
      text += fmt::to_string(value);
    }
  };
  std::visit(append_value, cell);
}

}  // namespace spotps::data
