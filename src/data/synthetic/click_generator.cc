#include "data/synthetic/click_generator.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "data/feature_keys.h"
#include "data/synthetic/click_kernels.h"
#include "data/synthetic/higher_order_terms.h"
#include "data/synthetic/planted_model.h"

namespace spotps::data {
namespace {

// 13 integer fields, then 26 categorical ones. 15.0 million keys in all.
constexpr std::array<uint32_t, kCriteoFieldCount> kCardinalities = {
    40,   80,    60,      40,      100,  80,   60,    40,      70, 8,      30,     20,      50,
    1500, 600,   4000000, 1000000, 300,  24,   12000, 600,     3,  100000, 5000,   3500000, 3000,
    27,   15000, 2500000, 10,      5000, 2000, 4,     3400000, 18, 15,     300000, 100,     150000};
constexpr uint32_t kMinScaledCardinality = 100000;
constexpr uint32_t kDuplicateCardinality = 5000;
constexpr uint32_t kTokenCardinality = 1000000;  // Of the extra features in long rows.
constexpr int kClusterCount = 64;
constexpr int kMaxRowLength = 2000;
constexpr double kLogitDeviation = 1.3;

// The lanes beyond the fields supply each row's other random numbers.
enum Lane { kDuplicateLane = kCriteoFieldCount, kLabelLane, kLengthLane, kTokenLane };

class ClickGenerator final : public RowGenerator {
 public:
  explicit ClickGenerator(const pb::SyntheticSpec& spec)
      : spec_(spec),
        row_seed_(base::mix64(spec.seed())),
        cluster_seed_(base::mix64(row_seed_)),
        model_seed_(base::mix64(cluster_seed_)) {
    for (int lane = 0; lane < kLaneCount; ++lane) initialize_field(lane);
  }

  void generate_row(uint64_t row_index, BatchBuilder& builder) override {
    const bool is_sorted = spec_.sorted_by_label() && !spec_.held_out();
    const bool is_click_required = row_index >= (1 - spec_.click_rate()) * spec_.row_count();
    // Sorted data is drawn by rejection sampling, so that it has the same distribution.
    for (uint64_t attempt = 0;; ++attempt) {
      const LogitTerms terms = draw_features(row_index, attempt, builder);
      const double probability = compute_click_probability(spec_, terms);
      const bool is_click = convert_to_uniform(hashes_[kLabelLane]) < probability;
      if (!is_sorted || is_click == is_click_required) {
        return builder.finish_row(spec_.soft_labels() ? probability : is_click);
      }
      builder.discard_row();
    }
  }

  // Adds a row's features to builder, and leaves the row unfinished.
  LogitTerms draw_features(uint64_t row_index, uint64_t attempt, BatchBuilder& builder) {
    const uint64_t counter = get_row_counter(spec_, row_index);
    draw_fields(counter, attempt);
    if (has_drifted(row_index)) {
      for (int lane = kCriteoIntegerCount; lane < kCriteoFieldCount; lane += 2) {
        value_indexes_[lane] += distributions_.cardinalities[lane];
      }
    }
    convert_to_keys(value_indexes_, keys_);
    LogitTerms terms;
    std::span<const uint64_t> keys = std::span(keys_).first(kCriteoFieldCount);
    if (spec_.real_values()) {
      terms.linear = add_real_features(builder);
      keys = keys.subspan(kCriteoIntegerCount);
    }
    if (spec_.uneven_lengths()) keys = resize_row(keys);
    builder.add_keys(keys);
    terms.linear += sum_weights(model_seed_, keys);
    if (spec_.pairwise()) terms.pairwise = sum_pairwise_terms(model_seed_, keys);
    if (spec_.higher_order()) {
      terms.offset =
          sum_higher_order_terms(model_seed_, std::span(keys_).first(kCriteoIntegerCount));
    }
    return terms;
  }

 private:
  bool is_duplicate(int lane) const {
    return lane < kCriteoFieldCount &&
           lane >= kCriteoFieldCount - static_cast<int>(spec_.duplicate_field_count());
  }

  bool has_drifted(uint64_t row_index) const {
    return spec_.drift_fraction() < 1 &&
           (spec_.held_out() || row_index >= spec_.drift_fraction() * spec_.row_count());
  }

