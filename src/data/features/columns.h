#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "data/feature_keys.h"
#include "data/features/cell_text.h"
#include "data/features/column_names.h"
#include "data/features/label_columns.h"
#include "data/manifest.pb.h"

// The role of each column of a table, according to a schema of format Criteo or CSV.
namespace spotps::data {

enum class ColumnType {
  kLabel,
  kFurtherLabel,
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
  uint32_t field_index = 0;  // Of a label, its index among the labels.
  bool is_list = false;
  bool splits_numpy_arrays = false;  // Set with is_list, from reading version 3.
  // kNumeric. In an inferred column, text without digits is a category.
  bool is_inferred = false;
  int bucket_shift = kBucketShift;
  // kCategorical. If set, every spelling of a boolean is read as this one.
  const BooleanSpelling* boolean_spelling = nullptr;
  // kCategorical. A number with a fraction is read as in a kNumeric column.
  bool buckets_fractions = false;
  // kCategorical. See pb::InferredColumn and pb::ColumnProfile.
  bool has_times = false;
  bool ignores_leading_zeros = false;
  bool has_numbers = false;
  bool ignores_partition_zeros = false;
  bool has_large_floats = false;
  bool has_float_texts = false;
  uint32_t integer_bit_count = 0;
  uint32_t duration_unit_ns = 0;
  std::string unused_separators = {};
  std::string table = {};  // In lowercase. If set, seed is its hash.
  // See pb::ListRule.
  uint32_t max_length = 0;
  bool is_mean = false;
  bool is_scalar = false;  // A cell with several values is malformed.

  bool is_label() const { return type <= ColumnType::kFurtherLabel; }
  bool is_feature() const { return type > ColumnType::kIgnored; }
  bool has_value_checks() const { return integer_bit_count > 0 || !unused_separators.empty(); }
};

// Returns one Column for each cell of a row. Criteo columns are taken by name if layout names every
// field, else by position.
std::vector<Column> make_columns(const pb::InputSchema& schema, const pb::TextLayout& layout);

// Returns the feature columns of a resolved schema; none for LIBSVM. A schema without a format, as
// of synthetic data, has the Criteo columns.
std::vector<Column> make_feature_columns(const pb::InputSchema& schema);

// Returns the name of each field, by index: the inherited fields, then the other feature columns,
// then the other crosses.
std::vector<std::string> list_field_names(const pb::InputSchema& schema);

// Returns the index of each field, by its lowercase name.
absl::flat_hash_map<std::string, uint32_t> map_field_indexes(const pb::InputSchema& schema);

// Returns the lowercase names of the fields that have features: the feature columns and the
// crosses.
std::set<std::string> list_feature_fields(const pb::InputSchema& schema);

// Returns the name of a cross's field: its columns in lowercase, sorted and joined by commas.
std::string describe_cross(const pb::ColumnCross& cross);

// Returns the columns to which an option gives a type.
NameSet get_typed_names(const pb::InputSchema& schema);

// Returns the columns that are skipped, by --ignore-columns or because they are unused.
NameSet get_ignored_names(const pb::InputSchema& schema);

// Returns the columns and fields that schema records, in any role.
NameSet get_recorded_names(const pb::InputSchema& schema);

// Lets schema add, remove and reorder columns and crosses without changing a field's index.
void freeze_field_indexes(pb::InputSchema& schema);

char get_list_separator(const pb::InputSchema& schema);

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

// Whether two names of a Criteo label that no option names are equal or customary, or either is
// empty or "label".
bool may_name_same_label(std::string_view name, std::string_view other_name);

}  // namespace spotps::data
