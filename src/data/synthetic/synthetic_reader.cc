#include "data/synthetic/synthetic_reader.h"

#include "data/synthetic/ad_log_generator.h"
#include "data/synthetic/click_generator.h"
#include "data/synthetic/interaction_generator.h"
#include "data/synthetic/rating_generator.h"

namespace spotps::data {
namespace {

std::unique_ptr<RowGenerator> make_row_generator(const pb::SyntheticSpec& spec) {
  if (spec.ratings()) return make_rating_generator(spec);
  if (spec.ad_log()) return make_ad_log_generator(spec);
  return spec.interactions() ? make_interaction_generator(spec) : make_click_generator(spec);
}

class SyntheticReader final : public ExampleReader {
 public:
  SyntheticReader(const pb::SyntheticSpec& spec, ReaderOptions options)
      : row_count_(spec.row_count()), generator_(make_row_generator(spec)), builder_(options) {}

  Status read_range(uint64_t begin, uint64_t end, BatchCallback callback) override {
    for (uint64_t row_index = begin; row_index < std::min(end, row_count_); ++row_index) {
      generator_->generate_row(row_index, builder_);
      builder_.assign_fields_from_keys();
      if (builder_.is_full()) RETURN_IF_ERROR(builder_.flush(callback));
    }
    return builder_.flush(callback);
  }

 private:
  uint64_t row_count_;
  std::unique_ptr<RowGenerator> generator_;
  BatchBuilder builder_;
};

}  // namespace

std::unique_ptr<ExampleReader> make_synthetic_reader(const pb::SyntheticSpec& spec,
                                                     ReaderOptions options) {
  return std::make_unique<SyntheticReader>(spec, options);
}

}  // namespace spotps::data
