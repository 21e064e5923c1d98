#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "data/features/cell.h"
#include "data/manifest.pb.h"

// Reads a column's type from a sample of its cells. See journal/reading-input.md.
namespace spotps::data {

struct SampledFile {
  std::string location;
  StoredKind kind;
  size_t cell_count;
  uint32_t duration_unit_ns = 0;  // 0 unless the file stores durations.

  bool is_list() const { return kind == StoredKind::kList || kind == StoredKind::kFractionList; }
};

struct ColumnSample {
  std::vector<std::string> cells;  // Without the empty ones. A stored list gives its elements.
  StoredKind file_kind = StoredKind::kScalar;  // In the sample of one file.
  uint32_t duration_unit_ns = 0;               // Of one file, or from resolve_duration_units.
  std::vector<SampledFile> files;              // Set by append_file_sample, in the order of cells.

  bool is_list() const { return std::ranges::any_of(files, &SampledFile::is_list); }

  // Calls visit(file, its cells) for each file.
  template <typename Visitor>
  void visit_files(Visitor visit) const {
    size_t offset = 0;
    for (const SampledFile& file : files) {
      visit(file, std::span(cells).subspan(offset, file.cell_count));
      offset += file.cell_count;
    }
  }
};

// By lowercase column name.
using TableSample = std::map<std::string, ColumnSample>;

// Appends file_sample, whose cells are all from the file at location, to sample.
void append_file_sample(const std::string& location, TableSample&& file_sample,
                        TableSample& sample);

// Returns the type of a column, without its name, or nullopt for plain categories.
std::optional<pb::InferredColumn> infer_column_type(std::span<const std::string> cells,
                                                    bool has_decimal_comma);

// Whether at least 90% of cells are labels of label_type.
bool are_labels(std::span<const std::string> cells, pb::LabelType label_type);

// Returns the separator between the list elements in cells, or "" if none has two elements.
Result<std::string> detect_list_separator(std::span<const std::string> cells);

}  // namespace spotps::data
