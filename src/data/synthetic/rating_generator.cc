#include "data/synthetic/rating_generator.h"

#include <cmath>

#include "data/feature_keys.h"

namespace spotps::data {
namespace {

constexpr double kMeanRating = 3;

// The most frequent 1% of the indexes get 10% of the draws.
uint32_t draw_skewed_index(uint64_t hash, uint64_t count) {
  const double uniform = convert_to_uniform(hash);
  return uniform * uniform * count;
}

class RatingGenerator final : public RowGenerator {
 public:
  explicit RatingGenerator(pb::SyntheticSpec spec) : spec_(std::move(spec)) {}

  void generate_row(uint64_t row_index, BatchBuilder& builder) override {
    const uint64_t row_seed = base::mix64(spec_.seed());
    const uint64_t model_seed = base::mix64(row_seed);
    const uint64_t hash = base::mix64(row_seed + get_row_counter(spec_, row_index));
    const uint64_t user_key = make_field_key(1, draw_skewed_index(hash, spec_.user_count()));
    const uint64_t item_key =
        make_field_key(2, draw_skewed_index(base::mix64(hash), spec_.item_count()));
    const uint64_t user_hash = base::mix64(model_seed + user_key);
    const uint64_t item_hash = base::mix64(model_seed + item_key);
    double product = 0;
    for (uint32_t dimension = 0; dimension < spec_.rank(); ++dimension) {
      product += convert_to_normal(base::mix64(user_hash + dimension)) *
                 convert_to_normal(base::mix64(item_hash + dimension));
    }
    const double noise =
        spec_.soft_labels() ? 0 : spec_.noise() * convert_to_normal(base::mix64(hash + 1));
    builder.add_feature(user_key);
    builder.add_feature(item_key);
    builder.finish_row(kMeanRating + product / std::sqrt(spec_.rank()) + noise);
  }

 private:
  pb::SyntheticSpec spec_;
};

}  // namespace

std::unique_ptr<RowGenerator> make_rating_generator(const pb::SyntheticSpec& spec) {
  return std::make_unique<RatingGenerator>(spec);
}

}  // namespace spotps::data
