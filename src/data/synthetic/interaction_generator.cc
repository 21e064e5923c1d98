#include "data/synthetic/interaction_generator.h"

#include <array>
#include <vector>

#include "data/feature_keys.h"
#include "data/synthetic/planted_model.h"

namespace spotps::data {
namespace {

constexpr std::array<uint32_t, 16> kCardinalities = {
    8, 20, 50, 100, 200, 500, 1000, 2000, 4000, 8000, 15000, 30000, 60000, 130000, 250000, 500000};
constexpr int kRank = 8;
constexpr double kLinearDeviation = 0.7;
constexpr double kPairwiseDeviation = 1.4;

class InteractionGenerator final : public RowGenerator {
 public:
  explicit InteractionGenerator(const pb::SyntheticSpec& spec)
      : spec_(spec), row_seed_(base::mix64(spec.seed())), model_seed_(base::mix64(row_seed_)) {}

  void generate_row(uint64_t row_index, BatchBuilder& builder) override {
    const double probability =
        compute_click_probability(spec_, draw_row(get_row_counter(spec_, row_index)));
    builder.add_keys(keys_);
    const bool is_click = draw_uniform() < probability;
    builder.finish_row(spec_.soft_labels() ? probability : is_click);
  }

  // Sets the current row. The most frequent 1% of a field's keys are in 32% of the rows.
  LogitTerms draw_row(uint64_t counter) {
    random_state_ = base::mix64(row_seed_ + counter);
    LogitTerms terms;
    std::array<int32_t, kRank> vector_sum = {};
    int32_t product_sum = 0;
    for (size_t field = 0; field < keys_.size(); ++field) {
      const double uniform = draw_uniform();
      const double square = uniform * uniform;
      keys_[field] =
          make_field_key(field + 1, static_cast<uint32_t>(square * square * kCardinalities[field]));
      const uint64_t hash = base::mix64(model_seed_ + keys_[field]);
      terms.linear += convert_to_normal(base::mix64(hash));
      for (int index = 0; index < kRank; ++index) {
        product_sum += vector_sum[index] * get_centered_byte(hash, index);
        vector_sum[index] += get_centered_byte(hash, index);
      }
    }
    terms.pairwise = product_sum;
    return terms;
  }

 private:
  double draw_uniform() { return convert_to_uniform(base::mix64(++random_state_)); }

  pb::SyntheticSpec spec_;
  uint64_t row_seed_;
  uint64_t model_seed_;

  // The current row.
  uint64_t random_state_ = 0;
  std::array<uint64_t, kCardinalities.size()> keys_ = {};
};

}  // namespace

void calibrate_interaction_model(pb::SyntheticSpec& spec) {
  InteractionGenerator generator(spec);
  std::vector<LogitTerms> samples(kCalibrationRowCount);
  for (int index = 0; index < kCalibrationRowCount; ++index) {
    samples[index] = generator.draw_row(base::mix64(index));
  }
  fit_planted_model(samples, kLinearDeviation, kPairwiseDeviation, spec);
}

std::unique_ptr<RowGenerator> make_interaction_generator(const pb::SyntheticSpec& spec) {
  return std::make_unique<InteractionGenerator>(spec);
}

}  // namespace spotps::data
