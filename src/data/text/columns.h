#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

// Maps the columns of Criteo and CSV files to features. Names are compared without ASCII case.
namespace spotps::data {

enum class ColumnType {
  kLabel,
  kIgnored,
  kCategorical,
  kNumeric,
  kReal,
  kCriteoInteger,
  kCriteoCategorical,
};

struct Column {
  ColumnType type;
  uint64_t seed;  // The Criteo field number, or the hash of the CSV column's lowercase name.
  std::string name;
  uint32_t field_index = 0;
};

// Criteo columns are taken by name if the header has I1 to I13 and C1 to C26, else by position.
std::vector<Column> make_columns(const pb::InputSchema& schema, const pb::TextLayout& layout);

// Whether columns are the label and then the Criteo fields 1 to 39.
bool is_published_criteo_order(const std::vector<Column>& columns);

// Returns I1 to I13 and C1 to C26 for the fields 1 to 39.
std::string get_criteo_field_name(int field);

// Whether the header of layout names every Criteo field.
bool has_criteo_field_names(const pb::TextLayout& layout);

// Whether schema names a CSV column.
bool has_column_options(const pb::InputSchema& schema);

// Whether both schemas name the same label, ignored, numeric and real columns.
bool have_equal_columns(const pb::InputSchema& left, const pb::InputSchema& right);

// Checks a header against schema. For CSV, fills in the label column and the feature columns if
// schema has none. The caller prefixes an error with the file and line.
Status resolve_columns(const pb::TextLayout& layout, pb::LabelType label_type,
                       pb::InputSchema& schema);

}  // namespace spotps::data
