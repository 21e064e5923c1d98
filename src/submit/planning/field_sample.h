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

  // Over the rows that have a label.
  struct LabelSums {
    double row_count = 0;
    double label_sum = 0;
  };

  // Over the rows in which a field has a feature with the value 1, as a category does.
  struct FilledRows {
    double row_count = 0;
    std::vector<LabelSums> labels;
    uint64_t last_key = 0;
    bool has_several_keys = false;
  };

  std::vector<FieldValues> fields;
  std::vector<FilledRows> filled_rows;  // For each field.
  std::vector<LabelSums> labels;        // Over all rows.
};

// Requires the fields of network.
Result<FieldSample> sample_fields(const pb::Manifest& manifest, const pb::DcnSettings& network);

// Replaces the filled_field_indexes of network with the fields that are empty in too few rows of
// manifest to be learnt, unless the labels of those rows differ, or initial_network may have learnt
// them. That has no fields in a cold start. See journal/bugs/empty-cell-halves-dcn-gain.md.
void set_filled_fields(const FieldSample& sample, const pb::Manifest& manifest,
                       const pb::DcnSettings& initial_network, pb::DcnSettings& network);

}  // namespace spotps::submit
