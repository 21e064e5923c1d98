#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/label_moments.h"
#include "protocol/quality.pb.h"

// Measures predictions against labels in bounded memory. Every figure of every model comes from
// these sums, which may be merged in any order. See journal/one-evaluation-path.md.
namespace spotps::protocol {

// A job evaluates at most this many slices, each with a value of at most this many bytes.
inline constexpr size_t kMaxJobSliceCount = 100;
inline constexpr size_t kMaxJobSliceValueSize = 256;

double compute_log_loss(double probability, double label);

// One label of one row, with what can be computed of it on any thread.
struct ScoredLabel {
  float prediction = 0;
  float label = 0;  // NaN if the row lacks it.
  float weight = 1;
  std::optional<int32_t> bin_index;  // Absent for a real label.
  double loss = 0;
};

ScoredLabel score_binary_label(float probability, float label, float weight = 1);
ScoredLabel score_real_label(float prediction, float label, float weight = 1);

// The rows with predictions in one interval. The sums are weighted.
struct PredictionBin {
  uint64_t example_count = 0;
  double positive_weight = 0;  // The sum of the labels.
  double negative_weight = 0;
  double prediction_sum = 0;

  double get_weight() const { return positive_weight + negative_weight; }
  void add_bin(const PredictionBin& other);
};

// The bins are as narrow as max_bin_count occupied ones allow. The AUC counts two rows of one bin
// as a tie.
class LabelAccumulator {
 public:
  explicit LabelAccumulator(size_t max_bin_count) : max_bin_count_(max_bin_count) {}

  void add_label(const ScoredLabel& scored);
  // Takes any message, even a malformed one.
  void add_message(const pb::LabelQuality& message);

  pb::LabelQuality make_message() const;
  pb::QualityFigures compute_figures() const;

  // Has the scalar fields of make_message.
  const pb::LabelQuality& get_totals() const { return totals_; }

  // Returns up to ten groups of bins, ascending. A bin is never divided, so ties give fewer groups.
  std::vector<PredictionBin> list_deciles() const;

 private:
  std::vector<std::pair<int32_t, PredictionBin>> list_bins() const;
  void add_bin(int32_t index, uint32_t shift, const PredictionBin& bin);
  void widen_bins();

  size_t max_bin_count_;
  pb::LabelQuality totals_;
  absl::flat_hash_map<int32_t, PredictionBin> bins_;
};

struct QualityResolution {
  size_t bin_count;
  size_t slice_bin_count;
};

// Within one process, and for what passes through the commit log.
inline constexpr QualityResolution kLocalResolution = {1 << 14, 1 << 12};
inline constexpr QualityResolution kLoggedResolution = {256, 64};

// Accumulates every label, over all rows and for each slice. Not thread-safe.
class QualityAccumulator {
 public:
  using Labels = std::vector<LabelAccumulator>;

  explicit QualityAccumulator(QualityResolution resolution) : resolution_(resolution) {}

  // slice is null unless the rows are sliced.
  void add_row(std::span<const ScoredLabel> labels, const std::string* slice = nullptr);
  void add_message(const pb::Quality& message);

  pb::Quality make_message() const;

  const Labels& get_labels() const { return labels_; }
  const std::map<std::string, Labels>& get_slices() const { return slices_; }

 private:
  QualityResolution resolution_;
  uint64_t row_count_ = 0;
  Labels labels_;
  std::map<std::string, Labels> slices_;
  std::vector<LabelMoments> moments_;  // These two come only from add_message.
  uint64_t moment_example_count_ = 0;
};

// Adds to totals at kLoggedResolution. It visits only the labels and slices that added has.
void add_logged_quality(const pb::Quality& added, pb::Quality& totals);

// Whether the predictions of this training unit are measured.
// About as many are in a job of any size, which bounds their time and their bytes in the log.
bool is_quality_sampled(uint64_t unit_index, uint64_t job_unit_count);

// progress_fraction is the committed share of the job's units.
void update_progressive_quality(const pb::Quality& added, double progress_fraction,
                                pb::ProgressiveQuality& progressive);

// Appends the figures of each label over all of parts.
void append_figures(std::initializer_list<const pb::Quality*> parts,
                    google::protobuf::RepeatedPtrField<pb::QualityFigures>& figures);

}  // namespace spotps::protocol
