#include "data/features/column_selection.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "data/features/columns.h"
#include "data/text/tokens.h"

namespace spotps::data {

void mark_unused_columns(std::span<const TableHeader> headers, InputOptions& options) {
  pb::InputSchema& schema = options.schema;
  const bool has_selection = schema.is_declared() || !schema.selected_columns().empty();
  // Release 0.1.0 stored no columns for binary input.
  const bool has_model = options.model_schema && !options.model_schema->feature_columns().empty();
  if (!has_selection && !has_model) return;
  NameSet known_names =
      has_selection ? NameSet(schema.selected_columns()) : get_typed_names(schema);
  for (const NameList* names :
       {&schema.feature_columns(), &schema.optional_columns(), &schema.ignored_columns(),
        &schema.unused_columns(), &schema.further_label_columns()}) {
    known_names.insert_all(*names);
  }
  for (const std::string& name : {schema.label_column(), schema.weight_column(), {}}) {
    known_names.insert(name);
  }
  // Reading version 0 does not record the features that only later files have.
  if (!has_selection && schema.reading_version() == 0) headers = headers.first(1);
  std::vector<std::string> quoted_names;
  for (const TableHeader& header : headers) {
    for (const std::string& name : header.layout.column_names()) {
      if (!known_names.insert(name)) continue;
      schema.add_unused_columns(name);
      quoted_names.push_back(quote_text(name));
    }
  }
  if (has_selection || quoted_names.empty()) return;
  spdlog::warn(
      "ignoring columns that the model lacks: {} (to add one, pass --feature-columns with all "
      "features)",
      fmt::join(quoted_names, ", "));
}

}  // namespace spotps::data
