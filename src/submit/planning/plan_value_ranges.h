#pragma once

#include <vector>

#include "models/workload.pb.h"
#include "submit/planning/sampled_rows.h"

// See journal/bounded-influence.md.
namespace spotps::submit {

// Returns the ranges of the sample's input rows, without outliers. It lists the real columns, and
// the most frequent other keys whose values are not all 1. Requires a sample that is not
// normalized.
pb::ValueRanges measure_value_ranges(const SampledRows& sample, const pb::InputSchema& schema = {});

// Extends ranges by those of the warm-start model. Returns, in ascending order, the keys whose
// values were tiny and have grown far, or were a few outliers, so that their weights do not apply.
std::vector<uint64_t> merge_value_ranges(const pb::ValueRanges& initial_ranges,
                                         pb::ValueRanges& ranges,
                                         const pb::InputSchema& schema = {});

// For a model that is trained on values which no sample has shown. Only tiny features keep their
// range, because their weights are huge.
void remove_ordinary_ranges(pb::ValueRanges& ranges);

}  // namespace spotps::submit
