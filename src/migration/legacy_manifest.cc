#include "migration/legacy_manifest.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/hash.h"
#include "data/features/schema_compatibility.h"
#include "data/file_header.h"
#include "data/input_files.h"

namespace spotps::migration {
namespace {

bool has_default_label_column(const pb::InputSchema& schema) {
  for (const char* candidate : {"label", "click", "clicked", "target", "rating"}) {
    const auto is_candidate = [&](const auto& name) {
      return absl::EqualsIgnoreCase(name, candidate);
    };
    if (is_candidate(schema.label_column())) return true;
    if (std::ranges::any_of(schema.feature_columns(), is_candidate) ||
        std::ranges::any_of(schema.ignored_columns(), is_candidate))
      break;
  }
  return schema.label_column().empty();
}

}  // namespace

std::vector<std::string> list_converted_names(pb::InputFile file, const pb::Manifest& manifest) {
  const auto source = data::open_input_file(file);
  if (!source.ok()) return {};
  pb::InputSchema schema = manifest.schema();
  const Result<data::FileHeader> header =
      data::read_file_header(file, **source, {.label_type = manifest.label_type()}, schema);
  if (!header.ok()) return {};
  file.set_format(manifest.schema().format());
  file.set_data_offset(header->text.data_offset);
  std::vector<std::string> names;
  // A resume may have raised --max-bad-rows from its default.
  for (const uint64_t max_bad_row_count : {manifest.max_bad_row_count(), uint64_t{0}}) {
    const std::string identity =
        fmt::format("1 {} {} {} {}", static_cast<int>(manifest.label_type()), max_bad_row_count,
                    file.SerializeAsString(), manifest.schema().SerializeAsString());
    names.push_back(fmt::format("{:016x}.spotps", base::hash_bytes(identity)));
  }
  return names;
}

bool omits_column_option(const pb::InputSchema& given_schema, const pb::Manifest& manifest) {
  const auto is_binary_input = [](const pb::InputFile& file) {
    return file.format() == pb::FORMAT_BINARY && !file.is_converted();
  };
  if (std::ranges::any_of(manifest.files(), is_binary_input)) return false;
  const pb::InputSchema& schema = manifest.schema();
  pb::InputSchema required_schema;
  if (!has_default_label_column(schema)) required_schema.set_label_column(schema.label_column());
  *required_schema.mutable_ignored_columns() = schema.ignored_columns();
  *required_schema.mutable_numeric_columns() = schema.numeric_columns();
  *required_schema.mutable_real_columns() = schema.real_columns();
  return !data::check_same_options(required_schema, given_schema).ok();
}

}  // namespace spotps::migration