  void initialize_field(int lane) {
    uint64_t cardinality = lane < kCriteoFieldCount ? kCardinalities[lane] : 1;
    if (cardinality >= kMinScaledCardinality) cardinality *= spec_.cardinality_scale();
    if (is_duplicate(lane)) cardinality = kDuplicateCardinality;
    cardinality = std::min(cardinality, spec_.max_cardinality());
    const uint64_t field_hash =
        base::mix64(~cluster_seed_ + (is_duplicate(lane) ? kDuplicateLane : lane));
    distributions_.cardinalities[lane] = cardinality;
    distributions_.zipf_ranges[lane] = get_zipf_range(cardinality);
    distributions_.shift_probabilities[lane] = 4096 * (0.3 + 0.6 * convert_to_uniform(field_hash));
    for (int cluster = 0; cluster < kClusterCount; ++cluster) {
      shifts_[cluster][lane] = base::mix64(field_hash + cluster) % cardinality;
    }
  }

  void draw_fields(uint64_t counter, uint64_t attempt) {
    const uint64_t attempt_offset = attempt * 0xd1342543de82ef95;
    const uint64_t run_length = spec_.held_out() ? 1 : spec_.cluster_run_length();
    const uint64_t cluster_hash =
        base::mix64(cluster_seed_ + counter / run_length + attempt_offset);
    const int cluster = compute_zipf_rank(convert_to_uniform(cluster_hash), cluster_zipf_range_);
    draw_hashes(base::mix64(row_seed_ + counter + attempt_offset), hashes_);
    for (int lane = kCriteoFieldCount - 1; is_duplicate(lane); --lane) {
      if (base::mix64(hashes_[lane]) % 50 != 0) hashes_[lane] = hashes_[kDuplicateLane];
    }
    draw_value_indexes(distributions_, shifts_[std::min(cluster, kClusterCount - 1)], hashes_,
                       value_indexes_);
  }

  // Adds one feature per integer field, with scales from 1/4 to 16. Returns their linear term.
  double add_real_features(BatchBuilder& builder) const {
    double sum = 0;
    for (int lane = 0; lane < kCriteoIntegerCount; ++lane) {
      const uint64_t key = make_field_key(lane + 1, 0);
      const float fraction = (value_indexes_[lane] + 1.0F) / distributions_.cardinalities[lane];
      builder.add_feature(key, fraction * (1 << lane % 7) / 4);
      sum += 3.0 * fraction * sum_weights(model_seed_, {&key, 1});
    }
    return sum;
  }

  // Returns a Pareto-distributed number of keys: some of field_keys, then tokens of a 40th field.
  std::span<const uint64_t> resize_row(std::span<const uint64_t> field_keys) {
    const uint64_t hash = hashes_[kLengthLane];
    const size_t length = std::min<double>(6 / (1 - convert_to_uniform(hash)) - 5, kMaxRowLength);
    resized_keys_.clear();
    for (size_t index = 0; index < std::min(length, field_keys.size()); ++index) {
      resized_keys_.push_back(field_keys[((hash & 0xfff) + index) % field_keys.size()]);
    }
    while (resized_keys_.size() < length) {
      const double uniform =
          convert_to_uniform(base::mix64(hashes_[kTokenLane] + resized_keys_.size()));
      resized_keys_.push_back(
          make_field_key(kCriteoFieldCount + 1, compute_zipf_rank(uniform, token_zipf_range_)));
    }
    return resized_keys_;
  }

  pb::SyntheticSpec spec_;
  uint64_t row_seed_;
  uint64_t cluster_seed_;
  uint32_t model_seed_;
  double cluster_zipf_range_ = get_zipf_range(kClusterCount);
  double token_zipf_range_ = get_zipf_range(kTokenCardinality);
  alignas(64) FieldDistributions distributions_;
  std::array<Lanes<uint32_t>, kClusterCount> shifts_;

  // The current row.
  Lanes<uint64_t> hashes_;
  Lanes<uint32_t> value_indexes_;
  Lanes<uint64_t> keys_;
  std::vector<uint64_t> resized_keys_;
};

std::vector<LogitTerms> sample_terms(pb::SyntheticSpec spec) {
  spec.set_held_out(true);
  spec.set_first_row(uint64_t{1} << 62);
  ClickGenerator generator(spec);
  BatchBuilder builder;
  std::vector<LogitTerms> samples;
  for (int index = 0; index < kCalibrationRowCount; ++index) {
    samples.push_back(generator.draw_features(index, 0, builder));
    builder.discard_row();
  }
  return samples;
}

}  // namespace

void calibrate_click_model(pb::SyntheticSpec& spec) {
  const std::vector<LogitTerms> samples = sample_terms(spec);
  const double deviation = kLogitDeviation / (spec.pairwise() ? std::sqrt(2.0) : 1);
  fit_planted_model(samples, deviation, deviation, spec);
}

std::unique_ptr<RowGenerator> make_click_generator(const pb::SyntheticSpec& spec) {
  return std::make_unique<ClickGenerator>(spec);
}

}  // namespace spotps::data
