#include "data/synthetic/interaction_generator.h"

#include <array>
#include <vector>

#include "data/feature_keys.h"
#include "data/synthetic/planted_model.h"

namespace spotps::data {
namespace {

// The first kPairCount pairs of adjacent fields interact.
constexpr std::array<uint32_t, 32> kCardinalities = {
    10,  3000, 30,   1000, 100,  300,   20,    30000,  50,     10000, 200,
    500, 3,    4,    6,    8,    12,    16,    24,     40,     60,    150,
    400, 800,  2000, 5000, 8000, 20000, 50000, 120000, 250000, 500000};
constexpr size_t kPairCount = 6;
constexpr int kRank = 4;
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
    std::array<uint64_t, kCardinalities.size()> hashes;
    for (size_t field = 0; field < keys_.size(); ++field) {
      const double uniform = draw_uniform();
      const double square = uniform * uniform;
      keys_[field] =
          make_field_key(field + 1, static_cast<uint32_t>(square * square * kCardinalities[field]));
      hashes[field] = base::mix64(model_seed_ + keys_[field]);
      terms.linear += convert_to_normal(base::mix64(hashes[field]));
    }
    for (size_t pair = 0; pair < kPairCount; ++pair) {
      for (int index = 0; index < kRank; ++index) {
        terms.pairwise += get_centered_byte(hashes[2 * pair], index) *
                          get_centered_byte(hashes[2 * pair + 1], index);
      }
    }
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
