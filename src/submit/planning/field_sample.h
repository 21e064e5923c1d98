#pragma once

#include <vector>

#include "base/errors.h"
#include "models/workload.pb.h"

namespace spotps::submit {

// For each sampled row, a hash of its keys in one field.
using FieldValues = std::vector<uint32_t>;

// Runs of consecutive rows from across the input, in input order.
struct FieldSample {
  static constexpr size_t kProbeCount = 128;

  // Over the rows in which a field has a feature with the value 1, as a category does.
  struct FilledRows {
    double row_count = 0;
    double label_sum = 0;
    uint64_t last_key = 0;
  };

  std::vector<FieldValues> fields;
  std::vector<FilledRows> filled_rows;  // For each field.
  double label_sum = 0;                 // Like that of FilledRows, of the first label.
};

// Requires the fields of network.
Result<FieldSample> sample_fields(const pb::Manifest& manifest, const pb::DcnSettings& network);

// Replaces the filled_field_indexes of network with the fields that are empty in too few of the
// input's row_count rows to be learnt, unless the labels of those rows differ. See
// journal/bugs/empty-cell-halves-dcn-gain.md.
void set_filled_fields(const FieldSample& sample, uint64_t row_count, pb::DcnSettings& network);

}  // namespace spotps::submit
