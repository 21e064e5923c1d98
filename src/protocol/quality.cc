#include "protocol/quality.h"

#include <algorithm>
#include <cmath>

#include "base/hash.h"

namespace spotps::protocol {
namespace {

// The narrowest bins separate any two float32 probabilities above 1e-43.
constexpr double kBinsPerLogit = 1 << 24;
constexpr double kMaxLogit = 100;
constexpr uint32_t kMaxBinShift = 31;
constexpr int kDecileCount = 10;

constexpr uint64_t kSampledUnitCount = 512;
constexpr int kPeriodCount = 32;

using IndexedBins = std::vector<std::pair<int32_t, PredictionBin>>;

void add_label_sums(const pb::LabelQuality& added, pb::LabelQuality& totals) {
  totals.set_example_count(totals.example_count() + added.example_count());
  totals.set_weight_sum(totals.weight_sum() + added.weight_sum());
  totals.set_label_sum(totals.label_sum() + added.label_sum());
  totals.set_prediction_sum(totals.prediction_sum() + added.prediction_sum());
  totals.set_loss_sum(totals.loss_sum() + added.loss_sum());
}

// The bins of a malformed message may be in any order.
IndexedBins decode_bins(const pb::LabelQuality& message) {
  const int bin_count =
      std::min({message.bin_index_steps_size(), message.bin_example_counts_size(),
                message.bin_positive_weights_size(), message.bin_negative_weights_size(),
                message.bin_prediction_sums_size()});
  IndexedBins bins(bin_count);
  uint32_t bin_index = 0;
  for (int index = 0; index < bin_count; ++index) {
    bin_index += static_cast<uint32_t>(message.bin_index_steps(index));
    bins[index] = {static_cast<int32_t>(bin_index),
                   {message.bin_example_counts(index), message.bin_positive_weights(index),
                    message.bin_negative_weights(index), message.bin_prediction_sums(index)}};
  }
  return bins;
}

void encode_bins(const IndexedBins& bins, pb::LabelQuality& message) {
  const auto bin_count = static_cast<int>(bins.size());
  message.mutable_bin_index_steps()->Resize(bin_count, 0);
  message.mutable_bin_example_counts()->Resize(bin_count, 0);
  message.mutable_bin_positive_weights()->Resize(bin_count, 0);
  message.mutable_bin_negative_weights()->Resize(bin_count, 0);
  message.mutable_bin_prediction_sums()->Resize(bin_count, 0);
  int64_t previous_index = 0;
  for (int position = 0; position < bin_count; ++position) {
    const auto& [index, bin] = bins[position];
    message.set_bin_index_steps(position, index - std::exchange(previous_index, index));
    message.set_bin_example_counts(position, bin.example_count);
    message.set_bin_positive_weights(position, static_cast<float>(bin.positive_weight));
    message.set_bin_negative_weights(position, static_cast<float>(bin.negative_weight));
    message.set_bin_prediction_sums(position, static_cast<float>(bin.prediction_sum));
  }
}

// Shifts the indexes of ascending bins, and sums the bins that then have the same index.
void coalesce_bins(uint32_t shift, IndexedBins& bins) {
  size_t bin_count = 0;
  for (const auto& [index, bin] : bins) {
    if (bin_count > 0 && bins[bin_count - 1].first == index >> shift) {
      bins[bin_count - 1].second.add_bin(bin);
    } else {
      bins[bin_count++] = {index >> shift, bin};
    }
  }
  bins.resize(bin_count);
}

// Has the result of a LabelAccumulator, without its hashing and sorting: every coordinator and
// server runs this on its event loop, for each label and slice of each validation commit.
void merge_label(const pb::LabelQuality& added, size_t max_bin_count, pb::LabelQuality& totals) {
  constexpr auto kIndex = &IndexedBins::value_type::first;
  add_label_sums(added, totals);
  IndexedBins added_bins = decode_bins(added);
  if (added_bins.empty()) return;
  if (!std::ranges::is_sorted(added_bins, {}, kIndex))
    std::ranges::stable_sort(added_bins, {}, kIndex);
  IndexedBins total_bins = decode_bins(totals);
  const uint32_t added_shift = std::min(added.bin_shift(), kMaxBinShift);
  uint32_t shift = std::max(added_shift, totals.bin_shift());
  coalesce_bins(shift - added_shift, added_bins);
  if (shift > totals.bin_shift()) coalesce_bins(shift - totals.bin_shift(), total_bins);
  IndexedBins bins(total_bins.size() + added_bins.size());
  std::ranges::merge(total_bins, added_bins, bins.begin(), {}, kIndex, kIndex);
  coalesce_bins(0, bins);
  for (; bins.size() > max_bin_count; ++shift) coalesce_bins(1, bins);
  totals.set_bin_shift(shift);
  encode_bins(bins, totals);
}

void merge_labels(const google::protobuf::RepeatedPtrField<pb::LabelQuality>& added,
                  size_t max_bin_count,
                  google::protobuf::RepeatedPtrField<pb::LabelQuality>& totals) {
  while (totals.size() < added.size()) totals.Add();
  for (int index = 0; index < added.size(); ++index)
    merge_label(added[index], max_bin_count, totals[index]);
}

pb::SliceQuality& find_or_add_slice(const std::string& value, pb::Quality& quality) {
  auto& slices = *quality.mutable_slices();
  const auto index = static_cast<int>(
      std::ranges::lower_bound(slices, value, {}, &pb::SliceQuality::value) - slices.begin());
  if (index == slices.size() || slices[index].value() != value) {
    slices.Add()->set_value(value);
    std::rotate(slices.pointer_begin() + index, slices.pointer_end() - 1, slices.pointer_end());
  }
  return slices[index];
}

void reserve_labels(size_t label_count, size_t max_bin_count, QualityAccumulator::Labels& labels) {
  while (labels.size() < label_count) labels.emplace_back(max_bin_count);
}

void add_messages(const google::protobuf::RepeatedPtrField<pb::LabelQuality>& messages,
                  size_t max_bin_count, QualityAccumulator::Labels& labels) {
  reserve_labels(messages.size(), max_bin_count, labels);
  for (int index = 0; index < messages.size(); ++index) labels[index].add_message(messages[index]);
}

}  // namespace

double compute_log_loss(double probability, double label) {
  constexpr double kMinProbability = 1e-7;  // About the resolution of a float32 near 1.
  probability = std::clamp(probability, kMinProbability, 1 - kMinProbability);
  return (label == 0 ? 0 : -label * std::log(probability)) -
         (label == 1 ? 0 : (1 - label) * std::log1p(-probability));
}

ScoredLabel score_binary_label(float probability, float label, float weight) {
  const double logit = std::log(probability / (1.0 - probability));
  const double position = (logit > -kMaxLogit ? std::min(logit, kMaxLogit) : -kMaxLogit);
  return {probability, label, weight, static_cast<int32_t>(std::floor(position * kBinsPerLogit)),
          compute_log_loss(probability, label)};
}

ScoredLabel score_real_label(float prediction, float label, float weight) {
  return {prediction, label, weight, std::nullopt, std::pow(double{prediction} - label, 2)};
}

void PredictionBin::add_bin(const PredictionBin& other) {
  example_count += other.example_count;
  positive_weight += other.positive_weight;
  negative_weight += other.negative_weight;
  prediction_sum += other.prediction_sum;
}

void LabelAccumulator::add_label(const ScoredLabel& scored) {
  if (std::isnan(scored.label)) return;
  const double weight = scored.weight;
  totals_.set_example_count(totals_.example_count() + 1);
  totals_.set_weight_sum(totals_.weight_sum() + weight);
  totals_.set_label_sum(totals_.label_sum() + weight * scored.label);
  totals_.set_prediction_sum(totals_.prediction_sum() + weight * scored.prediction);
  totals_.set_loss_sum(totals_.loss_sum() + weight * scored.loss);
  if (!scored.bin_index) return;
  add_bin(*scored.bin_index, 0,
          {1, weight * scored.label, weight * (1 - scored.label), weight * scored.prediction});
}

void LabelAccumulator::add_message(const pb::LabelQuality& message) {
  add_label_sums(message, totals_);
  for (const auto& [index, bin] : decode_bins(message))
    add_bin(index, std::min(message.bin_shift(), kMaxBinShift), bin);
}

void LabelAccumulator::add_bin(int32_t index, uint32_t shift, const PredictionBin& bin) {
  while (totals_.bin_shift() < shift) widen_bins();
  bins_[index >> (totals_.bin_shift() - shift)].add_bin(bin);
  while (bins_.size() > max_bin_count_) widen_bins();
}

// A new bin is the sum of at most two, so the order of the map does not affect it.
void LabelAccumulator::widen_bins() {
  absl::flat_hash_map<int32_t, PredictionBin> bins;
  bins.reserve(bins_.size());
  for (const auto& [index, bin] : bins_) bins[index >> 1].add_bin(bin);
  bins_ = std::move(bins);
  totals_.set_bin_shift(totals_.bin_shift() + 1);
}

std::vector<std::pair<int32_t, PredictionBin>> LabelAccumulator::list_bins() const {
  std::vector<std::pair<int32_t, PredictionBin>> bins(bins_.begin(), bins_.end());
  std::ranges::sort(bins, {}, &std::pair<int32_t, PredictionBin>::first);
  return bins;
}

pb::LabelQuality LabelAccumulator::make_message() const {
  pb::LabelQuality message = totals_;
  encode_bins(list_bins(), message);
  return message;
}

pb::QualityFigures LabelAccumulator::compute_figures() const {
  pb::QualityFigures figures;
  figures.set_example_count(totals_.example_count());
  if (bins_.empty() || totals_.weight_sum() == 0) return figures;
  figures.set_log_loss(totals_.loss_sum() / totals_.weight_sum());
  if (totals_.label_sum() > 0)
    figures.set_calibration(totals_.prediction_sum() / totals_.label_sum());
  PredictionBin lower_bins;
  double ordered_pair_weight = 0;
  for (const auto& [index, bin] : list_bins()) {
    ordered_pair_weight +=
        bin.positive_weight * (lower_bins.negative_weight + bin.negative_weight / 2);
    lower_bins.add_bin(bin);
  }
  const double pair_weight = lower_bins.positive_weight * lower_bins.negative_weight;
  if (pair_weight > 0) figures.set_auc(ordered_pair_weight / pair_weight);
  return figures;
}

// Each group has at least half of a decile's weight.
std::vector<PredictionBin> LabelAccumulator::list_deciles() const {
  const double decile_weight = totals_.weight_sum() / kDecileCount;
  std::vector<PredictionBin> groups(1);
  double cumulative_weight = 0;
  double end_weight = decile_weight;
  for (const auto& [index, bin] : list_bins()) {
    groups.back().add_bin(bin);
    cumulative_weight += bin.get_weight();
    const double remaining_weight = totals_.weight_sum() - cumulative_weight;
    if (cumulative_weight < end_weight || remaining_weight < decile_weight / 2) continue;
    groups.emplace_back();
    end_weight = (std::round(cumulative_weight / decile_weight) + 1) * decile_weight;
  }
  return groups;
}

void QualityAccumulator::add_row(std::span<const ScoredLabel> labels, const std::string* slice) {
  const auto add_labels = [&](size_t max_bin_count, Labels& accumulators) {
    reserve_labels(labels.size(), max_bin_count, accumulators);
    for (size_t index = 0; index < labels.size(); ++index)
      accumulators[index].add_label(labels[index]);
  };
  ++row_count_;
  add_labels(resolution_.bin_count, labels_);
  if (slice != nullptr) add_labels(resolution_.slice_bin_count, slices_[*slice]);
}

void QualityAccumulator::add_message(const pb::Quality& message) {
  row_count_ += message.row_count();
  add_messages(message.labels(), resolution_.bin_count, labels_);
  for (const pb::SliceQuality& slice : message.slices()) {
    add_messages(slice.labels(), resolution_.slice_bin_count, slices_[slice.value()]);
  }
  moment_example_count_ += message.moment_example_count();
  moments_.resize(std::max<size_t>(moments_.size(), message.moments_size()));
  for (int index = 0; index < message.moments_size(); ++index)
    moments_[index].add_message(message.moments(index));
}

pb::Quality QualityAccumulator::make_message() const {
  pb::Quality message;
  message.set_row_count(row_count_);
  for (const LabelAccumulator& label : labels_) *message.add_labels() = label.make_message();
  for (const auto& [value, labels] : slices_) {
    pb::SliceQuality& slice = *message.add_slices();
    slice.set_value(value);
    for (const LabelAccumulator& label : labels) *slice.add_labels() = label.make_message();
  }
  message.set_moment_example_count(moment_example_count_);
  for (const LabelMoments& moments : moments_) *message.add_moments() = moments.make_message();
  return message;
}

void add_logged_quality(const pb::Quality& added, pb::Quality& totals) {
  totals.set_row_count(totals.row_count() + added.row_count());
  merge_labels(added.labels(), kLoggedResolution.bin_count, *totals.mutable_labels());
  for (const pb::SliceQuality& slice : added.slices()) {
    merge_labels(slice.labels(), kLoggedResolution.slice_bin_count,
                 *find_or_add_slice(slice.value(), totals).mutable_labels());
  }
  totals.set_moment_example_count(totals.moment_example_count() + added.moment_example_count());
  for (int index = 0; index < added.moments_size(); ++index) {
    if (index == totals.moments_size()) totals.add_moments();
    LabelMoments moments;
    moments.add_message(totals.moments(index));
    moments.add_message(added.moments(index));
    *totals.mutable_moments(index) = moments.make_message();
  }
}

bool is_quality_sampled(uint64_t unit_index, uint64_t job_unit_count) {
  return base::mix64(unit_index) % std::max<uint64_t>(job_unit_count, 1) < kSampledUnitCount;
}

void update_progressive_quality(const pb::Quality& added, double progress_fraction,
                                pb::ProgressiveQuality& progressive) {
  const auto period_index = static_cast<uint64_t>(progress_fraction * kPeriodCount);
  if (period_index != progressive.period_index()) {
    progressive.set_period_index(period_index);
    *progressive.mutable_previous_period() = progressive.current_period();
    progressive.clear_current_period();
  }
  add_logged_quality(added, *progressive.mutable_total());
  add_logged_quality(added, *progressive.mutable_current_period());
}

void append_figures(std::initializer_list<const pb::Quality*> parts,
                    google::protobuf::RepeatedPtrField<pb::QualityFigures>& figures) {
  QualityAccumulator::Labels labels;
  for (const pb::Quality* part : parts)
    add_messages(part->labels(), kLoggedResolution.bin_count, labels);
  for (const LabelAccumulator& label : labels) *figures.Add() = label.compute_figures();
}

}  // namespace spotps::protocol
