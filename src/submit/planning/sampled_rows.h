#pragma once

#include <optional>

#include "data/manifest.pb.h"
#include "models/training/unit_examples.h"

namespace spotps::submit {

// The normalized rows that --init-model has for a sample's keys.
struct InitialRows {
  std::vector<uint32_t> key_indexes;
  std::vector<float> values;        // For each key: the weight, then the factors.
  std::vector<float> accumulators;  // For each key: the weight's, then the factors'.
};

// Runs of consecutive rows from across the input, in input order, followed by such runs of the
// validation input. A small input is included completely.
struct SampledRows {
  models::UnitExamples examples;
  size_t input_row_count = 0;
  // This many first keys stand for keys that occur once, and must not be trained.
  size_t merged_key_count = 0;
  // Of the input. examples has only the first label.
  bool has_grouped_further_label = false;
  InitialRows initial_rows;  // Where the search's trials start. Only for ratings.
};

struct SampleOptions {
  size_t feature_count = 0;  // Of the input. The validation input adds at most half as many.
  std::optional<pb::Manifest> validation;
  bool has_intercept = false;
  // Reads more rows, and keeps those of a subset of the first column's values. A sampled user then
  // has as many rows as in the input, on which the best number of epochs depends.
  bool keeps_whole_users = false;
};

Result<SampledRows> sample_rows(const pb::Manifest& manifest, const SampleOptions& options);

// Returns whether, for some label, adjacent rows of the input have a correlation above 1/2.
bool is_grouped_by_label(const SampledRows& sample);

// Returns the share of the input's rows that have a weight and the rarer binary label.
double measure_minority_fraction(const SampledRows& sample);

// Replaces the keys that occur once, whose steps no other row of one epoch reads, with a few merged
// keys. That shrinks a model of the sample about threefold. Requires the intercept.
void merge_singleton_keys(SampledRows& sample);

// Returns row_weights, each limited to the typical weight of its label.
std::vector<float> cap_weights(std::span<const float> labels, std::span<const float> row_weights);

// Returns limits with which no outlier has over 1/16 of the squared weights of all row_count rows.
// Each weight counts relative to the typical one of its label. Outliers begin at a weight that is
// over 16 times the next lower one.
pb::WeightLimits plan_weight_limits(const SampledRows& sample, uint64_t row_count,
                                    bool has_accumulators);

// Returns the factor by which the row weights raise the variance of a mean over one label's rows,
// for the label with the higher one; 0 without weights. Rows at their limit are outliers, whose
// share of the job is bounded, and do not count.
float measure_weight_variance_ratio(const SampledRows& sample, const pb::WeightLimits& limits);

// Returns the sample's row weights, lowered so that no few rows decide its mean label or the
// search.
std::vector<float> limit_weight_shares(const SampledRows& sample);

// Returns the weight_scale that the sample's row weights have without a cap.
float measure_uncapped_weight_scale(const SampledRows& sample);

// Returns the fields that describe the input: the mean label and the scales.
pb::TrainingSettings measure_scales(const SampledRows& sample, pb::LabelType label_type);

}  // namespace spotps::submit
