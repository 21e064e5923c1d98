#include "data/synthetic/ad_log_generator.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <vector>

#include "data/feature_keys.h"
#include "data/synthetic/click_kernels.h"
#include "data/synthetic/higher_order_terms.h"
#include "data/synthetic/planted_model.h"

namespace spotps::data {
namespace {

// clang-format off
enum Field {
  kUser, kCity, kRegion, kCountry, kDevice, kPlatform, kSegment,
  kPage, kSite, kPublisher, kTopic, kPosition,
  kCreative, kAd, kAdFormat, kCampaign, kAdvertiser, kIndustry,
  kTimeOfDay,
  kSiteAndPosition, kCampaignAndTopic, kCampaignAndPlatform, kAdvertiserAndSegment,
  kIndustryAndPublisher,
  kFieldCount
};
// clang-format on
using FieldValues = std::array<uint32_t, kFieldCount>;

// Each has a planted term of rank 4.
constexpr std::pair<Field, Field> kInteractingFields[] = {{kSegment, kAdvertiser},
                                                          {kTopic, kCampaign},
                                                          {kRegion, kIndustry},
                                                          {kDevice, kPublisher},
                                                          {kSite, kAdvertiser}};

// Their keys are frequent enough for terms of three fields to be learned.
constexpr std::array kHigherOrderFields = {kCountry,  kTopic,    kAdFormat,  kSegment,   kPosition,
                                           kIndustry, kPlatform, kPublisher, kAdvertiser};

constexpr double kHoursPerDay = 24;
constexpr double kTrainingHours = 23;
constexpr double kLinearDeviation = 1.4;
constexpr double kPairwiseDeviation = 0.5;
constexpr double kWeightDriftHours = 6;  // Between independent values of a weight's drift.
constexpr double kMeanCampaignHours = 12;
constexpr uint32_t kActiveCampaignCount = 5000;
constexpr uint32_t kUserCount = 5'000'000;
constexpr uint32_t kSiteCount = 30'000;
constexpr uint64_t kOpenSessionCount = 20'000;
constexpr uint64_t kMeanSessionRowCount = 5;

// The click farm is active in kFarmBurstShare of the 5-minute periods. It then has kFarmRowShare of
// the rows, from kFarmSessionCount sessions that are new in each period.
constexpr double kFarmPeriodsPerHour = 12;
constexpr double kFarmBurstShare = 0.3;
constexpr double kFarmRowShare = 0.05;
constexpr uint64_t kFarmSessionCount = 40;
constexpr double kFarmLogitOffset = 3;

constexpr uint64_t hash_pair(uint64_t first, uint64_t second) {
  return base::mix64(first + second * 0xd1342543de82ef95);
}

template <uint32_t kCardinality>
uint32_t draw_zipf_rank(uint64_t hash) {
  static const double zipf_range = get_zipf_range(kCardinality);
  return compute_zipf_rank(convert_to_uniform(hash), zipf_range);
}

class AdLogGenerator final : public RowGenerator {
 public:
  explicit AdLogGenerator(const pb::SyntheticSpec& spec)
      : spec_(spec),
        row_seed_(hash_pair(base::mix64(spec.seed()), spec.day_index())),
        attribute_seed_(base::mix64(~spec.seed())),
        model_seed_(base::mix64(attribute_seed_)) {}

  void generate_row(uint64_t row_index, BatchBuilder& builder) override {
    const double progress = static_cast<double>(row_index) / spec_.row_count();
    const double hour = spec_.held_out() ? std::lerp(kTrainingHours, kHoursPerDay, progress)
                                         : kTrainingHours * progress;
    const double probability = compute_click_probability(
        spec_,
        draw_row(get_row_counter(spec_, row_index), kHoursPerDay * spec_.day_index() + hour));
    for (int field = 0; field < kFieldCount; ++field) builder.add_feature(get_key(field));
    const bool is_click = convert_to_uniform(draw_hash()) < probability;
    builder.finish_row(spec_.soft_labels() ? probability : is_click);
  }

  // Sets the current row. hour counts from the start of day 0.
  LogitTerms draw_row(uint64_t counter, double hour) {
    random_state_ = hash_pair(row_seed_, counter);
    const uint64_t period_hash =
        hash_pair(~model_seed_, static_cast<uint64_t>(hour * kFarmPeriodsPerHour));
    const bool is_farm_row = spec_.click_farm() &&
                             convert_to_uniform(period_hash) < kFarmBurstShare &&
                             convert_to_uniform(draw_hash()) < kFarmRowShare;
    draw_visit(is_farm_row ? hash_pair(period_hash, draw_hash() % kFarmSessionCount)
                           : draw_session_hash(counter));
    draw_ad(hour);
    values_[kTimeOfDay] = static_cast<uint32_t>(hour / 4) % 6;
    const double phase = hour / kHoursPerDay + convert_to_uniform(model_seed_);
    LogitTerms terms = {
        .linear = sum_drifting_weights(hour),
        .pairwise = sum_interactions(),
        .offset = 0.3 * std::sin(2 * std::numbers::pi * phase) + is_farm_row * kFarmLogitOffset};
    if (spec_.higher_order()) {
      std::array<uint64_t, kHigherOrderFields.size()> keys;
      std::ranges::transform(kHigherOrderFields, keys.begin(),
                             [this](Field field) { return get_key(field); });
      terms.offset += sum_higher_order_terms(model_seed_, keys);
    }
    return terms;
  }

 private:
  uint64_t draw_hash() { return base::mix64(++random_state_); }
  uint64_t get_key(int field) const { return make_field_key(field + 1, values_[field]); }

