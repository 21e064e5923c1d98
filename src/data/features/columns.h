#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "data/feature_keys.h"
#include "data/features/cell_text.h"
#include "data/features/column_names.h"
#include "data/manifest.pb.h"

// The role of each column of a table, according to a schema of format Criteo or CSV.
namespace spotps::data {

enum class ColumnType {
  kLabel,
  kWeight,
  kIgnored,
  kCategorical,
  kNumeric,
  kReal,
  kCriteoInteger,
  kCriteoCategorical,
};

struct Column {
  ColumnType type = ColumnType::kIgnored;
  uint64_t seed = 0;  // The Criteo field number, or the hash of the CSV column's lowercase name.
  std::string name;
  uint32_t field_index = 0;
  bool is_list = false;
  // kNumeric. In an inferred column, text without digits is a category.
  bool is_inferred = false;
  int bucket_shift = kBucketShift;
  // kCategorical. If set, every spelling of a boolean is read as this one.
  const BooleanSpelling* boolean_spelling = nullptr;
  // kCategorical. A number with a fraction is read as in a kNumeric column.
  bool buckets_fractions = false;

  bool is_feature() const { return type > ColumnType::kIgnored; }
};

// Returns one Column for each cell of a row. Criteo columns are taken by name if layout names every
// field, else by position.
std::vector<Column> make_columns(const pb::InputSchema& schema, const pb::TextLayout& layout);

// Returns the feature columns of a resolved schema, in the order of their field indexes; none for
// LIBSVM. A schema without a format, as of synthetic data, has the Criteo columns. The field
// indexes of the crosses follow those of the columns.
std::vector<Column> make_feature_columns(const pb::InputSchema& schema);

// Whether columns are the label and then the Criteo fields 1 to 39.
bool is_published_criteo_order(const std::vector<Column>& columns);

// Returns I1 to I13 and C1 to C26 for the fields 1 to 39.
std::string get_criteo_field_name(int field);

// Whether names include I1 to I13 and C1 to C26.
bool has_criteo_field_names(const NameList& names);

// Whether names include those, or the names that the first file's header gave to the fields.
bool names_every_criteo_field(const NameList& names, const pb::InputSchema& schema);

// Returns those of names that can be the label column: schema's, or the customary ones in order of
// preference.
std::vector<std::string> find_label_candidates(const NameList& names,
                                               const pb::InputSchema& schema);

bool is_customary_label_name(std::string_view name);

}  // namespace spotps::data