  // Sets field to a skewed function of the value of parent.
  template <uint32_t kCardinality>
  void derive_field(Field field, Field parent) {
    values_[field] = draw_zipf_rank<kCardinality>(
        base::mix64(attribute_seed_ + make_field_key(field + 1, values_[parent])));
  }

  // Each open session is replaced at its own phase, so sessions overlap.
  uint64_t draw_session_hash(uint64_t counter) {
    const uint64_t slot = draw_hash() % kOpenSessionCount;
    const uint64_t generation = (counter / kMeanSessionRowCount + slot) / kOpenSessionCount;
    return hash_pair(~row_seed_, generation * kOpenSessionCount + slot);
  }

  void draw_visit(uint64_t session_hash) {
    const double uniform = convert_to_uniform(session_hash);
    values_[kUser] = static_cast<uint32_t>(uniform * uniform * uniform * kUserCount);
    derive_field<20'000>(kCity, kUser);
    derive_field<400>(kRegion, kCity);
    derive_field<20>(kCountry, kRegion);
    derive_field<3000>(kDevice, kUser);
    derive_field<6>(kPlatform, kDevice);
    derive_field<50>(kSegment, kUser);
    const uint32_t site_shift = session_hash % 2 == 0 ? values_[kSegment] * 577 : 0;
    values_[kSite] =
        (draw_zipf_rank<kSiteCount>(base::mix64(session_hash)) + site_shift) % kSiteCount;
    derive_field<3000>(kPublisher, kSite);
    derive_field<30>(kTopic, kPublisher);
    values_[kPage] = values_[kSite] * 200 + draw_zipf_rank<200>(draw_hash());
    values_[kPosition] = draw_zipf_rank<8>(draw_hash());
    values_[kSiteAndPosition] = values_[kSite] * 8 + values_[kPosition];
  }

  // Two thirds of the ads are targeted at the topic or the segment.
  void draw_ad(double hour) {
    const uint32_t target_shifts[] = {0, 163 * values_[kTopic], 97 * values_[kSegment]};
    uint32_t slot = draw_zipf_rank<kActiveCampaignCount>(draw_hash());
    slot = (slot + target_shifts[draw_hash() % 3]) % kActiveCampaignCount;
    const uint64_t slot_hash = base::mix64(attribute_seed_ + slot);
    const double uniform = convert_to_uniform(slot_hash);
    const double campaign_hours = 1 + 3 * (kMeanCampaignHours - 1) * uniform * uniform;
    const auto generation =
        static_cast<uint32_t>(hour / campaign_hours + convert_to_uniform(base::mix64(slot_hash)));
    values_[kCampaign] = generation * kActiveCampaignCount + slot;
    values_[kAd] = values_[kCampaign] * 16 + draw_zipf_rank<16>(draw_hash());
    values_[kCreative] = values_[kAd] * 2 + (draw_hash() % 20 == 0);
    derive_field<10>(kAdFormat, kAd);
    derive_field<2000>(kAdvertiser, kCampaign);
    derive_field<40>(kIndustry, kAdvertiser);
    values_[kCampaignAndTopic] = values_[kCampaign] * 30 + values_[kTopic];
    values_[kCampaignAndPlatform] = values_[kCampaign] * 6 + values_[kPlatform];
    values_[kAdvertiserAndSegment] = values_[kAdvertiser] * 50 + values_[kSegment];
    values_[kIndustryAndPublisher] = values_[kIndustry] * 3000 + values_[kPublisher];
  }

  double sum_drifting_weights(double hour) const {
    double sum = 0;
    for (int field = 0; field < kFieldCount; ++field) {
      const uint64_t hash = base::mix64(model_seed_ + get_key(field));
      const double phase = hour / kWeightDriftHours + convert_to_uniform(hash * 0xd1342543de82ef95);
      const auto knot = static_cast<int64_t>(phase);
      const double start = convert_to_normal(base::mix64(hash + knot));
      const double end = convert_to_normal(base::mix64(hash + knot + 1));
      sum += convert_to_normal(hash) + start + (phase - static_cast<double>(knot)) * (end - start);
    }
    return sum;
  }

  double sum_interactions() const {
    int sum = 0;
    for (const auto& [first, second] : kInteractingFields) {
      const uint64_t first_hash = base::mix64(~model_seed_ + get_key(first));
      const uint64_t second_hash = base::mix64(~model_seed_ + get_key(second));
      for (int index = 0; index < 4; ++index) {
        sum += get_centered_byte(first_hash, index) * get_centered_byte(second_hash, index);
      }
    }
    return sum;
  }

  pb::SyntheticSpec spec_;
  uint64_t row_seed_;
  uint64_t attribute_seed_;
  uint64_t model_seed_;

  // The current row.
  uint64_t random_state_ = 0;
  FieldValues values_ = {};
};

}  // namespace

void calibrate_ad_log_model(pb::SyntheticSpec& spec) {
  pb::SyntheticSpec first_day = spec;
  first_day.clear_day_index();
  AdLogGenerator generator(first_day);
  std::vector<LogitTerms> samples(kCalibrationRowCount);
  for (int index = 0; index < kCalibrationRowCount; ++index) {
    samples[index] =
        generator.draw_row(base::mix64(index), kHoursPerDay * index / kCalibrationRowCount);
  }
  fit_planted_model(samples, kLinearDeviation, kPairwiseDeviation, spec);
}

std::unique_ptr<RowGenerator> make_ad_log_generator(const pb::SyntheticSpec& spec) {
  return std::make_unique<AdLogGenerator>(spec);
}

}  // namespace spotps::data
